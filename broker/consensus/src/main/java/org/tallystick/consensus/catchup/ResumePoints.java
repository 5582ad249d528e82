package org.tallystick.consensus.catchup;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.health.Peers;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * Spares a node that has lost its disk the fetching of what its own cold history holds. It only says where to ask from. The core takes
 * a point once a peer's range proves it, and without one the partition is fetched whole.
 */
public final class ResumePoints {
    /** A store that has answered nothing for so long is not waited for, and one that has failed is asked again after so long. */
    private static final long PATIENCE_MICROS = 10 * Timings.SILENCE_MICROS;

    private static final class Search {
        boolean isOpen;
        boolean isAnswered;
        long failedAt = Clock.NEVER;

        @Nullable
        ResumePoint point;
    }

    private final Map<Integer, Search> searches = new HashMap<>();
    private final Environment env;
    private final Core core;
    private final Peers peers;
    private int open;
    private long progressAt;

    ResumePoints(Environment env, Core core, Peers peers) {
        this.env = env;
        this.core = core;
        this.peers = peers;
    }

    /** @param point null if cold history has none */
    public void onAnswer(int partition, @Nullable ResumePoint point) {
        Search search = end(partition);
        search.isAnswered = true;
        search.point = point;
        progressAt = env.now();
    }

    public void onFailure(int partition) {
        end(partition).failedAt = env.now();
    }

    private Search end(int partition) {
        Search search = Objects.requireNonNull(searches.get(partition));
        search.isOpen = false;
        open--;
        return search;
    }

    /** Starts a search if one may help. True while fetching should wait for it, which a node that is current never does. */
    boolean isAwaited(Partition partition) {
        if (peers.isCaughtUp() || partition.id == Catalog.GOVERNANCE_PARTITION) {
            return false;
        }
        Search search = searches.get(partition.id);
        boolean isDue = search == null
                ? partition.certifiedHeight() == 0 || partition.hasForgotten()
                : !search.isOpen && !search.isAnswered && env.since(search.failedAt) >= PATIENCE_MICROS;
        if (isDue && env.effects().findResumePoint(partition.id)) {
            search = searches.computeIfAbsent(partition.id, _ -> new Search());
            search.isOpen = true;
            progressAt = open++ == 0 ? env.now() : progressAt;
        }
        return search != null
                && search.isOpen
                && search.failedAt == Clock.NEVER
                && env.since(progressAt) < PATIENCE_MICROS;
    }

    /** The height after which to ask a peer that claims to have the other. */
    long askAfter(Partition partition, long claimedHeight) {
        ResumePoint point = pointOf(partition);
        return point != null && point.head().height() < claimedHeight
                ? point.head().height()
                : partition.certifiedHeight();
    }

    /** A point that the log does not go on from is of a branch that a recovery gave up. A range of such a branch says nothing. */
    @Nullable
    ResumePoint pointBefore(Partition partition, CertifiedRange range) {
        ResumePoint point = pointOf(partition);
        if (point != null
                && range.first().height() == point.head().height() + 1
                && !point.isProvenBy(range.first())
                && !core.recovery().enacted().givesUp(range.certificate())) {
            Objects.requireNonNull(searches.get(partition.id)).point = null;
        }
        return pointOf(partition);
    }

    /** Lets go of the points that the logs have passed in another way. */
    void step() {
        if (peers.isCaughtUp() && open == 0) {
            searches.clear();
        }
    }

    private @Nullable ResumePoint pointOf(Partition partition) {
        Search search = searches.get(partition.id);
        if (search != null && search.point != null && search.point.head().height() <= partition.certifiedHeight()) {
            search.point = null;
        }
        return search == null ? null : search.point;
    }
}
