package org.tallystick.gateway.wire;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** Runs steps one after another, each once the one before has finished or failed. Thread-safe. */
public final class StepQueue {
    private final AtomicReference<CompletableFuture<?>> last =
            new AtomicReference<>(CompletableFuture.completedFuture(null));

    private final Executor later;

    public StepQueue() {
        this(ForkJoinPool.commonPool());
    }

    /** @param later runs the steps that had to wait */
    public StepQueue(Executor later) {
        this.later = later;
    }

    public <T> CompletableFuture<T> then(Supplier<CompletableFuture<T>> step) {
        var result = new CompletableFuture<T>();
        CompletableFuture<?> before = Objects.requireNonNull(last.getAndSet(result));
        // As a new task if it had to wait: a long queue that ran on one stack would overflow it.
        Executor thread = before.isDone() ? Runnable::run : later;
        before.whenCompleteAsync(
                (_, _) -> Futures.attempt(step).whenComplete((value, error) -> {
                    var _ = error == null ? result.complete(value) : result.completeExceptionally(error);
                }),
                thread);
        return result;
    }
}
