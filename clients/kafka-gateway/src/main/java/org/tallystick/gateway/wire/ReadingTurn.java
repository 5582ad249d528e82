package org.tallystick.gateway.wire;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A connection's turn to read the rest of a produce request. If all connections read theirs at once, they could go beyond their
 * user's share, and be closed. The connection's thread does all.
 */
final class ReadingTurn {
    /** A slow sender reads on after this, but no longer keeps the others waiting. */
    private static final long LASTS_MILLIS = 1000;

    private final BatchMemory memory;
    private final CompletableFuture<Boolean> reserved;
    private @Nullable Future<?> lapse;
    private long heldBytes;
    private boolean hasBegun;
    private boolean hasEnded;

    /** @param onBegun is called in a later task */
    ReadingTurn(BatchMemory memory, int bytes, ScheduledExecutorService thread, Runnable onBegun) {
        this.memory = memory;
        this.reserved = memory.reserve(bytes);
        var _ = Futures.on(thread, reserved).thenAccept(isReserved -> {
            hasBegun = true;
            heldBytes = isReserved ? bytes : 0;
            lapse = thread.schedule(() -> give(heldBytes), hasEnded ? 0 : LASTS_MILLIS, TimeUnit.MILLISECONDS);
            thread.execute(onBegun);
        });
    }

    boolean hasBegun() {
        return hasBegun;
    }

    /** What has been read is charged to the connection. One byte is kept, so that the others still wait for the turn to end. */
    void onCharged(long bytes) {
        give(Math.min(bytes, heldBytes - 1));
    }

    void end() {
        hasEnded = true;
        reserved.complete(false);
        if (lapse != null) {
            lapse.cancel(false);
        }
        give(heldBytes);
    }

    private void give(long bytes) {
        if (bytes > 0) {
            heldBytes -= bytes;
            memory.give(bytes);
        }
    }
}
