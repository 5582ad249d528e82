package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.model.Message;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;

/** When one batch is refused for good, librdkafka renumbers all that is not yet acknowledged, in every partition. */
@SuppressWarnings("NullAway.Init")
class RefusalInAnotherPartitionTest {
    private static final int REQUEST_TIMEOUT_MILLIS = 5_000;

    /** librdkafka's hash puts these two keys into different partitions of two. */
    private static final String ONE = "a:";

    private static final String OTHER = "d:";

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
    void aBatchThatTimedOutIsLoggedOnceThoughOneForAnotherPartitionIsTooLarge() throws Exception {

        String topic = gatewayRig.topic(2);
        try (var kcat = gatewayRig.kcat(
                "-P -E -K : -X enable.idempotence=true -X message.max.bytes=2000000 -X request.timeout.ms="
                        + REQUEST_TIMEOUT_MILLIS + " -t " + topic)) {
            sendAlone(kcat, ONE + "before");
            sendAlone(kcat, OTHER + "before");
            GatewayRig.until("both were logged", () -> gatewayRig.log(topic).size() == 2);
            assertThat(gatewayRig.log(topic)).map(Message::partition).containsExactly(0, 1);

            ActiveFault outage = gatewayRig.exchange.begin(Fault.PAUSE, 4, 5, 6);
            try {
                sendAlone(kcat, ONE + "timed out");
                sendAlone(kcat, OTHER + "x".repeat(1_500_000));
                Thread.sleep(REQUEST_TIMEOUT_MILLIS + 1_000);
            } finally {
                outage.end();
            }
            assertThat(kcat.finish().err()).containsOnlyOnce("Delivery failed").contains("too large");
        }
        gatewayRig.exchange.awaitCurrent();

        assertThat(gatewayRig.log(topic))
                .filteredOn(message -> message.partition() == 1)
                .map(Message::text)
                .containsExactly("before", "timed out");
    }

    /** kcat waits for a whole block of its input, and then for a moment in case that more belongs in the batch. */
    private static void sendAlone(TallyProcess kcat, String line) throws InterruptedException {
        kcat.type(line + "\n".repeat(4096));
        Thread.sleep(500);
    }
}
