package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Start;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;

/** P5: data stays readable from any one member, and so do its receipts. */
class ReceiptsFromOneMemberTest {
    private static final Duration WAIT = Duration.ofSeconds(60);

    @Test
    void receiptsCanBeReadWhileAllButTheLastMemberAreFrozen(@TempDir Path folder) throws Exception {
        try (var gatewayRig = new GatewayRig(folder)) {
            String topic = gatewayRig.topic(1);
            gatewayRig.produce(topic, 0, 1);
            gatewayRig.exchange.awaitCurrent();
            awaitHeldBy(gatewayRig, 6, topic);

            ActiveFault outage = gatewayRig.exchange.begin(Fault.PAUSE, 0, 1, 2, 3, 4, 5);
            try {
                assertThat(readFirst(gatewayRig, topic))
                        .as("the message, which no quorum can vouch is still in the log")
                        .singleElement()
                        .satisfies(record -> assertThat(record.headers().headers("tallystick.possibly-stale"))
                                .hasSize(1));
                assertThat(readFirst(gatewayRig, "__receipts." + topic))
                        .as("its receipt")
                        .singleElement()
                        .satisfies(record -> assertThat(record.headers().headers("tallystick.possibly-stale"))
                                .hasSize(1));
            } finally {
                outage.end();
            }
        }
    }

    /** A quorum may acknowledge a message without this member, which could not fetch it once the others are frozen. */
    private static void awaitHeldBy(GatewayRig gatewayRig, int member, String topic) {
        var alone = ClientOptions.DEFAULT.withOnlyMember(member).withRequestTimeout(GatewayRig.PATIENCE);
        try (var client = TallyClient.connect(gatewayRig.profile, alone);
                var subscriber = client.newSubscriber()) {
            GatewayRig.until(
                    "member " + member + " knew the topic",
                    () -> client.listTopics().join().topics().stream()
                            .anyMatch(known -> known.name().equals(topic)));
            subscriber.subscribe(topic, Start.beginning()).join();
            GatewayRig.until(
                    "member " + member + " held the message",
                    () -> !subscriber.poll(Duration.ofMillis(50)).isEmpty());
        }
    }

    private static ConsumerRecords<String, String> readFirst(GatewayRig gatewayRig, String topic) {
        var partition = new TopicPartition(topic, 0);
        try (var consumer = gatewayRig.consumer()) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            return consumer.poll(WAIT);
        }
    }
}
