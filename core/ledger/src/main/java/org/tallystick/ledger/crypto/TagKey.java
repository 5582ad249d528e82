package org.tallystick.ledger.crypto;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.tallystick.ledger.codec.BigEndian;

/** A secret that one app and one node share. Checking a tag made with it costs a hundredth of a signature check. */
public final class TagKey {
    public static final int TAG_BYTES = 16;

    private static final String ALGORITHM = "HmacSHA256";

    /** One for each thread, keyed anew for each tag. One for each key would be cold in the CPU's caches, and slower. */
    private static final ThreadLocal<Engine> ENGINE = ThreadLocal.withInitial(Engine::new);

    private final SecretKeySpec key;

    TagKey(Digest secret) {
        key = new SecretKeySpec(secret.encode(), ALGORITHM);
    }

    /** Writes the message's tag into {@code tags}. */
    public void tag(Digest message, byte[] tags, int offset) {
        System.arraycopy(ENGINE.get().mac(key, message), 0, tags, offset, TAG_BYTES);
    }

    /** Takes the same time wherever the tag is wrong. */
    public boolean verifies(Digest message, byte[] tags, int offset) {
        byte[] right = ENGINE.get().mac(key, message);
        long first = BigEndian.getLong(right, 0) ^ BigEndian.getLong(tags, offset);
        long second = BigEndian.getLong(right, Long.BYTES) ^ BigEndian.getLong(tags, offset + Long.BYTES);
        return (first | second) == 0;
    }

    private static final class Engine {
        private final Mac mac;
        private final byte[] input = new byte[Digest.BYTES];

        Engine() {
            try {
                mac = Mac.getInstance(ALGORITHM);
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("Every Java runtime has " + ALGORITHM, e);
            }
        }

        byte[] mac(SecretKeySpec key, Digest message) {
            message.copyTo(input, 0);
            try {
                mac.init(key);
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException(e);
            }
            return mac.doFinal(input);
        }
    }
}
