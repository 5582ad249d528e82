package org.tallystick.gateway.produce;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.StepQueue;
import org.tallystick.ledger.log.Limits;

/**
 * One app's producers that are not idempotent. Their batches have no numbers, so the log takes whatever is sent, in that order and as
 * often. Two rules keep the gateway from adding to the copies and the disorder that their retries can bring.
 *
 * <p>A batch that has timed out, or whose connection has closed, is not sent. It cannot be withdrawn from the client library, so it waits here until that needs it.
 *
 * <p>No batch is sent that may have been on its way when an earlier one for its partition was refused. Its connection is ended, and
 * the client then sends both again, in order. Java's client would not, so its batches wait through an outage and are not refused.
 *
 * <p>The producers' thread does all but {@link #connect} and {@link #publish}.
 */
final class PlainProducers {
    /** For each partition. The client library has no more than this on its way. */
    private static final int WINDOW_BYTES = 4 * Limits.MIB;

    private static final int MAX_REFUSED_PARTITIONS = 1024;

    /** What the batches of one connection share. */
    static final class Connection {
        private final StepQueue order;
        private final Runnable hangUp;
        private final Map<TopicPartition, Long> refusedAtNanos = new HashMap<>();
        private boolean isEnded;
        private volatile boolean isClosed;

        private Connection(Executor thread, Runnable hangUp) {
            this.order = new StepQueue(thread);
            this.hangUp = hangUp;
        }

        /** Any thread may call it. */
        void onClosed() {
            isClosed = true;
        }

        private void end() {
            if (!isEnded) {
                isEnded = true;
                hangUp.run();
            }
        }
    }

    private static final class Pending {
        final Connection from;
        final TopicPartition partition;
        final IncomingBatch batch;
        final CompletableFuture<List<Content>> allowed;
        final Deadline deadline;
        final CompletableFuture<List<Receipt>> receipts = new CompletableFuture<>();

        Pending(
                Connection from,
                TopicPartition partition,
                IncomingBatch batch,
                CompletableFuture<List<Content>> allowed,
                Deadline deadline) {
            this.from = from;
            this.partition = partition;
            this.batch = batch;
            this.allowed = allowed;
            this.deadline = deadline;
        }

        /** Its client has then sent it again, perhaps with later ones behind it. One that wants no answer may just have left. */
        boolean isGivenUp() {
            return deadline.hasPassed() || (from.isClosed && !deadline.isNever());
        }

        /** A request that is on its way for longer than its timeout has been given up. */
        boolean mayOvertake() {
            Long refusedAtNanos = from.refusedAtNanos.get(partition);
            return refusedAtNanos != null && deadline.beganAtNanos() - refusedAtNanos < deadline.timeoutNanos();
        }
    }

    /** One partition's batches, oldest first. */
    private static final class Backlog {
        final SequencedSet<Pending> waiting = new LinkedHashSet<>();
        final SequencedSet<Pending> sent = new LinkedHashSet<>();
        long sentBytes;

        /** Behind a batch that has timed out, each of its retries would time out too, and all would be logged in the end. */
        boolean hasRoom() {
            return sent.isEmpty()
                    || (sentBytes <= WINDOW_BYTES && !sent.getFirst().deadline.hasPassed());
        }
    }

    private final BiFunction<TopicPartition, List<Content>, CompletableFuture<List<Receipt>>> publisher;
    private final Executor thread;
    private final Map<TopicPartition, Backlog> backlogs = new HashMap<>();

    PlainProducers(
            BiFunction<TopicPartition, List<Content>, CompletableFuture<List<Receipt>>> publisher, Executor thread) {
        this.publisher = publisher;
        this.thread = thread;
    }

    /** @param hangUp ends the connection once all that has been taken from it is answered */
    Connection connect(Runnable hangUp) {
        return new Connection(thread, hangUp);
    }

    /**
     * @param allowed gives the records to send, or fails if none must be
     * @param answered completes when the batch is answered, at its deadline if not before
     */
    CompletableFuture<List<Receipt>> publish(
            Connection from,
            TopicPartition partition,
            IncomingBatch batch,
            Deadline deadline,
            CompletableFuture<List<Content>> allowed,
            CompletableFuture<?> answered) {
        var pending = new Pending(from, partition, batch, allowed, deadline);
        var _ = from.order.then(() -> allowed.whenCompleteAsync(
                (_, error) -> {
                    if (error != null) {
                        fail(pending, error);
                    } else {
                        enqueue(pending, answered);
                    }
                },
                thread));
        return pending.receipts;
    }

    private void enqueue(Pending pending, CompletableFuture<?> answered) {
        Backlog backlog = backlogs.computeIfAbsent(pending.partition, _ -> new Backlog());
        backlog.waiting.add(pending);
        sendFrom(backlog, pending.partition);
        if (backlog.waiting.contains(pending)) {
            answered.thenRunAsync(() -> dropIfWaiting(backlog, pending), thread);
        }
    }

    private void sendFrom(Backlog backlog, TopicPartition partition) {
        while (!backlog.waiting.isEmpty() && backlog.hasRoom()) {
            Pending next = backlog.waiting.removeFirst();
            if (next.from.isEnded || next.isGivenUp() || next.mayOvertake()) {
                drop(next);
            } else {
                send(backlog, next);
            }
        }
        if (backlog.sent.isEmpty()) {
            backlogs.remove(partition);
        }
    }

    private void send(Backlog backlog, Pending next) {
        backlog.sent.add(next);
        backlog.sentBytes += next.batch.bytes();
        var _ = Futures.attempt(() -> publisher.apply(next.partition, next.allowed.resultNow()))
                .whenCompleteAsync(
                        (receipts, error) -> {
                            backlog.sent.remove(next);
                            backlog.sentBytes -= next.batch.bytes();
                            if (error == null) {
                                next.receipts.complete(receipts);
                            } else {
                                fail(next, error);
                            }
                            sendFrom(backlog, next.partition);
                        },
                        thread);
    }

    private static void dropIfWaiting(Backlog backlog, Pending pending) {
        if (backlog.waiting.remove(pending)) {
            drop(pending);
        }
    }

    /** The requests behind it, which may not have been read yet, must go with it. */
    private static void drop(Pending pending) {
        pending.from.end();
        pending.receipts.completeExceptionally(
                pending.deadline.hasPassed()
                        ? new TimeoutException("The exchange is behind, so the batch was not sent in time.")
                        : wouldOvertake());
    }

    private static NotEnoughReplicasException wouldOvertake() {
        return new NotEnoughReplicasException(
                "The batch was not sent, as it could overtake an earlier one. Send both again.");
    }

    private static void fail(Pending pending, Throwable error) {
        if (!pending.deadline.isNever() && KafkaErrors.asKafkas(error) instanceof RetriableException) {
            pending.from.refusedAtNanos.put(pending.partition, System.nanoTime());
            if (pending.deadline.hasPassed() || pending.from.refusedAtNanos.size() > MAX_REFUSED_PARTITIONS) {
                pending.from.end();
            }
        }
        pending.receipts.completeExceptionally(error);
    }
}
