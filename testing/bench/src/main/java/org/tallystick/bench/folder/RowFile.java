package org.tallystick.bench.folder;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Rows of five numbers that are not negative, stored as varints in no particular order. A load process only appends a
 * row for each acknowledgement and delivery, and leaves all arithmetic to the report.
 */
public final class RowFile implements AutoCloseable {
    public interface Reader {
        void row(long a, long b, long c, long d, long e);
    }

    private static final int COLUMNS = 5;
    private static final int MAX_ROW_BYTES = COLUMNS * 10;
    private static final int BUFFER_BYTES = 64 * 1024;

    // A stream rather than a channel, which would close if a writing thread were interrupted.
    private final FileOutputStream file;
    // Several, so that threads seldom wait for each other.
    private final ByteBuffer[] buffers = new ByteBuffer[32];
    private volatile boolean closed;
    private volatile @Nullable IOException failure;

    public RowFile(Path path) throws IOException {
        Files.createDirectories(path.toAbsolutePath().getParent());
        file = new FileOutputStream(Files.createFile(path).toFile());
        Arrays.setAll(buffers, _ -> ByteBuffer.allocate(BUFFER_BYTES));
    }

    /** Thread-safe. Rows that arrive after {@link #close} are dropped. */
    public void append(long a, long b, long c, long d, long e) {
        ByteBuffer buffer = buffers[(int) (Thread.currentThread().threadId() % buffers.length)];
        synchronized (buffer) {
            if (closed) {
                return;
            }
            put(buffer, a);
            put(buffer, b);
            put(buffer, c);
            put(buffer, d);
            put(buffer, e);
            if (buffer.remaining() < MAX_ROW_BYTES) {
                flush(buffer);
            }
        }
    }

    private static void put(ByteBuffer buffer, long value) {
        long rest = value;
        for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
            buffer.put((byte) (rest | 0x80));
        }
        buffer.put((byte) rest);
    }

    private synchronized void flush(ByteBuffer buffer) {
        try {
            file.write(buffer.array(), buffer.arrayOffset(), buffer.position());
        } catch (IOException e) {
            // The caller is a library's callback, which would swallow this. close() reports it.
            failure = e;
        }
        buffer.clear();
    }

    @Override
    public void close() throws IOException {
        closed = true;
        for (ByteBuffer buffer : buffers) {
            synchronized (buffer) {
                flush(buffer);
            }
        }
        file.close();
        IOException failed = failure;
        if (failed != null) {
            throw failed;
        }
    }

    public static void read(Path path, Reader reader) throws IOException {
        var row = new long[COLUMNS];
        var bytes = new byte[BUFFER_BYTES];
        int column = 0;
        int shift = 0;
        long value = 0;
        try (InputStream in = Files.newInputStream(path)) {
            for (int count = in.read(bytes); count >= 0; count = in.read(bytes)) {
                for (int i = 0; i < count; i++) {
                    value |= (bytes[i] & 0x7fL) << shift;
                    shift += 7;
                    if (bytes[i] >= 0) {
                        row[column++] = value;
                        value = 0;
                        shift = 0;
                        if (column == COLUMNS) {
                            reader.row(row[0], row[1], row[2], row[3], row[4]);
                            column = 0;
                        }
                    }
                }
            }
        }
        if (column != 0 || shift != 0) {
            throw new IOException(path + " ends in the middle of a row. Copy it again once its run has ended.");
        }
    }
}
