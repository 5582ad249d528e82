package org.tallystick.ledger.crypto;

import org.jspecify.annotations.Nullable;

/**
 * Remembers signatures found valid, in a table of fixed size. Thread-safe without locks: an entry is an immutable hash
 * of key, message and signature, so a lost race only costs a second check.
 */
public final class SignatureCache {
    private final @Nullable Digest[] valid;

    public SignatureCache(int entries) {
        valid = new Digest[entries];
    }

    public boolean verifies(VerifyingKey key, byte[] message, Signature signature) {
        Digest entry = Sha256.hash(
                Sha256.Domain.CHECKED_SIGNATURE,
                out -> out.put(key).put(signature).raw(message));
        int slot = Math.floorMod(entry.a(), valid.length);
        if (entry.equals(valid[slot])) {
            return true;
        }
        if (!key.verifies(message, signature)) {
            return false;
        }
        valid[slot] = entry;
        return true;
    }
}
