package org.tallystick.consensus.recovery;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.proof.Leaf;

/**
 * The places where supplied logs pass into the views of an earlier recovery. The last certificate before such a <i>seam</i> is of a batch
 * that the recovery kept, since the hashes lead on from it. So it can stand in for a base that nobody can prove: it gives up all that the
 * true base did (P2). It may also give up true certificates, but only of batches that the range after the seam covers.
 */
final class Seams {
    private record Place(long recovery, int partition) {}

    private final Map<Place, Leaf> lastBefore = new HashMap<>();
    private final Set<Place> unclear = new HashSet<>();

    /** @param before of height 0 if the log or its trim point begins there, and null if the views on either side are not proven */
    void add(long recovery, int partition, @Nullable Leaf before) {
        var place = new Place(recovery, partition);
        Leaf other = lastBefore.get(place);
        if (before != null && (other == null || keeps(before, other))) {
            lastBefore.put(place, before);
        } else if (before == null || other == null || !keeps(other, before)) {
            // Enacting could not get past a certificate that the plan gives up (P8).
            unclear.add(place);
        }
    }

    private static boolean keeps(Leaf base, Leaf other) {
        return !other.outranks(base) && !RecoveryBases.Base.of(base).leavesOut(other.height(), other.batchHash());
    }

    /** True if the supplied log has been trimmed of all that was certified before that recovery. */
    boolean beginsIn(int recovery, int partition) {
        return new RecoveryBases(recovery, List.of()).equals(basesOf(recovery, Set.of(partition)));
    }

    /**
     * Null unless each of the partitions has shown its seam.
     *
     * @param partitions in rising order
     */
    @Nullable
    RecoveryBases basesOf(long recovery, Set<Integer> partitions) {
        var bases = new ArrayList<RecoveryBases.Base>();
        for (int partition : partitions) {
            var place = new Place(recovery, partition);
            Leaf before = lastBefore.get(place);
            if (before == null || unclear.contains(place)) {
                return null;
            }
            if (before.height() > 0) {
                bases.add(RecoveryBases.Base.of(before));
            }
        }
        return new RecoveryBases((int) recovery, bases);
    }
}
