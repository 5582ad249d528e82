package org.tallystick.simulator.world;

import java.util.random.RandomGenerator;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.tallystick.config.KeyWrapping;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.AgreementKey;

/** Tink draws its own ephemeral keys, so a seed would not replay. This is the same HPKE from another library, which Tink must open. */
public record SeededWrapper(RandomGenerator random) implements KeyWrapping.Wrapper {
    @Override
    public byte[] wrap(byte[] secret, AgreementKey recipient, byte[] context) {
        var suite = new HPKE(HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM256);
        byte[] seed = new byte[KeyWrapping.KEY_BYTES];
        random.nextBytes(seed);
        HPKEContextWithEncapsulation sender =
                suite.setupBaseS(suite.deserializePublicKey(recipient.encode()), context, suite.deriveKeyPair(seed));
        try {
            return new ByteWriter()
                    .raw(sender.getEncapsulation())
                    .raw(sender.seal(new byte[0], secret))
                    .toArray();
        } catch (InvalidCipherTextException e) {
            throw new IllegalStateException(e);
        }
    }
}
