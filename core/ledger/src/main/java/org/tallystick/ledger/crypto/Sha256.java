package org.tallystick.ledger.crypto;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** SHA-256, with a first byte that keeps hashes of different kinds of thing apart. */
public final class Sha256 {
    /** The first byte hashed. The first two are RFC 6962's. */
    public enum Domain {
        TREE_LEAF,
        TREE_NODE,
        BATCH_HEADER,
        SLICE,
        GENESIS,
        ROSTER,
        TAG_KEY,
        CHECKED_SIGNATURE,
        CHECKPOINT,
        ADDRESSES,
        MOTION,
        SEQUENCE_ROWS,
        SEQUENCE_TABLE,
        RECOVERY,
        TOPIC_KEY,
        MESSAGE_KEY,
        KEY_MEMORY,
        KEY_CHAIN
    }

    private static final ThreadLocal<Sha256> LOCAL = ThreadLocal.withInitial(Sha256::new);

    private static final int BLOCK_BYTES = 64;

    /** How much of one input is hashed before the other has its turn. */
    private static final int TURN_BYTES = 2 * BLOCK_BYTES;

    private final MessageDigest engine = newEngine();
    private final MessageDigest second = newEngine();
    private final ByteWriter scratch = new ByteWriter();
    private final byte[] pair = new byte[1 + 2 * Digest.BYTES];
    private final byte[] result = new byte[Digest.BYTES];

    private Sha256() {
        pair[0] = (byte) Domain.TREE_NODE.ordinal();
    }

    private static MessageDigest newEngine() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has SHA-256", e);
        }
    }

    /** Hashes a small value. Its {@code write} must not itself hash anything, because the buffer is shared. */
    public static Digest hash(Domain domain, Encodable value) {
        Sha256 local = local();
        value.write(local.start(domain));
        return local.finish();
    }

    public static Digest hash(Domain domain, byte[] bytes, int from, int length) {
        Sha256 local = local();
        local.hashInto(domain, bytes, from, length, local.result, 0);
        return Digest.at(local.result, 0);
    }

    /** This thread's own. */
    public static Sha256 local() {
        return LOCAL.get();
    }

    /** Returns where to write a small value. Hash nothing else on this thread until you {@link #finish}. */
    public ByteWriter start(Domain domain) {
        return scratch.clear().u8(domain.ordinal());
    }

    public Digest finish() {
        finishInto(result, 0);
        return Digest.at(result, 0);
    }

    void finishInto(byte[] hash, int hashAt) {
        finish(engine, scratch.array(), 0, scratch.size(), hash, hashAt);
    }

    void hashInto(Domain domain, byte[] bytes, int from, int length, byte[] hash, int hashAt) {
        engine.update((byte) domain.ordinal());
        finish(engine, bytes, from, length, hash, hashAt);
    }

    /**
     * Hashes two leaves, and writes their hashes end to end. Each round of SHA-256 waits for the one before, so a processor that is given
     * two inputs by turns overlaps them. That saves a fifth of the time for leaves of 1 KB.
     */
    void hashTwoLeaves(
            byte[] bytes, int from, int length, int otherFrom, int otherLength, byte[] hashes, int hashesAt) {
        engine.update((byte) Domain.TREE_LEAF.ordinal());
        second.update((byte) Domain.TREE_LEAF.ordinal());
        int done = 0;
        int shorter = Math.min(length, otherLength);
        for (int step = BLOCK_BYTES - 1; done + step <= shorter; done += step, step = TURN_BYTES) {
            engine.update(bytes, from + done, step);
            second.update(bytes, otherFrom + done, step);
        }
        finish(engine, bytes, from + done, length - done, hashes, hashesAt);
        finish(second, bytes, otherFrom + done, otherLength - done, hashes, hashesAt + Digest.BYTES);
    }

    /** Hashes two nodes of a tree into their parent, which may take the place of either. */
    void join(byte[] left, int leftAt, byte[] right, int rightAt, byte[] parent, int parentAt) {
        System.arraycopy(left, leftAt, pair, 1, Digest.BYTES);
        System.arraycopy(right, rightAt, pair, 1 + Digest.BYTES, Digest.BYTES);
        finish(engine, pair, 0, pair.length, parent, parentAt);
    }

    private static void finish(MessageDigest engine, byte[] bytes, int from, int length, byte[] hash, int hashAt) {
        engine.update(bytes, from, length);
        try {
            engine.digest(hash, hashAt, Digest.BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
