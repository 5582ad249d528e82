package org.tallystick.gateway.wire;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * A connection's turn to read the rest of a produce request. If all connections read theirs at once, they could go beyond their
 * user's share, and be closed. The connection's thread does all.
 */
final class ReadingTurn {
    /** A slow sender reads on after this, but no longer keeps the others waiting. */
    private static final long LASTS_MILLIS = 1000;

    private final CompletableFuture<Boolean> begun;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    ReadingTurn(BatchMemory memory, int bytes, Executor thread, Runnable onBegun) {
        begun = memory.reserve(bytes);
        begun.thenAcceptAsync(
                isReserved -> {
                    if (isReserved) {
                        ended.completeOnTimeout(null, LASTS_MILLIS, TimeUnit.MILLISECONDS)
                                .thenRun(() -> memory.give(bytes));
                    }
                    onBegun.run();
                },
                thread);
    }

    boolean hasBegun() {
        return begun.isDone();
    }

    void end() {
        begun.complete(false);
        ended.complete(null);
    }
}
