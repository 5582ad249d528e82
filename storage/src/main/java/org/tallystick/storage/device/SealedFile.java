package org.tallystick.storage.device;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;

/**
 * Writes a file that never changes afterwards: a body, then a checksummed footer. It gets its name only once it is whole
 * and durable, so a crash leaves all of it or a draft.
 */
public final class SealedFile {
    private static final String DRAFT_PREFIX = "draft-";
    private static final int TRAILER_BYTES = 3 * Integer.BYTES;
    private static final int WRITE_BYTES = Limits.MIB;

    /** Small syncs along the way, because one large write-back would hold up the journal's. */
    private static final int SYNC_BYTES = 4 * Limits.MIB;

    private final Disk disk;
    private final String name;
    private final String draft;
    private final ByteWriter pending = new ByteWriter();
    private final CRC32C footerChecksum = new CRC32C();
    private int writtenBytes;
    private int syncedBytes;
    private int footerBytes;

    public SealedFile(Disk disk, String name) throws IOException {
        this.disk = disk;
        this.name = name;
        this.draft = DRAFT_PREFIX + name;
        disk.create(draft);
    }

    public static void deleteDrafts(Disk disk) throws IOException {
        for (String file : disk.list()) {
            if (file.startsWith(DRAFT_PREFIX)) {
                disk.delete(file);
            }
        }
    }

    /** Throws {@link MalformedException} if the footer is not as it was written. */
    public static byte[] readFooter(Disk disk, String name) throws IOException {
        long trailerStart = disk.size(name) - TRAILER_BYTES;
        MalformedException.require(trailerStart >= 0, "the file is too short");
        var trailer = ByteBuffer.allocate(TRAILER_BYTES);
        disk.read(name, trailerStart, trailer);
        int start = trailer.getInt(0);
        int length = trailer.getInt(Integer.BYTES);
        long padding = trailerStart - start - length;
        MalformedException.require(
                start >= 0 && length >= 0 && padding >= 0 && padding < Disk.SECTOR_BYTES, "the file's end is damaged");
        byte[] footer = new byte[length];
        disk.read(name, start, ByteBuffer.wrap(footer));
        var checksum = new CRC32C();
        checksum.update(footer);
        MalformedException.require(
                (int) checksum.getValue() == trailer.getInt(2 * Integer.BYTES), "the checksum is wrong");
        return footer;
    }

    public int position() {
        return Math.addExact(writtenBytes, pending.size());
    }

    /** Adds to the body, which must be complete before the footer begins. */
    public void append(ByteWriter bytes) throws IOException {
        pending.raw(bytes.array(), 0, bytes.size());
        if (pending.size() >= WRITE_BYTES) {
            writeWholeSectors();
        }
    }

    public void appendToFooter(Encodable part) throws IOException {
        var bytes = new ByteWriter(Limits.KIB).put(part);
        footerChecksum.update(bytes.array(), 0, bytes.size());
        footerBytes += bytes.size();
        append(bytes);
    }

    public void seal() throws IOException {
        var trailer = ByteBuffer.allocate(TRAILER_BYTES)
                .putInt(position() - footerBytes)
                .putInt(footerBytes)
                .putInt((int) footerChecksum.getValue());
        pending.raw(new byte[Math.floorMod(-pending.size() - TRAILER_BYTES, Disk.SECTOR_BYTES)])
                .raw(trailer.array());
        writeWholeSectors();
        disk.sync(draft);
        disk.rename(draft, name);
        disk.syncFolder();
    }

    private void writeWholeSectors() throws IOException {
        int length = pending.size() - pending.size() % Disk.SECTOR_BYTES;
        disk.write(draft, writtenBytes, ByteBuffer.wrap(pending.array(), 0, length));
        writtenBytes += length;
        byte[] rest = Arrays.copyOfRange(pending.array(), length, pending.size());
        pending.clear().raw(rest);
        if (writtenBytes - syncedBytes >= SYNC_BYTES) {
            disk.sync(draft);
            syncedBytes = writtenBytes;
        }
    }
}
