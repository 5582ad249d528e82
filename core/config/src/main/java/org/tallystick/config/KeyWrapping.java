package org.tallystick.config;

import com.google.crypto.tink.AccessesPartialKey;
import com.google.crypto.tink.HybridDecrypt;
import com.google.crypto.tink.HybridEncrypt;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.Key;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.hybrid.HpkeParameters;
import com.google.crypto.tink.hybrid.HpkePrivateKey;
import com.google.crypto.tink.hybrid.HpkePublicKey;
import com.google.crypto.tink.hybrid.HybridConfig2026;
import com.google.crypto.tink.subtle.Hkdf;
import com.google.crypto.tink.util.Bytes;
import com.google.crypto.tink.util.SecretBytes;
import java.security.GeneralSecurityException;
import java.util.Optional;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.AgreementSecret;

/** Tink's HPKE (RFC 9180) with X25519, HKDF-SHA256 and AES-256-GCM, and its HKDF, on this project's keys. */
@AccessesPartialKey
public final class KeyWrapping {
    public static final int KEY_BYTES = 32;

    /** Does what {@link #wrap} does. That draws a key of its own, so the simulator supplies another. */
    public interface Wrapper {
        byte[] wrap(byte[] secret, AgreementKey recipient, byte[] context);
    }

    private KeyWrapping() {}

    /** Keys for different purposes or contexts tell nothing about each other, or about the secret. */
    public static byte[] derive(byte[] secret, String purpose, Encodable context) {
        byte[] info =
                new ByteWriter().string("tallystick/2/" + purpose).put(context).toArray();
        try {
            return Hkdf.computeHkdf("HMACSHA256", secret, new byte[0], info, KEY_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has HMAC-SHA256", e);
        }
    }

    /** @throws MalformedException if the public key is one that would make the result public */
    public static byte[] wrap(byte[] secret, AgreementKey recipient, byte[] context) {
        try {
            return handleOf(publicKeyOf(recipient))
                    .getPrimitive(HybridConfig2026.get(), HybridEncrypt.class)
                    .encrypt(secret, context);
        } catch (GeneralSecurityException e) {
            throw new MalformedException("nothing can be encrypted for the key " + recipient + ": " + e.getMessage());
        }
    }

    /** Empty unless it was wrapped for this key and context. */
    public static Optional<byte[]> unwrap(byte[] wrapped, AgreementSecret recipient, byte[] context) {
        try {
            var key = HpkePrivateKey.create(
                    publicKeyOf(recipient.publicKey()),
                    SecretBytes.copyFrom(recipient.seed(), InsecureSecretKeyAccess.get()));
            return Optional.of(handleOf(key)
                    .getPrimitive(HybridConfig2026.get(), HybridDecrypt.class)
                    .decrypt(wrapped, context));
        } catch (GeneralSecurityException e) {
            return Optional.empty();
        }
    }

    private static HpkePublicKey publicKeyOf(AgreementKey key) throws GeneralSecurityException {
        HpkeParameters suite = HpkeParameters.builder()
                .setVariant(HpkeParameters.Variant.NO_PREFIX)
                .setKemId(HpkeParameters.KemId.DHKEM_X25519_HKDF_SHA256)
                .setKdfId(HpkeParameters.KdfId.HKDF_SHA256)
                .setAeadId(HpkeParameters.AeadId.AES_256_GCM)
                .build();
        return HpkePublicKey.create(suite, Bytes.copyFrom(key.encode()), null);
    }

    private static KeysetHandle handleOf(Key key) throws GeneralSecurityException {
        return KeysetHandle.newBuilder()
                .addEntry(KeysetHandle.importKey(key).withFixedId(1).makePrimary())
                .build();
    }
}
