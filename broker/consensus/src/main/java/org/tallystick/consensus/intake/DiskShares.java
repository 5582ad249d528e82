package org.tallystick.consensus.intake;

import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.core.Rounds;
import org.tallystick.consensus.rules.Holdings;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;

/**
 * Holds each member's apps to {@link Limit#RETAINED_BYTES}: what they have published in this group that is not yet trimmed (P9).
 * It is the publisher's member that pays, so nobody can use up another's share by flooding its topics.
 *
 * <p>The sums follow from the certified logs, so they survive restarts, and replicas differ only by what is under way. To allow for
 * that, each role stops at a level of its own: homes at the limit, leaders a little above it, and voters well above that. So a
 * vote is withheld only from a lying leader. Governance and checkpoints are never held back, and trimming gives the share back.
 *
 * <p>Registers hold consumers' positions, so a member that could not write them could not read on. They have an {@linkplain
 * #registerAllowanceBytes allowance} of their own.
 */
public final class DiskShares {
    private static final int LEADER_MARGIN_DIVISOR = 32;

    /** More than all the honest leaders of seven have under way: see {@link Rounds#MAX_BYTES_TO_PROPOSE}. */
    private static final long VOTER_MARGIN_BYTES = 128L * Limits.MIB;

    /** Twice the leaders' margin, so that room is left when ordinary messages have gone as far as they can. */
    private static final int RESERVE_DIVISOR = 16;

    private static final long LEAST_RESERVE_BYTES = 32L * Limits.MIB;

    private static final int LEFT_TO_OTHER_APPS_DIVISOR = 7;

    private final long[] limitBytes;
    private @Nullable Catalog catalog;

    private final Holdings holdings;

    public DiskShares(Holdings holdings, int members) {
        this.holdings = holdings;

        limitBytes = new long[members];
    }

    /**
     * How much a member may hold in registers. However full its share is, they have a reserve beyond it. And they may take only half of
     * the share, so that commits alone never stop its publishers.
     */
    public static long registerAllowanceBytes(Holdings holdings, int member, long shareBytes) {
        long reserve = Math.max(LEAST_RESERVE_BYTES, shareBytes / RESERVE_DIVISOR);
        long unusedByOthers = shareBytes - (holdings.retainedBytes(member) - holdings.registerBytes(member));
        return Math.max(reserve, Math.min(shareBytes / 2, unusedByOthers + reserve));
    }

    public void onGovernance(Catalog catalog) {
        this.catalog = catalog;
        for (int member = 0; member < limitBytes.length; member++) {
            // What a leaver's apps had under way must still be finished, and they can add nothing.
            limitBytes[member] = catalog.roster().hasLeft(member)
                    ? Long.MAX_VALUE / 2
                    : catalog.rules()
                            .limit(Limit.RETAINED_BYTES, catalog.roster().memberName(member));
        }
    }

    /** If so, a home refuses the slice, and nobody times a leader for it. */
    boolean isFullFor(Slice slice) {
        return excessBytes(slice) >= 0;
    }

    /**
     * Whether its app has reached the cap that its own member has set. That protects no other member, so only homes enforce it. Its
     * registers count apart, so that it can still save positions, and may pass the cap while it leaves the other apps as much as it holds.
     * An app without a cap must leave them a part of that.
     */
    boolean isOverItsAppsCap(Slice slice) {
        boolean isRegister = holdsRegisters(slice);
        long app = slice.rowKey().name();
        long held = isRegister ? holdings.appRegisterBytes(app) : holdings.appBytes(app);
        if (held == 0 || catalog == null || slice.partition() == Catalog.GOVERNANCE_PARTITION) {
            return false;
        }
        return isRegister ? registerRoomBytes(slice) <= 0 : isAtItsCap(slice, held);
    }

    private boolean isAtItsCap(Slice slice, long held) {
        return catalog != null
                && held
                        >= catalog.rules()
                                .bytesOf(
                                        catalog.roster().memberName(memberOf(slice)),
                                        slice.publisher().app().name());
    }

    /** How much its app can add to its registers before it {@link #isOverItsAppsCap}. */
    long registerRoomBytes(Slice slice) {
        long held = holdings.appRegisterBytes(slice.rowKey().name());
        int divisor = isAtItsCap(slice, held) ? 1 : LEFT_TO_OTHER_APPS_DIVISOR;
        long spare = -excessOfRegisters(memberOf(slice)) - held / divisor;
        return spare - spare / (divisor + 1);
    }

    boolean holdsRegisters(Slice slice) {
        return holdings.holdsRegisters(slice.partition());
    }

    long registerBytes(int member) {
        return holdings.registerBytes(member);
    }

    boolean isAnyFull() {
        for (int member = 0; member < limitBytes.length; member++) {
            if (holdings.retainedBytes(member) >= limitBytes[member] || excessOfRegisters(member) >= 0) {
                return true;
            }
        }
        return false;
    }

    boolean mayPropose(Slice slice) {
        return excessBytes(slice) < leaderMarginBytes(slice);
    }

    public boolean mayPrepare(Batch batch) {
        for (int i = 0; i < batch.sliceCount(); i++) {
            Slice slice = batch.slice(i);
            if (excessBytes(slice) >= leaderMarginBytes(slice) + VOTER_MARGIN_BYTES) {
                return false;
            }
        }
        return true;
    }

    private long leaderMarginBytes(Slice slice) {
        return limitBytes[memberOf(slice)] / LEADER_MARGIN_DIVISOR;
    }

    private long excessBytes(Slice slice) {
        if (holdings.holdsRegisters(slice.partition())) {
            return excessOfRegisters(memberOf(slice));
        }
        return slice.partition() == Catalog.GOVERNANCE_PARTITION
                ? Long.MIN_VALUE
                : holdings.retainedBytes(memberOf(slice)) - limitBytes[memberOf(slice)];
    }

    private long excessOfRegisters(int member) {
        return holdings.registerBytes(member) - registerAllowanceBytes(holdings, member, limitBytes[member]);
    }

    private static int memberOf(Slice slice) {
        return slice.member();
    }
}
