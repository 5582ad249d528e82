package org.tallystick.storage.journal;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.storage.device.Disk;

/**
 * Opens a frame: the records of one append.
 *
 * @param sequence counts frames from 1
 * @param position where it was written, so that a copy anywhere else counts for nothing
 * @param frameBytes the header, the body, and zeros up to a block's end
 */
public record FrameHeader(long sequence, long position, int bodyBytes, int frameBytes, int bodyChecksum)
        implements Encodable {
    /** On disk, with the salt before it and a checksum after. */
    public static final int BYTES = 40;

    /** Stands before the first frame. */
    public static final FrameHeader NONE = new FrameHeader(0, 0, 0, 0, 0);

    public long end() {
        return position + frameBytes;
    }

    byte[] encodeSalted(long salt) {
        var out = new ByteWriter(BYTES).i64(salt).put(this);
        Checksums.append(out, 0);
        return out.array();
    }

    /** The header in {@code bytes} at {@code from}, if this journal wrote it at {@code position}. */
    static @Nullable FrameHeader decodeSalted(byte[] bytes, int from, long salt, long position) {
        FrameHeader header = decodeSalted(bytes, from, salt);
        return header != null && header.position == position ? header : null;
    }

    /** The same, wherever it was written. */
    static @Nullable FrameHeader decodeSalted(byte[] bytes, int from, long salt) {
        if (ByteBuffer.wrap(bytes).getLong(from) != salt || !Checksums.holds(bytes, from, from + BYTES)) {
            return null;
        }
        try {
            var header = read(new ByteReader(ByteBuffer.wrap(bytes, from + Long.BYTES, BYTES - Long.BYTES)));
            boolean fits = header.bodyBytes <= header.frameBytes - BYTES && header.frameBytes % Disk.SECTOR_BYTES == 0;
            return fits ? header : null;
        } catch (MalformedException e) {
            return null;
        }
    }

    public static FrameHeader read(ByteReader in) {
        return new FrameHeader(in.u64(), in.u64(), in.u32(), in.u32(), in.u16() << 16 | in.u16());
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(sequence)
                .i64(position)
                .u32(bodyBytes)
                .u32(frameBytes)
                .u16(bodyChecksum >>> 16)
                .u16(bodyChecksum & 0xffff);
    }
}
