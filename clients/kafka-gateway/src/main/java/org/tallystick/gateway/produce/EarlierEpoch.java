package org.tallystick.gateway.produce;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.tallystick.client.Publisher;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Header;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.VerifiedHeaders;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.batch.RecentBatches;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.SliceProof;

/**
 * P4: finds out whether the first batch of a producer's new epoch is one that the log holds from the epoch before.
 *
 * <p>A producer that gives one batch up raises its epoch, and renumbers the others that it has in flight, logged or not. No answer
 * can prevent that, since any may be lost. So the batch is compared with the producer's last slices, timestamps included. An equal
 * batch is most likely a renumbered one, but it could be new. Logging it could double it and acknowledging it could lose it, so it
 * fails, with an error that says where the log holds it. The producer then raises its epoch again, and the next is compared.
 *
 * <p>That would also fail the new records that librdkafka joins to renumbered ones. But a logged record that no gateway has acknowledged
 * can be acknowledged for an equal one, once, and nothing is lost. So such a batch takes the old numbers, under which its beginning is a retry.
 *
 * <p>It asks the log, so it knows what earlier gateways have sent too. What the log has trimmed is compared with this process's {@link
 * RecentBatches}. If neither has it, any batch could be a renumbered one, so batches fail until as many have as could be. The
 * producer's thread does all.
 */
final class EarlierEpoch {
    private static final CompletableFuture<Optional<Match>> DONE = CompletableFuture.completedFuture(Optional.empty());

    /** Its header is one that no producer's record keeps, so it is always in conflict. */
    private static final List<Content> PROBE =
            List.of(new Content(null, null, List.of(new Header(VerifiedHeaders.PROBE, null)), null));

    /** No ID comes this far, so nothing is ever logged under it. */
    private static final long BEYOND_ALL = 1L << 60;

    /**
     * @param next the first number of an ID from which the log holds nothing
     * @param isFinal whether it never will
     */
    private record Reach(long next, boolean isFinal) {}

    /** The logged record with which a batch begins. */
    private record Match(long sequence, long offset) {}

    private final TopicPartition partition;
    private final List<SequenceRun> runs;
    private final int largestBatchBytes;
    private final RecentBatches recent;
    private final SharedIds ids;
    private final Executor thread;

    /** The batches that have failed because nothing was left to compare them with. Each counts once, however often it comes. */
    private final RecentBatches doubted = new RecentBatches();

    /** The number of the last run from which no record has been acknowledged, by any gateway. */
    private long unacknowledgedFrom = Long.MAX_VALUE;

    /** Whether its producer may be one that retries without end. */
    private boolean mayRetryLate;

    /**
     * @param runs the producer's last ones, oldest first
     * @param largestBatchBytes of those that were sent under them
     */
    EarlierEpoch(
            TopicPartition partition,
            List<SequenceRun> runs,
            int largestBatchBytes,
            RecentBatches recent,
            SharedIds ids,
            Executor thread) {
        this.partition = partition;
        this.runs = runs;
        this.largestBatchBytes = largestBatchBytes;
        this.recent = recent;
        this.ids = ids;
        this.thread = thread;
    }

    void onUnacknowledgedFrom(long sequence) {
        unacknowledgedFrom = sequence;
    }

    /** The producer sends the batches that were in flight behind that one under its next epoch. */
    void onRefusedAsLate(int[] checksums) {
        mayRetryLate = true;
        doubted.add(0, checksums);
    }

    private boolean mayBeOf(SequenceRun run, IncomingBatch batch, long arrivedAtMillis) {
        return ids.mayComeAgain(run, arrivedAtMillis) || (mayRetryLate && run.isOldEnoughFor(batch, arrivedAtMillis));
    }

    /**
     * Fails if the log holds the batch or its beginning, or may have held it.
     *
     * @param arrivedAtMillis when the producer sent it, which in an outage is long ago
     * @return if the last run may have slices that are yet to be logged, a run for the new epoch that begins at their place, or at
     *     the unacknowledged records with which the batch begins
     */
    CompletableFuture<Optional<SequenceRun>> requireNotLogged(
            IncomingBatch batch, long position, long arrivedAtMillis) {
        SequenceRun last = runs.getLast();
        if (!mayBeOf(last, batch, arrivedAtMillis)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        var sought = new Sought(
                batch,
                arrivedAtMillis,
                batch.contents().stream()
                        .map(content -> content.encode(PublisherOptions.DEFAULT.compression()))
                        .toList(),
                new ArrayList<>());
        // Any two slices of one batch that follow each other count for more than 1 MiB.
        int slices = RecentBatches.IN_FLIGHT * (1 + 2 * largestBatchBytes / Limits.MIB) + 1;
        return searchRun(sought, runs.size() - 1, slices)
                .thenApply(reach -> isContested(last, reach)
                        ? Optional.of(SequenceRun.contesting(last.id, position, reach.next))
                        : Optional.empty());
    }

    /** If a recovery has lost the numbers before the run, only a later session can fill them, which bars its slices. */
    private static boolean isContested(SequenceRun run, Reach reach) {
        return run.isOpen() && !reach.isFinal && reach.next >= run.firstSequence;
    }

    /** Returns where the new epoch is to go on under the run's ID, if it does. */
    private CompletableFuture<Reach> searchRun(Sought sought, int index, int slicesLeft) {
        SequenceRun run = runs.get(index);
        return ids.isTrimmedPastExpiry(run.id, partition).thenCompose(isGone -> {
            if (isGone) {
                requireNotTrimmed(sought, run.endPosition());
                return CompletableFuture.completedFuture(new Reach(0, true));
            }
            return reachOf(run.id).thenCompose(reach -> {
                long end = run.isOpen() ? reach.next : Math.min(reach.next, run.sequenceAt(run.endPosition()));
                return searchBelow(sought, index, end, slicesLeft)
                        .thenApply(found -> found.map(match ->
                                        takeUp(sought, match, index == runs.size() - 1 && isContested(run, reach)))
                                .orElse(reach));
            });
        });
    }

    /** It is tried once. Should the log take other records under the following numbers, the batch is compared again, and fails. */
    private Reach takeUp(Sought sought, Match match, boolean mayTakeItsNumbers) {
        if (!mayTakeItsNumbers || match.sequence < unacknowledgedFrom || !sought.goesOnFromTheLog(match.sequence)) {
            throw new UnknownServerException(
                    "The log holds the first records of this batch, or all of them, from offset " + match.offset
                            + " on, so the batch was not logged again. A producer sends logged batches anew when it gives up on an"
                            + " earlier one. Raise delivery.timeout.ms to make that rarer.");
        }
        unacknowledgedFrom = Long.MAX_VALUE;
        return new Reach(match.sequence, false);
    }

    /** Members forget an expired ID's latest slice, and would say 0. They prove how far it came to whoever sends under it. */
    private CompletableFuture<Reach> reachOf(SharedIds.Id id) {
        Publisher publisher = ids.publisherOf(id);
        return Futures.on(thread, publisher.nextSequence(partition)).thenCompose(next -> {
            if (ids.nowMillis() <= id.expiresAtMillis()) {
                return CompletableFuture.completedFuture(new Reach(next, false));
            }
            return Futures.on(thread, ids.pin(id, partition, BEYOND_ALL, PROBE).send())
                    .thenApply(outcome -> {
                        OptionalLong last = outcome.error() instanceof ClientException known
                                ? known.finalSequence(publisher.id())
                                : OptionalLong.empty();
                        return new Reach(
                                last.orElseThrow(() -> new TimeoutException(
                                        "Nothing shows yet how far the producer's earlier epoch came.")),
                                true);
                    });
        });
    }

    private CompletableFuture<Optional<Match>> searchBelow(Sought sought, int index, long sequence, int slicesLeft) {
        SequenceRun run = runs.get(index);
        if (slicesLeft == 0) {
            return DONE;
        }
        if (sequence <= run.firstSequence) {
            return index > 0 && mayBeOf(runs.get(index - 1), sought.batch, sought.arrivedAtMillis)
                    ? searchRun(sought, index - 1, slicesLeft).thenCompose(_ -> DONE)
                    : DONE;
        }
        // The log is proven to hold this number, so the probe is never logged, and fetches the proof of what is.
        return Futures.on(
                        thread, ids.pin(run.id, partition, sequence - 1, PROBE).send())
                .thenCompose(outcome -> {
                    Throwable error = outcome.error();
                    if (error == null) {
                        requireNotTrimmed(sought, run.firstPosition + sequence - run.firstSequence);
                        return DONE;
                    }
                    if (!(error instanceof ClientException conflict)
                            || conflict.recordHashes().isEmpty()) {
                        throw new CompletionException(error);
                    }
                    SliceProof slice = conflict.evidence().orElseThrow();
                    int found = sought.indexIn(conflict);
                    sought.slices.add(conflict);
                    if (found >= 0) {
                        return CompletableFuture.completedFuture(Optional.of(
                                new Match(slice.header().firstSequence() + found, slice.firstOffset() + found)));
                    }
                    return searchBelow(sought, index, slice.header().firstSequence(), slicesLeft - 1);
                });
    }

    /**
     * Renumbered batches come before new ones. So once as many batches have failed as can be in flight, or as many records as are
     * unknown, the next is new.
     *
     * @param endPosition the records below it have been trimmed
     */
    private void requireNotTrimmed(Sought sought, long endPosition) {
        int[] checksums = sought.batch.checksums();
        if (!recent.holdsBeginningOf(checksums, endPosition) && !doubted.holdsBeginningOf(checksums, doubted.end())) {
            long fromPosition = runs.stream()
                    .filter(run -> mayBeOf(run, sought.batch, sought.arrivedAtMillis))
                    .mapToLong(run -> run.firstPosition)
                    .min()
                    .orElseThrow();
            if (doubted.isFull() || doubted.end() >= recent.countUnknown(fromPosition, endPosition)) {
                return;
            }
            doubted.add(doubted.end(), checksums);
        }
        throw new UnknownServerException(
                "The log may have taken this batch before, and has trimmed what it took, so the batch was not logged again. A"
                        + " producer sends logged batches anew when it gives up on an earlier one. Raise delivery.timeout.ms to"
                        + " make that rarer.");
    }

    /**
     * @param records the batch's, encoded
     * @param slices the proofs of those that it has been compared with, the latest first
     */
    private record Sought(
            IncomingBatch batch, long arrivedAtMillis, List<byte[]> records, List<ClientException> slices) {
        /**
         * Whether the batch is all that the log holds from that number on, and then further records. Those must fit one slice, which the log
         * takes or refuses whole. If its first record recurs in it, it could begin earlier as well.
         */
        boolean goesOnFromTheLog(long sequence) {
            int next = 0;
            for (ClientException slice : slices.reversed()) {
                long first = slice.evidence().orElseThrow().header().firstSequence();
                for (int index = (int) Math.max(0, sequence - first);
                        index < slice.recordHashes().size();
                        index++) {
                    if (next == records.size() || !slice.evidenceHolds(index, records.get(next++))) {
                        return false;
                    }
                }
            }
            return next < records.size()
                    && batch.fitsOneSlice()
                    && records.stream().skip(1).noneMatch(record -> Arrays.equals(record, records.getFirst()));
        }

        /**
         * Where in a logged slice the batch begins, or -1. The Java client renumbers whole batches. librdkafka gives up record by
         * record, and cuts what is left into new batches, and so may a client that gives no name.
         */
        int indexIn(ClientException conflict) {
            int logged = conflict.recordHashes().size();
            if (batch.sender().renumbersWholeBatches()) {
                return logged <= records.size() && beginsAt(0, conflict) ? 0 : -1;
            }
            return IntStream.range(0, logged)
                    .filter(index -> beginsAt(index, conflict))
                    .findFirst()
                    .orElse(-1);
        }

        private boolean beginsAt(int index, ClientException conflict) {
            int shared = Math.min(conflict.recordHashes().size() - index, records.size());
            return IntStream.range(0, shared).allMatch(i -> conflict.evidenceHolds(index + i, records.get(i)));
        }
    }
}
