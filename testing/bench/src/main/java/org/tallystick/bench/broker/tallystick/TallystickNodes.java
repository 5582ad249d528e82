package org.tallystick.bench.broker.tallystick;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallystick.bench.broker.BenchNodes;
import org.tallystick.bench.broker.TopicSpec;
import org.tallystick.bench.machine.MachineSize;
import org.tallystick.bench.workload.FaultSpec;
import org.tallystick.bench.workload.Workload;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.ExchangePlan;
import org.tallystick.faults.FaultyExchange;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;

/** This machine's nodes. They are the shipped program, unless the workload has a fault that needs a way into it. */
final class TallystickNodes implements BenchNodes {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
    private static final long MORE_ANSWERS_MILLIS = 200;

    private final FaultyExchange exchange;
    private final ClientRuntime runtime = new ClientRuntime(1);
    /** By node. They stay connected, because a node under strain is slow to take new connections. */
    private final Map<Integer, TallyClient> watchers = new TreeMap<>();

    private final Map<Integer, NodeCounters> counters = new TreeMap<>();
    private final Map<Integer, ActiveFault> faults = new ConcurrentHashMap<>();

    TallystickNodes(ExchangeFolder folder, Workload workload, List<Integer> nodes, boolean isSplit, Path logs)
            throws IOException {
        int processes = isSplit
                ? nodes.size()
                : (int) nodes.stream().map(folder::memberOf).distinct().count();
        for (int node : nodes) {
            Path kept = logs.resolve("member-" + node + ".log");
            Path log = folder.logFile(folder.memberOf(node), folder.groupOf(node));
            Files.writeString(kept, "");
            Files.deleteIfExists(log);
            Files.createSymbolicLink(log, kept);
        }
        exchange = FaultyExchange.launch(
                ExchangePlan.of(folder.path(), Workload.MEMBERS)
                        .withFaults(workload.faults().stream()
                                .map(FaultSpec::action)
                                .collect(Collectors.toSet()))
                        .withLiars(workload.faults().stream()
                                .filter(fault -> fault.action().isLie())
                                .flatMap(fault -> fault.members().stream())
                                .collect(Collectors.toSet()))
                        .withRttMillis(workload.rttMs())
                        .withJvmOptions(javaOptions(processes)),
                nodes,
                isSplit ? List.of() : nodes);

        for (int node : nodes) {
            watchers.put(
                    node,
                    runtime.connect(
                            folder.issue(folder.memberOf(node), "watcher"),
                            ClientOptions.DEFAULT
                                    .withOnlyMember(folder.memberOf(node))
                                    .withRequestTimeout(STATUS_TIMEOUT)));
            counters.put(node, new NodeCounters(() -> status(node, false), () -> exchange.pid(node)));
        }
    }

    private static List<String> javaOptions(int nodesHere) {
        var options = new ArrayList<String>();
        if (nodesHere > 1) {
            // Twice its even share, as the nodes are seldom all busy at once.
            options.addAll(MachineSize.optionsForShareOf(2 * MachineSize.cores() / nodesHere));
        }
        options.addAll(MachineSize.optionsFrom("TALLY_NODE_JAVA_OPTS"));
        return options;
    }

    @Override
    public void awaitReady() {
        exchange.awaitCurrent();
    }

    @Override
    public void begin(FaultSpec fault) {
        ActiveFault active = switch (fault.action()) {
            case CUT -> exchange.cut(fault.members(), fault.to());
            case STARVE -> exchange.starve(fault.members(), fault.percent());
            default -> exchange.begin(fault.action(), fault.members(), Math.round(fault.ms()));
        };
        faults.put(fault.index(), active);
    }

    @Override
    public boolean hasTakenHold(FaultSpec fault) {
        return Objects.requireNonNull(faults.get(fault.index())).hasTakenHold();
    }

    @Override
    public void end(FaultSpec fault) {
        Objects.requireNonNull(faults.get(fault.index())).end();
    }

    @Override
    public long fired(FaultSpec fault) {
        return Objects.requireNonNull(faults.get(fault.index())).fired();
    }

    @Override
    public OptionalLong pid(int node) {
        return isFirstOfItsProcess(node) ? exchange.pid(node) : OptionalLong.empty();
    }

    /** What a process uses is counted once, for its first group. */
    private boolean isFirstOfItsProcess(int node) {
        return exchange.local().node(node).group() == exchange.folder().groupOf(node);
    }

    @Override
    public Path dataFolder(int node) {
        return exchange.dataFolder(node);
    }

    @Override
    public Optional<URI> stages(int node) {
        ExchangeFolder folder = exchange.folder();
        NodeConfig config = NodeConfig.read(folder.configFile(folder.memberOf(node), folder.groupOf(node)));
        return Optional.ofNullable(config.httpListen()).map(address -> URI.create("http://" + address + "/stages"));
    }

    @Override
    public Counters counters(int node) {
        Counters read = Objects.requireNonNull(counters.get(node)).read();
        return isFirstOfItsProcess(node)
                ? read
                : new Counters(read.bytesSent(), read.leaderChanges(), read.signatureChecks(), read.signings(), 0);
    }

    /** Goes by the middle view among the nodes that answer promptly, as one may be behind and another ahead. */
    @Override
    public int[] leaders(List<TopicSpec> topics) throws InterruptedException {
        BlockingQueue<NodeStatus> arriving = new LinkedBlockingQueue<>();
        counters.keySet().forEach(node -> status(node, true).thenAccept(arriving::add));
        var answers = new ArrayList<NodeStatus>();
        NodeStatus first = arriving.poll(STATUS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        if (first != null) {
            answers.add(first);
            Thread.sleep(MORE_ANSWERS_MILLIS);
            arriving.drainTo(answers);
        }
        return IntStream.range(
                        0, topics.stream().mapToInt(TopicSpec::partitions).sum())
                .map(partition -> leader(TallystickTarget.partitionId(partition), answers))
                .toArray();
    }

    /** Fails if the node does not answer. */
    private CompletableFuture<NodeStatus> status(int node, boolean withViews) {
        return Objects.requireNonNull(watchers.get(node))
                .statusOf(exchange.folder().groupOf(node), withViews)
                .thenApply(answers -> answers.stream()
                        .map(MemberStatus::status)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElseThrow());
    }

    private static int leader(int partitionId, List<NodeStatus> answers) {
        List<Long> views = answers.stream()
                .map(status -> status.views().get(partitionId))
                .filter(Objects::nonNull)
                .sorted()
                .toList();
        return views.isEmpty() ? -1 : LeaderSchedule.leader(partitionId, views.get(views.size() / 2), Workload.MEMBERS);
    }

    @Override
    public Optional<String> unexpectedExit() {
        return exchange.unexpectedExits().stream().findFirst();
    }

    @Override
    public void close() {
        runtime.close();
        exchange.close();
    }
}
