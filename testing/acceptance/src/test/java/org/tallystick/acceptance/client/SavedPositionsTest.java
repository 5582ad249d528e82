package org.tallystick.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.ClientForPositions;
import org.tallystick.client.Register;
import org.tallystick.client.SavedPositions;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PositionWarning;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.GroupPositions;
import org.tallystick.client.positions.GroupTable;
import org.tallystick.client.positions.PositionStore;
import org.tallystick.config.ClientProfile;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.node.local.LocalExchange;

/** Four honest members, and no fault at all. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
@Tag("quick")
class SavedPositionsTest {
    private static final TopicPartition FIRST = new TopicPartition("releases", 0);
    private static final TopicPartition SECOND = new TopicPartition("releases", 1);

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

    private static CompletableFuture<Void> save(SavedPositions saved, TopicPartition partition, long offset) {
        return saved.save(Map.of(partition, new Bookmark(offset, null, "")));
    }

    private static boolean succeeds(CompletableFuture<?> future) {
        return future.handle((done, error) -> error == null).join();
    }

    /** The processes take turns: the second has ended before the first saves again. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSaveAfterAFencedOneKeepsWhatTheOtherProcessSaved(boolean startsAfresh) {
        String name = "fenced-" + startsAfresh;
        try (TallyClient first = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            SavedPositions saved = first.savedPositions(name);
            save(saved, FIRST, 1).join();
            try (TallyClient second = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
                save(second.savedPositions(name), SECOND, 500).join();
            }

            assertThat(succeeds(save(saved, FIRST, 2))).as("it is fenced").isFalse();
            succeeds(save(startsAfresh ? first.savedPositions(name) : saved, FIRST, 3));

            assertThat(first.savedPositions(name).load().join().byPartition())
                    .containsEntry(SECOND, new Bookmark(500, null, ""));
        }
    }

    /** The write that has taken its number is then not the latest, so the members must search for it. */
    @Test
    void aSaveIsFencedAfterTheAppsNewKeysHaveSavedTwice() {
        try (TallyClient former = TallyClient.connect(profile, ClientOptions.DEFAULT);
                TallyClient rekeyed =
                        TallyClient.connect(exchange.folder().issue(0, "billing"), ClientOptions.DEFAULT)) {
            SavedPositions saved = former.savedPositions("rekeyed");
            save(saved, FIRST, 1).join();
            SavedPositions successor = rekeyed.savedPositions("rekeyed");
            save(successor, FIRST, 2).join();
            save(successor, FIRST, 3).join();

            assertThat(save(saved, FIRST, 2))
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableOfType(ExecutionException.class)
                    .withMessageContaining("Another process has taken over");
        }
    }

    @Test
    void soDoesASaveAfterClosing() {
        try (TallyClient client = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            SavedPositions saved = client.savedPositions("closed");
            save(saved, FIRST, 1).join();
            saved.close();
            save(client.savedPositions("closed"), SECOND, 500).join();

            save(saved, FIRST, 2).join();

            assertThat(saved.load().join().byPartition()).containsEntry(SECOND, new Bookmark(500, null, ""));
        }
    }

    /** The handler gets messages as soon as the start is fixed, and saves them while {@code resume} is still saving that start. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theStartThatResumeSavesDoesNotUndoASave(boolean isFromEarliest) {
        String name = "resumed-" + isFromEarliest;
        var partition = new TopicPartition(name, 0);
        try (TallyClient client = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            Topic topic = client.createTopic(name, 1).join().topic();
            client.newPublisher(PublisherOptions.DEFAULT)
                    .send(OutgoingMessage.ofText(name, "pay 4711"))
                    .join();
            SavedPositions saved = client.savedPositions(name);
            var handled = new CompletableFuture<CompletableFuture<Void>>();
            Subscriber subscriber =
                    client.newSubscriber(message -> handled.complete(saved.save(List.of(message.positionAfter()))));

            saved.resume(subscriber, topic, isFromEarliest ? Start.earliest() : Start.offset(0))
                    .join();
            handled.join().join();

            assertThat(saved.load().join().byPartition())
                    .hasEntrySatisfying(
                            partition,
                            bookmark -> assertThat(bookmark.nextOffset()).isOne());
        }
    }

    /** A handler may not block, so it saves after each message without waiting. It begins with a backlog. */
    @ParameterizedTest
    @ValueSource(ints = {100, 5_000})
    void savesThatPileUpBehindTheFirstAreAllConfirmed(int count) {
        String name = "piled-" + count;
        try (TallyClient client = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            SavedPositions saved = client.savedPositions(name);
            client.disconnect();
            var saves = new ArrayList<CompletableFuture<Void>>();
            for (int offset = 1; offset <= count; offset++) {
                saves.add(save(saved, FIRST, offset));
            }
            client.reconnect();
            saves.add(save(saved, FIRST, count + 1));

            CompletableFuture.allOf(saves.toArray(CompletableFuture<?>[]::new))
                    .completeOnTimeout(null, 30, TimeUnit.SECONDS)
                    .exceptionally(error -> null)
                    .join();

            assertThat(saves.stream().filter(save -> !save.isDone()).count())
                    .as("saves that neither succeed nor fail")
                    .isZero();
            assertThat(saves.stream()
                            .filter(CompletableFuture::isCompletedExceptionally)
                            .map(save -> String.valueOf(save.exceptionNow()))
                            .distinct())
                    .isEmpty();
            assertThat(client.savedPositions(name).load().join().byPartition())
                    .containsEntry(FIRST, new Bookmark(count + 1, null, ""));
        }
    }

    /** A bare offset pins no history, so after a loss the reader would skip the messages that have taken earlier offsets. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theOldestMessageIsNotSavedAsABareOffset(boolean isLandmark) {
        String name = "oldest-" + isLandmark;
        try (TallyClient client = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            Topic topic = client.createTopic(name, 1).join().topic();
            var partition = new TopicPartition(name, 0);
            Start oldest = isLandmark ? Start.earliest() : Start.time(0);

            client.savedPositions(name)
                    .resume(client.newSubscriber(), topic, oldest)
                    .join();

            assertThat(client.savedPositions(name).load().join().byPartition())
                    .hasEntrySatisfying(
                            partition,
                            bookmark -> assertThat(bookmark.startIn(partition)).isNotInstanceOf(Start.Offset.class));
        }
    }

    /** The end of the log will not do for it, since messages from before that time may follow. */
    @Test
    void aStartAtATimeThatIsYetToComeHoldsAfterARestart() {
        try (TallyClient client = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            Topic topic = client.createTopic("later", 1).join().topic();
            Start inAnHour = Start.time(System.currentTimeMillis() + TimeUnit.HOURS.toMillis(1));
            var partition = new TopicPartition("later", 0);

            client.savedPositions("later")
                    .resume(client.newSubscriber(), topic, inAnHour)
                    .join();

            assertThat(client.savedPositions("later").load().join().byPartition())
                    .hasEntrySatisfying(
                            partition,
                            bookmark -> assertThat(bookmark.startIn(partition)).isEqualTo(inAnHour));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aKafkaCommitFencesAReaderThatHasResumedAndHasYetToSave(boolean commitsMeanwhile) {
        String name = "running-" + commitsMeanwhile;
        var partition = new TopicPartition(name, 0);
        try (TallyClient client = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            Topic topic = client.createTopic(name, 1).join().topic();
            commitAsAGateway(client, name, partition, 5);
            SavedPositions saved = client.savedPositions(name);
            saved.resume(client.newSubscriber(), topic, Start.earliest()).join();
            if (commitsMeanwhile) {
                commitAsAGateway(client, name, partition, 25);
            }

            assertThat(succeeds(save(saved, partition, 6))).isEqualTo(!commitsMeanwhile);
            assertThat(saved.load().join().byPartition())
                    .containsEntry(partition, new Bookmark(commitsMeanwhile ? 25 : 6, null, ""));
        }
    }

    @Test
    void alsoIfItResumesAnotherTopicAfterTheCommit() {
        var partition = new TopicPartition("one", 0);
        try (TallyClient client = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            Topic one = client.createTopic("one", 1).join().topic();
            Topic other = client.createTopic("other", 1).join().topic();
            commitAsAGateway(client, "two-topics", partition, 5);
            commitAsAGateway(client, "two-topics", new TopicPartition("other", 0), 5);
            SavedPositions saved = client.savedPositions("two-topics");
            saved.resume(client.newSubscriber(), one, Start.earliest()).join();
            commitAsAGateway(client, "two-topics", partition, 25);
            saved.resume(client.newSubscriber(), other, Start.earliest()).join();

            assertThat(succeeds(save(saved, partition, 6))).isFalse();
        }
    }

    @Test
    void andIfTheCommitClearsEveryPartition() {
        var partition = new TopicPartition("cleared", 0);
        try (TallyClient client = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            Topic topic = client.createTopic("cleared", 1).join().topic();
            commitAsAGateway(client, "cleared", partition, 5);
            SavedPositions saved = client.savedPositions("cleared");
            saved.resume(client.newSubscriber(), topic, Start.earliest()).join();
            commitAsAGateway(client, "cleared", before -> Bookmarks.NONE);

            assertThat(succeeds(save(saved, partition, 6))).isFalse();
        }
    }

    private static void commitAsAGateway(TallyClient client, String group, TopicPartition partition, long offset) {
        commitAsAGateway(client, group, before -> before.with(Map.of(partition, new Bookmark(offset, null, ""))));
    }

    private static void commitAsAGateway(TallyClient client, String group, UnaryOperator<Bookmarks> change) {
        try (PositionStore store =
                PositionStore.ofKafkaGroups(ClientForPositions.of(client), GroupTable.indexOf(group))) {
            GroupTable saved = PositionStore.ofReader(ClientForPositions.of(client), group)
                    .readPositions()
                    .join();
            store.takeOver(last -> {
                        var positions = new GroupPositions(group, last.table(), saved);
                        var changes = new HashMap<TopicPartition, Optional<Bookmark>>();
                        positions
                                .bookmarks()
                                .byPartition()
                                .keySet()
                                .forEach(partition -> changes.put(partition, Optional.empty()));
                        change.apply(positions.bookmarks())
                                .byPartition()
                                .forEach((partition, at) -> changes.put(partition, Optional.of(at)));
                        return positions.afterCommit(changes, last.timeMillis()).orElseThrow();
                    })
                    .join();
        }
    }

    private static Topic topicWith(int messages, String name, TallyClient client) {
        Topic topic = client.createTopic(name, 1).join().topic();
        publish(messages, new TopicPartition(name, 0), client);
        return topic;
    }

    private static void publish(int messages, TopicPartition to, TallyClient client) {
        try (var publisher = client.newPublisher(PublisherOptions.DEFAULT)) {
            for (int number = 0; number < messages; number++) {
                publisher
                        .send(OutgoingMessage.ofText(to.topic(), "pay " + number)
                                .withPartition(to.partition()))
                        .join();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ofTwoReadersThatHaveOnlyResumedTheLaterOnePrevails(boolean laterSavesFirst) {
        var partition = new TopicPartition("replaced-" + laterSavesFirst, 0);
        try (TallyClient client = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            Topic topic = topicWith(0, partition.topic(), client);
            save(client.savedPositions(topic.name()), partition, 0).join();
            SavedPositions earlier = client.savedPositions(topic.name());
            SavedPositions later = client.savedPositions(topic.name());
            earlier.resume(client.newSubscriber(), topic, Start.earliest()).join();
            later.resume(client.newSubscriber(), topic, Start.earliest()).join();
            if (laterSavesFirst) {
                save(later, partition, 400).join();
                assertThat(succeeds(save(earlier, partition, 99))).isFalse();
            }

            assertThat(succeeds(save(earlier, partition, 100))).isFalse();
            assertThat(succeeds(save(later, partition, 500))).isTrue();
        }
    }

    @Test
    void aReplacedReaderDoesNotTakeThePositionsBackByTryingAgain() {
        var first = new TopicPartition("rolling", 0);
        var added = new TopicPartition("rolling", 1);
        try (TallyClient client = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            SavedPositions earlier = client.savedPositions("rolling");
            SavedPositions later = client.savedPositions("rolling");
            earlier.resume(client.newSubscriber(), topicWith(0, "rolling", client), Start.earliest())
                    .join();
            later.resume(
                            client.newSubscriber(),
                            client.growTopic("rolling", 2).join().topic(),
                            Start.earliest())
                    .join();

            assertThat(List.of(first, first, added)).noneMatch(partition -> succeeds(save(earlier, partition, 100)));
            assertThat(succeeds(save(later, first, 500))).isTrue();
        }
    }

    @Test
    void aCommittedOffsetBeyondTheEndIsNotWaitedFor() {
        var partition = new TopicPartition("mirrored", 0);
        try (TallyClient client = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            Topic topic = topicWith(1, "mirrored", client);
            commitAsAGateway(client, "mirrored", partition, 2);
            var warnings = new CopyOnWriteArrayList<PositionWarning>();
            SavedPositions saved = client.savedPositions("mirrored", warnings::add);
            Subscriber subscriber = client.newSubscriber();

            assertThat(succeeds(saved.resume(subscriber, topic, Start.end()))).isFalse();
            saved.resume(subscriber, topic, Start.earliest()).join();

            assertThat(warnings).singleElement().asString().contains("beyond the end");
            assertThat(subscriber.poll(Duration.ofSeconds(60)))
                    .map(Message::text)
                    .containsExactly("pay 0");
        }
    }

    @Test
    void aSaveThatWasUnderWayAtCloseDoesNotUndoItsSuccessors() {
        try (TallyClient slow = TallyClient.connect(profile, ClientOptions.DEFAULT);
                TallyClient next = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            SavedPositions closed = slow.savedPositions("succeeded");
            slow.disconnect();
            CompletableFuture<Void> underWay = save(closed, FIRST, 10);
            CompletableFuture<Void> piledUp = save(closed, FIRST, 11);
            closed.close();
            SavedPositions successor = next.savedPositions("succeeded");
            save(successor, FIRST, 20).join();
            slow.reconnect();

            assertThat(List.of(succeeds(underWay), succeeds(piledUp))).containsOnly(false);
            assertThat(successor.load().join().byPartition()).containsEntry(FIRST, new Bookmark(20, null, ""));
        }
    }

    @Test
    void norDoesAReplacedProcessWriteItsRegisterByClosingIt() {
        try (TallyClient replaced = TallyClient.connect(profile, ClientOptions.DEFAULT);
                TallyClient next = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            Register its = replaced.register("count");
            its.takeOver().join();
            Register successor = next.register("count");
            successor.takeOver().join();
            successor.write(new byte[] {5}).join();
            topicWith(1, "cue", replaced);
            // On the client's thread, nothing of the write can happen before the register is closed.
            var late = new CompletableFuture<CompletableFuture<Void>>();
            replaced.newSubscriber(_ -> {
                        late.complete(its.write(new byte[] {1}));
                        its.close();
                    })
                    .subscribe("cue", Start.beginning());

            assertThat(succeeds(late.join())).isFalse();
            assertThat(successor.read().join().orElseThrow()).containsExactly(5);
        }
    }
}
