package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.Message;

/**
 * A producer that gives up on a batch renumbers those behind it, whose acknowledgements may only have been lost. These are the
 * requests that Kafka's Java client then sends. It is by hand, because the client does so only if two of its timers coincide.
 */
@SuppressWarnings("NullAway.Init")
class RenumberedBatchTest {
    private static final String REFUSED = "UNKNOWN_SERVER_ERROR";

    @TempDir
    static Path folder;

    private static GatewayRig gatewayRig;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        gatewayRig = new GatewayRig(folder);
    }

    @AfterAll
    static void stop() {
        gatewayRig.close();
    }

    private final String topic = gatewayRig.topic(1);

    @Test
    void loggedBatchesThatComeAgainUnderANewEpochAreNotLoggedAgain() throws IOException {
        renumberAfter(() -> {});
    }

    @Test
    void norAreTheyByTheNextGateway() throws IOException {
        renumberAfter(gatewayRig::killAndRestartGateway);
    }

    private void renumberAfter(Runnable event) throws IOException {
        assertThat(produce(1, 0, 0, "given up")).isEqualTo("0");
        assertThat(produce(1, 0, 1, "b", "c")).isEqualTo("1");
        // It takes the publisher ID over, so the first producer's batches lie in two runs.
        assertThat(produce(2, 0, 0, "e")).isEqualTo("3");
        assertThat(produce(1, 0, 3, "d")).isEqualTo("4");

        event.run();

        assertThat(produce(1, 1, 0, "b", "c")).isEqualTo(REFUSED);
        assertThat(produce(1, 1, 0, "b", "c")).as("if that answer is lost too").isEqualTo(REFUSED);
        assertThat(produce(1, 1, 2, "d")).isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
        assertThat(produce(1, 2, 0, "d")).isEqualTo(REFUSED);
        assertThat(produce(1, 3, 0, "e"))
                .as("which only another producer has sent")
                .isEqualTo("5");
        assertThat(produce(1, 3, 1, "d"))
                .as("which follows a new batch, and so is new")
                .isEqualTo("6");
        assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("given up", "b", "c", "e", "d", "e", "d");
    }

    private String produce(long producer, int epoch, int sequence, String... values) throws IOException {
        try (var rawKafkaClient = new RawKafkaClient(gatewayRig.port)) {
            return rawKafkaClient.produce(
                    topic, RawKafkaClient.records(Compression.NONE, producer, epoch, sequence, values));
        }
    }
}
