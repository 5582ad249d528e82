package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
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
    void neitherKindOfReaderIsTakenForNew(@TempDir Path folder) throws IOException {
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
            String[] settings = {"group.id=billing", "bootstrap.servers=127.0.0.1:" + port};
            try (var _ = rig.startGateway(port, app).awaitOutput("ready:");
                    var consumer = rig.consumer(settings)) {
                assertThat(rig.client
                                .topic(Register.topicOf(rig.exchange.roster().memberName(1)))
                                .join()
                                .groups())
                        .containsExactly(1);
                BackupsOfGroupOne.backUp(rig);
                resumeAtTheEnd(app);
                rig.produce(ORDERS.topic(), 0, 3);
                consumer.commitSync(Map.of(ORDERS, new OffsetAndMetadata(1)), GatewayRig.PATIENCE);
            }
            BackupsOfGroupOne.restoreAndRecover(rig);

            try (var _ = rig.startGateway(port, app).awaitOutput("ready:");
                    var consumer = rig.consumer(settings)) {
                assertThat(consumer.committed(Set.of(ORDERS), GatewayRig.PATIENCE)
                                .get(ORDERS))
                        .returns(0L, OffsetAndMetadata::offset);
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
