package org.tallystick.client.audit;

import java.util.Map;
import java.util.stream.Stream;
import org.tallystick.client.offline.PeriodProof;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedHeader;

/**
 * Whether one group's recoveries may have given up messages of a period. A recovery bears no date. It is known to be earlier than the
 * period if the topic, or a batch from before the period, came after it. And it has spared the period in a partition where it kept a
 * batch from after the period.
 */
public final class RecoveryCut {
    private RecoveryCut() {}

    /**
     * @param bounds by ID, for the topic's partitions in that group
     * @param createdAtHeight of the topic in the governance log, or 0 if that log is another group's
     */
    public static boolean mayHaveCut(
            RecoveryBases last, Map<Integer, PeriodProof.Bounds> bounds, long createdAtHeight, long untilMillis) {
        return Stream.concat(Stream.of(last), last.earlier().stream())
                .filter(recovery -> recovery.number() > 0
                        && recovery.of(Catalog.GOVERNANCE_PARTITION).height() >= createdAtHeight)
                .anyMatch(recovery -> mayHaveCut(recovery, bounds, untilMillis));
    }

    private static boolean mayHaveCut(
            RecoveryBases recovery, Map<Integer, PeriodProof.Bounds> bounds, long untilMillis) {
        boolean hasSparedAll = true;
        for (Map.Entry<Integer, PeriodProof.Bounds> of : bounds.entrySet()) {
            long keptHeight = recovery.of(of.getKey()).height();
            ChainHead start = of.getValue().start();
            CertifiedHeader end = of.getValue().after();
            if (start != null && start.height() > keptHeight) {
                return false;
            }
            hasSparedAll &= end != null
                    && end.header().timeMillis() >= untilMillis
                    && end.header().height() <= keptHeight;
        }
        return !hasSparedAll;
    }
}
