package org.tallystick.ledger.crypto;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.util.random.RandomGenerator;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.MalformedException;

/** An Ed25519 private key. Thread-safe. */
public final class SigningKey {
    public static final int SEED_BYTES = 32;

    private final byte[] seed;
    private final VerifyingKey verifyingKey;
    private volatile @Nullable PrivateKey nativeKey;

    public SigningKey(byte[] seed) {
        MalformedException.require(seed.length == SEED_BYTES, "a private key has the wrong length");
        this.seed = seed.clone();
        byte[] publicKey = new byte[VerifyingKey.BYTES];
        Ed25519.generatePublicKey(seed, 0, publicKey, 0);
        verifyingKey = new VerifyingKey(publicKey);
    }

    /** Pass a {@code SecureRandom}, except in tests. */
    public static SigningKey generate(RandomGenerator random) {
        byte[] seed = new byte[SEED_BYTES];
        random.nextBytes(seed);
        return new SigningKey(seed);
    }

    public VerifyingKey verifyingKey() {
        return verifyingKey;
    }

    /** The secret, for the key file. */
    public byte[] seed() {
        return seed.clone();
    }

    /** Signs what {@link SignaturePurpose#message} returned. */
    public Signature sign(byte[] message) {
        NativeEd25519 fast = Ed25519Choice.nativeForNextUse();
        if (fast == null) {
            byte[] signature = new byte[Signature.BYTES];
            Ed25519.sign(seed, 0, verifyingKey.bytes, 0, message, 0, message.length, signature, 0);
            return new Signature(signature);
        }
        try {
            PrivateKey key = nativeKey;
            if (key == null) {
                key = fast.privateKey(seed);
                nativeKey = key;
            }
            return new Signature(fast.sign(key, message));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Cannot sign", e);
        }
    }
}
