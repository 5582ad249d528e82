package org.tallystick.consensus.durable;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;

/**
 * What the journal says about one partition.
 *
 * @param certified null while nothing is certified
 * @param sequences each publisher's state after the certified batches
 * @param summary of the certified batches; null while there are none
 * @param held the batches above the certified height, in any order
 */
public record RecoveredPartition(
        int partition,
        long view,
        long askedView,
        @Nullable ChainHead certified,
        SequenceTable sequences,
        List<Batch> held,
        @Nullable Leaf prepared,
        @Nullable Leaf committed,
        @Nullable QuorumProof lock,
        @Nullable LogSummary summary) {
    /** The held batches that lead to the lock, lowest first. */
    public List<Batch> lockedBatches() {
        var byHash = new HashMap<Digest, Batch>();
        held.forEach(batch -> byHash.put(batch.hash(), batch));
        var path = new ArrayList<Batch>();
        Batch batch = lock == null ? null : byHash.get(lock.leaf().batchHash());
        for (; batch != null; batch = byHash.get(batch.header().parent())) {
            path.addFirst(batch);
        }
        return path;
    }
}
