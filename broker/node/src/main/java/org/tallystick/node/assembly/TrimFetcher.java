package org.tallystick.node.assembly;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.storage.Store;
import org.tallystick.storage.history.HistoryRepair;

/**
 * Frees a full disk by the peers' trim points. Its own checkpoints follow records that it has no room for, so it could otherwise trim
 * nothing until all that it holds had expired (P8). A peer sends its trim point to whoever asks for a repair from below that.
 */
final class TrimFetcher implements RepairFetcher.Damaged {
    private final Store store;
    private final Consumer<LogStart> trimTo;

    /** By partition, the last that the replica was given. The store follows only with the next flush. */
    private final Map<Integer, Long> given = new HashMap<>();

    TrimFetcher(Store store, Consumer<LogStart> trimTo) {
        this.store = store;
        this.trimTo = trimTo;
    }

    @Override
    public List<Height> places() {
        return store.localLog().partitions().stream()
                .filter(id -> id != Catalog.GOVERNANCE_PARTITION && store.height(id) > startOf(id) + 1)
                .map(id -> new Height(id, startOf(id)))
                .toList();
    }

    private long startOf(int partition) {
        return Math.max(store.startHeight(partition), given.getOrDefault(partition, 0L));
    }

    @Override
    public boolean repair(List<HistoryRepair.Copy> copies) {
        boolean hasHelped = false;
        for (HistoryRepair.Copy copy : copies) {
            hasHelped |= trim(copy.range(), copy.peersStart());
        }
        return hasHelped;
    }

    private boolean trim(CertifiedRange range, @Nullable LogStart start) {
        if (start == null || start.snapshot().height() <= startOf(range.partition()) || !isOfThisLog(start)) {
            return false;
        }
        given.put(range.partition(), start.snapshot().height());
        trimTo.accept(start);
        return true;
    }

    /** A checkpoint that a recovery gave up keeps its certificate, and must drop nothing (P1). */
    private boolean isOfThisLog(LogStart start) {
        RecoveryBases enacted = store.localLog().enactedRecovery();
        QuorumProof certificate = start.trim().batch().certificate();
        try {
            return !enacted.givesUp(certificate)
                    && !enacted.endsBefore(certificate)
                    && store.readBatch(
                                    start.trim().partition(), start.snapshot().height() + 1)
                            .filter(next -> start.isFollowedBy(next.batch()))
                            .isPresent();
        } catch (DamagedHistoryException askedAgainLater) {
            return false;
        }
    }
}
