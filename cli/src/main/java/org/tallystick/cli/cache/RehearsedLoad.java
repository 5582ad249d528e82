package org.tallystick.cli.cache;

import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.node.local.ExchangeFolder;

/** Traffic of the usual shape, with many publishers and about one message in a batch, so that the JVM sees which code is hot. */
final class RehearsedLoad implements MessageHandler {
    private static final String TOPIC = "load";
    private static final int PARTITIONS = 256;
    private static final int PUBLISHERS = 200;
    private static final int MOST_UNACKNOWLEDGED = 300;

    private final List<Publisher> publishers;
    private final SplittableRandom random = new SplittableRandom();

    RehearsedLoad(ExchangeFolder folder) {
        var runtime = new ClientRuntime(2);
        List<TallyClient> clients = IntStream.range(0, PUBLISHERS)
                .mapToObj(app -> runtime.connect(folder.issue(app % folder.size(), "app-" + app), ClientOptions.DEFAULT))
                .toList();
        clients.getFirst().createTopic(new CreateTopic(TOPIC, PARTITIONS).with(Access.OPEN)).join();
        for (TallyClient client : clients.subList(0, folder.size())) {
            client.newSubscriber(this).subscribe(TOPIC, Start.beginning()).join();
        }
        publishers = clients.stream().map(client -> client.newPublisher(PublisherOptions.DEFAULT)).toList();
    }

    /** Returns once all are acknowledged. */
    void publish(int messages) {
        var unacknowledged = new ArrayDeque<CompletableFuture<?>>();
        for (int sent = 0; sent < messages; sent++) {
            var message = OutgoingMessage.of(TOPIC, new byte[random.nextInt(16, 1024)]).withPartition(random.nextInt(PARTITIONS));
            unacknowledged.add(publishers.get(random.nextInt(PUBLISHERS)).send(message));
            if (unacknowledged.size() == MOST_UNACKNOWLEDGED) {
                unacknowledged.remove().join();
            }
        }
        unacknowledged.forEach(CompletableFuture::join);
    }

    @Override
    public void onMessage(Message message) {}

    @Override
    public void onGap(Gap gap) {}

    @Override
    public void onError(ClientException error) {
        throw error;
    }
}
