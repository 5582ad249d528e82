package org.tallystick.consensus.health;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.ledger.governance.Catalog;

/**
 * Bounds the view changes that this replica starts. Thousands at once would all be slow, and each would be given up for the
 * next before its view had started. Joining a change that others have started never waits here.
 *
 * <p>There is one queue for each member that is to lead, so a member that starts no views holds up only the changes to itself.
 * The replica asks only for the changes at the front of a queue. Each leaves when its view has started, or after one timeout.
 */
final class ViewChangeQueue {
    static final int UNDER_WAY_PER_LEADER = 128;

    /**
     * Governance goes first. Then comes the partition that has gone longest without an ask or a new view. Every replica has
     * much the same order, so a quorum works on the same partitions. A partition that has had its turn goes to the back, whether
     * or not the change came about, so no changes that liars cause can keep another out.
     */
    private static final Comparator<Change> ORDER = (one, other) -> {
        int order = Boolean.compare(other.isOfGovernance(), one.isOfGovernance());
        order = order != 0 ? order : Long.compare(one.lastTurnAt, other.lastTurnAt);
        return order != 0 ? order : Integer.compare(one.partition.id, other.partition.id);
    };

    interface Asker {
        void ask(Partition partition, long view, boolean blames);
    }

    private static final class Change {
        final Partition partition;
        final long fromView;
        final long view;
        final boolean blames;
        final long lastTurnAt;
        long wantedAt;
        /** True if it has been wanted since it was last asked for. */
        boolean isDue;

        long turnBeganAt = Clock.NEVER;

        Change(Partition partition, PartitionTimes times, long view, boolean blames) {
            this.partition = partition;
            this.fromView = partition.view();
            this.view = view;
            this.blames = blames;
            this.lastTurnAt = times.ownAsk == null ? times.viewEnteredAt : times.ownAsk.at();
        }

        boolean isOfGovernance() {
            return partition.id == Catalog.GOVERNANCE_PARTITION;
        }
    }

    private final Environment env;
    private final LeaderTimeout timeout;
    private final List<SortedSet<Change>> byLeader;
    private final Map<Partition, Change> byPartition = new HashMap<>();

    private boolean isServiceDue;

    ViewChangeQueue(Environment env, LeaderTimeout timeout) {
        this.env = env;
        this.timeout = timeout;
        byLeader = Stream.<SortedSet<Change>>generate(() -> new TreeSet<>(ORDER))
                .limit(env.seat().size())
                .toList();
    }

    /** Call it again for as long as the reason lasts. A partition waits for one change, and a plan does not displace a complaint. */
    void want(Partition partition, long view, boolean blames) {
        Change change = byPartition.get(partition);
        if (change != null && change.blames && !blames && !isOver(change)) {
            return;
        }
        if (change == null
                || isOver(change)
                || change.fromView != partition.view()
                || change.view != view
                || change.blames != blames) {
            if (change != null) {
                queueOf(change).remove(change);
            }
            change = new Change(partition, timeout.timesOf(partition), view, blames);
            byPartition.put(partition, change);
            queueOf(change).add(change);
            isServiceDue = true;
        }
        change.wantedAt = env.now();
        change.isDue = true;
    }

    void onTick() {
        isServiceDue = true;
    }

    /** Asks for the changes whose turn it is. A new change is served in the turn that brings it, and the rest at each tick. */
    void serveIfDue(Asker asker) {
        if (!isServiceDue) {
            return;
        }
        isServiceDue = false;
        for (int leader = 0; leader < byLeader.size() && !byPartition.isEmpty(); leader++) {
            Iterator<Change> queue = byLeader.get(leader).iterator();
            for (int underWay = 0; underWay < UNDER_WAY_PER_LEADER && queue.hasNext(); ) {
                Change change = queue.next();
                if (isOver(change)) {
                    queue.remove();
                    byPartition.remove(change.partition);
                    continue;
                }
                underWay++;
                change.turnBeganAt = change.turnBeganAt == Clock.NEVER ? env.now() : change.turnBeganAt;
                if (change.isDue && change.partition.view() == change.fromView) {
                    change.isDue = false;
                    asker.ask(change.partition, change.view, change.blames);
                }
            }
        }
    }

    /** A complaint that a certificate has answered, or that nobody has made again, must not depose a leader later on. */
    private boolean isOver(Change change) {
        Partition partition = change.partition;
        long since = change.turnBeganAt == Clock.NEVER ? change.wantedAt : change.turnBeganAt;
        if (env.since(since) > 2 * timeout.periodMicros()) {
            return true;
        }
        return partition.view() == change.fromView
                ? change.blames && timeout.timesOf(partition).certifiedAt > change.wantedAt
                : partition.isStarted() || partition.view() != change.view;
    }

    private SortedSet<Change> queueOf(Change change) {
        return byLeader.get(change.partition.leaderOf(change.view));
    }
}
