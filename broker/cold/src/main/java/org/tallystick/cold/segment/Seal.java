package org.tallystick.cold.segment;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;

/**
 * The secret by which a node knows its own objects. The object store never sees it.
 *
 * <p>Certificates alone would not do. They cover neither the state that searches go by nor a resume point's marks, and they stop being
 * conclusive once their keys are retired. Readers still check the certificates, and so need not trust the seal.
 */
public final class Seal {
    public static final int KEY_BYTES = 32;
    static final int BYTES = 32;
    private static final String ALGORITHM = "HmacSHA256";
    private static final int FINGERPRINT_BYTES = 8;

    private final List<SecretKeySpec> keys;

    /** @param keys the first seals, and any of them is accepted */
    public Seal(List<byte[]> keys) {
        this.keys = keys.stream().map(key -> new SecretKeySpec(key, ALGORITHM)).toList();
    }

    /** They tell its keys from others, and give nothing away. The first is that of the key which seals. */
    public List<String> fingerprints() {
        return keys.stream()
                .map(key -> HexFormat.of().formatHex(mac(key, "", new byte[0], 0), 0, FINGERPRINT_BYTES))
                .toList();
    }

    /** The contents and then their seal. It covers the object's key too, so that none can pass for another. */
    public byte[] close(String objectKey, byte[] contents) {
        return new ByteWriter(contents.length + BYTES)
                .raw(contents)
                .raw(mac(keys.getFirst(), objectKey, contents, contents.length))
                .array();
    }

    /** @throws MalformedException unless this node has sealed these bytes for that object */
    public <T> T open(String objectKey, byte[] sealed, Function<ByteReader, T> read) {
        int length = sealed.length - BYTES;
        MalformedException.require(length >= 0, "it is cut short");
        MalformedException.require(
                keys.stream().anyMatch(key -> isSealedWith(key, objectKey, sealed)), "its seal is wrong");
        return ByteReader.decode(ByteBuffer.wrap(sealed, 0, length), read);
    }

    public boolean hasFormerKeys() {
        return keys.size() > 1;
    }

    /** The same contents under the key that seals now. Empty unless a former key has sealed these bytes for that object. */
    public Optional<byte[]> renew(String objectKey, byte[] sealed) {
        return keys.stream().skip(1).anyMatch(key -> isSealedWith(key, objectKey, sealed))
                ? Optional.of(close(objectKey, Arrays.copyOf(sealed, sealed.length - BYTES)))
                : Optional.empty();
    }

    private static boolean isSealedWith(SecretKeySpec key, String objectKey, byte[] sealed) {
        int length = sealed.length - BYTES;
        return length >= 0
                && MessageDigest.isEqual(
                        Arrays.copyOfRange(sealed, length, sealed.length), mac(key, objectKey, sealed, length));
    }

    private static byte[] mac(SecretKeySpec key, String objectKey, byte[] contents, int length) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            mac.update(new ByteWriter().string(objectKey).toArray());
            mac.update(contents, 0, length);
            return mac.doFinal();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has HMAC-SHA256", e);
        }
    }
}
