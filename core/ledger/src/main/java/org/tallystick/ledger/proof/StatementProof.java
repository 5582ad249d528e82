package org.tallystick.ledger.proof;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.roster.Roster;

/** A node signs many statements at once, as an envelope. This is the proof that one statement was among them. */
public record StatementProof(int signer, MerklePath path, Signature signature) implements Encodable {
    /** The bytes that a node signs for an envelope of {@code size} statements. */
    public static byte[] message(Roster roster, int group, int signer, int size, Digest root) {
        return message(roster.exchange(), roster.keyEpoch(group, signer), group, signer, size, root);
    }

    /** @param keyEpoch that in which the signer's key came in, so other seats' changes leave its signatures as they are */
    static byte[] message(Digest exchange, int keyEpoch, int group, int signer, int size, Digest root) {
        return SignaturePurpose.ENVELOPE.message(
                exchange,
                out -> out.u32(keyEpoch).u16(group).u8(signer).u16(size).put(root));
    }

    public static StatementProof read(ByteReader in) {
        return new StatementProof(in.u8(), MerklePath.read(in), Signature.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(signer).put(path).put(signature);
    }
}
