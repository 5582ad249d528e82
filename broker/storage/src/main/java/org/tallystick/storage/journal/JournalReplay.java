package org.tallystick.storage.journal;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;

/**
 * The journal's intact frames, in order. Decoding is most of the time that a restart takes, so other threads do it a little
 * ahead. The caller does whatever they have not begun, and gets the same frames whether they ever run or not.
 */
public final class JournalReplay {
    private static final long AHEAD_BYTES = 4L * Limits.MIB;
    /** A smaller frame is not worth waking a thread for. */
    private static final int SHARED_FRAME_BYTES = 16 * Limits.KIB;

    private record Pending(JournalScanner.Intact read, FutureTask<JournalFrame> decoding) {}

    private final JournalScanner scanner;
    private final Executor helpers;
    private final ArrayDeque<Pending> ahead = new ArrayDeque<>();
    private @Nullable FrameHeader lastRead;
    private long aheadBytes;

    public JournalReplay(JournalScanner scanner, FrameHeader after, Executor helpers) {
        this.scanner = scanner;
        this.helpers = helpers;
        this.lastRead = after;
    }

    /** Null after the last. Apply each frame before asking for the next, which may use the numbers that it gives apps. */
    public @Nullable JournalFrame next() throws IOException {
        readAhead();
        Pending next = ahead.poll();
        if (next == null) {
            return null;
        }
        aheadBytes -= next.read.header().frameBytes();
        next.decoding.run();
        try {
            return next.decoding.get();
        } catch (ExecutionException _) {
            // It may only have been tried before its apps had their numbers. Any other failure comes again.
            return scanner.decode(next.read);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while reading the journal");
        }
    }

    private void readAhead() throws IOException {
        while (lastRead != null && aheadBytes < AHEAD_BYTES) {
            JournalScanner.Intact read = scanner.next(lastRead);
            lastRead = read == null ? null : read.header();
            if (read != null) {
                var decoding = new FutureTask<>(() -> scanner.decode(read));
                ahead.add(new Pending(read, decoding));
                aheadBytes += read.header().frameBytes();
                if (read.header().frameBytes() >= SHARED_FRAME_BYTES) {
                    helpers.execute(decoding);
                }
            }
        }
    }
}
