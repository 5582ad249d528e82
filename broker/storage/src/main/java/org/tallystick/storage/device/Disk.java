package org.tallystick.storage.device;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One folder of files. Thread-safe, except that each file is changed by one thread at a time. Reads see
 * every earlier write, synced or not. No method keeps the buffer that it is given.
 *
 * <p>The store assumes no more than this of a power cut:
 *
 * <ul>
 *   <li>A file keeps the contents and size that it had at its last {@link #sync}, except where it changed since.
 *   <li>Each {@value #SECTOR_BYTES}-byte sector written since holds the old bytes (zeros, past the old end), the new
 *       ones, or garbage, each by itself. The size is anything between the old and the new.
 *   <li>Each {@link #create}, {@link #link}, {@link #rename} and {@link #delete} since the last {@link #syncFolder} happened or did
 *       not, each by itself.
 * </ul>
 */
public interface Disk extends Closeable {
    /** The store's writes start and end at multiples of this. */
    int SECTOR_BYTES = 512;

    record Part(String file, long position, int length) {}

    /** Reads as {@link Disk#read} does. Thread-safe. */
    interface Reader extends AutoCloseable {
        void read(String file, long position, ByteBuffer into) throws IOException;

        @Override
        default void close() {}
    }

    /** The names of the files, in any order. */
    List<String> list() throws IOException;

    /** Makes an empty file. There is none of that name yet. */
    void create(String file) throws IOException;

    long size(String file) throws IOException;

    default boolean exists(String file) {
        try {
            return size(file) >= 0;
        } catch (IOException e) {
            return false;
        }
    }

    /**
     * Reads until the buffer is full or the file ends. Throws if there is no such file. A failure to open the file is a {@link
     * java.nio.file.FileSystemException}, so that {@link BadSectors} does not take it for rot.
     */
    void read(String file, long position, ByteBuffer into) throws IOException;

    /** Lets the disk fetch these parts side by side, for reads that will follow one by one. It neither waits nor fails. */
    default void willRead(List<Part> parts) {}

    /** Writes all that remains in the buffer. The position is at most the file's size. */
    void write(String file, long position, ByteBuffer bytes) throws IOException;

    /** Like {@link #write}, for much data that will not be read soon. It should not pile up and hold up other syncs. */
    default void writeInBulk(String file, long position, ByteBuffer bytes) throws IOException {
        write(file, position, bytes);
    }

    /** For very many small reads from a few files, of bytes that were written before it was opened. */
    default Reader openBulkReader() {
        return this::read;
    }

    /** Shortens a file. It is durable after the next {@link #sync}. */
    void truncate(String file, long size) throws IOException;

    /**
     * Makes a file's contents and size durable, but not its name.
     *
     * @throws LostNameException if another program has taken that name from the file
     */
    void sync(String file) throws IOException;

    /**
     * Finds out whether another program has taken the name of a file that is open. One that is only read is then opened anew.
     *
     * @throws LostNameException for any other
     */
    default void checkOpenFiles() throws IOException {}

    /** Renames atomically, replacing any file named {@code to}. */
    void rename(String from, String to) throws IOException;

    void delete(String file) throws IOException;

    /** Gives a file one more name, which is not in use yet. Returns false if this disk cannot. */
    default boolean link(String file, String otherName) throws IOException {
        return false;
    }

    default boolean hasOtherName(String file) throws IOException {
        return false;
    }

    /** Makes the list of names durable. */
    void syncFolder() throws IOException;

    /** Whether syncs have lately been far slower than this disk can do them. It never blocks. */
    default boolean isStrained() {
        return false;
    }

    /** While syncs are slow, bulk writes and the freeing of files give way to them, unless they are told to hurry. */
    default void hurry(boolean isUrgent) {}

    /** How much more can be written. */
    default long freeBytes() throws IOException {
        return Long.MAX_VALUE;
    }

    /** How to name a file to an operator. */
    default String describe(String file) {
        return file;
    }
}
