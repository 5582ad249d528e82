package org.tallystick.storage.device;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map for the index; keys compare as unsigned bytes. Thread-safe. It holds nothing that the history files cannot
 * give again.
 *
 * <p>A crash keeps some prefix of the {@link #write}s, each whole, and at least those before the last {@link #flush}.
 * It may also lose everything. Damage shows as an {@link IOException} or as a changed value (the store checksums its
 * values), but never as a key that is silently missing.
 */
public interface KeyValueStore extends Closeable {
    /** @param value null to remove the key */
    record Entry(byte[] key, byte @Nullable [] value) {
        public static Entry removing(byte[] key) {
            return new Entry(key, null);
        }
    }

    /** Visits keys and values in order, from the least key that is at least {@code from}, until the visitor says false. */
    void scan(byte[] from, BiPredicate<byte[], byte[]> visitor) throws IOException;

    /** Applies all the entries, or none. */
    void write(List<Entry> entries) throws IOException;

    /** Makes every earlier write durable. */
    void flush() throws IOException;

    /** Throws if any call has met damage that only the next start mends, also if its caller went on. It never blocks. */
    default void requireUndamaged() throws IOException {}

    /** Durably removes everything, damage included. Never called at the same time as another method. */
    void clear() throws IOException;
}
