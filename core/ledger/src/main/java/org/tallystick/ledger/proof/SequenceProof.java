package org.tallystick.ledger.proof;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.MemberRows;
import org.tallystick.ledger.log.SequenceEntry;

/** Proves where a publisher stood at a checkpoint's trim point, for when its slices are gone. */
public record SequenceProof(SequenceEntry entry, MemberRows rows, CertifiedCheckpoint trim) implements Encodable {
    public static SequenceProof read(ByteReader in) {
        return new SequenceProof(SequenceEntry.read(in), MemberRows.read(in), CertifiedCheckpoint.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(entry).put(rows).put(trim);
    }
}
