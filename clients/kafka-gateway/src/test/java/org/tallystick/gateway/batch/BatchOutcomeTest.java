package org.tallystick.gateway.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Receipt;
import org.tallystick.gateway.wire.KafkaErrors;

class BatchOutcomeTest {
    private static BatchOutcome outcomeOf(Failure... failures) {
        return BatchOutcome.of(Stream.of(failures)
                        .map(failure -> CompletableFuture.<Receipt>failedFuture(new ClientException(failure, "")))
                        .toList())
                .resultNow();
    }

    @Test
    void aTrimmedRecordDoesNotHideTheFailureOfALaterOne() {
        BatchOutcome outcome = outcomeOf(Failure.RECEIPT_EXPIRED, Failure.ID_EXPIRED);

        assertThat(outcome.logged()).isEqualTo(1);
        assertThatThrownBy(outcome::receiptsOrThrow)
                .matches(error -> KafkaErrors.codeOf(error) == Errors.REQUEST_TIMED_OUT.code());
    }

    @Test
    void aBatchThatIsWhollyTrimmedIsLogged() {
        assertThat(outcomeOf(Failure.RECEIPT_EXPIRED, Failure.RECEIPT_EXPIRED).receiptsOrThrow())
                .isEmpty();
    }

    @Test
    void oneTrimmedRecordIsNeverTheAnswerForABatch() {
        assertThat(Errors.forCode(KafkaErrors.codeOf(new ClientException(Failure.RECEIPT_EXPIRED, ""))))
                .isEqualTo(Errors.REQUEST_TIMED_OUT);
    }

    @Test
    void aBatchLacksItsKeyOnlyIfNoneOfItIsLogged() {
        assertThat(outcomeOf(Failure.NO_KEY, Failure.NO_KEY).error())
                .matches(error -> KafkaErrors.is(Failure.NO_KEY, error));
        assertThat(outcomeOf(Failure.RECEIPT_EXPIRED, Failure.NO_KEY).error())
                .matches(error -> KafkaErrors.is(Failure.OUTCOME_UNKNOWN, error));
    }
}
