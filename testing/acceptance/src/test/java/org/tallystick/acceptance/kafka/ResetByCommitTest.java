package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** kafkajs resets a group by committing -2 for the start or -1 for none, and does so by itself at an offset that is out of range. */
class ResetByCommitTest {
    private static final int RECORDS = 3;

    @Test
    void aGroupWhoseOffsetTheLogLacksReadsOn(@TempDir Path folder) throws Exception {
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder)) {
            String topic = gatewayRig.topic(1);
            var partition = new TopicPartition(topic, 0);
            gatewayRig.produce(topic, 0, RECORDS);
            try (var consumer = gatewayRig.consumer("group.id=" + topic, "enable.auto.commit=false");
                    var client = new RawKafkaClient(gatewayRig.port)) {
                consumer.commitSync(Map.of(partition, new OffsetAndMetadata(RECORDS + 1)));

                assertThat(gatewayRig
                                .kafkajs("first-record.js", gatewayRig.address(), topic)
                                .finish()
                                .succeeded()
                                .lines())
                        .containsExactly("message 0");

                consumer.commitSync(Map.of(partition, new OffsetAndMetadata(1)));
                GatewayRig.until("the offset was cleared", () -> commit(client, topic, topic, -1) == Errors.NONE);
                assertThat(consumer.committed(Set.of(partition)).get(partition)).isNull();
                assertThat(commit(client, topic, topic, -3)).isEqualTo(Errors.INVALID_REQUEST);
            }
        }
    }

    static Errors commit(RawKafkaClient client, String group, String topic, long offset) {
        try {
            client.sendCommit(group, topic, offset);
            return client.receiveCommitOutcome();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
