package org.tallystick.ledger.crypto;

import org.tallystick.ledger.codec.ByteReader;

/** An X25519 public key. */
public final class AgreementKey extends FixedBytes {
    public static final int BYTES = 32;

    public AgreementKey(byte[] bytes) {
        super(bytes, BYTES);
    }

    public static AgreementKey read(ByteReader in) {
        return new AgreementKey(in.raw(BYTES));
    }
}
