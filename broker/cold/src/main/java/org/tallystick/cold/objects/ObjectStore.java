package org.tallystick.cold.objects;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** A bucket. It may be slow, down, full, rolled back or corrupt, so nothing that it says is believed unchecked. Thread-safe. */
public interface ObjectStore extends AutoCloseable {
    /** Replaces any object of that key. A failure leaves the old object or the new one. */
    void put(String key, byte[] bytes) throws IOException;

    /** So many bytes from a position on, or fewer where the object ends. Empty if there is no such object. */
    Optional<byte[]> get(String key, int from, int length) throws IOException;

    /** Up to {@code limit} keys directly in a folder, such as {@code a/b/}, that sort after {@code after}, in their order. */
    List<String> list(String folder, String after, int limit) throws IOException;

    /** The names of up to {@code limit} folders directly in a folder, without a slash. Some may be empty. */
    List<String> folders(String folder, int limit) throws IOException;

    /** It need not exist. */
    void delete(String key) throws IOException;

    @Override
    default void close() {}
}
