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
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;

/**
 * A producer takes OUT_OF_ORDER_SEQUENCE_NUMBER for proof that its batch is not logged, and sends it again under new numbers. So a
 * gateway that has been replaced must never say that, whatever it was doing when it froze.
 */
@SuppressWarnings("NullAway.Init")
class ReplacedBusyGatewayTest {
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
    void aGatewayThatFrozeWhileItStoredRunsDoesNotCallALoggedBatchOutOfOrder() throws Exception {
        assertThat(answerOfReplacedGateway(2)).isIn("NOT_LEADER_OR_FOLLOWER", "REQUEST_TIMED_OUT", "hung up");
    }

    private static String answerOfReplacedGateway(int newProducers) throws Exception {
        String topic = gatewayRig.topic(1);
        String otherTopic = gatewayRig.topic(1);
        Path app = gatewayRig.newProfile(0, gatewayRig.name("app"));
        int firstPort = GatewayRig.freePort();
        int secondPort = GatewayRig.freePort();
        try (var first = gatewayRig.startGateway(firstPort, app).awaitOutput("ready:");
                var toFirst = new RawKafkaClient(firstPort);
                var others = new RawKafkaClient(firstPort)) {
            assertThat(toFirst.produce(topic, batch(1, 0))).isEqualTo("0");
            assertThat(others.produce(otherTopic, batch(2, 0))).isEqualTo("0");

            // Slow disks only make sure that one run is being stored, and the next waits, at the moment of the freeze.
            ActiveFault slowDisks = gatewayRig.exchange.begin(Fault.SLOW_DISK, List.of(0, 1, 2, 3, 4, 5, 6), 400);
            for (int producer = 0; producer < newProducers; producer++) {
                others.sendBatch(otherTopic, batch(3 + producer, 0));
                Thread.sleep(100);
            }
            first.signal("STOP");
            slowDisks.end();

            try (var _ = gatewayRig.startGateway(secondPort, app).awaitOutput("ready:");
                    var toSecond = new RawKafkaClient(secondPort)) {
                assertThat(toSecond.produce(topic, batch(1, 1))).isEqualTo("1");
                assertThat(toSecond.produce(topic, batch(1, 2))).isEqualTo("2");

                toFirst.sendBatch(topic, batch(1, 2));
                first.signal("CONT");
                try {
                    return toFirst.receiveOutcome();
                } catch (IOException e) {
                    return "hung up";
                }
            }
        }
    }

    private static MemoryRecords batch(long producer, int sequence) {
        return RawKafkaClient.records(Compression.NONE, producer, 0, sequence, "message " + sequence);
    }
}
