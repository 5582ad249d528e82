package org.tallystick.client.engine;

import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.trust.Provenance;

/** Makes all of a client's receipts. Those of one topic share one proof of its placement, so a receipt is only a few references. */
final class ReceiptFactory {
    private final ClientContext clientContext;
    private final TopicDirectory topicDirectory;
    private final NavigableMap<Integer, PlacementProof> byFirstPartition = new TreeMap<>();
    private final Set<String> renewing = new HashSet<>(2);

    /** The epoch of the roster for which {@link #rekeyedIn} was worked out. */
    private int rosterEpoch;

    private int rekeyedIn;

    // A slice's receipts are made one after another.
    private @Nullable SliceProof lastSlice;
    private @Nullable Provenance lastProvenance;

    ReceiptFactory(ClientContext clientContext, TopicDirectory topicDirectory) {
        this.clientContext = clientContext;
        this.topicDirectory = topicDirectory;
    }

    /** Keeps the catalog's proof of the topic, if it has one and that rests on later keys than the one in hand. */
    void learn(Topic topic, Catalog catalog) {
        PlacementProof held = proofOf(topic.firstPartition());
        if (catalog.placements().canProve(topic.firstPartition(), held == null ? 0 : held.epoch() + 1)) {
            catalog.placements()
                    .prove(topic.firstPartition())
                    .ifPresent(proof -> byFirstPartition.put(proof.placement().firstPartition(), proof));
        }
    }

    @Nullable
    PlacementProof proofOf(int partition) {
        Map.Entry<Integer, PlacementProof> nearest = byFirstPartition.floorEntry(partition);
        return nearest != null && nearest.getValue().placement().covers(partition) ? nearest.getValue() : null;
    }

    /** The last epoch that retired a node key of group 0. A proof of this epoch rests on keys in use alone. */
    int lastRekeying() {
        if (rosterEpoch != clientContext.roster.epoch()) {
            rosterEpoch = clientContext.roster.epoch();
            for (int member = 0; member < clientContext.roster.members().size(); member++) {
                rekeyedIn = Math.max(rekeyedIn, clientContext.roster.keyEpoch(GroupTree.ROOT, member));
            }
        }
        return rekeyedIn;
    }

    /** For a verified slice of a topic that {@link TopicDirectory#findProven} has found. */
    @SuppressWarnings("ReferenceEquality")
    Receipt make(byte[] record, MerklePath path, SliceProof slice) {
        if (slice != lastSlice || lastProvenance == null) {
            int partition = slice.header().partition();
            PlacementProof proof = Objects.requireNonNull(proofOf(partition));
            renewIfOld(proof);
            lastSlice = slice;
            lastProvenance = Provenance.of(clientContext.roster, proof, partition);
        }
        return new Receipt(lastProvenance, record, path, slice);
    }

    /**
     * Otherwise a publisher that ran for long enough would hand out receipts that are not conclusive. Nothing waits for the
     * new proof, because group 0 may be down and the old one is conclusive until f + 1 keys have changed.
     */
    private void renewIfOld(PlacementProof proof) {
        String topic = proof.placement().topic();
        if (proof.epoch() < lastRekeying() && renewing.add(topic)) {
            topicDirectory.findProven(
                    topic,
                    lastRekeying(),
                    clientContext.requestDeadline(),
                    renewed -> renewing.remove(topic),
                    error -> renewing.remove(topic));
        }
    }
}
