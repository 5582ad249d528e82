package org.tallystick.ledger.proof;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.MemberRows;

/**
 * Proves how far an expired publisher ID came in a partition, and so that its later slices are not in the log and never will be.
 *
 * @param rows of the ID's member, in the {@code here} of a checkpoint that was made after the expiry
 */
public record FinalSequenceProof(MemberRows rows, CertifiedCheckpoint checkpoint) implements Encodable {
    public static FinalSequenceProof read(ByteReader in) {
        return new FinalSequenceProof(MemberRows.read(in), CertifiedCheckpoint.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(rows).put(checkpoint);
    }
}
