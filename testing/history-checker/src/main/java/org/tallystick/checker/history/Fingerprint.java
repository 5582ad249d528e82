package org.tallystick.checker.history;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Shortens payloads, publisher IDs and chain hashes to the 48 bits that a history stores. This is no cryptographic
 * hash and need not be one: the liars under test attack the system, not the checker.
 */
public final class Fingerprint {
    static final int BYTES = 6;
    static final long MASK = (1L << (8 * BYTES)) - 1;

    private Fingerprint() {}

    public static long of(byte[] bytes) {
        return of(bytes, 0, bytes.length);
    }

    /** The content of a message. Without a key it is the fingerprint of the value. */
    public static long ofContent(byte @Nullable [] key, byte @Nullable [] value) {
        return (key == null ? 0 : of(key)) ^ (value == null ? 0 : of(value));
    }

    /** A topic, the index of one of its partitions, and the names of a member and its app. */
    public static long ofOrigin(String topic, int partition, String member, String app) {
        return of(String.join("\n", topic, Integer.toString(partition), member, app));
    }

    public static long of(String text) {
        return of(text.getBytes(StandardCharsets.UTF_8));
    }

    public static long of(byte[] bytes, int from, int length) {
        // Two different polynomials, both computed by the processor at memory speed.
        var first = new CRC32C();
        first.update(bytes, from, length);
        var second = new CRC32();
        second.update(bytes, from, length);
        long both = (first.getValue() << 32 | second.getValue()) + length;
        return (both * 0x9E3779B97F4A7C15L) >>> (64 - 8 * BYTES);
    }
}
