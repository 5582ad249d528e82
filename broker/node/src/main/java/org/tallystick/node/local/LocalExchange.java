package org.tallystick.node.local;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;

/** The nodes of an {@link ExchangeFolder}, by {@link ExchangeFolder#nodeNumber number}. None outlives this process. Thread-safe. */
public final class LocalExchange implements AutoCloseable {
    /** Enough for ten nodes starting on two busy cores. */
    private static final Duration START_PATIENCE = Duration.ofMinutes(2);

    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final ExchangeFolder folder;
    private final List<LocalNode> byNumber = new ArrayList<>();
    private final List<LocalNode> nodes;
    private final StatusProbe probe;

    /** Each group of each member has a node of its own. Starts nothing: call {@link #startAll}, or start the {@link #node}s that belong on this machine. */
    public LocalExchange(ExchangeFolder folder, NodeLauncher launch) {
        this(folder, launch, List.of());
    }

    /** @param together numbers of which each member's share one node, so that {@link #node} is the same for them */
    public LocalExchange(ExchangeFolder folder, NodeLauncher launch, Collection<Integer> together) {
        this.folder = folder;
        for (int number = 0; number < folder.nodeCount(); number++) {
            int member = folder.memberOf(number);
            List<Integer> groups = together.contains(number)
                    ? together.stream()
                            .filter(other -> folder.memberOf(other) == member)
                            .map(folder::groupOf)
                            .sorted()
                            .toList()
                    : List.of(folder.groupOf(number));
            int first = folder.nodeNumber(member, groups.getFirst());
            byNumber.add(first < number ? byNumber.get(first) : new LocalNode(folder, member, groups, launch));
        }
        nodes = byNumber.stream()
                .filter(node -> folder.roster().hasSeat(node.member()))
                .distinct()
                .toList();
        probe = new StatusProbe(ClientProfile.read(folder.profileFile()));
    }

    /** Starts the exchange in the folder, founding it first if there is none. Returns once every member is current. */
    public static LocalExchange start(Path folder, int members) {
        return start(folder, members, LaunchOptions.standard());
    }

    public static LocalExchange start(Path folder, int members, NodeLauncher launch) {
        ExchangeFolder files =
                ExchangeFolder.exists(folder) ? ExchangeFolder.open(folder) : Founding.onLoopback(folder, members);
        var exchange = new LocalExchange(files, launch);
        try {
            exchange.startAll();
            return exchange;
        } catch (RuntimeException e) {
            exchange.close();
            throw e;
        }
    }

    public ExchangeFolder folder() {
        return folder;
    }

    public Roster roster() {
        return folder.roster();
    }

    public LocalNode node(int number) {
        return byNumber.get(number);
    }

    /** Without those of members that have left. */
    public List<LocalNode> nodes() {
        return nodes;
    }

    /** Starts those that are not running, and returns once every member is current. */
    public void startAll() {
        nodes.stream().filter(node -> !node.isRunning()).forEach(LocalNode::start);
        IntStream.range(0, byNumber.size())
                .filter(number -> nodes.contains(node(number)))
                .forEach(this::awaitCurrent);
    }

    /** kill -9 of all at the same moment. */
    public void killAll() {
        onAllAtOnce(LocalNode::kill);
    }

    /** Empty if the node does not answer. */
    public Optional<NodeStatus> status(int node, boolean withViews) {
        try {
            return Optional.of(probe.ask(folder.memberOf(node), folder.groupOf(node), withViews, STATUS_TIMEOUT)
                    .join());
        } catch (CompletionException noAnswer) {
            return Optional.empty();
        }
    }

    public NodeStatus awaitCurrent(int node) {
        return await(node, "current", status -> status.standing() == Standing.CURRENT);
    }

    /** @throws IllegalStateException if the node ends, or two minutes pass, before its status meets the condition */
    public NodeStatus await(int number, String description, Predicate<NodeStatus> condition) {
        LocalNode node = node(number);
        long deadline = System.nanoTime() + START_PATIENCE.toNanos();
        while (true) {
            Optional<NodeStatus> status = status(number, false);
            if (status.filter(condition).isPresent()) {
                return status.get();
            }
            if (!node.isRunning() && !node.unexpectedExits().isEmpty()) {
                throw new IllegalStateException(node.unexpectedExits().getLast());
            }
            if (System.nanoTime() - deadline > 0 || Thread.currentThread().isInterrupted()) {
                throw new IllegalStateException("The node of " + node.name() + " did not become " + description
                        + ". Its status: " + status.map(NodeStatus::toString).orElse("no answer") + ". See "
                        + folder.logFile(node.member(), node.group()));
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /** Describes each node process that ended without being stopped or killed from here. */
    public List<String> unexpectedExits() {
        return nodes.stream().flatMap(node -> node.unexpectedExits().stream()).toList();
    }

    /** Stops every node cleanly. The folder stays. */
    @Override
    public void close() {
        onAllAtOnce(LocalNode::stop);
        probe.close();
    }

    private void onAllAtOnce(Consumer<LocalNode> action) {
        nodes.stream()
                .map(node -> CompletableFuture.runAsync(() -> action.accept(node), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
