package org.tallystick.config.grants;

import com.google.crypto.tink.subtle.AesSiv;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.KeyWrapping;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.TopicKeyId;

/**
 * What a grant holds under its first key, so that any key of its chain opens the topic's whole history.
 *
 * @param partitioning hashes the keys of messages, and never changes
 * @param seeds of series that have ended. They open even the messages whose grant a recovery has lost
 */
public record EarlierKeys(byte[] partitioning, @Nullable Previous previous, Map<TopicKeyId.Series, byte[]> seeds) {
    /** The whole chain of the grant before. Publishers leave it within two minutes, whatever is revoked meanwhile. */
    public record Previous(TopicKeyId id, byte[] lastKey) {}

    byte[] encryptUnder(KeyChain key) {
        var out = new ByteWriter().raw(partitioning).bool(previous != null);
        if (previous != null) {
            out.put(previous.id).raw(previous.lastKey);
        }
        out.u16(seeds.size());
        seeds.forEach((series, seed) -> out.put(series).raw(seed));
        try {
            return cipherOf(key).encryptDeterministically(out.toArray(), new byte[0]);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has AES", e);
        }
    }

    /** Null if the owner has signed something else. */
    public static @Nullable EarlierKeys decrypt(byte[] encrypted, KeyChain key) {
        try {
            return ByteReader.decode(cipherOf(key).decryptDeterministically(encrypted, new byte[0]), EarlierKeys::read);
        } catch (GeneralSecurityException | MalformedException e) {
            return null;
        }
    }

    private static EarlierKeys read(ByteReader in) {
        byte[] partitioning = in.raw(KeyWrapping.KEY_BYTES);
        Previous previous = in.optional(key -> new Previous(TopicKeyId.read(key), key.raw(KeyWrapping.KEY_BYTES)));
        var seeds = new HashMap<TopicKeyId.Series, byte[]>();
        for (int left = in.u16(); left > 0; left--) {
            seeds.put(TopicKeyId.Series.read(in), in.raw(KeyWrapping.KEY_BYTES));
        }
        return new EarlierKeys(partitioning, previous, seeds);
    }

    private static AesSiv cipherOf(KeyChain key) throws GeneralSecurityException {
        return new AesSiv(new ByteWriter()
                .raw(KeyWrapping.derive(key.keyAt(0), "earlier-keys-mac", key.id()))
                .raw(KeyWrapping.derive(key.keyAt(0), "earlier-keys", key.id()))
                .toArray());
    }
}
