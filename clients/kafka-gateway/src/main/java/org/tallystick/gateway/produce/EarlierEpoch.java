package org.tallystick.gateway.produce;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.UnknownServerException;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Header;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.wire.ClientSoftware;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.VerifiedHeaders;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.SliceProof;

/**
 * P4: finds out whether the first batch of a producer's new epoch is one that the log holds from the epoch before.
 *
 * <p>A producer that gives one batch up raises its epoch, and renumbers the others that it has in flight, logged or not. No answer
 * can prevent that, since any may be lost. So the batch is compared with the producer's last slices, timestamps included. An equal
 * batch is most likely a renumbered one, but it could be new. Logging it could double it and acknowledging it could lose it, so it
 * fails, with an error that says where the log holds it. The producer then raises its epoch again, and the next is compared.
 *
 * <p>It asks the log, so it knows what earlier gateways have sent too. The producer's thread does all.
 *
 * @param runs the producer's last ones, oldest first
 * @param largestBatchBytes of those that were sent under them
 */
record EarlierEpoch(
        TopicPartition partition, List<SequenceRun> runs, int largestBatchBytes, SharedIds ids, Executor thread) {
    private static final int BATCHES_IN_FLIGHT = 5;

    /** Its header is one that no producer's record keeps, so it is always in conflict. */
    private static final List<Content> PROBE =
            List.of(new Content(null, null, List.of(new Header(VerifiedHeaders.PROBE, null)), null));

    /**
     * Fails if the log holds the batch, or its beginning.
     *
     * @return if the last run may have slices that are yet to be logged, a run for the new epoch that begins at their place
     */
    CompletableFuture<Optional<SequenceRun>> requireNotLogged(IncomingBatch batch, long position) {
        SequenceRun last = runs.getLast();
        if (hasExpired(last)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        var sought = new Sought(
                batch.sender(),
                batch.contents().stream()
                        .map(content -> Records.hashOf(content.encode(PublisherOptions.DEFAULT.compression())))
                        .toList());
        // Any two slices of one batch that follow each other count for more than 1 MiB.
        int slices = BATCHES_IN_FLIGHT * (1 + 2 * largestBatchBytes / Limits.MIB) + 1;
        return endOf(last)
                .thenCompose(end -> searchBelow(sought, runs.size() - 1, end, slices)
                        .thenApply(_ -> last.isOpen()
                                ? Optional.of(
                                        new SequenceRun(last.id, position, Math.max(end, last.firstSequence), false))
                                : Optional.empty()));
    }

    /** An ID outlives by the longest delivery timeout the time in which new batches take it. */
    private static boolean hasExpired(SequenceRun run) {
        return System.currentTimeMillis() > run.id.expiresAtMillis();
    }

    /** The first number from which the log holds nothing of the run. */
    private CompletableFuture<Long> endOf(SequenceRun run) {
        return Futures.on(thread, ids.publisherOf(run.id).nextSequence(partition))
                .thenApply(next -> run.isOpen() ? next : Math.min(next, run.sequenceAt(run.endPosition())));
    }

    private CompletableFuture<Void> searchBelow(Sought sought, int index, long sequence, int slicesLeft) {
        SequenceRun run = runs.get(index);
        if (slicesLeft == 0) {
            return CompletableFuture.completedFuture(null);
        }
        if (sequence <= run.firstSequence) {
            return index == 0 || hasExpired(runs.get(index - 1))
                    ? CompletableFuture.completedFuture(null)
                    : endOf(runs.get(index - 1)).thenCompose(end -> searchBelow(sought, index - 1, end, slicesLeft));
        }
        // The log is proven to hold this number, so the probe is never logged, and fetches the proof of what is.
        return Futures.on(
                        thread, ids.pin(run.id, partition, sequence - 1, PROBE).send())
                .thenCompose(outcome -> {
                    Throwable error = outcome.error();
                    if (error == null) {
                        // It has been trimmed.
                        return CompletableFuture.completedFuture(null);
                    }
                    if (!(error instanceof ClientException conflict)
                            || conflict.recordHashes().isEmpty()) {
                        throw new CompletionException(error);
                    }
                    SliceProof slice = conflict.evidence().orElseThrow();
                    SliceHeader header = slice.header();
                    int found = sought.indexIn(conflict.recordHashes(), header.firstSequence() == run.sequenceAt(0));
                    if (found >= 0) {
                        throw new UnknownServerException(
                                "The log holds the first records of this batch, or all of them, from offset "
                                        + (slice.firstOffset() + found)
                                        + " on, so the batch was not logged again. A producer sends logged batches anew when it gives up on an"
                                        + " earlier one. Raise delivery.timeout.ms to make that rarer.");
                    }
                    return searchBelow(sought, index, header.firstSequence(), slicesLeft - 1);
                });
    }

    /** The batch, as the hashes of its records. */
    private record Sought(ClientSoftware sender, List<Digest> hashes) {
        /**
         * Where in a logged slice the batch begins, or -1. Most clients renumber whole batches, and only behind an earlier one of the
         * partition. librdkafka does so for any partition's sake, gives up record by record, and cuts what is left into new batches.
         */
        int indexIn(List<Digest> logged, boolean isFirstOfItsEpoch) {
            if (sender != ClientSoftware.OTHER) {
                return !isFirstOfItsEpoch && logged.size() <= hashes.size() && beginsAt(0, logged) ? 0 : -1;
            }
            return IntStream.range(0, logged.size())
                    .filter(index -> beginsAt(index, logged))
                    .findFirst()
                    .orElse(-1);
        }

        private boolean beginsAt(int index, List<Digest> logged) {
            int shared = Math.min(logged.size() - index, hashes.size());
            return logged.subList(index, index + shared).equals(hashes.subList(0, shared));
        }
    }
}
