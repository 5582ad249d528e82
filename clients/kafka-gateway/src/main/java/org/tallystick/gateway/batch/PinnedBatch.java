package org.tallystick.gateway.batch;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.proof.SliceProof;

/**
 * Records that are sent under sequence numbers which the log may hold already.
 *
 * <p>Some clients, such as kafkajs, stamp their records anew at each try, and the timestamp is part of the logged bytes. So at a
 * conflict the records are sent once more with the timestamp that the log has. P1: it is still the log's proof that acknowledges
 * them, and records that differ in anything else stay in conflict.
 */
public record PinnedBatch(
        TallyClient client, Publisher publisher, TopicPartition partition, long firstSequence, List<Content> contents) {
    private static final long FRESH_MILLIS = TimeUnit.MINUTES.toMillis(1);

    /** No retry is recognised after this long. */
    private static final long MAX_MILLIS_BETWEEN_TRIES = TimeUnit.HOURS.toMillis(1);

    /** The records as the client sent them. */
    private record Arrival(List<Content> contents, long atMillis) {
        boolean mayHaveHad(int index, @Nullable Long earlierMillis) {
            Long stampMillis = contents.get(index).timestampMillis();
            return stampMillis != null
                    && earlierMillis != null
                    && isFresh(stampMillis, atMillis)
                    && earlierMillis <= stampMillis
                    && earlierMillis >= stampMillis - MAX_MILLIS_BETWEEN_TRIES;
        }
    }

    /** P1: any other timestamp is the app's own, and part of what it publishes. */
    public static boolean isFresh(@Nullable Long stampMillis, long arrivedAtMillis) {
        return stampMillis != null && Math.abs(stampMillis - arrivedAtMillis) <= FRESH_MILLIS;
    }

    /**
     * @throws ClientException if a record is too large, and then none is sent
     */
    public CompletableFuture<BatchOutcome> send() {
        return BatchOutcome.of(publisher.sendTogether(partition, firstSequence, contents));
    }

    /**
     * Tries other timestamps if the outcome is a conflict. Never fails.
     *
     * @param guesses the timestamps of earlier tries. They serve an app that may not read the topic
     */
    public CompletableFuture<BatchOutcome> restampAfter(
            BatchOutcome outcome, List<Long> guesses, long arrivedAtMillis) {
        return guess(new Arrival(contents, arrivedAtMillis), outcome, guesses, 0)
                .exceptionally(error -> new BatchOutcome(outcome.logged(), outcome.receipts(), error));
    }

    /** A batch's slices may have been logged from different tries, so the guesses begin again whenever one has got further. */
    private CompletableFuture<BatchOutcome> guess(Arrival arrival, BatchOutcome outcome, List<Long> guesses, int next) {
        if (next == guesses.size() || conflictIn(outcome) == null) {
            return readAndRestamp(arrival, outcome, -1);
        }
        if (!arrival.mayHaveHad(outcome.logged(), guesses.get(next))) {
            return guess(arrival, outcome, guesses, next + 1);
        }
        PinnedBatch again = restamped(outcome.logged(), guesses.get(next));
        return again.send()
                .thenCompose(guessed -> guessed.logged() > outcome.logged()
                        ? again.guess(arrival, guessed, guesses, 0)
                        : guess(arrival, outcome, guesses, next + 1));
    }

    /** @param triedUpTo the last record that has been given the log's timestamp. Each round goes further, so they end */
    private CompletableFuture<BatchOutcome> readAndRestamp(Arrival arrival, BatchOutcome outcome, int triedUpTo) {
        SliceProof holder = conflictIn(outcome);
        int index = outcome.logged();
        if (holder == null || index <= triedUpTo) {
            return CompletableFuture.completedFuture(outcome);
        }
        long offset =
                holder.firstOffset() + firstSequence + index - holder.header().firstSequence();
        return client.receiptAt(partition, offset)
                .thenCompose(found -> client.open(found.orElseThrow(
                        () -> ClientException.outcomeUnknown("The record under its number cannot be read"))))
                .thenCompose(receipt -> {
                    Content logged = receipt.content();
                    if (!arrival.mayHaveHad(index, logged.timestampMillis())) {
                        return CompletableFuture.completedFuture(outcome);
                    }
                    PinnedBatch again = restamped(index, logged.timestampMillis());
                    return again.send().thenCompose(next -> again.readAndRestamp(arrival, next, index));
                });
    }

    private static @Nullable SliceProof conflictIn(BatchOutcome outcome) {
        return outcome.error() instanceof ClientException known && KafkaErrors.is(Failure.SEQUENCE_CONFLICT, known)
                ? known.evidence().orElse(null)
                : null;
    }

    /** The later records that were stamped together with this one change with it. */
    private PinnedBatch restamped(int from, @Nullable Long timestampMillis) {
        Long was = contents.get(from).timestampMillis();
        var all = new ArrayList<>(contents);
        all.subList(from, all.size())
                .replaceAll(one -> Objects.equals(one.timestampMillis(), was)
                        ? new Content(one.key(), one.value(), one.headers(), timestampMillis)
                        : one);
        return new PinnedBatch(client, publisher, partition, firstSequence, all);
    }
}
