package org.tallystick.ledger.crypto;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.tallystick.ledger.codec.ByteWriter;

/** A secret that one app and one node share. Checking a tag made with it costs a hundredth of a signature check. */
public final class TagKey {
    public static final int TAG_BYTES = 16;

    private static final String ALGORITHM = "HmacSHA256";
    private static final ThreadLocal<Mac> ENGINE = ThreadLocal.withInitial(TagKey::newEngine);

    private final SecretKeySpec key;

    TagKey(Digest secret) {
        key = new SecretKeySpec(secret.encode(), ALGORITHM);
    }

    public byte[] tag(Digest message) {
        try {
            Mac mac = ENGINE.get();
            mac.init(key);
            return Arrays.copyOf(
                    mac.doFinal(new ByteWriter(Digest.BYTES).put(message).array()), TAG_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    public boolean verifies(Digest message, byte[] tag) {
        return MessageDigest.isEqual(tag(message), tag);
    }

    private static Mac newEngine() {
        try {
            return Mac.getInstance(ALGORITHM);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has " + ALGORITHM, e);
        }
    }
}
