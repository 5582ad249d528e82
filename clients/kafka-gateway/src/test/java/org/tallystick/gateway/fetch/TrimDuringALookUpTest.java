package org.tallystick.gateway.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.ChainHead;

/** The search for a time has named an offset, and the second query finds no record there. "None" sends a consumer to the end. */
class TrimDuringALookUpTest {
    private static final long OFFSET = 10;

    @Test
    void theConsumerIsToldToRetryIfLaterRecordsAreKept() {
        Errors error = answerWhenTheLogHolds(OFFSET + 1, OFFSET + 2)
                .handle((_, failure) ->
                        failure == null ? Errors.NONE : Errors.forCode(ListOffsetsHandler.codeForReaders(failure)))
                .join();

        assertThat(error).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void thereIsNoneIfAllAreGone() {
        assertThat(answerWhenTheLogHolds(OFFSET + 2, OFFSET + 2).join().offset())
                .isEqualTo(-1);
    }

    @Test
    void orIfTheOffsetWasTheEnd() {
        assertThat(answerWhenTheLogHolds(0, OFFSET).join().offset()).isEqualTo(-1);
    }

    private static CompletableFuture<ListOffsetsPartitionResponse> answerWhenTheLogHolds(long start, long end) {
        var span = new LogSpan(before(start), before(end), false);
        return ListOffsetsHandler.messageAt(OFFSET, completedFuture(Optional.empty()), () -> completedFuture(span));
    }

    private static Position before(long offset) {
        return Position.after(
                new TopicPartition("releases", 0), new ChainHead(1, offset, offset, 0, 0, new Digest(0, 0, 0, 0)));
    }
}
