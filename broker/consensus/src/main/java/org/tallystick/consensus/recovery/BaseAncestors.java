package org.tallystick.consensus.recovery;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;

/**
 * Finds the supplied ranges whose hashes lead to a recovery's base. A certificate does not show that, since what an earlier recovery
 * gave up is certified too, and no reporter may remember that one (P1, P2). Only hashes count here, so a false file adds no ancestor.
 */
final class BaseAncestors implements RecoveryImport.Pass {
    private final RecoveryBases bases;

    /** By the last hash of each range so far, those of the ranges that it continues. */
    private final Map<Digest, Set<Digest>> continued = new HashMap<>();

    BaseAncestors(RecoveryBases bases) {
        this.bases = bases;
    }

    @Override
    public boolean addSupplied(SuppliedRange next) {
        return add(next.range().batches());
    }

    @Override
    public void addLock(NodeReport.Claim claim) {
        var _ = claim.lock() != null && add(claim.lock().batches());
    }

    /** Returns true if their end is new. A range that was added before them may continue that. */
    private boolean add(List<Batch> batches) {
        if (batches.isEmpty()) {
            return false;
        }
        Digest ancestor = batches.getLast().hash();
        boolean isNew = !continued.containsKey(ancestor);
        Set<Digest> earlier = continued.computeIfAbsent(ancestor, _ -> new HashSet<>());
        for (int i = batches.size() - 1; i >= 0 && batches.get(i).hash().equals(ancestor); i--) {
            ancestor = batches.get(i).header().parent();
            if (continued.containsKey(ancestor)) {
                earlier.add(ancestor);
            }
        }
        return isNew;
    }

    /** The bases' hashes, and the last hash of each range that leads to one. */
    Set<Digest> hashes() {
        var found = new HashSet<Digest>();
        var left = new ArrayDeque<Digest>();
        bases.bases().forEach(base -> left.add(base.batchHash()));
        while (!left.isEmpty()) {
            Digest next = left.remove();
            if (found.add(next)) {
                left.addAll(continued.getOrDefault(next, Set.of()));
            }
        }
        return found;
    }
}
