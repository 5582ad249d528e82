package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.Message;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/** A rogue app logs a message under good tags and a bad signature (KC-10). Every kind of reader can find that out before it acts. */
class UnsignedMessageTest {
    @Test
    void theLibraryTheCommandAndTheGatewayEachTellItFromASignedOne(@TempDir Path folder) throws Exception {
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder);
                var transport = new Transport("rogue", 1)) {
            String topic = gatewayRig.topic(1);
            gatewayRig.produce(topic, 0, 1);
            int partition = gatewayRig.client.topic(topic).join().partitionId(0);
            publishUnsigned(transport, ClientProfile.read(gatewayRig.profile), partition);
            GatewayRig.until("it was logged", () -> gatewayRig.log(topic).size() == 2);

            assertThat(gatewayRig.log(topic)).map(Message::isSigned).containsExactly(true, false);

            String read = "subscribe " + topic + " --from-beginning --max 2 --check-signatures --profile "
                    + gatewayRig.profile;
            assertThat(gatewayRig.tally(read + " --json").finish().succeeded().lines())
                    .satisfiesExactly(
                            line -> assertThat(line).contains("\"signed\":true"),
                            line -> assertThat(line).contains("\"signed\":false"));
            gatewayRig.tally(read).finish().failedSaying("--json");

            try (var consumer = gatewayRig.consumer()) {
                var twin = new TopicPartition("__receipts." + topic, 0);
                consumer.assign(List.of(twin));
                consumer.seek(twin, 0);
                assertThat(GatewayRig.poll(consumer, 2))
                        .map(record -> new String(
                                record.headers().lastHeader("tallystick.signed").value(), StandardCharsets.UTF_8))
                        .containsExactly("true", "false");
            }
        }
    }

    private static void publishUnsigned(Transport transport, ClientProfile app, int partition) {
        Roster roster = app.roster();
        Records records = Records.of(List.of(new byte[] {1}));
        var header = new SliceHeader(new PublisherId(app.credential().app(), 4711), partition, 0, 0, 1, records.root());
        // It is made for another exchange, so only the full check shows it to be wrong.
        Authorship wrong = Authorship.sign(
                        records.root(), app.credential(), app.keys().signing(), List.of(header))
                .getFirst();
        var slice = new Slice(header, wrong, records);
        List<TagKey> tagKeys = roster.group(0).nodes().stream()
                .map(node -> app.keys()
                        .agreement()
                        .agree(
                                node.keys().agreement(),
                                roster.exchange(),
                                app.credential().app())
                        .orElseThrow())
                .toList();
        var request = new ToNode.Publish(List.of(new Submission(slice, Authenticator.of(tagKeys, slice))));
        transport.connect(
                transport.nextLoop(),
                LocalIdentity.of(app),
                new RemoteIdentity.Node(0, 0),
                LinkLimits.CLIENT,
                new ConnectionHandler() {
                    @Override
                    public void onOpen(Connection connection) {
                        connection.send(request);
                    }

                    @Override
                    public void onFrame(Connection connection, ByteBuffer payload) {}

                    @Override
                    public void onClose(Connection connection, TransportException cause) {}
                });
    }
}
