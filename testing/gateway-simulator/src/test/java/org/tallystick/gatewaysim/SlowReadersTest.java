package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.simulator.world.World;

/** Requests and consumers that take their time. */
class SlowReadersTest extends GatewayStory {
    private static final int MIB = 1 << 20;

    @Test
    void whatWasReadAheadForAPausedConsumerMakesWayForItsAppsOtherClients() {
        SimulatedGateway gateway = startWithABacklog();
        await(ask(gateway, SimulatedConsumer.fetchOf(TOPIC, 0, 0), 12));
        pass(Duration.ofSeconds(5));
        // A quarter of the gateway's 1 GiB is for reading ahead.
        gateway.memory.takeAnyway(254L * MIB);
        assertThat(gateway.memory.takeSpare(MIB)).isFalse();

        pass(Duration.ofSeconds(5));

        assertThat(gateway.memory.takeSpare(MIB)).isTrue();
    }

    @Test
    void librdkafkaGetsTheAnswerToALookUpByTimeThatTakesLong() {
        SimulatedGateway gateway = startWithABacklog();
        var request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(2)))));
        CompletableFuture<ApiMessage> asked =
                new KafkaLink(gateway, ClientSoftware.OTHER).ask(request, 5, 60 * World.SECOND);
        pass(Duration.ofMillis(7));
        gateway.isFrozen = true;
        pass(Duration.ofSeconds(6));
        assertThat(asked).isNotDone();
        gateway.isFrozen = false;

        ListOffsetsResponseData answer = await(asked);
        assertThat(Errors.forCode(
                        answer.topics().getFirst().partitions().getFirst().errorCode()))
                .isEqualTo(Errors.NONE);
    }

    private SimulatedGateway startWithABacklog() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));
        for (int count = 0; count < 12; count++) {
            assertThat(produce(gateway, plainBatch("x".repeat(MIB / 2)))).isEqualTo(Errors.NONE);
        }
        return gateway;
    }
}
