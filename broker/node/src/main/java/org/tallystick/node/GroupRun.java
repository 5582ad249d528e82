package org.tallystick.node;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.config.ConfigException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.device.StorageException;

/**
 * Keeps one group's {@link Node} running, and starts it anew whenever the roster replaces it. That disturbs no other group.
 *
 * <p>The other members decide when the exchange changes its size, and all nodes start anew then. So such a start reads no setting, opens
 * no key and refuses nothing (P8). The files are read again only when the roster changes this very node.
 */
final class GroupRun implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(GroupRun.class);
    private static final Duration RETRY_GAP = Duration.ofSeconds(1);
    private static final String STARTING = "It is starting.";

    /** See {@link CandidateNode#run}. */
    interface CandidateRun {
        void run(NodeConfig config, BooleanSupplier isCalledOff) throws InterruptedException;
    }

    private final Supplier<NodeConfig> configs;
    private final Function<NodeConfig, Node> starter;
    private final CandidateRun candidacy;
    private volatile boolean isAskedToStop;
    private volatile @Nullable Node current;
    private volatile @Nullable RuntimeException refusal;
    private volatile String obstacle = STARTING;

    /** @param configs reads the group's configuration as it is now, and checks it against the process */
    GroupRun(Supplier<NodeConfig> configs, Function<NodeConfig, Node> starter, CandidateRun candidacy) {
        this.candidacy = candidacy;
        this.configs = configs;
        this.starter = starter;
    }

    /** Returns once the group has stopped, or if it cannot start. It throws if the group fails to close, which may leave it half open. */
    @Override
    public void run() {
        try {
            NodeConfig last = null;
            while (!isAskedToStop && refusal == null) {
                last = runUntilReplaced(last);
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("Nothing interrupts a group's thread", e);
        }
    }

    /** Returns the configuration that it ran with, or null if it was refused. */
    private @Nullable NodeConfig runUntilReplaced(@Nullable NodeConfig last) throws InterruptedException {
        NodeConfig config;
        Node node;
        try {
            Optional<NodeConfig> kept = Optional.ofNullable(last).flatMap(GroupRun::underTheLatestRoster);
            config = kept.orElseGet(this::readFiles);
            if (config.isCandidate()) {
                candidacy.run(config, () -> isAskedToStop);
                return config;
            }
            NodeConfig lookedUp = Preflight.awaitAddresses(config, () -> isAskedToStop);
            node = start(config, kept.isPresent());
            config = lookedUp;
        } catch (DepartedException e) {
            Farewell.tell(e.seat(), e.keys(), () -> isAskedToStop);
            refusal = e;
            return null;
        } catch (ConfigException | StorageException e) {
            refusal = e;
            return null;
        }
        if (node != null) {
            serve(node, config.handOverLimit());
        }
        return config;
    }

    private static Optional<NodeConfig> underTheLatestRoster(NodeConfig last) {
        Seat seat = last.seat();
        Roster latest = RosterStore.latestOf(seat.roster(), last.dataFolder(), last.markFolder(), last.keyFile());
        if (!last.isCandidate() && latest.hasLeft(seat.member())) {
            throw new DepartedException(
                    new Seat(latest, seat.groupId(), seat.member()),
                    last.dataFolder(),
                    () -> Stream.of(last.keys().signing()));
        }
        return last.under(latest);
    }

    /** Once the roster has changed the group's keys or addresses, this finds the next ones or says why it cannot go on. */
    private NodeConfig readFiles() {
        NodeConfig config = configs.get();
        config.secrets().readIfThere();
        return config;
    }

    /** Returns null if it is asked to stop first. */
    private @Nullable Node start(NodeConfig config, boolean wasRunning) throws InterruptedException {
        while (!isAskedToStop) {
            try {
                return starter.apply(config);
            } catch (ConfigException e) {
                if (!wasRunning) {
                    throw e;
                }
                // Such as a port that another program has taken in the moment in which it was free.
                String problem = "It has not started again, and keeps trying. " + e.getMessage();
                if (!problem.equals(obstacle)) {
                    LOG.warn("Group {}: {}", config.seat().groupId(), problem);
                }
                obstacle = problem;
                Thread.sleep(RETRY_GAP);
            }
        }
        return null;
    }

    private void serve(Node node, Duration handOverLimit) throws InterruptedException {
        try (node) {
            current = node;
            obstacle = STARTING;
            if (!isAskedToStop) {
                node.awaitReplacement();
            }
            if (isAskedToStop) {
                leave(node, handOverLimit);
            }
        } finally {
            current = null;
        }
    }

    private static void leave(Node node, Duration limit) throws InterruptedException {
        if (!node.leave(limit) && limit.isPositive()) {
            LOG.warn(
                    "Handing over took more than {} s. Nothing is lost, but some messages will be late.",
                    limit.toSeconds());
        }
    }

    /** Returns at once, and says whether there is a node that now hands over and closes. */
    boolean askToStop() {
        isAskedToStop = true;
        Node node = current;
        if (node != null) {
            node.endWait();
        }
        return node != null;
    }

    boolean isAskedToStop() {
        return isAskedToStop;
    }

    boolean isServing() {
        return current != null;
    }

    /** For its operator, while it is not serving. */
    String whyNotServing() {
        RuntimeException refused = refusal;
        return refused == null ? obstacle : "It is not running. " + refused.getMessage();
    }

    /** Why the group could not start, if so. */
    @Nullable
    RuntimeException refusal() {
        return refusal;
    }
}
