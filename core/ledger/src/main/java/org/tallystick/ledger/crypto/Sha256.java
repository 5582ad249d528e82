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
        MESSAGE_KEY
    }

    private static final ThreadLocal<Sha256> LOCAL = ThreadLocal.withInitial(Sha256::new);

    private final MessageDigest engine;
    private final ByteWriter scratch = new ByteWriter();
    private final byte[] pair = new byte[1 + 2 * Digest.BYTES];
    private final byte[] result = new byte[Digest.BYTES];

    private Sha256() {
        try {
            engine = MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has SHA-256", e);
        }
        pair[0] = (byte) Domain.TREE_NODE.ordinal();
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
        finish(scratch.array(), 0, scratch.size(), hash, hashAt);
    }

    void hashInto(Domain domain, byte[] bytes, int from, int length, byte[] hash, int hashAt) {
        engine.update((byte) domain.ordinal());
        finish(bytes, from, length, hash, hashAt);
    }

    /** Hashes two nodes of a tree into their parent, which may take the place of either. */
    void join(byte[] left, int leftAt, byte[] right, int rightAt, byte[] parent, int parentAt) {
        System.arraycopy(left, leftAt, pair, 1, Digest.BYTES);
        System.arraycopy(right, rightAt, pair, 1 + Digest.BYTES, Digest.BYTES);
        finish(pair, 0, pair.length, parent, parentAt);
    }

    private void finish(byte[] bytes, int from, int length, byte[] hash, int hashAt) {
        engine.update(bytes, from, length);
        try {
            engine.digest(hash, hashAt, Digest.BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
