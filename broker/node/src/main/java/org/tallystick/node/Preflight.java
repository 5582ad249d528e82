package org.tallystick.node;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.config.ConfigException;
import org.tallystick.config.Folders;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.clients.OpenFiles;
import org.tallystick.node.work.Worker;
import org.tallystick.storage.ReadOnlyStore;
import org.tallystick.storage.device.FolderLock;
import org.tallystick.storage.device.OverlayDisk;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.journal.FolderStamp;
import org.tallystick.transport.FileLimit;

/** Checks a configuration against this machine, without touching the node's ports or data. */
public final class Preflight {
    private static final Logger LOG = LoggerFactory.getLogger(Preflight.class);

    /** What docs/guides/sizing.md works out for two liars in a full group. Partitions come while the node runs, so it cannot ask later. */
    static final long MIN_HEAP_BYTES = 6_800_000_000L;

    /** The same for each further group of a node. The liars' stocks of further rows are the whole exchange's, and count once. */
    static final long FURTHER_GROUP_HEAP_BYTES = MIN_HEAP_BYTES - 400_000_000L;

    /** A node's heap is three fifths of its machine's memory. */
    private static final int MACHINE_GIB_OF_A_GROUP = 12;

    /** A replica's thread is full when its node uses about so many: see journal/several-groups-in-a-node.md. */
    private static final double CORES_OF_A_GROUP = 4;

    /** Beyond these, the threads that the groups share would be full first. */
    private static final int MOST_GROUPS_UNASKED = 8;

    private Preflight() {}

    /** As many groups as such a machine has use for, and as its heap holds against liars. */
    public static int groupsFor(int cores, long memoryBytes) {
        int groups = Math.clamp(Math.round(cores / CORES_OF_A_GROUP), 1, MOST_GROUPS_UNASKED);
        while (groups > 1 && minHeapBytes(groups) > memoryBytes / 5 * 3) {
            groups--;
        }
        return groups;
    }

    /** The least heap with which a node hosts so many groups. */
    static long minHeapBytes(int groups) {
        return MIN_HEAP_BYTES + (groups - 1) * FURTHER_GROUP_HEAP_BYTES;
    }

    /**
     * Describes the node that would start from these files.
     *
     * @throws ConfigException if one of its groups could not
     */
    public static String check(List<Path> files) {
        List<NodeConfig> all = NodeConfig.readAll(files);
        for (NodeConfig config : all) {
            requireOneMember(all.getFirst(), config);
            requireResources(config, all.size());
        }
        return all.stream().map(Preflight::check).collect(Collectors.joining("\n"));
    }

    /**
     * Describes the node that would start.
     *
     * @throws ConfigException if it could not
     */
    public static String check(NodeConfig config) {
        requireOwn("peerListen", config.peerListen());
        requireOwn("clientListen", config.clientListen());
        requireWritable(config.dataFolder());
        requireFolders(config);
        requireResources(config, 1);
        Seat seat = config.seat();
        return """
                The configuration is good.
                  node      %s, group %d
                  exchange  %s, signed by all %d members, fingerprint %s
                  listens   for peers on %s, for clients on %s
                  data      %s (%s)""".formatted(
                        config.memberName() + (config.isCandidate() ? " (joining)" : ""),
                        seat.groupId(),
                        seat.roster().name(),
                        seat.memberCount(),
                        seat.roster().exchange(),
                        describe(config.peerListen()),
                        describe(config.clientListen()),
                        config.dataFolder(),
                        Files.exists(config.dataFolder()) ? "exists" : "will be made");
    }

    private static String describe(Address listen) {
        return listen.equals(NodeConfig.AS_PROPOSED) ? "the address in the proposal for its seat" : listen.toString();
    }

    /** @throws ConfigException if a start would refuse what the data folder holds or the marks beside it, or a candidate could not vote */
    public static void requireFolders(NodeConfig config) {
        try {
            new FirstStart(config).rehearse();
            if (!Files.isDirectory(config.dataFolder())) {
                new ReportMark(config).requireKnownTo(JournalRecord.RecoveryStatus.NONE);
            } else if (!FolderLock.isHeld(config.dataFolder())) {
                requireOwnContents(config);
            }
        } catch (IOException e) {
            throw new ConfigException("The data folder " + config.dataFolder() + " cannot be read: " + e, e);
        } catch (StorageException e) {
            throw new ConfigException(String.valueOf(e.getMessage()), e);
        }
    }

    private static void requireOwnContents(NodeConfig config) throws IOException {
        Path scratch = Files.createTempDirectory("tally-check");
        try {
            try (var disk = OverlayDisk.open(config.dataFolder(), scratch)) {
                FolderStamp.requireClaimable(disk, config.seat());
            }
            var reported = new ReportMark(config);
            if (!Files.exists(config.dataFolder().resolve(FolderStamp.FILE))) {
                reported.requireKnownTo(JournalRecord.RecoveryStatus.NONE);
            } else if (reported.exists()) {
                try (var store =
                        new ReadOnlyStore(config.dataFolder(), config.seat().roster(), scratch, _ -> {})) {
                    reported.requireKnownTo(store.history().recovered().recovery());
                }
            }
        } finally {
            Folders.delete(scratch);
        }
    }

    static void requireOneMember(NodeConfig one, NodeConfig other) {
        // A newcomer's groups learn of its seat one by one, so only a name tells who it is.
        boolean isSameMember = one.memberName().equals(other.memberName())
                || (!one.isCandidate()
                        && !other.isCandidate()
                        && one.seat().member() == other.seat().member());
        if (!isSameMember
                || !one.seat().roster().exchange().equals(other.seat().roster().exchange())) {
            throw new ConfigException(one.file() + " and " + other.file()
                    + " are not of the same member and exchange. Two members never share a node.");
        }
    }

    /** @throws ConfigException if others could make this process run out of heap or of files */
    static void requireResources(NodeConfig config, int groups) {
        requireResources(config, groups, List.of());
    }

    private static void requireResources(NodeConfig config, int groups, List<NodeEntry> newcomers) {
        requireHeap(config, groups, Runtime.getRuntime().maxMemory(), newcomers);
        int nextSeats = config.isCandidate() || !newcomers.isEmpty() ? 1 : 0;
        OpenFiles.requireEnough(FileLimit.ofThisProcess(), config.seat().size() + nextSeats, groups);
    }

    /**
     * A node that runs goes on however the exchange grows. It warns once a seat is approved that it has too little for, and again once that is enacted.
     */
    static void warnOfResources(NodeConfig config, int groups, Worker timer, Supplier<List<NodeEntry>> newcomers) {
        var checked = new AtomicReference<List<NodeEntry>>();
        timer.every(Duration.ofSeconds(1), () -> {
            List<NodeEntry> approved = newcomers.get();
            try {
                if (!approved.equals(checked.getAndSet(approved))) {
                    requireResources(config, groups, approved);
                }
            } catch (ConfigException e) {
                LOG.warn(
                        "This node goes on, but its next start will be refused{}. {}",
                        approved.isEmpty() ? "" : " once the approved seat is enacted",
                        e.getMessage());
            }
        });
    }

    /** A group whose nodes all have one host is one party's, so nobody in it has a rival to fear. */
    static void requireHeap(NodeConfig config, int groups, long heapBytes) {
        requireHeap(config, groups, heapBytes, List.of());
    }

    private static void requireHeap(NodeConfig config, int groups, long heapBytes, List<NodeEntry> newcomers) {
        long hosts = Stream.concat(config.seat().group().presentNodes().stream(), newcomers.stream())
                .map(node -> node.peerAddress().host())
                .distinct()
                .count();
        if (heapBytes < minHeapBytes(groups) && hosts > 1 && !config.acceptsSmallHeap()) {
            throw new ConfigException("This node has a heap of " + heapBytes / Limits.MIB + " MiB"
                    + (groups > 1 ? " for " + groups + " groups" : "") + ", and under the founding"
                    + " limits lying members could make it run out of that. No data was changed. Give it a machine of "
                    + groups * MACHINE_GIB_OF_A_GROUP + " GiB,"
                    + " or TALLY_JAVA_OPTS=-Xmx" + Math.ceilDiv(minHeapBytes(groups), 1L << 30)
                    + "g. If a quorum lowers the limits to fit, as docs/guides/sizing.md says,"
                    + " set \"heap\": \"any\" in its configuration.");
        }
    }

    /**
     * Returns once this machine has the addresses to listen on. After a power cut a node may start before its name server or its
     * network does, and one that gave up would stay down.
     *
     * @return the configuration with numbers for those names, so that no later start of the group needs a name server
     */
    static NodeConfig awaitAddresses(NodeConfig config, BooleanSupplier isCalledOff) throws InterruptedException {
        for (long attempt = 0; !isCalledOff.getAsBoolean(); attempt++) {
            try {
                return config.with(
                        config.seat(),
                        requireOwn("peerListen", config.peerListen()),
                        requireOwn("clientListen", config.clientListen()));
            } catch (ConfigException notYet) {
                if (attempt % 60 == 0) {
                    LOG.warn("The node has not started, and keeps trying. {}", notYet.getMessage());
                }
                Thread.sleep(Duration.ofSeconds(1));
            }
        }
        return config;
    }

    /** On any free port, since the node itself may be holding its own. Returns it with a number for its name. */
    private static Address requireOwn(String setting, Address address) {
        if (address.equals(NodeConfig.AS_PROPOSED)) {
            return address;
        }
        try {
            InetAddress host = InetAddress.getByName(address.host());
            new ServerSocket(0, 1, host).close();
            return new Address(host.getHostAddress(), address.port());
        } catch (IOException e) {
            throw new ConfigException(
                    "This machine cannot listen on " + address + ": " + e.getMessage() + ". If others reach it through"
                            + " that address, set \"" + setting + "\" to \"0.0.0.0:" + address.port() + "\".",
                    e);
        }
    }

    private static void requireWritable(Path data) {
        Path nearest = data;
        while (!Files.exists(nearest) && nearest.getParent() != null) {
            nearest = nearest.getParent();
        }
        if (!Files.isDirectory(nearest) || !Files.isWritable(nearest)) {
            throw new ConfigException("The data folder " + data + " cannot be used: " + nearest
                    + " is not a folder that this user may write to. Change its owner, or \"data\".");
        }
    }
}
