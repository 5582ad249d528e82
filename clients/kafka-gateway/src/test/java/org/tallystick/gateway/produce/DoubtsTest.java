package org.tallystick.gateway.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.kafkajs.MovedRetries;
import org.tallystick.gateway.wire.KafkaErrors;

class DoubtsTest {
    private final Doubts doubts = new Doubts(Runnable::run, Duration.ofHours(1));

    private CompletableFuture<Errors> send(int partition, int epoch, int sequence, CompletableFuture<?> outcome) {
        var batch = new IncomingBatch(7, (short) epoch, sequence, List.of(new Content(null, null, List.of(), null)), 1);
        var answered = new CompletableFuture<Errors>();
        var _ = doubts.putOffIfEarly(new TopicPartition("orders", partition), batch, outcome, answered)
                .handle((_, error) ->
                        answered.complete(error == null ? Errors.NONE : Errors.forCode(KafkaErrors.codeOf(error))));
        return answered;
    }

    private Errors answer(int partition, int epoch, int sequence, Errors outcome) {
        return send(
                        partition,
                        epoch,
                        sequence,
                        outcome == Errors.NONE
                                ? CompletableFuture.completedFuture(0)
                                : CompletableFuture.failedFuture(outcome.exception()))
                .resultNow();
    }

    @Test
    void refusalsWaitUntilEveryBatchInDoubtIsAcknowledgedAndNotForEachOther() {
        answer(0, 0, Integer.MAX_VALUE, Errors.REQUEST_TIMED_OUT);
        answer(0, 0, 0, Errors.REQUEST_TIMED_OUT);
        assertThat(answer(1, 0, 0, Errors.MESSAGE_TOO_LARGE)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);

        answer(0, 0, Integer.MAX_VALUE, Errors.NONE);
        assertThat(answer(2, 0, 5, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);

        answer(0, 0, 0, Errors.NONE);
        assertThat(answer(1, 0, 0, Errors.MESSAGE_TOO_LARGE)).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    }

    @Test
    void aRefusalWaitsForTheAnswerToABatchThatIsUnderWay() {
        CompletableFuture<Errors> underWay = send(0, 0, 0, new CompletableFuture<>());
        CompletableFuture<Errors> refused = send(1, 0, 0, CompletableFuture.failedFuture(IncomingBatch.tooLarge()));
        assertThat(refused).isNotDone();

        underWay.complete(Errors.REQUEST_TIMED_OUT);

        assertThat(refused).isCompletedWithValue(Errors.NOT_ENOUGH_REPLICAS);
    }

    @Test
    void batchesInDoubtThatMustAllBeRefusedAreRefusedInTheEnd() {
        answer(0, 0, 0, Errors.REQUEST_TIMED_OUT);
        answer(1, 0, 0, Errors.REQUEST_TIMED_OUT);

        assertThat(answer(0, 0, 0, Errors.TOPIC_AUTHORIZATION_FAILED)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        assertThat(answer(1, 0, 0, Errors.TOPIC_AUTHORIZATION_FAILED)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    @Test
    void aRepeatedRecordThatIsAskedToGoElsewhereLeavesNoDoubt() {
        assertThat(send(0, 0, 0, CompletableFuture.failedFuture(new MovedRetries.AskedOnce())))
                .isCompletedWithValue(Errors.NOT_ENOUGH_REPLICAS);

        assertThat(answer(1, 0, 0, Errors.MESSAGE_TOO_LARGE)).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    }

    @Test
    void aNewEpochEndsTheDoubtsOfTheLast() {
        answer(0, 0, 0, Errors.REQUEST_TIMED_OUT);

        assertThat(answer(1, 1, 0, Errors.MESSAGE_TOO_LARGE)).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    }
}
