package org.tallystick.node.recovery;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;

/**
 * Compares receipts with what the members supply at their heights. A receipt below the end of its log is of a kept message, unless
 * the log went on after a rollback that nobody noticed, and the reports alone cannot tell.
 */
final class ReceiptWitnesses {
    private record Place(int partition, long height) {
        static Place of(BatchHeader header) {
            return new Place(header.partition(), header.height());
        }
    }

    /** At the place of each receipt, by hash, the members that have supplied that batch. */
    private final Map<Place, Map<Digest, Set<Integer>>> suppliers = new HashMap<>();

    private final RecoveryPlanner planner;

    ReceiptWitnesses(RecoveryPlanner planner) {
        this.planner = planner;
    }

    /** Add all of them before anything that is supplied. */
    void addReceipt(CertifiedHeader proof) throws InvalidProofException {
        planner.addReceipt(proof);
        suppliers
                .computeIfAbsent(Place.of(proof.header()), _ -> new HashMap<>())
                .putIfAbsent(proof.header().hash(), new HashSet<>());
    }

    void addSupplied(int member, CertifiedRange range) throws InvalidProofException {
        for (int i = 0; i < range.batches().size(); i++) {
            if (suppliers.containsKey(Place.of(range.batches().get(i).header()))) {
                addSupplied(member, CertifiedHeader.of(range, i));
            }
        }
    }

    void addSupplied(int member, CertifiedHeader proof) throws InvalidProofException {
        Map<Digest, Set<Integer>> byHash = suppliers.get(Place.of(proof.header()));
        if (byHash == null) {
            return;
        }
        try {
            if (!byHash.containsKey(proof.header().hash())) {
                planner.addReceipt(proof);
            }
            byHash.computeIfAbsent(proof.header().hash(), _ -> new HashSet<>()).add(member);
        } catch (InvalidProofException e) {
            if (!e.isOutdated()) {
                throw e;
            }
        }
    }

    /** True if another batch has been certified at its height. */
    boolean isContradicted(BatchHeader receipt) {
        return suppliers.getOrDefault(Place.of(receipt), Map.of()).size() > 1;
    }

    Set<Integer> suppliersOf(BatchHeader receipt) {
        return suppliers.getOrDefault(Place.of(receipt), Map.of()).getOrDefault(receipt.hash(), Set.of());
    }
}
