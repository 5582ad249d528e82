package org.tallystick.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.Publisher;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.ClientProfile;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.node.local.LocalExchange;

/** Topics grow on four real nodes, while apps use them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
@Tag("quick")
class TopicGrowthTest {
    private LocalExchange exchange;
    private ClientProfile profile;

    @BeforeAll
    void start(@TempDir Path folder) {
        exchange = LocalExchange.start(folder.resolve("exchange"), 4, NodeInThisJvm::new);
        profile = exchange.folder().issue(0, "billing");
    }

    @AfterAll
    void stop() {
        exchange.close();
    }

    private TallyClient connect() {
        return TallyClient.connect(profile, ClientOptions.DEFAULT);
    }

    private static OutgoingMessage text(String topic, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return OutgoingMessage.of(topic, bytes).withKey(bytes);
    }

    private static List<String> read(Subscriber subscriber, int count) {
        var texts = new ArrayList<String>();
        while (true) {
            List<Message> more = subscriber.poll(Duration.ofMillis(texts.size() < count ? 60_000 : 300));
            if (more.isEmpty()) {
                return texts;
            }
            more.forEach(
                    message -> texts.add(new String(Objects.requireNonNull(message.value()), StandardCharsets.UTF_8)));
        }
    }

    @Test
    void runningAppsUseTheNewPartitionsAndEveryMessageComesOnce() throws Exception {
        try (TallyClient admin = connect();
                TallyClient writer = connect();
                TallyClient reader = connect();
                Publisher publisher = writer.newPublisher(PublisherOptions.DEFAULT);
                Subscriber subscriber = reader.newSubscriber()) {
            admin.createTopic("orders", 2).join();
            subscriber.subscribe("orders", Start.end()).join();
            var sent = new ArrayList<>(List.of(publisher.send(text("orders", "0"))));
            sent.getFirst().join();

            var grown = admin.growTopic("orders", 5).thenCompose(_ -> admin.growTopic("orders", 9));
            var usedTheLast = new AtomicBoolean();
            while (!usedTheLast.get() && !grown.isCompletedExceptionally()) {
                sent.add(publisher
                        .send(text("orders", String.valueOf(sent.size())))
                        .thenApply(receipt -> {
                            usedTheLast.compareAndSet(false, receipt.partition() == 8);
                            return receipt;
                        }));
                Thread.sleep(1);
            }

            assertThat(grown.join().countBefore()).isEqualTo(5);
            for (CompletableFuture<Receipt> receipt : sent) {
                receipt.join().verify(admin.roster());
            }
            assertThat(read(subscriber, sent.size()))
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, sent.size())
                            .mapToObj(String::valueOf)
                            .toList());
            assertThat(admin.createTopic("orders", 2).join().alreadyExisted())
                    .as("an app that creates it at each start")
                    .isTrue();
        }
    }

    @Test
    void aGroupReadsFromOffsetZeroWhatWasAddedWhileItWasAwayOrIsAddedLater() {
        try (TallyClient admin = connect();
                Publisher publisher = admin.newPublisher(PublisherOptions.DEFAULT)) {
            admin.createTopic("invoices", 1).join();
            try (TallyClient reader = connect();
                    Subscriber subscriber = reader.newSubscriber()) {
                reader.savedPositions("books")
                        .resume(subscriber, reader.topic("invoices").join(), Start.end())
                        .join();
            }
            admin.growTopic("invoices", 2).join();
            publisher.send(text("invoices", "while away").withPartition(1)).join();

            try (TallyClient reader = connect();
                    Subscriber old = reader.newSubscriber();
                    Subscriber fresh = reader.newSubscriber()) {
                Topic topic = reader.topic("invoices").join();
                reader.savedPositions("books").resume(old, topic, Start.end()).join();
                reader.savedPositions("newcomer")
                        .resume(fresh, topic, Start.end())
                        .join();
                admin.growTopic("invoices", 3).join();
                publisher
                        .send(text("invoices", "while reading").withPartition(2))
                        .join();

                assertThat(read(old, 2)).containsExactlyInAnyOrder("while away", "while reading");
                assertThat(read(fresh, 1)).containsExactly("while reading");
            }
        }
    }

    @Test
    void aSubscriberThatLeftTheTopicAndSoughtOnePartitionGetsNoAddedOne() {
        var first = new TopicPartition("narrowed", 0);
        try (TallyClient client = connect();
                Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT);
                Subscriber subscriber = client.newSubscriber()) {
            client.createTopic("narrowed", 1).join();
            subscriber.subscribe("narrowed", Start.beginning()).join();
            subscriber.unsubscribe(first);
            subscriber.seek(first, Start.beginning()).join();

            client.growTopic("narrowed", 2).join();
            publisher.send(text("narrowed", "added").withPartition(1)).join();
            publisher.send(text("narrowed", "sought").withPartition(0)).join();

            assertThat(read(subscriber, 1)).containsExactly("sought");
        }
    }

    @Test
    void theSameCountAgainDoesNothingAndALowerOneIsRefused() {
        try (TallyClient admin = connect()) {
            admin.createTopic("steady", 3).join();

            assertThat(admin.growTopic("steady", 3).join().countBefore()).isEqualTo(3);
            assertThatThrownBy(admin.growTopic("steady", 2)::join).hasMessageContaining("can only rise");
            assertThatThrownBy(admin.growTopic("absent", 2)::join).hasMessageContaining("no topic 'absent'");
            assertThatThrownBy(() -> admin.growTopic("steady", 10_001)).isInstanceOf(IllegalArgumentException.class);
        }
    }
}
