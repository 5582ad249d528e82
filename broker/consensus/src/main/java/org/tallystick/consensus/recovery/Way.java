package org.tallystick.consensus.recovery;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * The certificates and anchors that one member has supplied in a partition. Enacting passes over any that the plan gives up, and so
 * cannot take those that follow. A base that lay behind such a one would be held by no honest node (P8).
 *
 * <p>Each method is given the bases of the earlier recoveries, by number.
 */
final class Way {
    private @Nullable Leaf highestRanked;
    private @Nullable Leaf longest;

    /** The earlier recoveries whose own base gives any of them up. */
    private final Set<Long> givenUpBy = new HashSet<>();

    void add(Leaf leaf, Map<Long, RecoveryBases> earlier) {
        highestRanked = highestRanked == null || leaf.outranks(highestRanked) ? leaf : highestRanked;
        longest = longest == null || leaf.height() > longest.height() ? leaf : longest;
        earlier.forEach((number, bases) -> {
            if (bases.givesUp(leaf)) {
                givenUpBy.add(number);
            }
        });
    }

    /** True if a plan with this base would give none of them up. */
    boolean leadsTo(Leaf base, Map<Long, RecoveryBases> earlier) {
        return (highestRanked == null || !highestRanked.outranks(base))
                && (longest == null || !RecoveryBases.Base.of(base).leavesOut(longest.height(), longest.batchHash()))
                && isKeptBefore(base, earlier);
    }

    /** True if none of the recoveries that this base descends from gave any of them up. */
    boolean isKeptBefore(Leaf base, Map<Long, RecoveryBases> earlier) {
        long number = LeaderSchedule.recoveryOf(base.view());
        for (RecoveryBases bases = earlier.get(number); bases != null; bases = earlier.get(number)) {
            if (givenUpBy.contains(number)) {
                return false;
            }
            long before = LeaderSchedule.recoveryOf(bases.of(base.partition()).view());
            // A liar's word could otherwise lead in a circle.
            number = before < number ? before : 0;
        }
        return true;
    }
}
