package org.tallystick.gateway.produce;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.wire.KafkaErrors;

/**
 * P4: one producer's batch is refused for good only when the producer knows what became of its earlier ones in the partition.
 *
 * <p>At such a refusal Kafka's Java client raises its epoch and renumbers every batch that is not yet acknowledged. One that was
 * answered with a timeout may be logged all the same, and would be logged again under its new numbers. So once a producer has
 * been told to retry anything, a new batch of its is not refused, but has to be sent again. The client sends a batch again only
 * when all before it are settled, and then the refusal is safe. Other clients need {@link Doubts} too. The producer's thread calls it.
 */
final class Refusals {
    private record Arrival(short epoch, int sequence, CompletableFuture<Errors> answered) {}

    private @Nullable Arrival last;
    private short latestEpoch = -1;
    private int latestSequence;

    /** Completes when every batch so far has been answered. */
    private CompletableFuture<Boolean> hasBeenToldToRetry = CompletableFuture.completedFuture(false);

    /**
     * Returns the outcome, with a refusal that comes too early put off.
     *
     * @param answered completes when this batch is answered, which a timeout may bring about before it has an outcome
     */
    <T> CompletableFuture<T> putOffIfEarly(
            IncomingBatch batch, CompletableFuture<T> result, CompletableFuture<Errors> answered) {
        CompletableFuture<T> outcome = putOffBehindAFailure(batch, result);
        last = new Arrival(batch.epoch(), batch.firstSequence(), answered);
        CompletableFuture<Boolean> earlier = hasBeenToldToRetry;
        hasBeenToldToRetry =
                earlier.thenCombine(answered, (was, answer) -> was || answer.exception() instanceof RetriableException);
        if (!isNew(batch)) {
            return outcome;
        }
        latestEpoch = batch.epoch();
        latestSequence = batch.firstSequence();
        return outcome.exceptionallyCompose(error -> isForGood(KafkaErrors.asKafkas(error))
                ? earlier.thenCompose(isInDoubt -> isInDoubt ? CompletableFuture.failedFuture(notYet()) : outcome)
                : outcome);
    }

    /**
     * P8: a batch behind one that has failed is out of order, but librdkafka is not told so. It would raise its epoch, which makes a
     * batch whose refusal was put off a new one again, and if it has retried this one before, it would stop for good.
     */
    private <T> CompletableFuture<T> putOffBehindAFailure(IncomingBatch batch, CompletableFuture<T> outcome) {
        Arrival before = last;
        if (!batch.sender().mayRenumberBehindAFailure()
                || before == null
                || before.epoch != batch.epoch()
                || (batch.firstSequence() - before.sequence) << 1 <= 0) {
            return outcome;
        }
        return outcome.exceptionallyCompose(error -> KafkaErrors.asKafkas(error) instanceof OutOfOrderSequenceException
                ? before.answered.thenCompose(
                        answer -> answer == Errors.NONE ? outcome : CompletableFuture.failedFuture(notYet()))
                : outcome);
    }

    /** Kafka's numbers have 31 bits and wrap round. */
    private boolean isNew(IncomingBatch batch) {
        return batch.epoch() == latestEpoch
                ? (batch.firstSequence() - latestSequence) << 1 > 0
                : batch.epoch() > latestEpoch;
    }

    /** The client by itself retries a batch that is out of order behind an unsettled one. */
    private static boolean isForGood(ApiException error) {
        return !(error instanceof RetriableException || error instanceof OutOfOrderSequenceException);
    }

    static NotEnoughReplicasException notYet() {
        return new NotEnoughReplicasException("Send this batch again once the earlier ones are acknowledged.");
    }
}
