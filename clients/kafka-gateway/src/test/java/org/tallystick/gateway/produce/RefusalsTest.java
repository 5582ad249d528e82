package org.tallystick.gateway.produce;

import static org.apache.kafka.common.protocol.Errors.MESSAGE_TOO_LARGE;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.NOT_ENOUGH_REPLICAS;
import static org.apache.kafka.common.protocol.Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
import static org.apache.kafka.common.protocol.Errors.REQUEST_TIMED_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.wire.KafkaErrors;

/** librdkafka raises its epoch when a batch is called out of order, or stops for good if it has retried that batch. */
class RefusalsTest {
    private final Refusals refusals = new Refusals();

    @Test
    void theBatchesBehindARefusedOneAreOnlyToldToComeAgain() {
        answer(0, REQUEST_TIMED_OUT);
        answer(0, NONE);

        for (Errors refusal : List.of(NOT_ENOUGH_REPLICAS, MESSAGE_TOO_LARGE)) {
            assertThat(answer(1, MESSAGE_TOO_LARGE)).isEqualTo(refusal);
            assertThat(answer(2, OUT_OF_ORDER_SEQUENCE_NUMBER)).isEqualTo(NOT_ENOUGH_REPLICAS);
            assertThat(answer(3, OUT_OF_ORDER_SEQUENCE_NUMBER)).isEqualTo(NOT_ENOUGH_REPLICAS);
        }
    }

    @Test
    void aClientThatKeepsItsEpochThenHearsOfTheGap() {
        answer(0, MESSAGE_TOO_LARGE);
        answer(1, OUT_OF_ORDER_SEQUENCE_NUMBER);

        assertThat(answer(1, OUT_OF_ORDER_SEQUENCE_NUMBER)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void soDoesOneThatSkipsNumbers() {
        answer(0, NONE);

        assertThat(answer(5, OUT_OF_ORDER_SEQUENCE_NUMBER)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    private Errors answer(int sequence, Errors outcome) {
        var batch = new IncomingBatch(7, (short) 0, sequence, List.of(), 1, ClientSoftware.OTHER, null);
        var answered = new CompletableFuture<Errors>();
        CompletableFuture<?> result = outcome == NONE
                ? CompletableFuture.completedFuture(0)
                : CompletableFuture.failedFuture(outcome.exception());
        var _ = refusals.putOffIfEarly(batch, result, answered)
                .handle((_, error) ->
                        answered.complete(error == null ? NONE : Errors.forCode(KafkaErrors.codeOf(error))));
        return answered.resultNow();
    }
}
