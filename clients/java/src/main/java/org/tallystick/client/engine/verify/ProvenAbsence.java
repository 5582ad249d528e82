package org.tallystick.client.engine.verify;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.PublisherRules;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.FinalSequenceProof;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * A certified checkpoint which shows that an expired publisher ID never used the numbers from some point on. "Expired" is an
 * easy lie, and a message that was sent again under a new ID on a liar's word could be logged twice (P4).
 */
public final class ProvenAbsence implements Inquiry {
    private final TrustedRoster trusted;
    private final PublisherId publisher;
    private final int partition;
    private @Nullable FinalSequenceProof proof;
    private long finalSequence;

    public ProvenAbsence(TrustedRoster trusted, PublisherId publisher, int partition) {
        this.trusted = trusted;
        this.publisher = publisher;
        this.partition = partition;
    }

    @Override
    public ToNode question(long id) {
        return new ToNode.FinalSequenceQuery(id, publisher, partition);
    }

    @Override
    public boolean accept(ToClient answer) throws InvalidProofException {
        FinalSequenceProof shown = answer instanceof ToClient.FinalSequence last ? last.proof() : null;
        if (shown != null && proof == null) {
            InvalidProofException.check(
                    shown.checkpoint().partition() == partition, "the proof is for another partition");
            finalSequence = trusted.verifier().verify(shown, publisher);
            proof = shown;
        }
        return answer instanceof ToClient.FinalSequence;
    }

    public boolean isShown() {
        return proof != null;
    }

    /** The certified time of the proof's checkpoint, or 0 if none is shown. */
    public long timeMillis() {
        return proof == null ? 0 : proof.checkpoint().batch().header().timeMillis();
    }

    /** How far the governance log must be read before the proof can be used. Call only if it {@link #isShown}. */
    public long governanceHeight() {
        return proof().checkpoint().batch().header().governanceHeight();
    }

    /**
     * P4: ending an ID or deleting a topic removes rows early, and the checkpoint would then show a logged message as absent. So
     * it counts only beside a governance log that reaches the checkpoint and has done neither, and not if a recovery has lost such a decision.
     */
    boolean holdsFor(PublisherId asker, int askersPartition, Catalog catalog) {
        return isShown()
                && asker.equals(publisher)
                && askersPartition == partition
                && catalog.head().height() >= governanceHeight()
                && catalog.publisherRules().endedAt(publisher.rowKey()) == PublisherRules.NEVER
                && !proof().checkpoint().checkpoint().removal().bars(publisher.rowKey(), catalog)
                && catalog.topicOf(partition).filter(Topic::isDeleted).isEmpty();
    }

    /** The first number that the ID never used. */
    long finalSequence() {
        return finalSequence;
    }

    FinalSequenceProof proof() {
        return Objects.requireNonNull(proof);
    }
}
