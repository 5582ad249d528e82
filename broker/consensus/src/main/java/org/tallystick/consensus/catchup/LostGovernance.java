package org.tallystick.consensus.catchup;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Seat;

/**
 * Finds out that a following group's node holds decisions which a recovery of group 0 has lost. It can then hear of no revocation, so
 * it must take no part in logging records. That takes a rival from f + 1 members, so liars cannot stop a sound node (P8).
 */
public final class LostGovernance {
    private final Catalog catalog;
    private final int maxFaulty;

    /** By member, the latest recovery from which its node in the parent group has shown a rival of this node's copy. */
    private final long[] rivalRecoveries;

    /** More than f members have shown a rival from this recovery or a later one. */
    private long shownRecovery;

    private @Nullable CertifiedRange lastRival;

    /** @param shownRecovery as it was stored before this start */
    public LostGovernance(Seat seat, Catalog catalog, long shownRecovery) {
        this.shownRecovery = shownRecovery;
        this.catalog = catalog;
        maxFaulty = seat.maxFaulty();
        rivalRecoveries = new long[seat.size()];
    }

    /** A parent may itself be on a lost branch, so only a rival from a recovery that this node's copy does not know counts. */
    public void onParentsReply(int member, HistoryReply reply) {
        for (CertifiedRange range : reply.ranges()) {
            long recovery = LeaderSchedule.recoveryOf(range.certificate().leaf().view());
            if (recovery > catalog.recovery() && isRival(range.batches())) {
                lastRival = range;
                rivalRecoveries[member] = Math.max(rivalRecoveries[member], recovery);
                long[] sorted = rivalRecoveries.clone();
                Arrays.sort(sorted);
                shownRecovery = Math.max(shownRecovery, sorted[sorted.length - 1 - maxFaulty]);
            }
        }
    }

    /** The kept log may be the shorter one. It then states its recovery at a height at which this copy does not. */
    private boolean isRival(List<Batch> batches) {
        ChainHead head = catalog.head();
        return Chain.contradict(batches, head.height(), head.hash())
                || batches.stream().anyMatch(batch -> batch.height() <= head.height() && statesLaterRecovery(batch));
    }

    private boolean statesLaterRecovery(Batch batch) {
        Checkpoint checkpoint = batch.checkpoint();
        return checkpoint != null && checkpoint.recovery() > catalog.recovery();
    }

    /** The member's seat has changed, so a thief of its retired keys may have spoken for it. */
    public void forget(int member) {
        rivalRecoveries[member] = 0;
    }

    public long shownRecovery() {
        return shownRecovery;
    }

    /** It ends if a still later recovery goes back to this node's branch. */
    public boolean isShown() {
        return shownRecovery > catalog.recovery();
    }

    /** What it now has to tell its children. */
    public GovernanceBranch branch() {
        return new GovernanceBranch(catalog.recovery(), catalog.recoveryStatedAt(), isShown() ? lastRival : null);
    }
}
