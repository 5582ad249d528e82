package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;

/**
 * librdkafka raises its epoch at any OUT_OF_ORDER_SEQUENCE_NUMBER behind a failed batch, and renumbers all that is not yet
 * acknowledged. So that answer must not follow a batch that may be logged.
 */
@SuppressWarnings("NullAway.Init")
class OutOfOrderBehindATimeoutTest {
    private static final String LARGE = "large" + "x".repeat(900_000);

    /** The default of 30 s does as well, but then the outcome depends on just when the outage ends. */
    private static final int REQUEST_TIMEOUT_MILLIS = 12_000;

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

    @Test
    void aBatchThatTimedOutIsLoggedOnceThoughTheGatewayHadNoMemoryForTheNext() throws Exception {

        String topic = gatewayRig.topic(1);
        String otherTopic = gatewayRig.topic(1);
        try (var kcat = gatewayRig.kcat("-P -E -z lz4 -X enable.idempotence=true -X request.timeout.ms="
                        + REQUEST_TIMEOUT_MILLIS + " -t " + topic);
                var others = new RawKafkaClient(gatewayRig.port)) {
            others.introduceAs("apache-kafka-java");
            assertThat(others.produce(otherTopic, batchOf(0, "before"))).isEqualTo("0");
            sendAlone(kcat, "before");
            awaitLogged(topic);

            ActiveFault outage = gatewayRig.exchange.begin(Fault.PAUSE, 4, 5, 6);
            try {
                // A little later the gateway would know of the outage, and not send it.
                sendAlone(kcat, "timed out");
                fillMemory(others, otherTopic);
                for (String value : List.of(LARGE, "after")) {
                    sendAlone(kcat, value);
                }
                Thread.sleep(REQUEST_TIMEOUT_MILLIS);
            } finally {
                outage.end();
            }
            assertThat(kcat.finish().succeeded().err()).doesNotContain("Delivery failed");
        }
        gatewayRig.exchange.awaitCurrent();

        assertThat(gatewayRig.log(topic))
                .map(message -> message.text().equals(LARGE) ? "large" : message.text())
                .containsExactly("before", "timed out", "large", "after");
    }

    /** kcat waits for a whole block of its input, and then for a moment in case that more belongs in the batch. */
    private static void sendAlone(TallyProcess kcat, String value) throws InterruptedException {
        kcat.type(value + "\n".repeat(4096));
        Thread.sleep(500);
    }

    private static void awaitLogged(String topic) {
        GatewayRig.until(
                "the first record was logged", () -> !gatewayRig.log(topic).isEmpty());
    }

    /** As the retries of another idempotent producer do during an outage. It leaves room for small batches only. */
    private static void fillMemory(RawKafkaClient others, String topic) throws IOException {
        String outcome;
        do {
            others.send(RawKafkaClient.encode(
                    RawKafkaClient.batchOf(topic, batchOf(1, LARGE)).setTimeoutMs(1), (short) 9));
            outcome = others.receiveOutcome();
        } while (outcome.equals("REQUEST_TIMED_OUT"));
        assertThat(outcome).isEqualTo("NOT_ENOUGH_REPLICAS");
    }

    private static MemoryRecords batchOf(int sequence, String value) {
        return RawKafkaClient.records(Compression.lz4().build(), 1, 0, sequence, value);
    }
}
