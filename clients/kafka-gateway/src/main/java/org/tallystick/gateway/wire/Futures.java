package org.tallystick.gateway.wire;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** Ways to combine answers that arrive later. */
public final class Futures {
    private Futures() {}

    /** The answers for all items, in their order. All are asked for at once. */
    public static <T, R> CompletableFuture<List<R>> forEach(
            Collection<T> items, Function<T, CompletableFuture<R>> ask) {
        List<CompletableFuture<R>> answers = items.stream().map(ask).toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> answers.stream().map(CompletableFuture::join).toList());
    }

    /** Called on the thread, it makes whatever follows the future run there too. */
    public static <T> CompletableFuture<T> on(Executor thread, CompletableFuture<T> future) {
        return future.isDone() ? future : future.whenCompleteAsync((_, _) -> {}, thread);
    }

    /** Turns what {@code work} throws into its result, so that it fails one item of a request and not the connection. */
    public static <R> CompletableFuture<R> attempt(Supplier<CompletableFuture<R>> work) {
        try {
            return work.get();
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
