package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;

/** An answer waits for those before it on its connection, and the gateway's claim can run out meanwhile. */
@Tag("slow")
@Timeout(200)
class LateHeartbeatTest {
    private static final short GROUP_VERSION = 3;
    private static final short FETCH_VERSION = 11;
    private static final String GROUP = "billing";

    /** Far longer than it takes to freeze the gateway, also on crowded cores. */
    private static final Duration FROZEN_FETCH_WAIT = Duration.ofSeconds(30);

    /** The consumer would keep its partitions for another session, while the successor gives them to others. */
    @Test
    void aReplacedGatewayDoesNotConfirmAHeartbeatThatWaitedBehindAFetch(@TempDir Path folder) throws Exception {
        int port = GatewayRig.freePort();
        try (var rig = GatewayRig.withNodesInThisJvm(folder);
                var first = rig.startGateway(port, rig.newProfile(0, "desk")).awaitOutput("ready:");
                var socket = new Socket("127.0.0.1", port);
                var consumer = new RawKafkaClient(socket);
                var other = new RawKafkaClient(port)) {
            // Otherwise the heartbeat would stay in this socket until the fetch is acknowledged.
            socket.setTcpNoDelay(true);
            String topic = rig.topic(1);
            var joined = (JoinGroupResponseData) ask(consumer, join()).data();
            var sync = new SyncGroupRequestData()
                    .setGroupId(GROUP)
                    .setMemberId(joined.memberId())
                    .setGenerationId(joined.generationId());
            var heartbeat = new HeartbeatRequestData()
                    .setGroupId(GROUP)
                    .setMemberId(joined.memberId())
                    .setGenerationId(joined.generationId());
            assertThat(ask(consumer, sync).errorCounts()).containsOnlyKeys(Errors.NONE);

            consumer.send(RawKafkaClient.encode(fetchOf(topic, FROZEN_FETCH_WAIT), FETCH_VERSION));
            consumer.send(RawKafkaClient.encode(heartbeat, GROUP_VERSION));
            // These round trips let the gateway get to the heartbeat that waits.
            for (int n = 0; n < 500; n++) {
                assertThat(ask(other, heartbeat).errorCounts()).containsOnlyKeys(Errors.NONE);
            }
            Instant fetchEndsBy = freezeUnanswered(first, socket);
            try (var _ = rig.startGateway(GatewayRig.freePort(), folder.resolve("desk.profile"))
                    .awaitOutput("ready:")) {
                Thread.sleep(Duration.between(Instant.now(), fetchEndsBy));
                first.signal("CONT");
                consumer.receive();

                assertThat(answerTo(consumer, heartbeat).errorCounts())
                        .containsOnlyKeys(Errors.COORDINATOR_NOT_AVAILABLE);
            }
        }
    }

    /** The consumer would begin to read partitions that the successor has given to others. */
    @Test
    void norDoesItGiveOutAnAssignmentThatWaitedThere(@TempDir Path folder) throws Exception {
        int port = GatewayRig.freePort();
        try (var rig = GatewayRig.withNodesInThisJvm(folder);
                var first = rig.startGateway(port, rig.newProfile(0, "desk")).awaitOutput("ready:");
                var socket = new Socket("127.0.0.1", port);
                var consumer = new RawKafkaClient(socket);
                var other = new RawKafkaClient(port)) {
            socket.setTcpNoDelay(true);
            String topic = rig.topic(1);
            SyncGroupRequestData sync = syncAfter(ask(consumer, join()));
            consumer.send(RawKafkaClient.encode(fetchOf(topic, FROZEN_FETCH_WAIT), FETCH_VERSION));
            consumer.send(RawKafkaClient.encode(sync, GROUP_VERSION));
            for (int n = 0; n < 500; n++) {
                assertThat(ask(other, sync).errorCounts()).containsOnlyKeys(Errors.NONE);
            }
            Instant fetchEndsBy = freezeUnanswered(first, socket);

            try (var _ = rig.startGateway(GatewayRig.freePort(), folder.resolve("desk.profile"))
                    .awaitOutput("ready:")) {
                Thread.sleep(Duration.between(Instant.now(), fetchEndsBy));
                first.signal("CONT");
                consumer.receive();
                assertThat(outcomeOrHangUp(consumer, sync))
                        .isIn("COORDINATOR_NOT_AVAILABLE", "NOT_COORDINATOR", "hung up");
            }
        }
    }

    /** That takes no second gateway. */
    @Test
    void anAssignmentIsNotGivenToAConsumerWhoseSessionEndedBehindItsOwnFetch(@TempDir Path folder) throws IOException {
        try (var rig = GatewayRig.withNodesInThisJvm(folder);
                var socket = new Socket("127.0.0.1", rig.port);
                var consumer = new RawKafkaClient(socket)) {
            socket.setTcpNoDelay(true);
            String topic = rig.topic(1);
            SyncGroupRequestData sync = syncAfter(ask(consumer, join().setSessionTimeoutMs(2_000)));

            consumer.send(RawKafkaClient.encode(fetchOf(topic, Duration.ofSeconds(4)), FETCH_VERSION));
            consumer.send(RawKafkaClient.encode(sync, GROUP_VERSION));

            consumer.receive();
            assertThat(outcomeOrHangUp(consumer, sync)).isEqualTo("UNKNOWN_MEMBER_ID");
        }
    }

    /** Returns when the fetch's wait has surely ended. A gateway that thaws after that answers at once, before it hears of a successor. */
    private static Instant freezeUnanswered(TallyProcess gateway, Socket consumer) throws IOException {
        gateway.signal("STOP");
        assertThat(consumer.getInputStream().available())
                .as("bytes answered before the freeze")
                .isZero();
        return Instant.now().plus(FROZEN_FETCH_WAIT);
    }

    private static SyncGroupRequestData syncAfter(AbstractResponse answer) {
        var joined = (JoinGroupResponseData) answer.data();
        return new SyncGroupRequestData()
                .setGroupId(GROUP)
                .setMemberId(joined.memberId())
                .setGenerationId(joined.generationId());
    }

    private static String outcomeOrHangUp(RawKafkaClient client, ApiMessage request) {
        try {
            return answerTo(client, request)
                    .errorCounts()
                    .keySet()
                    .iterator()
                    .next()
                    .name();
        } catch (IOException e) {
            return "hung up";
        }
    }

    private static JoinGroupRequestData join() {
        var join = new JoinGroupRequestData()
                .setGroupId(GROUP)
                .setProtocolType("consumer")
                .setSessionTimeoutMs(60_000)
                .setRebalanceTimeoutMs(60_000);
        join.protocols().add(new JoinGroupRequestProtocol().setName("range"));
        return join;
    }

    private static FetchRequestData fetchOf(String emptyTopic, Duration wait) {
        return new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs((int) wait.toMillis())
                .setTopics(List.of(new FetchTopic()
                        .setTopic(emptyTopic)
                        .setPartitions(List.of(new FetchPartition().setPartitionMaxBytes(999)))));
    }

    private static AbstractResponse ask(RawKafkaClient client, ApiMessage request) throws IOException {
        client.send(RawKafkaClient.encode(request, GROUP_VERSION));
        return answerTo(client, request);
    }

    private static AbstractResponse answerTo(RawKafkaClient client, ApiMessage request) throws IOException {
        return AbstractResponse.parseResponse(
                client.receive(), new RequestHeader(ApiKeys.forId(request.apiKey()), GROUP_VERSION, "", 1));
    }
}
