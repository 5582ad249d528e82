package org.tallystick.gateway.produce;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.apache.kafka.common.errors.UnknownServerException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.wire.ClientSoftware;
import org.tallystick.gateway.wire.Futures;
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
 */
record EarlierEpoch(TopicPartition partition, List<SequenceRun> runs, SharedIds ids, Executor thread) {
    private static final int BATCHES_IN_FLIGHT = 5;

    /** It is sent only under numbers that the log is proven to hold, so it is never logged, and fetches the proof of what is. */
    private static final List<Content> PROBE = List.of(new Content(null, null, List.of(), null));

    CompletableFuture<Void> requireNotLogged(IncomingBatch batch) {
        int slicesPerBatch = 1 + batch.contents().size() / Limits.MAX_SLICE_RECORDS + batch.bytes() / Limits.MIB;
        return searchRun(batch, runs.size() - 1, BATCHES_IN_FLIGHT * slicesPerBatch + 1);
    }

    private CompletableFuture<Void> searchRun(IncomingBatch batch, int index, int slicesLeft) {
        // An ID outlives by the longest delivery timeout the time in which new batches take it.
        if (index < 0
                || slicesLeft == 0
                || System.currentTimeMillis() > runs.get(index).id.expiresAtMillis()) {
            return CompletableFuture.completedFuture(null);
        }
        SequenceRun run = runs.get(index);
        return Futures.on(thread, ids.publisherOf(run.id).nextSequence(partition))
                .thenCompose(next -> searchBelow(
                        batch,
                        index,
                        run.isOpen() ? next : Math.min(next, run.sequenceAt(run.endPosition())),
                        slicesLeft));
    }

    private CompletableFuture<Void> searchBelow(IncomingBatch batch, int index, long sequence, int slicesLeft) {
        SequenceRun run = runs.get(index);
        if (sequence <= run.firstSequence || slicesLeft == 0) {
            return searchRun(batch, index - 1, slicesLeft);
        }
        return Futures.on(
                        thread, ids.pin(run.id, partition, sequence - 1, PROBE).send())
                .thenCompose(outcome -> {
                    SliceProof slice = sliceIn(outcome);
                    if (slice == null) {
                        return CompletableFuture.completedFuture(null);
                    }
                    SliceHeader header = slice.header();
                    // Most clients renumber only behind an earlier batch of the partition. librdkafka does so for any
                    // partition's sake.
                    boolean mayBeRenumbered =
                            header.firstSequence() != run.sequenceAt(0) || batch.sender() == ClientSoftware.OTHER;
                    if (mayBeRenumbered && beginsWith(batch, header)) {
                        throw new UnknownServerException(
                                "The log holds these very records of this producer, from offset " + slice.firstOffset()
                                        + " on, so the batch was not logged again. A producer sends logged batches anew when it gives up on an"
                                        + " earlier one. Raise delivery.timeout.ms to make that rarer.");
                    }
                    return searchBelow(batch, index, header.firstSequence(), slicesLeft - 1);
                });
    }

    /** Null if it has been trimmed. */
    private static @Nullable SliceProof sliceIn(BatchOutcome probed) {
        Throwable error = probed.error();
        if (error == null) {
            return probed.receipts().isEmpty()
                    ? null
                    : probed.receipts().getFirst().proof();
        }
        if (error instanceof ClientException conflict && conflict.evidence().isPresent()) {
            return conflict.evidence().get();
        }
        throw new CompletionException(error);
    }

    private static boolean beginsWith(IncomingBatch batch, SliceHeader logged) {
        return logged.count() <= batch.contents().size()
                && Records.of(batch.contents().subList(0, logged.count()).stream()
                                .map(content -> content.encode(PublisherOptions.DEFAULT.compression()))
                                .toList())
                        .root()
                        .equals(logged.recordsRoot());
    }
}
