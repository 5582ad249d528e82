package org.tallystick.client.engine.verify;

import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** The last slice of one publisher ID in one partition that any member asked has proved. */
public final class ProvenLastSlice implements Inquiry {
    private final TrustedRoster trusted;
    private final PublisherId publisher;
    private final int partition;
    private long lastOffset = -1;
    private long nextSequence;

    public ProvenLastSlice(TrustedRoster trusted, PublisherId publisher, int partition) {
        this.trusted = trusted;
        this.publisher = publisher;
        this.partition = partition;
    }

    /** The offset of its last message, or -1 if no member has proved a slice, or the last is proven to be trimmed. */
    public long lastOffset() {
        return lastOffset;
    }

    /** The sequence number after that slice, whether or not it is trimmed. */
    public long nextSequence() {
        return nextSequence;
    }

    @Override
    public ToNode question(long id) {
        return new ToNode.SequenceQuery(id, publisher, partition);
    }

    @Override
    public boolean accept(ToClient answer) throws InvalidProofException {
        SliceProof slice = answer instanceof ToClient.Latest latest ? latest.proof() : null;
        if (slice != null && slice.header().nextSequence() > nextSequence) {
            InvalidProofException.check(
                    slice.header().publisher().equals(publisher)
                            && slice.header().partition() == partition,
                    "the proof is for another publisher or partition");
            trusted.verifier().verify(slice);
            lastOffset = slice.firstOffset() + slice.header().count() - 1;
            nextSequence = slice.header().nextSequence();
        }
        SequenceProof trimmed = answer instanceof ToClient.Latest latest ? latest.expired() : null;
        if (trimmed != null && trimmed.entry().nextSequence() > nextSequence) {
            InvalidProofException.check(
                    trimmed.trim().partition() == partition && trimmed.entry().isOf(publisher),
                    "the proof is for another publisher or partition");
            trusted.verifier().verify(trimmed);
            lastOffset = -1;
            nextSequence = trimmed.entry().nextSequence();
        }
        return answer instanceof ToClient.Latest;
    }
}
