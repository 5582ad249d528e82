package org.tallystick.consensus;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * Keeps the governance log in a group that does not order it. It takes certified ranges from the parent group and from
 * its own peers, so one honest path to any node of the group is enough, and a bad source costs only time.
 *
 * <p>The replica speaks in a partition only once a quorum of its group has that partition's creation on disk. So a node
 * that loses its disk can learn from its own group of every partition that it may have voted in (P7).
 */
final class GovernanceFollower {
    /** Another member's node in the parent group is asked at every so many steps, in case its own is down or stale. */
    private static final int STEPS_PER_SECOND_OPINION = 5;
    /** Catch-up numbers its queries from 1 up, and repairs count down. */
    private static final long QUERY_ID = 0;

    private final Context context;
    private final Partitions partitions;
    private final Peers peers;
    private final Heartbeats heartbeats;
    /** The height that each of the next two flushes will put on the disk. The log may grow during every one of them. */
    private final Map<Long, Long> heightByFlush = new HashMap<>();

    private long steps;
    private long syncedHeight;

    GovernanceFollower(Context context, Partitions partitions, Peers peers, Heartbeats heartbeats) {
        this.context = context;
        this.partitions = partitions;
        this.peers = peers;
        this.heartbeats = heartbeats;
        onSynced(partitions.governanceHeight());
    }

    /** Once for each heartbeat. */
    void step() {
        long height = partitions.governanceHeight();
        List<Peer> others = peers.others();
        steps++;
        context.effects.askParent(context.self(), height);
        if (steps % STEPS_PER_SECOND_OPINION == 0) {
            context.effects.askParent(inTurn(others, steps / STEPS_PER_SECOND_OPINION).member, height);
        }
        List<Peer> ahead =
                others.stream().filter(peer -> peer.governanceHeight > height).toList();
        if (!ahead.isEmpty()) {
            var after = new Height(Catalog.GOVERNANCE_PARTITION, height);
            context.effects.send(inTurn(ahead, steps).member, new HistoryQuery(QUERY_ID, List.of(after)));
        }
        if (partitions.mayLackGovernance && peersWithNoMoreThan(height) >= context.seat.quorum()) {
            partitions.mayLackGovernance = false;
        }
    }

    /** Nodes start at different places, so that they do not all ask the same one. */
    private Peer inTurn(List<Peer> sources, long turn) {
        return sources.get((int) ((turn + context.self()) % sources.size()));
    }

    /**
     * Whatever this node once voted in, q - 1 others had stored its creation. They share an honest member with any q others
     * that have spoken since this start and remember their votes.
     */
    private long peersWithNoMoreThan(long height) {
        return peers.others().stream()
                .filter(peer -> peer.isSurveyed && peer.saysFit && peer.governanceHeight <= height)
                .count();
    }

    /** Takes what is new in a verified reply. */
    void onReply(HistoryReply reply) {
        for (CertifiedRange range : reply.ranges()) {
            ChainHead head = partitions.governanceHead();
            if (range.partition() == head.partition() && !context.isDiskBehind()) {
                List<Batch> fresh = range.batches().stream()
                        .filter(batch -> batch.height() > head.height())
                        .toList();
                if (!fresh.isEmpty() && head.isFollowedBy(fresh.getFirst().header())) {
                    adopt(new CertifiedRange(fresh, range.certificate()));
                }
            }
        }
    }

    private void adopt(CertifiedRange range) {
        context.epochs.onCertified(range.last(), range::certificate);
        for (Batch batch : range.batches()) {
            context.groupCommit.record(new JournalRecord.Held(batch));
            partitions.applyGovernance(batch).forEach(heartbeats::announce);
        }
        context.groupCommit.record(new JournalRecord.Adopted(range.certificate().bare()));
        heightByFlush.put(context.groupCommit.flushOfLatestRecord(), partitions.governanceHeight());
        context.effects.certified(range.batches(), () -> range);
    }

    /** Unlike other heights, this one is a promise, so peers hear of it only after the sync. */
    void onFlushed() {
        Long height = heightByFlush.remove(context.groupCommit.flushesDone());
        if (height != null) {
            onSynced(height);
        }
    }

    private void onSynced(long height) {
        syncedHeight = height;
        heartbeats.announceGovernance(height);
        raiseSharedHeight();
    }

    /** Heights are listed by partition, so that of the governance log comes first if at all. */
    void onHeights(Peer peer, List<Height> heights) {
        if (!heights.isEmpty() && heights.getFirst().partition() == Catalog.GOVERNANCE_PARTITION) {
            peer.governanceHeight =
                    Math.max(peer.governanceHeight, heights.getFirst().height());
            raiseSharedHeight();
        }
    }

    private void raiseSharedHeight() {
        long before = context.sharedGovernanceHeight;
        long shared = Math.min(syncedHeight, peers.highest(context.seat.quorum() - 1, peer -> peer.governanceHeight));
        if (shared > before) {
            context.sharedGovernanceHeight = shared;
            for (Partition partition : partitions.all().reversed()) {
                if (partition.createdAt <= before) {
                    break;
                }
                partition.markChanged();
            }
        }
    }
}
