package org.tallystick.storage.device;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import org.tallystick.ledger.codec.MalformedException;

/**
 * Tells rot from other failures of a read. A drive reports a sector that it cannot correct as an error, and a file system with
 * checksums does the same for a flipped bit. That is damage like any other, which peers can mend. A file that cannot be opened, as
 * when descriptors run out, says nothing about its data, and must cost neither a block nor the node's votes.
 */
public final class BadSectors {
    private BadSectors() {}

    /** Reads as {@link Disk#read} does, but throws {@link MalformedException} if the read itself fails twice. */
    public static void read(Disk.Reader disk, String file, long position, ByteBuffer into) throws IOException {
        int from = into.position();
        for (int attempt = 1; ; attempt++) {
            try {
                disk.read(file, position, into.position(from));
                return;
            } catch (FileSystemException | ClosedChannelException | InterruptedIOException notTheData) {
                throw notTheData;
            } catch (IOException e) {
                if (attempt == 2) {
                    throw new MalformedException(
                            file + " cannot be read from byte " + position + ": " + e.getMessage());
                }
            }
        }
    }

    /** Reads whatever can be read. Sectors that cannot, and bytes past the file's end, are zeros, which no checksum accepts. */
    public static byte[] readAround(Disk disk, String file, long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        try {
            read(disk::read, file, position, ByteBuffer.wrap(bytes));
            return bytes;
        } catch (MalformedException unreadable) {
            var readable = ByteBuffer.allocate(length);
            for (int at = 0; length > Disk.SECTOR_BYTES && at < length; at += Disk.SECTOR_BYTES) {
                readable.put(readAround(disk, file, position + at, Math.min(Disk.SECTOR_BYTES, length - at)));
            }
            return readable.array();
        }
    }
}
