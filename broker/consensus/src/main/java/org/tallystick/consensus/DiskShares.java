package org.tallystick.consensus;

import java.util.List;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.RetainedBytes;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;

/**
 * Holds each member's apps to {@link Limit#RETAINED_BYTES}: what they have published in this group that is not yet trimmed (P9).
 * It is the publisher's member that pays, so nobody can use up another's share by flooding its topics.
 *
 * <p>The sums follow from the certified logs, so they survive restarts, and replicas differ only by what is under way. To allow for
 * that, each role stops at a level of its own: homes at the limit, leaders a little above it, and voters well above that. So a
 * vote is withheld only from a lying leader. Governance and checkpoints are never held back, and trimming gives the share back.
 */
final class DiskShares {
    private static final int LEADER_MARGIN_DIVISOR = 32;

    /** More than all the honest leaders of seven have under way: see {@link Rounds#MAX_BYTES_TO_PROPOSE}. */
    private static final long VOTER_MARGIN_BYTES = 128L * Limits.MIB;

    private final long[] retainedBytes;
    private final long[] limitBytes;

    DiskShares(int members) {
        retainedBytes = new long[members];
        limitBytes = new long[members];
    }

    void onGovernance(Catalog catalog) {
        for (int member = 0; member < limitBytes.length; member++) {
            limitBytes[member] =
                    catalog.rules().limit(Limit.RETAINED_BYTES, catalog.roster().memberName(member));
        }
    }

    void charge(LogSummary partition) {
        partition.addRetainedTo(retainedBytes, 1);
    }

    void release(LogSummary partition) {
        partition.addRetainedTo(retainedBytes, -1);
    }

    /** Adds a certified batch to its partition's summary, and follows what that does to the sums. */
    void add(LogSummary partition, Batch batch) {
        if (batch.checkpoint() != null) {
            release(partition);
            partition.add(batch);
            charge(partition);
            return;
        }
        partition.add(batch);
        List<Slice> slices = batch.slices();
        for (int i = 0; i < slices.size(); i++) {
            retainedBytes[memberOf(slices.get(i).header())] += RetainedBytes.costOf(slices.get(i));
        }
    }

    long retainedBytes(int member) {
        return retainedBytes[member];
    }

    /** If so, a home refuses the slice, and nobody times a leader for it. */
    boolean isFullFor(SliceHeader slice) {
        return excessBytes(slice) >= 0;
    }

    boolean isAnyFull() {
        for (int member = 0; member < limitBytes.length; member++) {
            if (retainedBytes[member] >= limitBytes[member]) {
                return true;
            }
        }
        return false;
    }

    boolean mayPropose(SliceHeader slice) {
        return excessBytes(slice) < leaderMarginBytes(slice);
    }

    boolean mayPrepare(Batch batch) {
        List<Slice> slices = batch.slices();
        for (int i = 0; i < slices.size(); i++) {
            SliceHeader slice = slices.get(i).header();
            if (excessBytes(slice) >= leaderMarginBytes(slice) + VOTER_MARGIN_BYTES) {
                return false;
            }
        }
        return true;
    }

    private long leaderMarginBytes(SliceHeader slice) {
        return limitBytes[memberOf(slice)] / LEADER_MARGIN_DIVISOR;
    }

    private long excessBytes(SliceHeader slice) {
        return slice.partition() == Catalog.GOVERNANCE_PARTITION
                ? Long.MIN_VALUE
                : retainedBytes[memberOf(slice)] - limitBytes[memberOf(slice)];
    }

    private static int memberOf(SliceHeader slice) {
        return slice.publisher().app().member();
    }
}
