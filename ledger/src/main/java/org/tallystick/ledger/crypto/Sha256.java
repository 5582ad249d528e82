package org.tallystick.ledger.crypto;

import java.nio.ByteBuffer;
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
        CHECKPOINT
    }

    private static final ThreadLocal<Sha256> LOCAL = ThreadLocal.withInitial(Sha256::new);

    private final MessageDigest engine;
    private final ByteWriter scratch = new ByteWriter();
    private final ByteBuffer result = ByteBuffer.allocate(Digest.BYTES);

    private Sha256() {
        try {
            engine = MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has SHA-256", e);
        }
    }

    /** Hashes a small value. Its {@code write} must not itself hash anything, because the buffer is shared. */
    public static Digest hash(Domain domain, Encodable value) {
        Sha256 local = LOCAL.get();
        ByteWriter out = local.scratch.clear().u8(domain.ordinal()).put(value);
        local.engine.update(out.array(), 0, out.size());
        return local.finish();
    }

    public static Digest hash(Domain domain, byte[] bytes, int from, int length) {
        Sha256 local = LOCAL.get();
        local.engine.update((byte) domain.ordinal());
        local.engine.update(bytes, from, length);
        return local.finish();
    }

    private Digest finish() {
        try {
            engine.digest(result.array(), 0, Digest.BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return new Digest(result.getLong(0), result.getLong(8), result.getLong(16), result.getLong(24));
    }
}
