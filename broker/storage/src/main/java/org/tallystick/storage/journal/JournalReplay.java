package org.tallystick.storage.journal;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.SharedWork;
import org.tallystick.storage.device.StorageException;

/**
 * The journal's intact frames, in order. While the caller applies some, another thread decodes the next, and others read and check
 * those after them. The caller does whatever they have not begun, and gets the same frames whether they ever run or not.
 */
public final class JournalReplay {
    private static final long AHEAD_BYTES = 16L * Limits.MIB;
    private static final long DECODED_BYTES = 2L * Limits.MIB;

    /** Less is not worth waking a thread for. */
    private static final int SHARED_BYTES = 64 * Limits.KIB;

    private record Pending(FrameHeader header, FutureTask<Optional<byte[]>> body) {}

    private final Disk disk;
    private final JournalScanner scanner;
    private final RecordReader records;
    private final Executor helpers;
    private Queue<JournalFrame> decoded = new ArrayDeque<>();
    private @Nullable FutureTask<Queue<JournalFrame>> decoding;

    // These belong to whoever is decoding.
    private final ArrayDeque<Pending> ahead = new ArrayDeque<>();
    private @Nullable FrameHeader lastFound;
    private long aheadBytes;

    public JournalReplay(Disk disk, JournalScanner scanner, AppNumbers apps, FrameHeader after, Executor helpers) {
        this.disk = disk;
        this.scanner = scanner;
        this.records = new RecordReader(disk, apps);
        this.helpers = helpers;
        this.lastFound = after;
    }

    /** Null after the last. Apply each frame before asking for the next, which may use the numbers that it gives apps. */
    public @Nullable JournalFrame next() throws IOException {
        if (decoded.isEmpty()) {
            decoded = decoding == null ? decoded : await(decoding);
            decoded = decoded.isEmpty() ? decodeSome(true) : decoded;
            decoding = null;
            if (aheadBytes >= SHARED_BYTES) {
                decoding = new FutureTask<>(() -> decodeSome(false));
                helpers.execute(decoding);
            }
        }
        return decoded.poll();
    }

    /** @param isAllApplied whether the first of them can count on the numbers that earlier frames give apps */
    private Queue<JournalFrame> decodeSome(boolean isAllApplied) throws IOException {
        var frames = new ArrayDeque<JournalFrame>();
        readAhead();
        for (long bytes = 0; bytes < DECODED_BYTES && !ahead.isEmpty(); ahead.remove()) {
            FrameHeader header = ahead.element().header;
            byte[] body = await(ahead.element().body).orElse(null);
            if (body == null) {
                stop();
                break;
            }
            try {
                frames.add(records.readFrame(header, body));
            } catch (MalformedException e) {
                if (isAllApplied && frames.isEmpty()) {
                    throw unreadable(header, e);
                }
                break;
            }
            bytes += header.frameBytes();
            aheadBytes -= header.frameBytes();
        }
        return frames;
    }

    /** No read may still be under way when the journal is cut. */
    private void stop() throws IOException {
        lastFound = null;
        aheadBytes = 0;
        while (!ahead.isEmpty()) {
            var _ = await(ahead.remove().body);
        }
    }

    private void readAhead() throws IOException {
        while (lastFound != null && aheadBytes < AHEAD_BYTES) {
            FrameHeader header = scanner.headerAfter(lastFound);
            lastFound = header;
            if (header != null) {
                var body = new FutureTask<>(() -> scanner.intactBodyOf(header));
                ahead.add(new Pending(header, body));
                aheadBytes += header.frameBytes();
                if (header.frameBytes() >= SHARED_BYTES) {
                    helpers.execute(body);
                }
            }
        }
    }

    private static <T> T await(FutureTask<T> task) throws IOException {
        task.run();
        return SharedWork.resultOf(task);
    }

    /** The checksum holds, so the disk is not at fault, and cutting the journal here would destroy good data. */
    private StorageException unreadable(FrameHeader header, MalformedException cause) {
        return new StorageException(
                """
                The journal frame at %s is intact, but this release cannot read it: %s.
                No data was dropped. Start the release that wrote it, or keep the folder and report this as a bug.\
                """.formatted(Segments.describe(disk, header.position()), cause.getMessage()), cause);
    }
}
