package org.tallystick.cold;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/** A bucket. It may be slow, down, full, rolled back or corrupt, so nothing that it says is believed unchecked. Thread-safe. */
public interface ObjectStore {
    /** Replaces any object of that key. A failure leaves the old object or the new one. */
    void put(String key, byte[] bytes) throws IOException;

    /** Empty if there is none. It reads no more than {@code maxBytes}, and fails if the object is longer. */
    Optional<byte[]> get(String key, int maxBytes) throws IOException;

    /** Up to {@code limit} keys directly in a folder, such as {@code a/b/}, that sort after {@code after}, in their order. */
    List<String> list(String folder, String after, int limit) throws IOException;

    /** It need not exist. */
    void delete(String key) throws IOException;

    /** For implementations of {@link #get}. */
    static byte[] readAtMost(InputStream in, String key, int maxBytes) throws IOException {
        byte[] bytes = in.readNBytes(maxBytes);
        if (in.read() >= 0) {
            throw new IOException(key + " is longer than " + maxBytes + " bytes");
        }
        return bytes;
    }
}
