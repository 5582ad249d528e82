package org.tallystick.acceptance.promises;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.tallystick.client.model.ClientException;

/** Waits on conditions. The one limit is there to end a stalled test on a slow machine, not to measure speed. */
final class Wait {
    static final Duration LIMIT = Duration.ofMinutes(3);

    /** How long a test watches to see that nothing happens. */
    static final Duration REFUSAL_WATCH = Duration.ofSeconds(3);

    private Wait() {}

    static void until(String what, BooleanSupplier condition) {
        until(() -> what, condition);
    }

    static void until(Supplier<String> what, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > LIMIT.toNanos()) {
                throw new AssertionError("Waited " + LIMIT.toSeconds() + " s in vain until " + what.get());
            }
            pass(Duration.ofMillis(20));
        }
    }

    static <T> T on(CompletableFuture<T> future) {
        try {
            return future.copy().orTimeout(LIMIT.toSeconds(), TimeUnit.SECONDS).join();
        } catch (CompletionException e) {
            throw new AssertionError("Expected an answer, but got " + e.getCause(), e);
        }
    }

    static <T> List<T> onAll(List<CompletableFuture<T>> futures) {
        until(
                () -> "the last "
                        + futures.stream().filter(future -> !future.isDone()).count() + " of " + futures.size()
                        + " requests were answered",
                () -> futures.stream().allMatch(CompletableFuture::isDone));
        return futures.stream().map(Wait::on).toList();
    }

    static ClientException onFailure(CompletableFuture<?> future) {
        Object outcome = on(future.handle((value, error) -> error == null ? value : cause(error)));
        if (outcome instanceof ClientException failure) {
            return failure;
        }
        throw new AssertionError("Expected the client to report a failure, but got " + outcome);
    }

    static Throwable cause(Throwable error) {
        Throwable cause = error.getCause();
        return error instanceof CompletionException && cause != null ? cause : error;
    }

    static void pass(Duration time) {
        try {
            Thread.sleep(time);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new AssertionError("Interrupted", e);
        }
    }
}
