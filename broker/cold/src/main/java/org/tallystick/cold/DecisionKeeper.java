package org.tallystick.cold;

import java.io.IOException;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.ledger.governance.RecoveryBases;

/**
 * Stores what a recovery needs beside the segments, as soon as it changes: the last recovery, and in group 0 the governance log,
 * without which the segments would be of no topic (P1). See {@link BackupUpdate}. One thread at a time uses it.
 */
final class DecisionKeeper {
    private final ColdParts parts;
    private final GovernanceCopy governance;
    private final boolean ordersGovernance;
    private int keptRecovery;
    private long keptGovernance;
    private long readAgainAtMillis;

    DecisionKeeper(ColdParts parts, boolean ordersGovernance) {
        this.parts = parts;
        this.ordersGovernance = ordersGovernance;
        governance = new GovernanceCopy(parts.store(), parts.bucket());
    }

    /** Returns how long to rest. */
    long step(long nowMillis) throws IOException {
        if (nowMillis >= readAgainAtMillis) {
            // The store may have lost them.
            readAgainAtMillis = nowMillis + parts.settings().auditMillis();
            keptRecovery = -1;
            keptGovernance = 0;
        }
        RecoveryBases own = parts.store().localLog().enactedRecovery();
        if (own.number() != keptRecovery) {
            // A node that is being rebuilt knows less than its store does.
            if (parts.bucket()
                    .recovery()
                    .filter(stored -> stored.number() > own.number() || stored.equals(own))
                    .isEmpty()) {
                parts.bucket().putRecovery(own);
                if (parts.bucket().recovery().filter(own::equals).isEmpty()) {
                    throw parts.bucket().notGivenBack();
                }
            }
            keptRecovery = own.number();
        }
        if (ordersGovernance) {
            try {
                keptGovernance = governance.keep(keptGovernance, Integer.MAX_VALUE);
            } catch (DamagedHistoryException awaitsRepair) {
                // The next step tries again.
            }
        }
        return Math.min(ColdHistory.LONGEST_REST_MILLIS, parts.settings().uploadMillis() / 2);
    }
}
