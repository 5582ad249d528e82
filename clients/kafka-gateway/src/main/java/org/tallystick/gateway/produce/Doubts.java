package org.tallystick.gateway.produce;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.kafkajs.MovedRetries;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;

/**
 * P4: a producer is given no final error, and is not told that a batch is out of order, while it is in doubt about another batch
 * in any partition.
 *
 * <p>At either answer librdkafka raises its epoch and renumbers all that is not yet acknowledged, in every partition. A batch that
 * it was told to retry may be logged all the same, and would be logged again. So it is told to retry the refused batch too, until
 * the others are acknowledged. The producers' thread does all.
 */
final class Doubts {
    /** Kafka's sequence numbers, which have 31 bits and wrap round. */
    private record Stretch(int from, int to) {
        /** A batch that was not unpacked has at least one record. */
        static Stretch of(IncomingBatch batch) {
            return new Stretch(
                    batch.firstSequence(),
                    batch.firstSequence() + Math.max(1, batch.contents().size()));
        }

        static int earlier(int one, int other) {
            return (other - one) << 1 > 0 ? one : other;
        }

        static int later(int one, int other) {
            return (other - one) << 1 > 0 ? other : one;
        }

        Stretch joinedWith(Stretch other) {
            return new Stretch(earlier(from, other.from), later(to, other.to));
        }

        boolean isEmpty() {
            return (to - from) << 1 <= 0;
        }
    }

    /** It is kept while it has a batch under way or in doubt. */
    private static final class Producer {
        final Map<TopicPartition, Stretch> inDoubt = new HashMap<>();
        short epoch;
        int unanswered;
        long toldAtNanos;

        /** Completes when every batch so far has been answered, or found to be one that must be refused. */
        CompletableFuture<?> decided = CompletableFuture.completedFuture(null);
    }

    private final Map<Long, Producer> producers = new HashMap<>();
    private final Executor thread;
    private final Duration idle;

    /** @param idle a producer that has not sent a batch again for this long has given it up */
    Doubts(Executor thread, Duration idle) {
        this.thread = thread;
        this.idle = idle;
    }

    /**
     * Returns the outcome, with a refusal that comes too early put off.
     *
     * @param answered completes when this batch is answered, which a timeout may bring about before it has an outcome
     */
    <T> CompletableFuture<T> putOffIfEarly(
            TopicPartition partition,
            IncomingBatch batch,
            CompletableFuture<T> outcome,
            CompletableFuture<Errors> answered) {
        Producer producer = producers.computeIfAbsent(batch.producerId(), _ -> new Producer());
        if (batch.epoch() > producer.epoch) {
            producer.epoch = batch.epoch();
            producer.inDoubt.clear();
        }
        var decided = new CompletableFuture<Void>();
        producer.decided = CompletableFuture.allOf(producer.decided, decided);
        producer.unanswered++;
        answered.thenAcceptAsync(
                answer -> {
                    // A refusal that is put off leaves no doubt, or two of them would wait for each other for ever.
                    if (!decided.isDone() && batch.epoch() == producer.epoch) {
                        onAnswered(producer, partition, Stretch.of(batch), answer);
                    }
                    decided.complete(null);
                    producer.unanswered--;
                    dropIfSettled(batch.producerId(), producer);
                },
                thread);
        return Futures.on(thread, outcome).exceptionallyCompose(error -> {
            if (KafkaErrors.asKafkas(error) instanceof MovedRetries.AskedOnce) {
                // Its records go on to other partitions, so a doubt here would never be cleared.
                decided.complete(null);
            }
            if (KafkaErrors.asKafkas(error) instanceof RetriableException) {
                return outcome;
            }
            if (batch.epoch() == producer.epoch) {
                // Whatever follows a refused batch in its partition is refused too.
                narrow(
                        producer,
                        partition,
                        was -> new Stretch(was.from, Stretch.earlier(was.to, batch.firstSequence())));
            }
            decided.complete(null);
            return producer.decided.thenCompose(
                    _ -> isInDoubt(producer) ? CompletableFuture.failedFuture(Refusals.notYet()) : outcome);
        });
    }

    private static void onAnswered(Producer producer, TopicPartition partition, Stretch batch, Errors answer) {
        if (answer == Errors.NONE) {
            // librdkafka takes this for an acknowledgement of the earlier batches too.
            narrow(producer, partition, was -> new Stretch(Stretch.later(was.from, batch.to), was.to));
        } else if (answer.exception() instanceof RetriableException && answer != Errors.UNKNOWN_TOPIC_OR_PARTITION) {
            // Even if this try was not sent, as an earlier one may have been.
            producer.inDoubt.merge(partition, batch, Stretch::joinedWith);
            producer.toldAtNanos = System.nanoTime();
        }
    }

    private static void narrow(Producer producer, TopicPartition partition, UnaryOperator<Stretch> change) {
        producer.inDoubt.computeIfPresent(partition, (_, was) -> {
            Stretch left = change.apply(was);
            return left.isEmpty() ? null : left;
        });
    }

    private boolean isInDoubt(Producer producer) {
        return !producer.inDoubt.isEmpty() && System.nanoTime() - producer.toldAtNanos < idle.toNanos();
    }

    /** Call it when the producer's state in the partition is forgotten, which bounds what is kept here. */
    void forget(long producerId, TopicPartition partition) {
        Producer producer = producers.get(producerId);
        if (producer != null) {
            producer.inDoubt.remove(partition);
            dropIfSettled(producerId, producer);
        }
    }

    private void dropIfSettled(long producerId, Producer producer) {
        if (producer.unanswered == 0 && producer.inDoubt.isEmpty()) {
            producers.remove(producerId, producer);
        }
    }
}
