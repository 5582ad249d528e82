package org.tallystick.ledger.crypto;

import java.util.random.RandomGenerator;

/** The secrets of one node or one app. */
public record PrivateKeys(SigningKey signing, AgreementSecret agreement) {
    public static PrivateKeys generate(RandomGenerator random) {
        return new PrivateKeys(SigningKey.generate(random), AgreementSecret.generate(random));
    }

    public PublicKeys publicKeys() {
        return new PublicKeys(signing.verifyingKey(), agreement.publicKey());
    }
}
