package org.tallystick.ledger.roster;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.Encodable;

/**
 * A change that has taken effect.
 *
 * @param height that of the governance batch that enacted it. A batch judged under this height or a later one is of its epoch
 * @param isOfFirstLevel whether that batch is of format level 1
 * @param bindsName whether it is of level 3 or later, so that an authority key which it brings in signs its member's name
 * @param followsARecovery true if it was certified after a recovery of group 0, so that its height may be one that was lost
 * @param proof what shows it to somebody who has the roster before it. Null where it was read from the governance log
 */
public record Amendment(
        SeatChange change,
        long height,
        boolean isOfFirstLevel,
        boolean bindsName,
        boolean followsARecovery,
        @Nullable Encodable proof) {
    public Amendment(SeatChange change, long height, @Nullable Encodable proof) {
        this(change, height, false, true, false, proof);
    }

    /** One change has many proofs, as any quorum may certify it. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Amendment that && height == that.height && change.equals(that.change);
    }

    @Override
    public int hashCode() {
        return change.hashCode();
    }
}
