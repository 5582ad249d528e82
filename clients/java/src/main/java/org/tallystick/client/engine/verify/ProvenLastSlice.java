package org.tallystick.client.engine.verify;

import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** The last slice of one publisher ID in one partition that any member asked has proved. */
public final class ProvenLastSlice implements Inquiry {
    private final TrustedRoster trusted;
    private final PublisherId publisher;
    private final int partition;
    private long lastOffset = -1;

    public ProvenLastSlice(TrustedRoster trusted, PublisherId publisher, int partition) {
        this.trusted = trusted;
        this.publisher = publisher;
        this.partition = partition;
    }

    /** The offset of its last message, or -1 if no member has proved a slice. */
    public long lastOffset() {
        return lastOffset;
    }

    @Override
    public ToNode question(long id) {
        return new ToNode.SequenceQuery(id, publisher, partition);
    }

    @Override
    public boolean accept(ToClient answer) throws InvalidProofException {
        SliceProof slice = answer instanceof ToClient.Latest latest ? latest.proof() : null;
        if (slice != null && slice.firstOffset() > lastOffset) {
            InvalidProofException.check(
                    slice.header().publisher().equals(publisher)
                            && slice.header().partition() == partition,
                    "the proof is for another publisher or partition");
            trusted.verifier().verify(slice);
            lastOffset = slice.firstOffset() + slice.header().count() - 1;
        }
        return answer instanceof ToClient.Latest;
    }
}
