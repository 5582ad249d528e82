package org.tallystick.ledger.crypto;

import org.bouncycastle.crypto.macs.SipHash128;
import org.bouncycastle.crypto.params.KeyParameter;
import org.tallystick.ledger.codec.BigEndian;

/**
 * A secret that one app and one node share. A tag is SipHash-2-4 with 128 bits of key and of output, a MAC that was made for short
 * inputs. Checking one costs a thousandth of a signature check. See journal/cheaper-tags.md.
 */
public final class TagKey {
    public static final int TAG_BYTES = 16;

    /** One for each thread, keyed anew for each tag. One for each key would be cold in the CPU's caches, and slower. */
    private static final ThreadLocal<Engine> ENGINE = ThreadLocal.withInitial(Engine::new);

    private final long first;
    private final long second;

    TagKey(Digest secret) {
        first = secret.a();
        second = secret.b();
    }

    /** Writes the message's tag into {@code tags}. */
    public void tag(Digest message, byte[] tags, int offset) {
        System.arraycopy(ENGINE.get().mac(this, message), 0, tags, offset, TAG_BYTES);
    }

    /** Takes the same time wherever the tag is wrong. */
    public boolean verifies(Digest message, byte[] tags, int offset) {
        byte[] right = ENGINE.get().mac(this, message);
        long high = BigEndian.getLong(right, 0) ^ BigEndian.getLong(tags, offset);
        long low = BigEndian.getLong(right, Long.BYTES) ^ BigEndian.getLong(tags, offset + Long.BYTES);
        return (high | low) == 0;
    }

    private static final class Engine {
        private final SipHash128 mac = new SipHash128();
        private final byte[] buffer = new byte[Digest.BYTES];

        /** The tag is at the start of the result, until the next call. */
        byte[] mac(TagKey key, Digest message) {
            BigEndian.putLong(buffer, 0, key.first);
            BigEndian.putLong(buffer, Long.BYTES, key.second);
            mac.init(new KeyParameter(buffer, 0, 2 * Long.BYTES));
            message.copyTo(buffer, 0);
            mac.update(buffer, 0, Digest.BYTES);
            mac.doFinal(buffer, 0);
            return buffer;
        }
    }
}
