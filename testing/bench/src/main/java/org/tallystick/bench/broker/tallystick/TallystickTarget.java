package org.tallystick.bench.broker.tallystick;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tallystick.bench.broker.BenchClients;
import org.tallystick.bench.broker.BenchNodes;
import org.tallystick.bench.broker.BenchTarget;
import org.tallystick.bench.workload.Workload;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;

/** An exchange of seven members each of which hosts every group. */
public final class TallystickTarget implements BenchTarget {
    /** On named hosts, member m listens on these ports plus m, so that members can share a host. */
    private static final int FIRST_PEER_PORT = 7100;

    private static final int FIRST_CLIENT_PORT = 7200;
    /** And this much higher in each further group. */
    private static final int PORTS_PER_GROUP = 200;

    /** The node of docs/guides/sizing.md. Every limit is then in force as it would be for our users, whatever machine runs the workload. */
    private static final int DISK_GIB = 32 * 1024;

    private final boolean isSplit;

    /** @param isSplit whether each group has a process of its own, in place of one for all of a member's groups on a machine */
    public TallystickTarget(boolean isSplit) {
        this.isSplit = isSplit;
    }

    public TallystickTarget() {
        this(false);
    }

    @Override
    public void prepare(Path folder, Workload workload, int groups, List<String> hosts) {
        if (hosts.isEmpty()) {
            Founding.onLoopback(folder, Workload.MEMBERS, groups, DISK_GIB);
            return;
        }
        Founding.found(
                folder,
                "tidewater",
                DISK_GIB,
                Workload.ALL_MEMBERS.stream()
                        .map(member -> new Founding.Site(
                                Founding.usualName(member),
                                IntStream.range(0, groups)
                                        .mapToObj(group -> portsOf(member, group, hosts))
                                        .toList()))
                        .toList());
    }

    private static Founding.Ports portsOf(int member, int group, List<String> hosts) {
        String host = hosts.get((group * Workload.MEMBERS + member) % hosts.size());
        int offset = group * PORTS_PER_GROUP + member;
        return new Founding.Ports(
                new Address(host, FIRST_PEER_PORT + offset), new Address(host, FIRST_CLIENT_PORT + offset));
    }

    /** The nodes keep their data where their configuration says, which is inside {@code folder}. */
    @Override
    public BenchNodes startNodes(Path folder, Workload workload, List<Integer> members, Path data, Path logs)
            throws IOException {
        return new TallystickNodes(ExchangeFolder.open(folder), workload, members, isSplit, logs);
    }

    @Override
    public BenchClients openClients(Path folder, BenchClients.Options options) {
        return new TallystickClients(ExchangeFolder.open(folder), options);
    }

    /** A client that looks a topic up connects to all seven members for some seconds, and may be moving from one to another. */
    @Override
    public int filesPerClient() {
        return 8;
    }

    @Override
    public Optional<Path> rosterFile(Path folder) {
        return Optional.of(ExchangeFolder.open(folder).rosterFile());
    }

    /** The exchange's ID of one of the runner's partitions. It holds because topics are created in the runner's order. */
    static int partitionId(int partition) {
        return Catalog.GOVERNANCE_PARTITION + 1 + partition;
    }
}
