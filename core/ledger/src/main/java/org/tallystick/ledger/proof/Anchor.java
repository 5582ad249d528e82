package org.tallystick.ledger.proof;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Limits;

/**
 * Ties an old batch to the keys of today: its path in the history of a later checkpoint. A certificate needs one once so
 * many of its signers' keys are retired that their thieves could have made it.
 */
public record Anchor(InclusionProof path, CertifiedCheckpoint checkpoint) implements Encodable {
    public Anchor {
        MalformedException.require(checkpoint.batch().certificate().anchor() == null, "an anchor rests on another");
    }

    /** Reads the inner certificate by a way that cannot come back here, so no input can make the stack deep. */
    static Anchor read(ByteReader in) {
        return new Anchor(
                InclusionProof.read(in),
                new CertifiedCheckpoint(
                        Checkpoint.read(in),
                        new CertifiedHeader(
                                in.list(Limits.MAX_RANGE_BATCHES, BatchHeader::read), QuorumProof.readBare(in))));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(path).put(checkpoint);
    }
}
