package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.Start;
import org.tallystick.knownbugs.KnownBug;

/** A consumer waits because a lone reader has its group's name. */
class WaitingConsumerTest {
    /** librdkafka and aiokafka then ask for their offsets again without joining first, as the second consumer here does. */
    @Test
    @KnownBug("LIB-1504")
    void itGoesOnWaitingAfterItsGatewayIsRestarted(@TempDir Path folder) throws IOException, InterruptedException {
        try (var rig = GatewayRig.withNodesInThisJvm(folder);
                var lone = rig.client.newSubscriber();
                var saved = rig.client.savedPositions("desk")) {
            String topic = rig.topic(1);
            saved.resume(lone, rig.client.topic(topic).join(), Start.earliest()).join();
            try (var member = rig.consumer("group.id=desk", "client.id=waiting")) {
                member.subscribe(List.of(topic));
                GatewayRig.until(
                        "it was held back",
                        () -> member.poll(Duration.ofMillis(100)).isEmpty()
                                && rig.gatewayLog().contains("because a native reader has"));
            }

            rig.killAndRestartGateway();

            try (var asking = rig.consumer("group.id=desk", "client.id=waiting")) {
                assertThatThrownBy(() -> asking.committed(Set.of(new TopicPartition(topic, 0)), GatewayRig.PATIENCE))
                        .isInstanceOf(TimeoutException.class);
            }
        }
    }
}
