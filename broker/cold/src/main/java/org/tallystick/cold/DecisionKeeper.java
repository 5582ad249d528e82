package org.tallystick.cold;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.EpochProof;

/**
 * Stores what a recovery needs beside the segments, as soon as it changes: the {@link StoredDecisions}, and in group 0 the governance log,
 * without which the segments would be of no topic (P1). See {@link BackupUpdate}. One thread at a time uses it.
 */
final class DecisionKeeper {
    private final ColdParts parts;
    private final GovernanceCopy governance;
    private final boolean ordersGovernance;
    private @Nullable StoredDecisions kept;
    private long keptGovernance;
    private long readAgainAtMillis;

    /** A put that has failed here may yet take effect in the store, after any later one. */
    private @Nullable StoredDecisions oldestInDoubt;

    DecisionKeeper(ColdParts parts, boolean ordersGovernance) {
        this.parts = parts;
        this.ordersGovernance = ordersGovernance;
        governance = new GovernanceCopy(parts.store(), parts.bucket());
    }

    /** Returns how long to rest. */
    long step(long nowMillis, Roster roster) throws IOException {
        if (nowMillis >= readAgainAtMillis) {
            // The store may have lost them.
            readAgainAtMillis = nowMillis + parts.settings().auditMillis();
            kept = null;
            keptGovernance = 0;
        }
        var own = new StoredDecisions(parts.store().localLog().enactedRecovery(), EpochProof.chainOf(roster));
        if (kept == null || !kept.reaches(own) || (oldestInDoubt != null && !oldestInDoubt.reaches(own))) {
            if (!isStored(own)) {
                put(own);
                if (!isStored(own)) {
                    throw parts.bucket().notGivenBack();
                }
            }
            kept = own;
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

    private void put(StoredDecisions own) throws IOException {
        try {
            parts.bucket().putDecisions(own);
        } catch (IOException e) {
            oldestInDoubt = oldestInDoubt == null ? own : oldestInDoubt;
            throw e;
        }
    }

    private boolean isStored(StoredDecisions own) throws IOException {
        return parts.bucket().decisions().filter(stored -> stored.reaches(own)).isPresent();
    }
}
