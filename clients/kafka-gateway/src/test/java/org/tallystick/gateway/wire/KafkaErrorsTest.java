package org.tallystick.gateway.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class KafkaErrorsTest {
    @Test
    void aRequestThatOutlivesTheGatewaysThreadsIsSentToTheNextGateway() {
        ExecutorService thread = Executors.newSingleThreadExecutor();
        var receipt = new CompletableFuture<Void>();
        CompletableFuture<Short> answer =
                receipt.thenRunAsync(() -> {}, thread).handle((_, error) -> KafkaErrors.codeOf(error));

        thread.close();
        receipt.complete(null);

        assertThat(Errors.forCode(answer.resultNow())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }
}
