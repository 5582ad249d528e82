package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.tallystick.simulator.world.World;

class ManyConsumersTest extends GatewayStory {
    @Test
    void oneThatTheClaimCannotListIsRefused() {
        SimulatedGateway gateway = startGateway(0);
        var link = new KafkaLink(gateway);
        List<CompletableFuture<ApiMessage>> joins = IntStream.rangeClosed(0, 8192)
                .mapToObj(n -> link.ask(joinOf("group-" + n / 100), 3, 120 * World.SECOND))
                .toList();

        List<Errors> outcomes = joins.stream()
                .map(join ->
                        Errors.forCode(this.<JoinGroupResponseData>await(join).errorCode()))
                .toList();

        assertThat(outcomes.getLast()).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
        assertThat(outcomes.subList(0, 8192)).containsOnly(Errors.NONE);
    }

    private static JoinGroupRequestData joinOf(String group) {
        var join = new JoinGroupRequestData()
                .setGroupId(group)
                .setProtocolType("consumer")
                .setSessionTimeoutMs(60_000)
                .setRebalanceTimeoutMs(10_000);
        join.protocols().add(new JoinGroupRequestProtocol().setName("range"));
        return join;
    }
}
