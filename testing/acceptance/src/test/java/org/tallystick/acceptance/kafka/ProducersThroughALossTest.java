package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.acceptance.kafka.RawKafkaClient.afterARecovery;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.Message;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.node.local.Founding;

/** A recovery loses all that a gateway had logged in some topics, and none of its claim, which lies in another group of nodes. */
@Timeout(400)
class ProducersThroughALossTest {
    @Test
    void idempotentOnesFailOnceAndGoOnAndNoBatchWithoutAnAnswerIsDropped(@TempDir Path folder) throws IOException {
        Founding.onLoopback(folder.resolve("exchange"), BackupsOfGroupOne.ALL.size(), 2);
        try (var rig = GatewayRig.withNodesInThisJvm(folder);
                var client = new RawKafkaClient(rig.port);
                var unanswered = rig.producer("acks=0", "enable.idempotence=false")) {
            List.of("orders", "readings")
                    .forEach(topic -> rig.client
                            .createTopic(new CreateTopic(topic, 1).inGroups(List.of(1)))
                            .join());
            BackupsOfGroupOne.backUp(rig);
            client.introduceAs("librdkafka");
            // The second takes the first one's publisher ID over, so even the numbers before its run are lost.
            assertThat(List.of(send(client, 1, 0, 0, "lost"), send(client, 2, 0, 0, "lost too")))
                    .containsExactly("0", "1");
            unanswered.send(new ProducerRecord<>("readings", "lost"));
            GatewayRig.until("it was logged", () -> !rig.log("readings").isEmpty());

            BackupsOfGroupOne.restoreAndRecover(rig);

            assertThat(send(client, 2, 0, 1, "failed")).isEqualTo("UNKNOWN_SERVER_ERROR");
            assertThat(send(client, 2, 1, 0, "new")).isEqualTo(afterARecovery(0));
            unanswered.send(new ProducerRecord<>("readings", "new"));
            GatewayRig.until(
                    "it was logged or dropped",
                    () -> !rig.log("readings").isEmpty() || rig.gatewayLog().contains("acks=0 failed"));
            assertThat(rig.log("readings")).map(Message::text).containsExactly("new");
        }
    }

    private static String send(RawKafkaClient client, long producer, int epoch, int sequence, String value)
            throws IOException {
        return client.produceUntilSettled(
                "orders", 0, RawKafkaClient.records(Compression.NONE, producer, epoch, sequence, value));
    }
}
