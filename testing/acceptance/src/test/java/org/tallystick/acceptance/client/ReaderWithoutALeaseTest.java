package org.tallystick.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.config.ClientProfile;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LocalExchange;

/** A lone reader cannot reach the nodes that hold the leases, and so cannot know of the shared group that has its name. */
@Timeout(400)
class ReaderWithoutALeaseTest {
    private static final String TOPIC = "contested";
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Test
    void itIsRefusedAndTheSharedGroupGoesOn(@TempDir Path path) throws IOException {
        ExchangeFolder folder = Founding.onLoopback(path, 4, 2);
        try (var exchange = new LocalExchange(folder, NodeInThisJvm::new);
                var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            exchange.startAll();
            IntStream.range(0, folder.nodeCount()).forEach(exchange::awaitCurrent);
            ClientProfile profile = folder.issue(0, "billing");
            try (var client = TallyClient.connect(profile, ClientOptions.DEFAULT);
                    var cutOff = TallyClient.connect(
                            withGroupOneAt(silent, profile),
                            ClientOptions.DEFAULT.withRequestTimeout(Duration.ofSeconds(8)))) {
                assertThat(client.register("any").group().join()).isZero();
                assertThat(client.briefRegister("any").group().join()).isOne();
                Topic topic = client.createTopic(new CreateTopic(TOPIC, 1).inGroups(List.of(0)))
                        .join()
                        .topic();
                assertThatOnlyTheGroupReads(topic, client, cutOff);
            }
        }
    }

    private static void assertThatOnlyTheGroupReads(Topic topic, TallyClient client, TallyClient cutOff) {
        try (var publisher = client.newPublisher(PublisherOptions.DEFAULT);
                var share = client.joinGroup("desk", TOPIC, Start.earliest());
                var lone = cutOff.newSubscriber();
                var saved = cutOff.savedPositions("desk")) {
            publisher.send(OutgoingMessage.ofText(TOPIC, "for one")).join();
            Message first = share.poll(PATIENCE).getLast();

            assertThatThrownBy(saved.resume(lone, topic, Start.end())::join)
                    .cause()
                    .isInstanceOfSatisfying(
                            ClientException.class,
                            refusal -> assertThat(refusal.failure()).isEqualTo(Failure.UNAVAILABLE));

            assertThat(lone.poll(Duration.ofSeconds(1))).isEmpty();
            share.save(List.of(first.positionAfter())).join();
        }
    }

    private static ClientProfile withGroupOneAt(ServerSocket socket, ClientProfile profile) {
        Roster roster = profile.roster();
        var address = new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
        var moved = new Group(roster.group(1).nodes().stream()
                .map(node -> new NodeEntry(node.keys(), address, address))
                .toList());
        return profile.withRoster(
                Roster.founding(roster.name(), roster.diskGib(), roster.members(), List.of(roster.group(0), moved)));
    }
}
