package org.tallystick.bench.broker.kafka;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.tallystick.bench.broker.BenchClients;
import org.tallystick.bench.broker.BenchNodes;
import org.tallystick.bench.broker.BenchTarget;
import org.tallystick.bench.workload.Workload;
import org.tallystick.node.local.FreePorts;

/** Seven KRaft brokers, each with a replica of every partition. */
public final class KafkaTarget implements BenchTarget {
    private static final int FIXED_BROKER_PORT = 9092;
    private static final int FIXED_CONTROLLER_PORT = 9192;

    private final boolean syncs;

    /** @param syncs whether a broker syncs each append before it counts, as Tallystick does */
    public KafkaTarget(boolean syncs) {
        this.syncs = syncs;
    }

    @Override
    public void prepare(Path folder, Workload workload, int groups, List<String> hosts) throws IOException {
        KafkaLimits.requireSupported(workload);
        KafkaLimits.ofThisMachine(hosts.isEmpty()).requireRoomFor(workload);
        var brokers = new ArrayList<String>();
        var controllers = new ArrayList<String>();
        for (int member = 0; member < Workload.MEMBERS; member++) {
            brokers.add(addressOf(member, hosts, FIXED_BROKER_PORT));
            controllers.add(addressOf(member, hosts, FIXED_CONTROLLER_PORT));
        }
        Files.createDirectories(folder);
        new KafkaCluster(Uuid.randomUuid().toString(), brokers, controllers).write(folder);
    }

    @Override
    public BenchNodes startNodes(Path folder, Workload workload, List<Integer> members, Path data, Path logs)
            throws IOException, InterruptedException {
        KafkaCluster cluster = KafkaCluster.read(folder);
        return KafkaNodes.start(cluster, new KafkaSettings(workload, syncs), members, data, logs);
    }

    @Override
    public BenchClients openClients(Path folder, BenchClients.Options options) throws IOException {
        return new KafkaClients(KafkaCluster.read(folder), options, syncs);
    }

    @Override
    public boolean canResend() {
        return false;
    }

    @Override
    public int filesPerClient() {
        return 16;
    }

    /** The caller does much of a producer's work, and competes for a processor with every producer's own thread. */
    @Override
    public int offersPerThreadSecond() {
        return 2_500;
    }

    /** Consumers read from leaders, whichever broker they ask first, so one reading is all there is. */
    @Override
    public List<Integer> membersToReadBack(Workload workload) {
        return List.of(0);
    }

    private static String addressOf(int member, List<String> hosts, int firstPort) {
        return hosts.isEmpty() ? FreePorts.next().toString() : hosts.get(member) + ":" + (firstPort + member);
    }
}
