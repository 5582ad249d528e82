package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.Register;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.log.Retention;
import org.tallystick.node.local.Founding;

/** A recovery takes the registers back to before a group's first position, and its topic loses nothing. */
@Timeout(400)
class LostPositionsTest {
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);

    @Test
    void aRunningGroupAndANativeReaderAreNotTakenForNew(@TempDir Path folder) throws IOException {
        Founding.onLoopback(folder.resolve("exchange"), BackupsOfGroupOne.ALL.size(), 2);
        try (GatewayRig rig = GatewayRig.withNodesInThisJvm(folder)) {
            assertThat(rig.client.createTopic("first", 32).join().topic().groups())
                    .containsExactly(1);
            rig.client
                    .createTopic(ORDERS.topic(), 64, Retention.DEFAULT, Access.OPEN)
                    .join();
            // This member has no registers yet, so they go to the emptier group.
            Path app = rig.newProfile(1, "desk");
            int port = GatewayRig.freePort();
            String[] settings = {
                "group.id=billing",
                "auto.offset.reset=latest",
                "enable.auto.commit=false",
                "bootstrap.servers=127.0.0.1:" + port
            };
            try (var member = rig.consumer(settings)) {
                try (var _ = rig.startGateway(port, app).awaitOutput("ready:")) {
                    assertThat(rig.client
                                    .topic(Register.topicOf(
                                            rig.exchange.roster().memberName(1)))
                                    .join()
                                    .groups())
                            .containsExactly(1);
                    BackupsOfGroupOne.backUp(rig);
                    resumeAtTheEnd(app);
                    try (var producer = rig.producer()) {
                        IntStream.range(0, 3)
                                .forEach(_ -> producer.send(new ProducerRecord<>(ORDERS.topic(), 0, null, "order")));
                    }
                    member.subscribe(List.of(ORDERS.topic()));
                    GatewayRig.until(
                            "it had joined",
                            () -> member.poll(Duration.ofMillis(100)).isEmpty()
                                    && !member.assignment().isEmpty());
                    member.commitSync(Map.of(ORDERS, new OffsetAndMetadata(1)), GatewayRig.PATIENCE);
                }
                BackupsOfGroupOne.restoreAndRecover(rig);

                try (var _ = rig.startGateway(port, app).awaitOutput("ready:");
                        var fresh = rig.consumer(
                                "group.id=fresh", "auto.offset.reset=latest", "bootstrap.servers=127.0.0.1:" + port)) {
                    assertThat(GatewayRig.poll(member, 3).getFirst().offset()).isZero();
                    fresh.subscribe(List.of(ORDERS.topic()));
                    GatewayRig.until("it had joined", () -> {
                        assertThat(fresh.poll(Duration.ofMillis(100))).isEmpty();
                        return !fresh.assignment().isEmpty();
                    });
                    assertThat(fresh.position(ORDERS, GatewayRig.PATIENCE)).isEqualTo(3);
                    member.close();
                }
            }
            assertThatThrownBy(() -> resumeAtTheEnd(app)).hasMessageContaining("a recovery has lost its position");
        }
    }

    private static void resumeAtTheEnd(Path app) {
        try (var client = TallyClient.connect(app, ClientOptions.DEFAULT.withRequestTimeout(GatewayRig.PATIENCE));
                var positions = client.savedPositions("audit")) {
            positions
                    .resume(client.newSubscriber(), client.topic(ORDERS.topic()).join(), Start.end())
                    .join();
        }
    }
}
