package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.simulator.world.World;

/** P8: a client that is shown other brokers on each connection can keep a leader that is in no list. */
class OneClusterTest extends GatewayStory {
    @Test
    void aClientOfTodayIsShownTheSameClusterWhateverItsName() {
        SimulatedGateway holder = startBoth();

        MetadataResponseData toJava = clusterShown(holder, ClientSoftware.JAVA, 12);

        assertThat(toJava.brokers()).hasSize(2);
        assertThat(ClientSoftware.values())
                .allSatisfy(software ->
                        assertThat(clusterShown(holder, software, 12)).isEqualTo(toJava));
    }

    /** The pairs of versions are those of aiokafka, kafkajs, sarama 1.45, kafka-python, and any later client. */
    @Test
    void theCoordinatorOfAClientWithoutANameIsTheLeaderInItsList() {
        SimulatedGateway holder = startBoth();

        for (List<Integer> versions :
                List.of(List.of(1, 1), List.of(6, 2), List.of(7, 2), List.of(8, 2), List.of(9, 3))) {
            MetadataResponseData cluster = clusterShown(holder, ClientSoftware.UNNAMED, versions.getFirst());
            FindCoordinatorResponseData coordinator = await(new KafkaLink(holder, ClientSoftware.UNNAMED)
                    .ask(new FindCoordinatorRequestData().setKey("billing"), versions.getLast(), 60 * World.SECOND));

            assertThat(coordinator.nodeId())
                    .as("in the versions %s", versions)
                    .isEqualTo(
                            cluster.topics().find(TOPIC).partitions().getFirst().leaderId());
            assertThat(cluster.brokers().find(coordinator.nodeId()).host()).isEqualTo(coordinator.host());
        }
    }

    private SimulatedGateway startBoth() {
        SimulatedGateway holder = startGateway(0);
        startGateway(1);
        createTopic(holder, 1, Duration.ofDays(1));
        return holder;
    }

    private MetadataResponseData clusterShown(SimulatedGateway gateway, ClientSoftware software, int version) {
        var request = new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
        return await(new KafkaLink(gateway, software).ask(request, version, 60 * World.SECOND));
    }
}
