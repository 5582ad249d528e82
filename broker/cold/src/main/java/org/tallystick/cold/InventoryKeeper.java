package org.tallystick.cold;

import java.io.IOException;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.storage.history.LocalLog;

/**
 * Stores what a recovery needs beside the segments, as soon as it changes: the {@link Inventory}, and in group 0 the governance log,
 * without which the segments would be of no topic (P1). See {@link BackupUpdate}. One thread at a time uses it.
 */
final class InventoryKeeper {
    private final ColdParts parts;
    private final GovernanceCopy governance;
    private final boolean ordersGovernance;
    private int keptPartitions;
    private int keptRecovery;
    private long keptGovernance;
    private long readAgainAtMillis;

    InventoryKeeper(ColdParts parts, boolean ordersGovernance) {
        this.parts = parts;
        this.ordersGovernance = ordersGovernance;
        governance = new GovernanceCopy(parts.store(), parts.bucket());
    }

    /** Returns how long to rest. */
    long step(long nowMillis) throws IOException {
        if (nowMillis >= readAgainAtMillis) {
            // The store may have lost them.
            readAgainAtMillis = nowMillis + parts.settings().auditMillis();
            keptPartitions = 0;
            keptGovernance = 0;
        }
        LocalLog local = parts.store().localLog();
        if (local.partitionCount() != keptPartitions || local.enactedRecovery().number() != keptRecovery) {
            Inventory own = Inventory.of(local);
            Inventory stored = parts.bucket().inventory();
            Inventory both = stored.with(own);
            if (!both.equals(stored)) {
                parts.bucket().putInventory(both);
                if (!parts.bucket().inventory().equals(both)) {
                    throw parts.bucket().notGivenBack();
                }
            }
            keptPartitions = own.partitions().size();
            keptRecovery = own.enacted().number();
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
