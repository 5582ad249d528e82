package org.tallystick.storage.state;

import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.proof.Leaf;

/**
 * Which branch a partition's log is on. Batches that were certified between the same two recoveries are all of one branch.
 *
 * @param recovery the last one that the log has gone on from
 * @param isKept false if a later recovery has given up its head
 */
public record LogBranch(int recovery, boolean isKept, RecoveryBases enacted) {
    /**
     * Whether a batch, which is not above the log's head, belongs to it (P2).
     *
     * @param heldIn the {@link #recovery} of this node's log at a time when that held the batch
     */
    public boolean holds(Leaf certified, int heldIn) {
        return heldIn == recovery
                || (isKept
                        && (heldIn == enacted.number() || (heldIn < enacted.number() && !enacted.givesUp(certified))));
    }
}
