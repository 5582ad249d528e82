package org.tallystick.node.recovery;

import java.util.List;
import java.util.stream.Stream;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * How much a plan keeps of each branch of a log.
 *
 * @param known further accounts of earlier recoveries. The plan lists none that it has undone
 */
record KeptHeights(RecoveryBases plan, List<RecoveryBases> known) {
    /** For a log that ends in that view. It is {@link Long#MAX_VALUE} if the view is from after the plan. */
    long of(int partition, long view) {
        List<RecoveryBases.Base> line = plan.basesAfter(partition, view);
        long kept = line.stream().mapToLong(RecoveryBases.Base::height).min().orElse(Long.MAX_VALUE);
        long recovery = LeaderSchedule.recoveryOf(view);
        if (line.isEmpty() || LeaderSchedule.recoveryOf(line.getLast().view()) >= recovery) {
            return kept;
        }
        // The plan has gone back to an older branch, so all that followed that recovery's base is lost, however low it
        // lies.
        return Stream.concat(Stream.of(plan), known.stream())
                .flatMap(bases -> bases.only(recovery).stream())
                .findFirst()
                .map(undone -> undone.of(partition))
                .map(base -> Math.min(base.height(), of(partition, base.view())))
                .orElse(kept);
    }
}
