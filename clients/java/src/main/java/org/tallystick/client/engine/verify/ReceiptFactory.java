package org.tallystick.client.engine.verify;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.Provenance;

/** Makes all of a client's receipts. Those of one topic share one proof of its placement, so a receipt is only a few references. */
public final class ReceiptFactory {
    private final TrustedRoster trusted;

    private final NavigableMap<Integer, PlacementProof> byFirstPartition = new TreeMap<>();

    /** The epoch of the roster for which {@link #rekeyedIn} was worked out. */
    private int rosterEpoch;

    private int rekeyedIn;

    /** The last receipt's. Most publishers keep to one topic, whose receipts have the same while these do not change. */
    private record Shared(Provenance provenance, Roster roster, int fromPartition, int toPartition) {}

    private @Nullable Shared last;

    public ReceiptFactory(TrustedRoster trusted) {
        this.trusted = trusted;
    }

    /** Keeps the catalog's proofs of the topic, if it has them and they rest on later keys than those in hand. */
    public void learn(Topic topic, Catalog catalog) {
        for (Placement placement : topic.placements()) {
            int partition = placement.firstPartition();
            PlacementProof held = proofOf(partition);
            if (catalog.placements().canProve(partition, held == null ? 0 : held.epoch() + 1)) {
                catalog.placements().prove(partition).ifPresent(proof -> byFirstPartition.put(partition, proof));
                last = null;
            }
        }
    }

    /** The same for a proof that {@link TrustedRoster} has verified by itself. */
    public void learn(PlacementProof proof) {
        byFirstPartition.merge(
                proof.placement().firstPartition(),
                proof,
                (held, shown) -> shown.epoch() > held.epoch() ? shown : held);
        last = null;
    }

    public @Nullable PlacementProof proofOf(int partition) {
        Map.Entry<Integer, PlacementProof> nearest = byFirstPartition.floorEntry(partition);
        return nearest != null && nearest.getValue().placement().covers(partition) ? nearest.getValue() : null;
    }

    /** The last epoch that retired a node key of group 0. A proof of this epoch rests on keys in use alone. */
    public int lastRekeying() {
        if (rosterEpoch != trusted.roster().epoch()) {
            rosterEpoch = trusted.roster().epoch();
            rekeyedIn = trusted.roster().keyEpoch(GroupTree.ROOT);
        }
        return rekeyedIn;
    }

    /** True if the proof would still be conclusive after the next change of a seat, whichever members signed it. */
    public boolean outlastsAnotherChange(PlacementProof proof) {
        return trusted.roster().keysToSpare(GroupTree.ROOT, proof.epoch()) > 0;
    }

    /** P10: the receipt names its topic by a certified proof. Call only if {@link #proofOf} the partition is known. */
    @SuppressWarnings("ReferenceEquality")
    public Receipt make(LoggedRecord logged) {
        SliceProof slice = logged.slice;
        int partition = slice.header().partition();
        Shared shared = last;
        if (shared == null
                || shared.roster != trusted.roster()
                || partition < shared.fromPartition
                || partition >= shared.toPartition) {
            PlacementProof proof = Objects.requireNonNull(proofOf(partition));
            Placement placement = proof.placement();
            boolean hasOneGroup = placement.groups().size() == 1;
            shared = new Shared(
                    Provenance.of(trusted.roster(), proof, partition),
                    trusted.roster(),
                    hasOneGroup ? placement.firstPartition() : partition,
                    hasOneGroup ? placement.firstPartition() + placement.partitionCount() : partition + 1);
            last = shared;
        }
        return new Receipt(shared.provenance, logged.bytes, logged.path, slice);
    }
}
