package org.tallystick.ledger.crypto;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers signatures found valid, in a table of fixed size. Thread-safe: an entry is an immutable hash of key,
 * message and signature, so a lost race only costs a second check.
 */
public final class SignatureCache {
    /** Many threads meet a new envelope at the same moment. One checks it, and the others wait for the result. */
    private static final Object[] CHECKING =
            Stream.generate(Object::new).limit(1024).toArray();

    private volatile @Nullable Digest[] table;

    public SignatureCache(int entries) {
        table = new Digest[entries];
    }

    /** Forgets everything if it has to grow. */
    public void growTo(int entries) {
        if (table.length < entries) {
            table = new Digest[entries];
        }
    }

    public boolean verifies(VerifyingKey key, byte[] message, Signature signature) {
        Sha256 sha = Sha256.local();
        sha.start(Sha256.Domain.CHECKED_SIGNATURE)
                .raw(key.bytes)
                .raw(signature.bytes)
                .raw(message);
        Digest entry = sha.finish();
        @Nullable Digest[] valid = table;
        int slot = Math.floorMod(entry.a(), valid.length);
        if (entry.equals(valid[slot])) {
            return true;
        }
        synchronized (CHECKING[((int) entry.b() + hashCode()) & (CHECKING.length - 1)]) {
            if (!entry.equals(valid[slot]) && !key.verifies(message, signature)) {
                return false;
            }
            valid[slot] = entry;
            return true;
        }
    }
}
