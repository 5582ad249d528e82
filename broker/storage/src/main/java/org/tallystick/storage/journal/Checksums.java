package org.tallystick.storage.journal;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.tallystick.ledger.codec.ByteWriter;

/** CRC-32C. It catches accidents only; against a liar there are the certificates. */
public final class Checksums {
    public static final int BYTES = 4;

    private Checksums() {}

    public static int of(byte[] bytes, int from, int length) {
        var crc = new CRC32C();
        crc.update(bytes, from, length);
        return (int) crc.getValue();
    }

    /** Appends the checksum of all that was written since {@code from}. */
    public static void append(ByteWriter out, int from) {
        append(out, from, 0);
    }

    /** @param meant stands for what the bytes only refer to, so that it is covered too */
    public static void append(ByteWriter out, int from, int meant) {
        int checksum = of(out.array(), from, out.size() - from) ^ meant;
        out.u16(checksum >>> 16).u16(checksum & 0xffff);
    }

    /** Whether the bytes from {@code from} to {@code to} end in the checksum of the rest. */
    public static boolean holds(byte[] bytes, int from, int to) {
        return holds(bytes, from, to, 0);
    }

    static boolean holds(byte[] bytes, int from, int to, int meant) {
        int end = to - BYTES;
        return end >= from && ByteBuffer.wrap(bytes).getInt(end) == (of(bytes, from, end - from) ^ meant);
    }

    /** Adds the hash code of one more thing that is referred to. */
    static int mix(int meant, int hashCode) {
        return 31 * meant + hashCode;
    }
}
