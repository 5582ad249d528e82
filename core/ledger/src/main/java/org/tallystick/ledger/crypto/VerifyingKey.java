package org.tallystick.ledger.crypto;

import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.util.Arrays;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;

/**
 * An Ed25519 public key. Thread-safe. The first check is slow, so keep the object.
 *
 * <p>Libraries disagree on crafted signatures, so there is one rule: the key and R are canonical points of prime order,
 * and S is reduced. On such points the cofactored and the cofactorless equation agree.
 */
public final class VerifyingKey extends FixedBytes {
    public static final int BYTES = 32;

    private static final byte[] NEUTRAL_POINT = Arrays.copyOf(new byte[] {1}, BYTES);

    private volatile @Nullable PublicKey nativeKey;

    public VerifyingKey(byte[] bytes) {
        super(bytes, BYTES);
    }

    public static VerifyingKey read(ByteReader in) {
        return new VerifyingKey(in.raw(BYTES));
    }

    public boolean verifies(byte[] message, Signature signature) {
        NativeEd25519 fast = Ed25519Choice.nativeForNextUse();
        if (fast == null) {
            return verifiesPortably(message, signature);
        }
        try {
            PublicKey key = nativeKey;
            if (key == null) {
                if (!hasPrimeOrder(bytes)) {
                    return false;
                }
                key = fast.publicKey(bytes);
                nativeKey = key;
            }
            // The cofactorless equation already forces R into the key's subgroup, which leaves only the neutral point.
            return !isNeutral(signature.bytes) && fast.verify(key, message, signature.bytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Cannot check a signature", e);
        }
    }

    boolean verifiesPortably(byte[] message, Signature signature) {
        return hasPrimeOrder(bytes)
                && hasPrimeOrder(signature.bytes)
                && Ed25519.verify(signature.bytes, 0, bytes, 0, message, 0, message.length);
    }

    private static boolean hasPrimeOrder(byte[] point) {
        return !isNeutral(point) && Ed25519.validatePublicKeyFull(point, 0);
    }

    private static boolean isNeutral(byte[] point) {
        return Arrays.equals(point, 0, BYTES, NEUTRAL_POINT, 0, BYTES);
    }
}
