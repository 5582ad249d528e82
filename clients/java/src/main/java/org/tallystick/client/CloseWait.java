package org.tallystick.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Waits during a close, where running out of time or being interrupted only means going on sooner. */
final class CloseWait {
    /** For the client's own thread to take one turn. */
    static final Duration CLOSE_WAIT = Duration.ofSeconds(10);

    private CloseWait() {}

    /** Returns whether the future completed normally. */
    static boolean atMost(CompletableFuture<?> future, Duration wait) {
        try {
            future.get(TimeUnit.NANOSECONDS.convert(wait), TimeUnit.NANOSECONDS);
            return true;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        } catch (ExecutionException | TimeoutException e) {
            return false;
        }
    }
}
