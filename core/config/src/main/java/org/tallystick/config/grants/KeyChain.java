package org.tallystick.config.grants;

import java.util.Arrays;
import org.tallystick.config.KeyWrapping;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.governance.TopicKeyId;

/** One grant's keys, up to some step. Each is the hash of the next, so it gives all the earlier ones and no later one. */
public final class KeyChain {
    /** It keeps one key in so many, so that none costs more hashes than this. */
    private static final int STRIDE = 256;

    private final TopicKeyId last;

    /** The last key first. */
    private final byte[][] kept;

    public KeyChain(TopicKeyId last, byte[] key) {
        this.last = last;
        kept = new byte[last.step() / STRIDE + 1][];
        kept[0] = key;
        for (int i = 1; i < kept.length; i++) {
            kept[i] = hashed(kept[i - 1], STRIDE);
        }
    }

    /** @param grant as the grant names its key */
    public static KeyChain whole(TopicKeyId grant, byte[] lastKey) {
        return new KeyChain(grant.at(grant.version().lastStep), lastKey);
    }

    public static KeyChain fromSeed(byte[] seed, TopicKeyId grant) {
        return whole(grant, KeyWrapping.derive(seed, "topic-key", grant));
    }

    private static byte[] hashed(byte[] key, int times) {
        byte[] earlier = Arrays.copyOf(key, Digest.BYTES);
        for (int i = 0; i < times; i++) {
            Sha256.hash(Sha256.Domain.KEY_CHAIN, earlier, 0, earlier.length).copyTo(earlier, 0);
        }
        return earlier;
    }

    /** As the grant names its key. */
    public TopicKeyId id() {
        return last.at(0);
    }

    public int lastStep() {
        return last.step();
    }

    public byte[] lastKey() {
        return kept[0];
    }

    public byte[] keyAt(int step) {
        int back = lastStep() - step;
        return hashed(kept[back / STRIDE], back % STRIDE);
    }

    /** The grant states it, so any key of the chain can be checked. */
    public Digest commitment() {
        byte[] first = keyAt(0);
        return Sha256.hash(Sha256.Domain.TOPIC_KEY, out -> out.put(id()).raw(first));
    }
}
