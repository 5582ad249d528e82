package org.tallystick.storage.device;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;

/**
 * Writes a file that never changes afterwards: a body, then a checksummed footer. It gets its name only once it is whole
 * and durable, so a crash leaves all of it or a draft.
 */
public final class ImmutableFile {
    static final String DRAFT_PREFIX = "draft-";
    private static final int TRAILER_BYTES = Long.BYTES + 2 * Integer.BYTES;

    /** A journal's sync may have to wait for one such write, so it is no longer than the disk needs for its full speed. */
    private static final int WRITE_BYTES = 256 * Limits.KIB;

    /** Direct I/O needs no copy of these. There are as many as files were ever written at once. */
    private static final Queue<ByteBuffer> SPARE_BUFFERS = new ConcurrentLinkedQueue<>();

    /** A write fits the blocks of any file system that it fits in length, such as the 128 KiB of ZFS. */
    private static final int ALIGNMENT_BYTES = WRITE_BYTES;

    private final Disk disk;
    private final String name;
    private final String draft;
    private final ByteWriter part = new ByteWriter();
    private final CRC32C footerChecksum = new CRC32C();
    private long writtenBytes;
    private final ByteBuffer pending;
    private int footerBytes;

    /** @param spare a file to write over, if there is one */
    public ImmutableFile(Disk disk, String name, @Nullable String spare) throws IOException {
        this.disk = disk;
        this.name = name;
        this.draft = spare != null ? spare : DRAFT_PREFIX + name;
        if (spare == null) {
            disk.create(draft);
        }
        ByteBuffer buffer = SPARE_BUFFERS.poll();
        pending = buffer != null
                ? buffer
                : ByteBuffer.allocateDirect(WRITE_BYTES + ALIGNMENT_BYTES)
                        .alignedSlice(ALIGNMENT_BYTES)
                        .slice(0, WRITE_BYTES);
    }

    public static void deleteDrafts(Disk disk) throws IOException {
        for (String file : disk.list()) {
            if (file.startsWith(DRAFT_PREFIX)) {
                disk.delete(file);
                disk.syncFolder();
            }
        }
    }

    /** Returns once the device has made a change durable. What a crash leaves of it is a draft. */
    public static void tryAWrite(Disk disk) throws IOException {
        String draft = DRAFT_PREFIX + "trial";
        disk.create(draft);
        disk.syncFolder();
        disk.delete(draft);
    }

    /** Throws {@link MalformedException} if the footer is not as it was written. */
    public static byte[] readFooter(Disk disk, String name) throws IOException {
        long trailerStart = disk.size(name) - TRAILER_BYTES;
        MalformedException.require(trailerStart >= 0, "the file is too short");
        var trailer = ByteBuffer.allocate(TRAILER_BYTES);
        BadSectors.read(disk::read, name, trailerStart, trailer);
        long start = trailer.getLong(0);
        int length = trailer.getInt(Long.BYTES);
        long padding = trailerStart - start - length;
        MalformedException.require(
                start >= 0 && length >= 0 && padding >= 0 && padding < Disk.SECTOR_BYTES, "the file's end is damaged");
        byte[] footer = new byte[length];
        BadSectors.read(disk::read, name, start, ByteBuffer.wrap(footer));
        var checksum = new CRC32C();
        checksum.update(footer);
        MalformedException.require(
                (int) checksum.getValue() == trailer.getInt(Long.BYTES + Integer.BYTES), "the checksum is wrong");
        return footer;
    }

    public long position() {
        return writtenBytes + pending.position();
    }

    /** Adds to the body, which must be complete before the footer begins. */
    public void append(ByteWriter bytes) throws IOException {
        append(bytes.array(), bytes.size());
    }

    public void appendToFooter(Encodable next) throws IOException {
        ByteWriter bytes = part.clear().put(next);
        footerChecksum.update(bytes.array(), 0, bytes.size());
        footerBytes = Math.addExact(footerBytes, bytes.size());
        append(bytes);
    }

    public void finish() throws IOException {
        int padding = Math.floorMod(-position() - TRAILER_BYTES, Disk.SECTOR_BYTES);
        var end = ByteBuffer.allocate(padding + TRAILER_BYTES)
                .position(padding)
                .putLong(position() - footerBytes)
                .putInt(footerBytes)
                .putInt((int) footerChecksum.getValue());
        append(end.array(), end.capacity());
        long size = position();
        if (disk.size(draft) > size) {
            disk.truncate(draft, size);
        }
        disk.write(draft, writtenBytes, pending.flip());
        SPARE_BUFFERS.add(pending.clear());
        disk.sync(draft);
        disk.rename(draft, name);
        disk.syncFolder();
    }

    private void append(byte[] bytes, int length) throws IOException {
        for (int from = 0; from < length; ) {
            if (pending.position() == WRITE_BYTES) {
                disk.writeInBulk(draft, writtenBytes, pending.flip());
                writtenBytes += WRITE_BYTES;
                pending.clear();
            }
            int count = Math.min(length - from, pending.remaining());
            pending.put(bytes, from, count);
            from += count;
        }
    }
}
