package org.tallystick.ledger.crypto;

import java.util.Optional;
import java.util.random.RandomGenerator;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;

/** An X25519 private key. An app and a node each use theirs to derive the same {@link TagKey}. */
public final class AgreementSecret {
    private final byte[] secret;
    private final AgreementKey publicKey;

    public AgreementSecret(byte[] secret) {
        MalformedException.require(secret.length == X25519.SCALAR_SIZE, "a private key has the wrong length");
        this.secret = secret.clone();
        byte[] point = new byte[AgreementKey.BYTES];
        X25519.generatePublicKey(secret, 0, point, 0);
        publicKey = new AgreementKey(point);
    }

    public static AgreementSecret generate(RandomGenerator random) {
        byte[] secret = new byte[X25519.SCALAR_SIZE];
        random.nextBytes(secret);
        return new AgreementSecret(secret);
    }

    public AgreementKey publicKey() {
        return publicKey;
    }

    /** The secret, for the key file. */
    public byte[] seed() {
        return secret.clone();
    }

    /** The key for {@code app}'s tags. Empty if the other side's key is one that makes the shared secret public. */
    public Optional<TagKey> agree(AgreementKey other, Digest exchange, Encodable app) {
        byte[] shared = new byte[X25519.POINT_SIZE];
        if (!X25519.calculateAgreement(secret, 0, other.bytes, 0, shared, 0)) {
            return Optional.empty();
        }
        return Optional.of(new TagKey(Sha256.hash(
                Sha256.Domain.TAG_KEY, out -> out.raw(shared).put(exchange).put(app))));
    }
}
