package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;

/** P8: a kafkajs consumer stops for good if its connection ends while it asks for the coordinator. */
@SuppressWarnings("NullAway.Init")
@Tag("slow")
class SearchForTheCoordinatorTest {
    private static final short VERSION = 2;

    private final int holdersPort = GatewayRig.freePort();
    private final int standbysPort = GatewayRig.freePort();
    private GatewayRig rig;
    private TallyProcess holder;
    private TallyProcess standby;

    @BeforeEach
    void start(@TempDir Path folder) {
        rig = GatewayRig.withNodesInThisJvm(folder);
        Path app = rig.newProfile(0, "desk");
        String cluster = "--cluster 127.0.0.1:" + holdersPort + ",127.0.0.1:" + standbysPort;
        holder = rig.startGateway(holdersPort, app, cluster).awaitOutput("ready:");
        standby = rig.startGateway(standbysPort, app, cluster).awaitOutput("ready:");
    }

    @AfterEach
    void stop() {
        try (var _ = rig;
                var _ = holder) {
            standby.close();
        }
    }

    /** kafkajs asks at once, on the same connection. */
    @Test
    void aClientThatIsTurnedAwayCanAskWhereToGo() throws IOException {
        try (var consumer = new RawKafkaClient(standbysPort)) {
            for (int round = 0; round < 3; round++) {
                assertThat(beat(consumer)).isEqualTo(Errors.NOT_COORDINATOR);
                assertThat(coordinatorFor(consumer).port()).isEqualTo(holdersPort);
            }
        }
    }

    /** aiokafka asks on another connection, and then keeps this one, since both gateways are broker 0 to it. */
    @Test
    void oneThatComesBackWithoutAskingIsHungUpOn() throws IOException {
        try (var consumer = new RawKafkaClient(standbysPort)) {
            assertThat(beat(consumer)).isEqualTo(Errors.NOT_COORDINATOR);

            assertThatThrownBy(() -> beat(consumer)).isInstanceOf(EOFException.class);
        }
    }

    @Test
    void aReplacedGatewayStillAnswersThatQuestion() throws IOException {
        try (var consumer = new RawKafkaClient(holdersPort)) {
            assertThat(coordinatorFor(consumer).port()).isEqualTo(holdersPort);
            holder.signal("STOP");
            standby.awaitOutput("This gateway serves");
            holder.signal("CONT");
            holder.awaitOutput("has taken over");

            assertThat(coordinatorFor(consumer).port()).isIn(holdersPort, standbysPort);
            assertThatThrownBy(() -> beat(consumer)).isInstanceOf(EOFException.class);
        }
    }

    private static Errors beat(RawKafkaClient client) throws IOException {
        return ask(client, new HeartbeatRequestData().setGroupId("billing"))
                .errorCounts()
                .keySet()
                .iterator()
                .next();
    }

    private static FindCoordinatorResponseData coordinatorFor(RawKafkaClient client) throws IOException {
        return (FindCoordinatorResponseData)
                ask(client, new FindCoordinatorRequestData().setKey("billing")).data();
    }

    private static AbstractResponse ask(RawKafkaClient client, ApiMessage request) throws IOException {
        client.send(RawKafkaClient.encode(request, VERSION));
        return AbstractResponse.parseResponse(
                client.receive(), new RequestHeader(ApiKeys.forId(request.apiKey()), VERSION, "", 1));
    }
}
