package org.tallystick.storage.journal;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.device.Tasks;

/**
 * The journal's intact frames, in order. Other threads read and check their bodies a little ahead. The caller does whatever they have
 * not begun, and gets the same frames whether they ever run or not.
 */
public final class JournalReplay {
    private static final long AHEAD_BYTES = 16L * Limits.MIB;
    /** A smaller frame is not worth waking a thread for. */
    private static final int SHARED_FRAME_BYTES = 64 * Limits.KIB;

    private record Pending(FrameHeader header, FutureTask<Optional<byte[]>> body) {}

    private final Disk disk;
    private final JournalScanner scanner;
    private final RecordReader records;
    private final Executor helpers;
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
        readAhead();
        Pending next = ahead.poll();
        if (next == null) {
            return null;
        }
        aheadBytes -= next.header.frameBytes();
        byte[] body = await(next).orElse(null);
        if (body == null) {
            lastFound = null;
            // No read may still be under way when the journal is cut.
            while (!ahead.isEmpty()) {
                var _ = await(ahead.remove());
            }
            return null;
        }
        return decode(next.header, body);
    }

    private void readAhead() throws IOException {
        while (lastFound != null && aheadBytes < AHEAD_BYTES) {
            FrameHeader header = scanner.headerAfter(lastFound);
            lastFound = header;
            if (header != null) {
                var body = new FutureTask<>(() -> scanner.intactBodyOf(header));
                ahead.add(new Pending(header, body));
                aheadBytes += header.frameBytes();
                if (header.frameBytes() >= SHARED_FRAME_BYTES) {
                    helpers.execute(body);
                }
            }
        }
    }

    private static Optional<byte[]> await(Pending frame) throws IOException {
        frame.body.run();
        return Tasks.resultOf(frame.body);
    }

    private JournalFrame decode(FrameHeader header, byte[] body) throws IOException {
        try {
            return records.readFrame(header, body);
        } catch (MalformedException e) {
            // The checksum holds, so the disk is not at fault, and cutting the journal here would destroy good data.
            throw new StorageException("""
                    The journal frame at %s is intact, but this release cannot read it: %s.
                    No data was dropped. Start the release that wrote it, or keep the folder and report this as a bug.\
                    """.formatted(Segments.describe(disk, header.position()), e.getMessage()), e);
        }
    }
}
