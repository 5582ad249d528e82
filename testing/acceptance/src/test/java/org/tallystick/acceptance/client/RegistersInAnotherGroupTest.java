package org.tallystick.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.GroupSubscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.node.local.LocalNode;

/** A topic lies in group 1, so the library puts its readers' registers in group 0, which is emptier. Then group 0 stops. */
@Timeout(300)
class RegistersInAnotherGroupTest {
    /** Longer than a lease. */
    private static final Duration SPELL = Duration.ofSeconds(15);

    @Test
    @KnownBug("HIST-204")
    void aGroupsSubscriberGoesOnWhileTheNodesOfItsTopicAreWell(@TempDir Path path) {
        ExchangeFolder folder = Founding.onLoopback(path, 4, 2);
        try (var exchange = new LocalExchange(folder, NodeInThisJvm::new)) {
            exchange.startAll();
            IntStream.range(0, folder.nodeCount()).forEach(exchange::awaitCurrent);
            try (var client = TallyClient.connect(folder.issue(0, "billing"), ClientOptions.DEFAULT);
                    var publisher = client.newPublisher(PublisherOptions.DEFAULT)) {
                client.createTopic(new CreateTopic("far", 32).inGroups(List.of(1)))
                        .join();
                GroupSubscriber subscriber = client.joinGroup("desk", "far", Start.beginning());
                publisher.send(OutgoingMessage.ofText("far", "before")).join();
                Message before = subscriber.poll(Duration.ofMinutes(2)).getFirst();

                exchange.nodes().parallelStream()
                        .filter(node -> node.group() == 0)
                        .forEach(LocalNode::kill);
                var _ = subscriber.save(List.of(before.positionAfter()));
                subscriber.poll(SPELL);
                publisher.send(OutgoingMessage.ofText("far", "meanwhile")).join();

                assertThat(subscriber.poll(SPELL)).map(Message::text).contains("meanwhile");
            }
        }
    }
}
