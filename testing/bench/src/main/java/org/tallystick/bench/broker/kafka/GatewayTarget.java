package org.tallystick.bench.broker.kafka;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.tallystick.bench.broker.BenchClients;
import org.tallystick.bench.broker.BenchNodes;
import org.tallystick.bench.broker.BenchTarget;
import org.tallystick.bench.broker.tallystick.TallystickTarget;
import org.tallystick.bench.workload.Workload;
import org.tallystick.node.local.ExchangeFolder;

/** An exchange whose publishers and subscribers are Kafka's own clients, behind gateways. */
public final class GatewayTarget implements BenchTarget {
    private final BenchTarget exchange = new TallystickTarget();
    private final BenchTarget kafka = new KafkaTarget(false);
    private final boolean hasOneGateway;

    /** @param hasOneGateway whether a load process has one for all its clients, and not one for each member */
    public GatewayTarget(boolean hasOneGateway) {
        this.hasOneGateway = hasOneGateway;
    }

    @Override
    public void prepare(Path folder, Workload workload, int groups, List<String> hosts) throws IOException {
        exchange.prepare(folder, workload, groups, hosts);
    }

    @Override
    public BenchNodes startNodes(Path folder, Workload workload, List<Integer> members, Path data, Path logs)
            throws IOException, InterruptedException {
        return exchange.startNodes(folder, workload, members, data, logs);
    }

    @Override
    public BenchClients openClients(Path folder, BenchClients.Options options) throws IOException {
        return new GatewayClients(
                ExchangeFolder.open(folder), options, hasOneGateway, exchange.openClients(folder, options));
    }

    @Override
    public boolean canResend() {
        return kafka.canResend();
    }

    @Override
    public int filesPerClient() {
        return kafka.filesPerClient();
    }

    @Override
    public int offersPerThreadSecond() {
        return kafka.offersPerThreadSecond();
    }
}
