package org.tallystick.gateway.produce;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.claim.Marks;
import org.tallystick.gateway.wire.StepQueue;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Records;

/**
 * P4: keeps a retry from taking records to other partitions than its first try did, where they would pass for new ones.
 *
 * <p>kafkajs deals records without a key out in turn, and deals again at each try. So before such records are sent, one of the
 * {@link Marks} says where they go. While it is there, the same records are taken only in the same places, and their sequence
 * numbers then tell a retry from a new request. Elsewhere they must be sent again, until the client's turns have come round.
 *
 * <p>An app may well send the same records twice, so the mark goes once the connection's next request shows that the answer has arrived.
 *
 * <p>This is one connection's part. Its thread begins and fills a {@link Request}, and the claim's does all else.
 */
public final class MovedRetries {
    /** No client gives up on an answer this soon. */
    private static final long PROMPT_MILLIS = 1000;

    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    /**
     * @param layout a hash of which records go to which partition
     * @param refusedSinceMillis 0 until they have come for other places
     */
    private record Mark(long layout, long refusedSinceMillis) {
        static @Nullable Mark decode(byte @Nullable [] bytes) {
            return bytes == null ? null : ByteReader.decode(bytes, in -> new Mark(in.i64(), in.i64()));
        }

        byte[] encode() {
            return new ByteWriter().i64(layout).i64(refusedSinceMillis).toArray();
        }
    }

    /** The app's marks. */
    interface Store {
        /** Completes once {@link #mark} knows those of earlier gateways. */
        CompletableFuture<Void> whenInherited();

        /** False after a freeze. Any thread may call it. */
        boolean isClaimValid();

        byte @Nullable [] mark(long key);

        /** Completes once it is certified. It is kept for as long as a producer may send a batch again. */
        CompletableFuture<Void> setMark(long key, byte[] value);

        void removeMark(long key);
    }

    /** The idempotent batches of one request. */
    final class Request {
        private final long arrivedAtMillis = clockMillis.getAsLong();
        private final int timeoutMillis;
        private final Map<TopicPartition, Integer> firstSequences = new HashMap<>();
        private final List<CompletableFuture<Topic>> topics = new ArrayList<>();
        private final List<CompletableFuture<Topic>> keylessTopics = new ArrayList<>();
        private final CompletableFuture<Void> admitted = new CompletableFuture<>();

        /** A hash of the producer and its records that have no key, whatever their partitions and timestamps. */
        private long key;

        private long layout;
        private boolean hasMark;

        /** Whether it has an answer that asks for no retry. */
        private volatile boolean isSettled;

        /** Whether the next request came before that. */
        private volatile boolean isOvertaken;

        /** Whether its client may have given up on the answer. After a freeze nothing shows how long it had waited. */
        private volatile boolean isLate = !store.isClaimValid();

        private Request(int timeoutMillis) {
            this.timeoutMillis = timeoutMillis;
        }

        /** Returns the topic, once the batch may be sent. */
        CompletableFuture<Topic> add(TopicPartition partition, IncomingBatch batch, CompletableFuture<Topic> allowed) {
            firstSequences.put(partition, batch.firstSequence());
            topics.add(allowed);
            if (batch.contents().stream().anyMatch(content -> content.key() == null)) {
                long sum = batch.contents().stream()
                        .filter(content -> content.key() == null)
                        .mapToLong(content -> hashOf(batch.producerId(), partition.topic(), content))
                        .sum();
                key += sum;
                layout += hashOf(out -> out.i64(sum).u32(partition.partition()));
                keylessTopics.add(allowed);
            }
            return allowed.thenCompose(topic -> admitted.thenApply(_ -> topic));
        }

        void onAnswered(boolean asksForARetry) {
            if (clockMillis.getAsLong() - arrivedAtMillis > PROMPT_MILLIS) {
                isLate = true;
            }
            isSettled = !asksForARetry;
        }

        /** kafkajs takes back the numbers of a request that has failed. Kafka's numbers have 31 bits and wrap round. */
        private boolean numbersOnFrom(Request earlier) {
            return firstSequences.entrySet().stream().anyMatch(entry -> {
                Integer was = earlier.firstSequences.get(entry.getKey());
                return was != null && (entry.getValue() - was) << 1 > 0;
            });
        }
    }

    private final Store store;
    private final Executor thread;
    private final long maxRefusedMillis;
    private final LongSupplier clockMillis;
    private final StepQueue order;

    /** The latest. Only the connection's thread uses it. */
    private @Nullable Request arrived;

    /** The latest that has not been told to come again. */
    private @Nullable Request last;

    /** Whether the client has numbered on from a request without its answer, which one that deals anew never does. */
    private boolean keepsItsNumbers;

    /** The key of the records that the app was last seen to send twice on purpose, such as a heartbeat. */
    private long repeated;

    /** @param idle a batch that is sent again is recognised for this long */
    MovedRetries(Store store, Executor thread, Duration idle, LongSupplier clockMillis) {
        this.store = store;
        this.thread = thread;
        this.maxRefusedMillis = idle.toMillis() * 2 / 3;
        this.clockMillis = clockMillis;
        this.order = new StepQueue(thread);
    }

    Request begin(int timeoutMillis) {
        return new Request(timeoutMillis);
    }

    /** Call it once all batches are added. If one cannot be sent, no record without a key is, since all will be dealt again. */
    void end(Request request) {
        if (request.topics.isEmpty()) {
            return;
        }
        Request before = arrived;
        arrived = request;
        if (before != null && !before.isSettled) {
            before.isOvertaken = true;
        }
        CompletableFuture<Void> ready = request.keylessTopics.isEmpty()
                ? DONE
                : CompletableFuture.allOf(request.topics.toArray(CompletableFuture<?>[]::new));
        order.then(() -> ready.thenComposeAsync(_ -> canMove(request) ? store.whenInherited() : DONE, thread)
                        .thenApplyAsync(_ -> admit(request), thread))
                .thenCompose(stored -> stored)
                .whenComplete((_, error) -> {
                    var _ = error == null
                            ? request.admitted.complete(null)
                            : request.admitted.completeExceptionally(error);
                });
    }

    private boolean canMove(Request request) {
        return !keepsItsNumbers
                && request.keylessTopics.stream()
                        .anyMatch(topic -> topic.resultNow().partitionCount() > 1);
    }

    private CompletableFuture<Void> admit(Request request) {
        if (last != null) {
            removeMarkIfAnswered(last, request);
        }
        if (!canMove(request)) {
            last = request;
            return DONE;
        }
        long nowMillis = clockMillis.getAsLong();
        Mark mark = Mark.decode(store.mark(request.key));
        if (mark != null && mark.refusedSinceMillis > 0 && nowMillis - mark.refusedSinceMillis > maxRefusedMillis) {
            // Soon the first try would no longer be recognised in its own places either.
            repeated = request.key;
            return failing(
                    setMark(request, mark),
                    new UnknownServerException("These records may have been logged in other partitions, so they were"
                            + " not logged again. Give records a key or a partition, and restart the producer."));
        }
        if (mark != null && mark.layout != request.layout) {
            long sinceMillis = mark.refusedSinceMillis > 0 ? mark.refusedSinceMillis : nowMillis;
            return failing(
                    store.setMark(request.key, new Mark(mark.layout, sinceMillis).encode()),
                    new NotEnoughReplicasException(
                            "These records may have been logged in other partitions. Send them there again."));
        }
        return setMark(request, new Mark(request.layout, 0));
    }

    private CompletableFuture<Void> setMark(Request request, Mark mark) {
        CompletableFuture<Void> stored = store.setMark(request.key, mark.encode());
        request.hasMark = true;
        last = request;
        return stored;
    }

    private static CompletableFuture<Void> failing(CompletableFuture<Void> stored, ApiException error) {
        return stored.thenCompose(_ -> CompletableFuture.failedFuture(error));
    }

    /** An answer that is held up on its way shows only in the pause, which is as long as the client's timeout. */
    private void removeMarkIfAnswered(Request earlier, Request next) {
        boolean isProven = next.numbersOnFrom(earlier);
        keepsItsNumbers |= isProven && earlier.isOvertaken;
        if (isProven && earlier.hasMark && earlier.key == next.key) {
            repeated = next.key;
        }
        boolean isPrompt =
                !earlier.isLate && next.arrivedAtMillis - earlier.arrivedAtMillis < earlier.timeoutMillis * 9L / 10;
        boolean isInTime = earlier.isSettled && !earlier.isOvertaken && (isPrompt || earlier.key == repeated);
        if (earlier.hasMark && (isProven || isInTime)) {
            earlier.hasMark = false;
            store.removeMark(earlier.key);
        }
    }

    private static long hashOf(long producerId, String topic, Content content) {
        return hashOf(out -> {
            write(content.value(), out.i64(producerId).string(topic));
            content.headers().forEach(header -> {
                write(header.name().getBytes(StandardCharsets.UTF_8), out);
                write(header.value(), out);
            });
        });
    }

    private static void write(byte @Nullable [] bytes, ByteWriter out) {
        out.bool(bytes != null).bytes(bytes == null ? new byte[0] : bytes);
    }

    private static long hashOf(Encodable value) {
        return Records.hashOf(value.encode()).a();
    }
}
