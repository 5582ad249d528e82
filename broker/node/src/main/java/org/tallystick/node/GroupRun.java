package org.tallystick.node;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.config.ConfigException;
import org.tallystick.storage.device.StorageException;

/** Keeps one group's {@link Node} running, and starts it anew whenever the roster replaces it. That disturbs no other group. */
final class GroupRun implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(GroupRun.class);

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
            while (!isAskedToStop && refusal == null) {
                runUntilReplaced();
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("Nothing interrupts a group's thread", e);
        }
    }

    private void runUntilReplaced() throws InterruptedException {
        NodeConfig config;
        Node node;
        try {
            // Once the roster has changed the group's keys or addresses, this finds the next ones or says why it cannot
            // go on.
            config = configs.get();
            if (config.isCandidate()) {
                candidacy.run(config, () -> isAskedToStop);
                return;
            }
            Preflight.awaitAddresses(config, () -> isAskedToStop);
            if (isAskedToStop) {
                return;
            }
            node = starter.apply(config);
        } catch (DepartedException e) {
            Farewell.tell(e.seat(), e.files(), () -> isAskedToStop);
            refusal = e;
            return;
        } catch (ConfigException | StorageException e) {
            refusal = e;
            return;
        }
        try (node) {
            current = node;
            if (!isAskedToStop) {
                node.awaitReplacement();
            }
            if (isAskedToStop) {
                leave(node, config.handOverLimit());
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

    /** Why the group could not start, if so. */
    @Nullable
    RuntimeException refusal() {
        return refusal;
    }
}
