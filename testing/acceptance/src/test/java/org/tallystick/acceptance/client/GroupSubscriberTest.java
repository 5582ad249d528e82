package org.tallystick.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.ClientForPositions;
import org.tallystick.client.GroupSubscriber;
import org.tallystick.client.Publisher;
import org.tallystick.client.Register;
import org.tallystick.client.SavedPositions;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.GroupLag;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.GroupPositions;
import org.tallystick.client.positions.GroupTable;
import org.tallystick.client.positions.KafkaLease;
import org.tallystick.client.positions.PositionStore;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.node.local.LocalExchange;

/** Subscribers share a topic on four honest members. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GroupSubscriberTest {
    private static final int PARTITIONS = 6;
    private static final String ONE_KIND = "Let one kind of reader use the name";

    private LocalExchange exchange;
    private TallyClient owner;
    private Publisher publisher;

    /** One process of the app. */
    private final class Reader implements AutoCloseable {
        final TallyClient client;
        final GroupSubscriber subscriber;
        final List<Message> got = new ArrayList<>();

        Reader(String topic) {
            client = TallyClient.connect(exchange.folder().issue(0, "billing"), ClientOptions.DEFAULT);
            subscriber = client.joinGroup("desk", topic, Start.end());
        }

        void pollAndSave() {
            List<Message> messages = subscriber.poll(Duration.ofMillis(10));
            got.addAll(messages);
            subscriber.save(messages.stream().map(Message::positionAfter).toList());
        }

        void awaitSaves() {
            subscriber.save(List.of(got.getLast().positionAfter())).join();
        }

        int partitionCount() {
            return subscriber.partitions().size();
        }

        @Override
        public void close() {
            subscriber.close();
            client.close();
        }
    }

    @BeforeAll
    void start(@TempDir Path folder) {
        exchange = LocalExchange.start(folder.resolve("exchange"), 4, NodeInThisJvm::new);
        owner = TallyClient.connect(exchange.folder().issue(0, "sales"), ClientOptions.DEFAULT);
        publisher = owner.newPublisher(PublisherOptions.DEFAULT);
    }

    @AfterAll
    void stop() {
        owner.close();
        exchange.close();
    }

    @Test
    void whileSubscribersJoinAndLeaveEachMessageIsReadOnce() {
        owner.createTopic("orders", PARTITIONS).join();
        var sent = new ArrayList<String>();
        Runnable publish = () -> publish("orders", sent);
        try (var first = new Reader("orders");
                var second = new Reader("orders")) {
            first.subscriber.whenStarted().join();
            pollUntil(() -> first.partitionCount() == 3 && second.partitionCount() == 3, publish, first, second);
            try (var third = new Reader("orders")) {
                pollUntil(() -> third.partitionCount() == 2 && third.got.size() > 20, publish, first, second, third);
                first.close();
                pollUntil(() -> second.partitionCount() == 3 && third.partitionCount() == 3, publish, second, third);
                pollUntil(() -> textsOf(first, second, third).containsAll(sent), () -> {}, second, third);

                assertThat(textsOf(first, second, third)).containsExactlyInAnyOrderElementsOf(sent);
            }
        }
    }

    @Test
    void oneThatHasLostItsRightForAWhileReadsOnFromWhereItWas() {
        owner.createTopic("tariffs", 1).join();
        var sent = new ArrayList<String>();
        var failures = new HashSet<Failure>();
        try (var reader = new Reader("tariffs")) {
            Runnable poll = () -> {
                try {
                    reader.pollAndSave();
                } catch (ClientException e) {
                    failures.add(e.failure());
                }
            };
            reader.subscriber.whenStarted().join();
            pollUntil(() -> !reader.got.isEmpty(), () -> publish("tariffs", sent), reader);
            setReaders("tariffs", AppSet.NOBODY);
            while (failures.isEmpty()) {
                publish("tariffs", sent);
                poll.run();
            }

            setReaders("tariffs", AppSet.of(exchange.roster().memberName(0)));
            publish("tariffs", sent);

            pollUntil(() -> reader.got.size() >= sent.size(), poll);
            assertThat(textsOf(reader)).containsExactlyElementsOf(sent);
            assertThat(failures).containsExactly(Failure.FORBIDDEN);
        }
    }

    private void setReaders(String topic, AppSet readers) {
        Decision decision = owner.governance()
                .propose(exchange.folder().authority(0), "", new SetAccess(topic, Right.READ, readers))
                .join();
        for (int member = 1; decision.state() == Decision.State.OPEN; member++) {
            decision = owner.governance()
                    .vote(exchange.folder().authority(member), decision.motion().digest(), true)
                    .join();
        }
    }

    @Test
    void oneThatIsCutOffLosesItsPartitionsAndCannotUndoItsSuccessorsSaves() {
        owner.createTopic("invoices", 1).join();
        var sent = new ArrayList<String>();
        try (var cutOff = new Reader("invoices")) {
            pollUntil(() -> cutOff.partitionCount() == 1, () -> {}, cutOff);
            publish("invoices", sent);
            Message unsaved = cutOff.subscriber.poll(Duration.ofSeconds(60)).getFirst();
            publish("invoices", sent);
            cutOff.client.disconnect();
            CompletableFuture<Void> lateSave = cutOff.subscriber.save(List.of(unsaved.positionAfter()));

            try (var successor = new Reader("invoices")) {
                assertThat(successor.subscriber.isHeldUp().join()).isTrue();
                pollUntil(() -> successor.got.size() == 2, () -> {}, successor);
                successor
                        .subscriber
                        .save(List.of(successor.got.getLast().positionAfter()))
                        .join();
                assertThat(textsOf(successor)).isEqualTo(sent);
                assertThat(cutOff.subscriber.poll(Duration.ZERO)).isEmpty();

                cutOff.client.reconnect();
                assertThatThrownBy(lateSave::join).hasMessageContaining("given its partitions to others");
                assertThat(cutOff.subscriber.poll(Duration.ZERO)).isEmpty();
                assertThat(successor.client.savedPositions("desk").load().join().byPartition())
                        .containsEntry(
                                unsaved.topicPartition(),
                                Bookmarks.Bookmark.at(successor.got.getLast().positionAfter(), ""));
            }

            publish("invoices", sent);
            pollUntil(() -> !cutOff.got.isEmpty(), () -> {}, cutOff);
            assertThat(textsOf(cutOff)).containsExactly(sent.getLast());
        }
    }

    @Test
    void aSaveOfWhatWasReadBeforeThePartitionWasLostAndRegainedFails() {
        owner.createTopic("slow", 1).join();
        var sent = new ArrayList<String>();
        try (var slow = new Reader("slow")) {
            pollUntil(() -> slow.partitionCount() == 1, () -> {}, slow);
            publish("slow", sent);
            Message early = slow.subscriber.poll(Duration.ofSeconds(60)).getFirst();
            slow.client.disconnect();
            publish("slow", sent);
            try (var successor = new Reader("slow")) {
                pollUntil(() -> successor.got.size() == 2, () -> {}, successor);
                successor.awaitSaves();
            }
            publish("slow", sent);
            slow.client.reconnect();
            pollUntil(() -> !slow.got.isEmpty(), () -> {}, slow);

            assertThatThrownBy(slow.subscriber.save(List.of(early.positionAfter()))::join)
                    .hasMessageContaining("nothing was saved");
        }
    }

    @Test
    void theLargestGroupMissesNothingWhileItsTopicGrowsAndItsNodeIsDown() {
        owner.createTopic("growing", 8).join();
        var sent = new ArrayList<String>();
        Runnable publish = () -> publish("growing", sent);
        Reader[] all = Stream.generate(() -> new Reader("growing")).limit(16).toArray(Reader[]::new);
        try {
            all[0].subscriber.whenStarted().join();
            pollUntil(() -> !textsOf(all).isEmpty(), publish, all);
            exchange.node(0).kill();
            owner.growTopic("growing", all.length).join();

            pollUntil(
                    () -> Stream.of(all).allMatch(reader -> reader.partitionCount() == 1 && !reader.got.isEmpty()),
                    publish,
                    all);
            pollUntil(() -> textsOf(all).containsAll(sent), () -> {}, all);

            try (var oneTooMany = new Reader("growing")) {
                assertThatThrownBy(() -> oneTooMany.subscriber.poll(Duration.ofSeconds(60)))
                        .hasMessageContaining("16 subscribers");
            }
        } finally {
            Stream.of(all).forEach(reader -> reader.client.close());
            exchange.node(0).start();
            exchange.awaitCurrent(0);
        }
    }

    @Test
    void aTopicThatDoesNotExistIsReported() {
        try (var reader = new Reader("nowhere")) {
            assertThatThrownBy(() -> reader.subscriber.poll(Duration.ofSeconds(60)))
                    .isInstanceOfSatisfying(
                            ClientException.class,
                            error -> assertThat(error.failure()).isEqualTo(Failure.NO_SUCH_TOPIC));
        }
    }

    @Test
    void anyAppOfAMemberSeesTheLagOfItsOtherAppsGroups() {
        var partition = new TopicPartition("refunds", 0);
        try (TallyClient app = TallyClient.connect(exchange.folder().issue(1, "refunder"), ClientOptions.DEFAULT);
                TallyClient operator =
                        TallyClient.connect(exchange.folder().issue(1, "operator"), ClientOptions.DEFAULT);
                PositionStore commits =
                        PositionStore.ofKafkaGroups(ClientForPositions.of(app), GroupTable.indexOf("kafka"))) {
            assertThat(operator.lags(Duration.ofHours(1))).isEmpty();
            app.createTopic("refunds", 1).join();
            try (Publisher refunds = app.newPublisher(PublisherOptions.DEFAULT)) {
                IntStream.range(0, 5).forEach(i -> refunds.send(OutgoingMessage.ofText("refunds", "refund " + i)));
            }
            app.savedPositions("native")
                    .save(Map.of(partition, new Bookmarks.Bookmark(4, null, "")))
                    .join();
            commits.takeOver(stored -> new GroupPositions("kafka", stored.table(), stored.table())
                            .afterCommit(Map.of(partition, Optional.of(new Bookmarks.Bookmark(2, null, ""))), 0)
                            .orElseThrow())
                    .join();

            assertThat(operator.lags(Duration.ofHours(1)))
                    .containsExactly(
                            new GroupLag("refunder", "kafka", partition, 2, OptionalLong.of(5)),
                            new GroupLag("refunder", "native", partition, 4, OptionalLong.of(5)));
        }
    }

    private void publish(String topic, List<String> sent) {
        sent.add(topic + " " + sent.size());
        publisher.send(OutgoingMessage.ofText(topic, sent.getLast())).join();
    }

    private static void pollUntil(BooleanSupplier isDone, Runnable meanwhile, Reader... readers) {
        while (!isDone.getAsBoolean()) {
            assertThat(Thread.currentThread().isInterrupted()).as("timed out").isFalse();
            meanwhile.run();
            for (Reader reader : readers) {
                reader.pollAndSave();
                assertThat(Stream.of(readers).flatMap(each -> each.subscriber.partitions().stream()))
                        .doesNotHaveDuplicates();
            }
        }
    }

    private static List<String> textsOf(Reader... readers) {
        return Stream.of(readers)
                .flatMap(reader -> reader.got.stream())
                .map(Message::text)
                .toList();
    }

    /** The register is as sixteen killed subscribers leave it. */
    @Test
    void aGroupThatIsFullOfDeadSubscribersTakesANewOne() {
        owner.createTopic("deserted", 1).join();
        var entries = new ByteWriter().u8(1).u32(1).u32(16);
        for (int dead = 1; dead <= 16; dead++) {
            entries.i64(dead).i64(1).bytes(dead == 1 ? new byte[] {1} : new byte[0]);
        }
        try (var client = TallyClient.connect(exchange.folder().issue(0, "billing"), ClientOptions.DEFAULT)) {
            Message beat;
            try (var killed = new Reader("deserted");
                    var registers = client.newSubscriber()) {
                pollUntil(() -> killed.partitionCount() == 1, () -> {}, killed);
                registers.subscribe(Register.briefTopicOf(client.roster().memberName(0)), Start.earliest());
                beat = Stream.generate(() -> registers.poll(Duration.ofSeconds(1)))
                        .flatMap(List::stream)
                        .filter(write -> Arrays.equals(
                                write.key(), "subscribers/deserted/desk".getBytes(StandardCharsets.UTF_8)))
                        .findFirst()
                        .orElseThrow();
            }
            client.newPublisher(PublisherOptions.DEFAULT.withId(beat.publisher().instance(), PublisherId.APP_WIDE))
                    .send(OutgoingMessage.of(beat.topic(), entries.toArray())
                            .withKey(Objects.requireNonNull(beat.key()))
                            .withPartition(beat.partition()))
                    .join();
        }

        try (var newcomer = new Reader("deserted")) {
            pollUntil(() -> newcomer.partitionCount() == 1, () -> {}, newcomer);

            assertThat(newcomer.subscriber.partitions()).containsExactly(new TopicPartition("deserted", 0));
        }
    }

    @Test
    void aLoneReaderIsRefusedWhileASharedGroupOfItsNameReads() {
        Topic topic = owner.createTopic("doubled", 1).join().topic();
        try (var share = new Reader("doubled");
                var lone = share.client.newSubscriber();
                var saved = share.client.savedPositions("desk")) {
            pollUntil(() -> share.partitionCount() == 1, () -> {}, share);

            assertThatThrownBy(saved.resume(lone, topic, Start.end())::join).hasMessageContaining(ONE_KIND);

            publish("doubled", new ArrayList<>());
            pollUntil(() -> !share.got.isEmpty(), () -> {}, share);
            share.awaitSaves();
            assertThat(lone.poll(Duration.ofSeconds(1))).isEmpty();
        }
    }

    @Test
    void aSharedGroupIsRefusedWhileALoneReaderOfItsNameReads() {
        Topic topic = owner.createTopic("taken", 1).join().topic();
        var published = new ArrayList<String>();
        try (var client = connectWithRegisters();
                var lone = client.newSubscriber();
                var saved = client.savedPositions("desk")) {
            saved.resume(lone, topic, Start.end()).join();
            publish("taken", published);

            try (var share = new Reader("taken")) {
                assertThatThrownBy(() -> share.subscriber.poll(Duration.ofSeconds(60)))
                        .hasMessageContaining(ONE_KIND);
            }

            saved.save(List.of(lone.poll(Duration.ofSeconds(60)).getLast().positionAfter()))
                    .join();
        }
        publish("taken", published);
        try (var next = new Reader("taken")) {
            assertThat(next.subscriber.poll(Duration.ofSeconds(60)))
                    .map(Message::text)
                    .containsExactly(published.getLast());
        }
    }

    /** A waiting consumer would get in at any moment in which the register shows no lease. */
    @Test
    void aLoneReaderKeepsItsLeaseWhileItResumesAgain() {
        assertThatTheLeaseIsKept(
                "resumed",
                (saved, lone, topic) -> saved.resume(lone, topic, Start.end()).join());
    }

    @Test
    void alsoIfThatFails() {
        assertThatTheLeaseIsKept("mistaken", (saved, _, topic) -> {
            var closed = owner.newSubscriber();
            closed.close();
            assertThatThrownBy(saved.resume(closed, topic, Start.end())::join)
                    .hasCauseInstanceOf(ClientException.class);
        });
    }

    private interface Resuming {
        void again(SavedPositions saved, Subscriber lone, Topic topic);
    }

    private void assertThatTheLeaseIsKept(String name, Resuming resuming) {
        Topic topic = owner.createTopic(name, 1).join().topic();
        try (var client = connectWithRegisters();
                var lone = client.newSubscriber();
                var saved = client.savedPositions("desk");
                var gateways = new KafkaLease(ClientForPositions.of(client))) {
            saved.resume(lone, topic, Start.end()).join();
            while (gateways.nativeLeaseOn("desk", name).join().isEmpty()) {
                lone.poll(Duration.ofMillis(100));
            }

            var again = CompletableFuture.runAsync(
                    () -> IntStream.range(0, 10).forEach(_ -> resuming.again(saved, lone, topic)));
            do {
                assertThat(gateways.nativeLeaseOn("desk", name).join()).isPresent();
            } while (!again.isDone());
            again.join();
        }
    }

    /** A client that is closed first gives nothing back. */
    @Test
    void eachKindFollowsOneOfTheOtherThatHasDied() {
        Topic topic = owner.createTopic("inherited", 1).join().topic();
        var dead = new Reader("inherited");
        pollUntil(() -> dead.partitionCount() == 1, () -> {}, dead);
        dead.client.close();
        publish("inherited", new ArrayList<>());

        try (var client = connectWithRegisters()) {
            var lone = client.newSubscriber();
            client.savedPositions("desk").resume(lone, topic, Start.end()).join();
            assertThat(lone.poll(Duration.ofSeconds(60))).hasSize(1);
        }

        try (var share = new Reader("inherited")) {
            assertThat(share.subscriber.poll(Duration.ofSeconds(90))).hasSize(1);
        }
    }

    /** Its lease lapses while it reads nothing, as it would while it was cut off. */
    @Test
    void aLoneReaderThatComesBackBesideASharedGroupIsStopped() {
        Topic topic = owner.createTopic("lapsed", 1).join().topic();
        var partition = new TopicPartition("lapsed", 0);
        try (var client = connectWithRegisters();
                var lone = client.newSubscriber();
                var saved = client.savedPositions("desk")) {
            saved.resume(lone, topic, Start.end()).join();
            lone.unsubscribe(partition);
            try (var share = new Reader("lapsed")) {
                publish("lapsed", new ArrayList<>());
                assertThat(share.subscriber.poll(Duration.ofSeconds(90))).hasSize(1);

                lone.seek(partition, Start.offset(1)).join();

                assertThatThrownBy(() -> lone.poll(Duration.ofSeconds(60))).hasMessageContaining(ONE_KIND);
                assertThat(lone.isHeldUp().join()).isTrue();
                publish("lapsed", new ArrayList<>());
                assertThat(share.subscriber.poll(Duration.ofSeconds(60))).hasSize(1);
                assertThat(lone.poll(Duration.ofSeconds(1))).isEmpty();
            }
        }
    }

    /** A reader that has never resumed has no lease, so only the fence of the saves is left. */
    @Test
    void aLoneReaderAndASharedGroupOfOneNameDoNotBothGoOn() {
        owner.createTopic("contested", 1).join();
        try (var share = new Reader("contested");
                var lone = share.client.newSubscriber();
                var saved = share.client.savedPositions("desk")) {
            pollUntil(() -> share.partitionCount() == 1, () -> {}, share);
            lone.subscribe("contested", Start.end()).join();
            publish("contested", new ArrayList<>());
            saved.save(List.of(lone.poll(Duration.ofSeconds(60)).getLast().positionAfter()))
                    .join();
            Message again = share.subscriber.poll(Duration.ofSeconds(60)).getLast();

            assertThatThrownBy(share.subscriber.save(List.of(again.positionAfter()))::join)
                    .hasMessageContaining(ONE_KIND);
            assertThatThrownBy(share::pollAndSave).hasMessageContaining(ONE_KIND);
        }
    }

    /** A lone reader would not wait long for their topic to be created. */
    private TallyClient connectWithRegisters() {
        var client = TallyClient.connect(exchange.folder().issue(0, "billing"), ClientOptions.DEFAULT);
        client.briefRegister("any").group().join();
        return client;
    }
}
