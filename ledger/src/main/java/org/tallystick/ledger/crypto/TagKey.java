package org.tallystick.ledger.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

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
        var right = ByteBuffer.wrap(ENGINE.get().mac(key, message));
        var given = ByteBuffer.wrap(tags);
        return ((right.getLong(0) ^ given.getLong(offset)) | (right.getLong(8) ^ given.getLong(offset + 8))) == 0;
    }

    private static final class Engine {
        private final Mac mac;
        private final ByteBuffer input = ByteBuffer.allocate(Digest.BYTES);

        Engine() {
            try {
                mac = Mac.getInstance(ALGORITHM);
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("Every Java runtime has " + ALGORITHM, e);
            }
        }

        byte[] mac(SecretKeySpec key, Digest message) {
            input.putLong(0, message.a())
                    .putLong(8, message.b())
                    .putLong(16, message.c())
                    .putLong(24, message.d());
            try {
                mac.init(key);
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException(e);
            }
            return mac.doFinal(input.array());
        }
    }
}
