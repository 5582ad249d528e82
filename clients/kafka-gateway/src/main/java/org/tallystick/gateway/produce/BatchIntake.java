package org.tallystick.gateway.produce;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.jspecify.annotations.Nullable;
import org.tallystick.gateway.app.TimestampLead;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.MemoryShare;

/**
 * Unpacks one connection's batches, one at a time, as fast as its user's allowance and memory let it. P2: it waits for those, since a
 * batch that was refused would be overtaken by the next. The connection's thread does all.
 */
final class BatchIntake {
    private final MemoryShare memory;
    private final TimestampLead lead;
    private final LongSupplier clockMillis;
    private final ScheduledExecutorService thread;
    private CompletableFuture<Boolean> taken = CompletableFuture.completedFuture(false);
    private boolean isClosed;

    BatchIntake(MemoryShare memory, TimestampLead lead, LongSupplier clockMillis, ScheduledExecutorService thread) {
        this.memory = memory;
        this.lead = lead;
        this.clockMillis = clockMillis;
        this.thread = thread;
    }

    /**
     * Completes with a batch that is refused, or is charged to the user until {@link #release}.
     *
     * @param mayWait false if the caller holds batches back that cannot be sent before this one
     */
    CompletableFuture<IncomingBatch> take(
            @Nullable BaseRecords records, ClientSoftware sender, Deadline deadline, boolean mayWait) {
        long waitNanos = memory.unpacking().nanosUntilSomeIsLeft();
        if (waitNanos > 0 && IncomingBatch.isCompressed(records)) {
            if (isClosed || deadline.hasPassed()) {
                return CompletableFuture.completedFuture(IncomingBatch.refused(
                        records, sender, new TimeoutException("This user's batches unpack to over 128 MiB a second.")));
            }
            var waited = new CompletableFuture<Void>();
            var _ = thread.schedule(() -> waited.complete(null), waitNanos, TimeUnit.NANOSECONDS);
            return waited.thenCompose(_ -> take(records, sender, deadline, mayWait));
        }
        long latestMillis = lead.latestAt(clockMillis.getAsLong());
        IncomingBatch batch = IncomingBatch.of(records, sender, latestMillis, memory.unpacking());
        if (batch.refusal() != null) {
            return CompletableFuture.completedFuture(batch);
        }
        taken = mayWait && !isClosed
                ? memory.batches().take(batch.bytes())
                : CompletableFuture.completedFuture(memory.batches().takeOutOfTurn(batch.bytes()));
        if (taken.getNow(false)) {
            return CompletableFuture.completedFuture(batch);
        }
        // The records are let go of while there is no memory for them, and are unpacked again.
        return Futures.on(thread, taken.completeOnTimeout(false, deadline.leftNanos(), TimeUnit.NANOSECONDS))
                .thenApply(isTaken -> isTaken
                        ? IncomingBatch.of(records, sender, latestMillis, memory.unpacking())
                        : IncomingBatch.refused(
                                records, sender, new NotEnoughReplicasException(memory.describeLack())));
    }

    /** Any thread may call it. */
    void release(int bytes) {
        memory.batches().give(bytes);
    }

    /** A closed connection is charged nothing for its request, so that must not go on waiting. */
    void close() {
        isClosed = true;
        taken.complete(false);
    }
}
