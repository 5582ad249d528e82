package org.tallystick.consensus.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.env.Effects;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * Keeps the governance log in a group that does not order it. The replica speaks in a partition only once a quorum of its group
 * has had that partition's creation on disk at one moment. So a node that loses its disk can learn from its own group of every partition that it
 * may have voted in (P7).
 */
final class GovernanceFollower {
    private final Partitions partitions;
    private final Epochs epochs;
    private final Partition.Shared shared;
    private final PeerStatus peers;
    private final Recoveries recoveries;
    private final Effects effects;
    /** The height that each of the next two flushes will put on the disk. The log may grow during every one of them. */
    private final Map<Long, Long> heightByFlush = new HashMap<>();

    private SharedHeight sharedHeight;
    private long syncedHeight;

    /** The flush that put that height on the disk, or the first if it was there at the start. */
    private long syncedByFlush;

    GovernanceFollower(
            Partitions partitions,
            Epochs epochs,
            Partition.Shared shared,
            PeerStatus peers,
            Recoveries recoveries,
            Effects effects) {
        this.partitions = partitions;
        this.epochs = epochs;
        this.shared = shared;
        this.peers = peers;
        this.recoveries = recoveries;
        this.effects = effects;
        sharedHeight = new SharedHeight(shared.seat(), epochs);
    }

    /** Takes what is new in a verified range. */
    void adopt(CertifiedRange verified) {
        ChainHead head = partitions.catalog().head();
        List<Batch> fresh = verified.batches().stream()
                .filter(batch -> batch.height() > head.height())
                .toList();
        if (fresh.isEmpty() || !head.isFollowedBy(fresh.getFirst().header())) {
            return;
        }
        var range = new CertifiedRange(fresh, verified.certificate());
        GroupCommit groupCommit = shared.groupCommit();
        epochs.onCertified(range.last(), range::certificate);
        for (Batch batch : fresh) {
            groupCommit.record(new JournalRecord.Held(batch));
            partitions.applyGovernance(batch);
        }
        groupCommit.record(new JournalRecord.Adopted(range.certificate().bare()));
        heightByFlush.put(groupCommit.flushOfLatestRecord(), partitions.governanceHeight());
        // The envelope goes with the same sync, so that a growing log never keeps this node from confirming heartbeats.
        ensureSignedSince(groupCommit.flushOfLatestRecord());
        effects.certified(range.batches(), () -> range);
    }

    /** Unlike other heights, this one is a promise, so peers hear of it only after the sync. */
    void onFlushed() {
        Long height = heightByFlush.remove(shared.groupCommit().flushesDone());
        if (height != null) {
            onSynced(height);
        }
    }

    void onSynced(long height) {
        syncedHeight = height;
        syncedByFlush = height == 0 ? 0 : Math.max(1, shared.groupCommit().flushesDone());
        shared.listener().onGovernanceSynced(height);
    }

    /**
     * Peers rely on its height once it confirms their heartbeats. A disk that lacks that height must then be known for an old one, and
     * only an envelope that was signed since can show that. A node may otherwise sign none for as long as its group is idle (P7).
     */
    boolean ensureHeightSigned() {
        return ensureSignedSince(syncedByFlush);
    }

    /** No envelope may raise the counter of a disk that may yet prove to be an old one. */
    private boolean ensureSignedSince(long flush) {
        return shared.eligibility().isDiskVouchedFor() && shared.groupCommit().ensureSignedSince(flush);
    }

    /** A recovery excuses the loss of its reporters' disks, so they need not get back what they had before it (P7). */
    void onRecoveryLearned() {
        sharedHeight = new SharedHeight(shared.seat(), epochs);
        shared.eligibility().onGovernanceShared(0);
    }

    void onSendingHeartbeat(long number) {
        sharedHeight.onSendingHeartbeat(number, member -> Math.min(syncedHeight, peers.governanceHeight(member)));
    }

    /** @param heardNumber that of this start's last heartbeat which the member has had */
    void onHeartbeat(int member, long itsBoot, long heardNumber) {
        long before = shared.eligibility().sharedGovernanceHeight();
        long height = sharedHeight.onHeartbeat(member, itsBoot, heardNumber);
        if (height > before) {
            shared.eligibility().onGovernanceShared(height);
            partitions.all().reversed().stream()
                    .takeWhile(partition -> partition.placedAt > before)
                    .forEach(Partition::markChanged);
        }
    }

    /**
     * Whatever this node once voted in, q - 1 others had stored its placement. They share an honest member with any q others
     * that have spoken since this start and remember their votes. So do the others that reported for a recovery with it, which
     * is why it must know every recovery that those q state. It would otherwise take up a new partition in views that are closed.
     * Only its synced height counts, because that is what it will announce once it says that it remembers its votes.
     */
    void confirmNoneLacking() {
        long notAhead = shared.seat()
                .peers()
                .filter(peers::remembersItsVotes)
                .filter(member -> !recoveries.isAhead(member))
                .filter(member -> peers.governanceHeight(member) <= syncedHeight)
                .count();
        if (notAhead >= shared.seat().quorum()) {
            shared.eligibility().setMayLackGovernance(false);
        }
    }
}
