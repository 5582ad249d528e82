package org.tallystick.ledger.crypto;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** The public half of {@link PrivateKeys}. */
public record PublicKeys(VerifyingKey signing, AgreementKey agreement) implements Encodable {
    public static PublicKeys read(ByteReader in) {
        return new PublicKeys(VerifyingKey.read(in), AgreementKey.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(signing).put(agreement);
    }
}
