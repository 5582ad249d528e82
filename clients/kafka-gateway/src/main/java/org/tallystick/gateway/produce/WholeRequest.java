package org.tallystick.gateway.produce;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.RetriableException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.kafkajs.MovedRetries;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;

/**
 * Idempotent batches that are sent all or not at all, if another send may hold the numbers of one.
 *
 * <p>kafkajs takes back the numbers of a whole request if any part fails, and lends them to its next send. If that send were logged in
 * part, each of the two could hold numbers that the other needs. So the batches under used numbers are compared with the log first, and
 * the others are sent only if all of those are retries.
 *
 * <p>P8: a batch waits for the others at the head of its partition's queue. All join their queues in one task, so two requests stand in
 * the same order everywhere, and cannot wait for each other.
 *
 * <p>The connection's thread fills and ends it, and the producers' thread does all else.
 */
final class WholeRequest {
    /** One of its batches. */
    final class Part {
        private final CompletableFuture<Part> started = new CompletableFuture<>();

        /** Completes once the others need not wait for it, and fails if they must not be sent. */
        private final CompletableFuture<Void> compared = new CompletableFuture<>();

        private final CompletableFuture<Boolean> isInConflict = new CompletableFuture<>();
        private boolean hasUsedNumbers;

        /** Call it when the batch's turn has come in its partition. */
        CompletableFuture<Void> whenItMayBeSent(Supplier<CompletableFuture<Boolean>> areItsNumbersUsed) {
            if (comparisons.size() == 1) {
                return CompletableFuture.completedFuture(null);
            }
            return areItsNumbersUsed.get().thenCompose(areUsed -> {
                hasUsedNumbers = areUsed;
                if (areUsed) {
                    return CompletableFuture.completedFuture(null);
                }
                compared.complete(null);
                return allCompared;
            });
        }

        /** Returns the outcome that the producer is to be told. */
        <T> CompletableFuture<T> conclude(CompletableFuture<T> outcome) {
            return outcome.whenComplete((_, error) -> {
                        var _ = (hasUsedNumbers && error != null && mayBeAnothers(error))
                                ? compared.completeExceptionally(error)
                                : compared.complete(null);
                        isInConflict.complete(KafkaErrors.is(Failure.SEQUENCE_CONFLICT, error));
                    })
                    .exceptionallyCompose(_ -> isInConflict.resultNow() ? inPlaceOf(outcome) : outcome);
        }

        /** A send with keys comes back for its numbers, and this one then gets the next. One without keys can go elsewhere. */
        private <T> CompletableFuture<T> inPlaceOf(CompletableFuture<T> conflict) {
            if (lendsNumbersOfKeys) {
                return CompletableFuture.failedFuture(new NotEnoughReplicasException(
                        "An earlier send holds these sequence numbers, and must be acknowledged first. If it has"
                                + " been given up, restart the producer."));
            }
            return mayGoElsewhere.thenCompose(
                    may -> may ? CompletableFuture.failedFuture(new MovedRetries.AskedOnce()) : conflict);
        }
    }

    private final Map<TopicPartition, CompletableFuture<Void>> comparisons = new HashMap<>();
    private final CompletableFuture<Void> allCompared = new CompletableFuture<>();
    private final CompletableFuture<Boolean> mayGoElsewhere = new CompletableFuture<>();
    private final List<Part> parts = new ArrayList<>();
    private boolean lendsNumbersOfKeys;

    boolean isEmpty() {
        return parts.isEmpty();
    }

    /** @param publish puts the batch in its partition's queue. It is called after {@link #end} */
    <T> CompletableFuture<T> add(
            TopicPartition partition, IncomingBatch batch, Function<Part, CompletableFuture<T>> publish) {
        var part = new Part();
        parts.add(part);
        // A second batch for one partition stands behind the first, which therefore cannot wait for it.
        comparisons.putIfAbsent(partition, part.compared);
        lendsNumbersOfKeys |= batch.sender().mayLendItsNumbers()
                && batch.contents().stream().anyMatch(content -> content.key() != null);
        return part.started.thenCompose(publish);
    }

    /**
     * @param thread the producers'
     * @param letGo is called if the log has proved that it takes no part, and says whether the records may now go to other partitions
     */
    void end(Executor thread, BooleanSupplier letGo) {
        if (!isEmpty()) {
            var _ = CompletableFuture.allOf(comparisons.values().toArray(CompletableFuture<?>[]::new))
                    .handle((_, error) ->
                            error == null ? allCompared.complete(null) : allCompared.completeExceptionally(error));
            var _ = Futures.forEach(parts, part -> part.isInConflict)
                    .thenAccept(each -> mayGoElsewhere.complete(!each.contains(false) && letGo.getAsBoolean()));
            thread.execute(() -> parts.forEach(part -> part.started.complete(part)));
        }
    }

    /** Records that cannot be compared, as when the log has trimmed them, get an error that asks for a retry. */
    private static boolean mayBeAnothers(Throwable error) {
        return KafkaErrors.is(Failure.SEQUENCE_CONFLICT, error)
                || KafkaErrors.asKafkas(error) instanceof RetriableException;
    }
}
