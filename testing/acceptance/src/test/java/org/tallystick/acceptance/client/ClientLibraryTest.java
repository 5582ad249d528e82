package org.tallystick.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.Publisher;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.ControlState;
import org.tallystick.client.model.ExtensionProof;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.node.local.LocalExchange;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
@Tag("quick")
class ClientLibraryTest {
    private final ClientRuntime runtime = new ClientRuntime(2);
    private LocalExchange exchange;

    @BeforeAll
    void start(@TempDir Path folder) {
        exchange = LocalExchange.start(folder.resolve("exchange"), 4);
    }

    @AfterAll
    void stop() {
        runtime.close();
        exchange.close();
    }

    /** A client with a topic of its own name. */
    private TallyClient clientWithTopic(String name, ClientOptions options) {
        TallyClient client = runtime.connect(exchange.folder().issue(0, name), options);
        client.createTopic(name, 2).join();
        return client;
    }

    private static List<Message> poll(Subscriber subscriber, int count) {
        var messages = new ArrayList<Message>();
        while (messages.size() < count && !Thread.currentThread().isInterrupted()) {
            messages.addAll(subscriber.poll(Duration.ofSeconds(1)));
        }
        return messages;
    }

    private static Failure failureOf(CompletableFuture<?> future) {
        return ((ClientException) future.handle((value, error) -> error).join()).failure();
    }

    @Test
    void manyPublishersOfOneClientMayHaveMoreUnderWayThanAConnectionQueues() {
        var changes = new ConcurrentLinkedQueue<MemberChange>();
        try (TallyClient client = clientWithTopic("crowded", ClientOptions.DEFAULT.withListener(changes::add))) {
            var message = OutgoingMessage.of("crowded", new byte[1_000_000]);
            List<Publisher> publishers = Stream.generate(() -> client.newPublisher(PublisherOptions.DEFAULT))
                    .limit(48)
                    .toList();
            publishers.forEach(publisher ->
                    publisher.send(OutgoingMessage.of("crowded", new byte[1])).join());
            client.disconnect();
            List<CompletableFuture<Receipt>> receipts = publishers.stream()
                    .flatMap(publisher ->
                            Stream.generate(() -> publisher.send(message)).limit(4))
                    .toList();
            client.reconnect();
            while (((ControlState.Sending) publishers
                                            .getLast()
                                            .controls()
                                            .join()
                                            .getFirst())
                                    .unansweredBytes()
                            == 0
                    && !receipts.getLast().isDone()) {
                Thread.onSpinWait();
            }
            // A new connection is given all that is unanswered, about 100 MB, in one go.
            client.disconnect();
            client.reconnect();

            assertThat(CompletableFuture.allOf(receipts.toArray(CompletableFuture<?>[]::new)))
                    .succeedsWithin(Duration.ofSeconds(100));
            assertThat(changes).noneMatch(change -> change.reason() == MemberChange.Reason.DOWN);
        }
    }

    @Test
    void threadsThatShareASmallBufferKeepTheirOrderThroughASlowReader() {
        try (TallyClient client = clientWithTopic("threads", ClientOptions.DEFAULT)) {
            Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT.withBufferBytes(1 << 20));
            Subscriber subscriber = client.newSubscriber();
            subscriber.subscribe("threads", Start.beginning());
            // Far more than the subscriber's window and inbox hold, while nobody polls.
            try (var senders = Executors.newFixedThreadPool(4)) {
                for (byte sender = 0; sender < 4; sender++) {
                    byte[] key = {sender};
                    senders.execute(() -> {
                        for (int i = 0; i < 500; i++) {
                            publisher.send(OutgoingMessage.of("threads", new byte[10_000])
                                    .withKey(key)
                                    .withTimestamp(i));
                        }
                    });
                }
            }
            publisher.close();

            long[] next = new long[4];
            for (Message message : poll(subscriber, 2_000)) {
                assertThat(message.content().timestampMillis())
                        .isEqualTo(next[Objects.requireNonNull(message.key())[0]]++);
            }
            assertThat(next).containsOnly(500);
        }
    }

    @Test
    void aMessageThatFindsTheBufferFullTakesNoNumber() {
        try (TallyClient client = clientWithTopic("full", ClientOptions.DEFAULT)) {
            Publisher publisher = client.newPublisher(
                    PublisherOptions.DEFAULT.withBufferBytes(1).withMaxBlock(Duration.ofMillis(20)));
            OutgoingMessage message = OutgoingMessage.ofText("full", "x").withPartition(0);
            client.disconnect();
            publisher.send(message);

            assertThat(publisher.trySend(message)).isEmpty();
            assertThat(failureOf(publisher.send(message))).isEqualTo(Failure.BUFFER_FULL);
            CompletableFuture<Void> room = publisher.whenRoom();
            assertThat(room).isNotDone();

            client.reconnect();
            room.join();
            assertThat(publisher.trySend(message).orElseThrow().join().sequence())
                    .isEqualTo(1);
        }
    }

    @Test
    void aSeekTakesEffectBeforeTheNextPollAndAPositionCanBeSaved() {
        var partition = new TopicPartition("seek", 0);
        try (TallyClient client = clientWithTopic("seek", ClientOptions.DEFAULT)) {
            Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT.withCompression(Compression.ZSTD));
            for (int i = 0; i < 2_000; i++) {
                publisher.send(
                        OutgoingMessage.ofText("seek", ("m" + i).repeat(50)).withPartition(0));
            }
            publisher.flush().join();
            Subscriber subscriber = client.newSubscriber();
            subscriber.seek(partition, Start.beginning());
            int read = poll(subscriber, 1).size();
            byte[] saved = subscriber.position(partition).orElseThrow().encode();

            subscriber.seek(partition, Start.offset(1_999));
            assertThat(poll(subscriber, 1)).extracting(Message::offset).containsExactly(1_999L);
            subscriber.seek(Position.decode(saved));
            assertThat(poll(subscriber, 1).get(0).text()).isEqualTo(("m" + read).repeat(50));
        }
    }

    @Test
    void afterTrimmingAPollReportsTheGapOnceAndAResendIsNotLoggedAgain() throws InterruptedException {
        var partition = new TopicPartition("brief", 0);
        try (TallyClient client = runtime.connect(exchange.folder().issue(0, "brief"), ClientOptions.DEFAULT)) {
            client.createTopic("brief", 1, new Retention(Retention.UNLIMITED, Limits.KIB))
                    .join();
            Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT.withInstance(0));
            OutgoingMessage message = OutgoingMessage.of("brief", new byte[600]).withPartition(0);
            Receipt last = publisher.send(message).join();
            while (publisher
                    .send(message.withSequence(0))
                    .handle((receipt, error) -> error == null)
                    .join()) {
                last = publisher.send(message).join();
                Thread.sleep(100);
            }
            assertThat(failureOf(publisher.send(message.withSequence(0)))).isEqualTo(Failure.RECEIPT_EXPIRED);
            assertThat(publisher.send(message).join().offset()).isEqualTo(last.offset() + 1);

            Subscriber subscriber = client.newSubscriber();
            subscriber.seek(partition, Start.beginning());
            Gap gap = catchThrowableOfType(ClientException.class, () -> poll(subscriber, 1))
                    .gap()
                    .orElseThrow();
            assertThat(gap.fromOffset()).isZero();
            assertThat(subscriber.position(partition)).contains(gap.resumeAt());
            // The last publish may move the trim point once more.
            long next;
            try {
                next = poll(subscriber, 1).get(0).offset();
            } catch (ClientException another) {
                next = another.gap().orElseThrow().fromOffset();
            }
            assertThat(next).isEqualTo(gap.toOffset());
        }
    }

    @Test
    void aReaderSeeksByTimeAndProvesThatACheckpointExtendsItsPosition()
            throws InterruptedException, InvalidProofException {
        var partition = new TopicPartition("dated", 0);
        try (TallyClient client = runtime.connect(exchange.folder().issue(0, "dated"), ClientOptions.DEFAULT)) {
            // A checkpoint is due after a sixteenth of this, and nothing is trimmed before all of it.
            client.createTopic("dated", 1, new Retention(Retention.UNLIMITED, Limits.MIB))
                    .join();
            Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT);
            var receipts = new ArrayList<Receipt>();
            for (int i = 0; i < 8; i++) {
                receipts.add(publisher
                        .send(OutgoingMessage.of("dated", new byte[20_000]))
                        .join());
            }
            long timeMillis = receipts.get(3).timeMillis();
            Subscriber subscriber = client.newSubscriber();
            subscriber.seek(partition, Start.time(timeMillis));
            Message found = poll(subscriber, 1).get(0);
            assertThat(found.offset())
                    .isEqualTo(receipts.stream()
                            .filter(receipt -> receipt.timeMillis() < timeMillis)
                            .count());

            ExtensionProof extensionProof;
            while ((extensionProof = client.proveExtension(found.positionAfter())
                            .exceptionally(notYet -> null)
                            .join())
                    == null) {
                Thread.sleep(100);
            }
            extensionProof.verify(client.roster());
        }
    }

    @Test
    void closingTheClientSettlesEveryFuture() {
        TallyClient client = clientWithTopic("closing", ClientOptions.DEFAULT);
        Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT);
        Subscriber subscriber = client.newSubscriber();
        client.disconnect();
        var unsent = publisher.send(OutgoingMessage.ofText("closing", "x"));
        var unanswered = client.topic("another");

        client.close();

        assertThat(List.of(unsent, unanswered, publisher.send(OutgoingMessage.ofText("closing", "y"))))
                .allMatch(future -> failureOf(future) == Failure.CLOSED);
        assertThatThrownBy(() -> subscriber.poll(Duration.ofDays(1))).isInstanceOf(ClientException.class);
        publisher.close();
    }

    @Test
    void bothEndsLeaveAFrozenHomeAndSaySo() throws InterruptedException {
        var changes = new CopyOnWriteArrayList<MemberChange>();
        var received = new LinkedBlockingQueue<Message>();
        try (TallyClient client = clientWithTopic("frozen", ClientOptions.DEFAULT.withListener(changes::add))) {
            client.newSubscriber(received::add).subscribe("frozen", Start.end()).join();
            exchange.node(0).pause();
            try {
                client.newPublisher(PublisherOptions.DEFAULT)
                        .send(OutgoingMessage.ofText("frozen", "still here"))
                        .join();
                assertThat(received.take().text()).isEqualTo("still here");
            } finally {
                exchange.node(0).resume();
            }
            assertThat(changes)
                    .anyMatch(change -> change.member() == 0 && change.reason() == MemberChange.Reason.FROZEN);
        }
    }
}
