package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.tallystick.client.SavedPositions;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.engine.route.Network.Connection;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.GroupTable;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.wire.ToNode;

/** Native readers save, and Kafka's clients commit under the same name. */
@SuppressWarnings("NullAway.Init")
class CommitsBesideSavesTest extends GatewayStory {
    private static final String GROUP = "billing";
    private static final String KAFKAS = "invoices";
    private static final int KAFKAS_PARTITIONS = 140;
    private static final TopicPartition READERS = new TopicPartition(TOPIC, 0);

    private final List<Runnable> heldUp = new ArrayList<>();
    private int queriesLeft = Integer.MAX_VALUE;
    private SimulatedGateway gateway;
    private SimulatedGateway process;
    private TallyClient peer;
    private TallyClient client;

    private void start() {
        gateway = startGateway(0);
        process = startGateway(1);
        createTopic(gateway, 1, Duration.ofDays(1));
        assertThat(create(gateway, KAFKAS, KAFKAS_PARTITIONS, Map.of())).isEqualTo(Errors.NONE);
        List.of("first", "second", "third").forEach(value -> produce(gateway, plainBatch(value)));
        peer = in(gateway, () -> CompletableFuture.completedFuture(gateway.connect(gateway.profile())));
        client = in(
                process, () -> CompletableFuture.completedFuture(process.connect(process.profile(), this::holdingUp)));
    }

    @Test
    void aReaderThatIsHeldUpAtAnyQuestionOfItsResumeGoesOnFromTheLastSaveOrTheReset() {
        start();
        Topic topic = in(process, () -> client.topic(TOPIC));
        holdUpAtEachQuestion(positions -> {
            var first = new CompletableFuture<Long>();
            Subscriber subscriber = client.newSubscriber(message -> first.complete(message.offset()));
            return positions
                    .resume(subscriber, topic, Start.earliest())
                    .thenCompose(_ -> first)
                    .whenComplete((_, _) -> subscriber.close());
        });
    }

    @Test
    void soDoesALoad() {
        start();
        holdUpAtEachQuestion(positions -> positions
                .load()
                .thenApply(found ->
                        Objects.requireNonNull(found.byPartition().get(READERS)).nextOffset()));
    }

    /** At first the gateway's table has a copy of the position 0, and the reader's own has 1. A reset to 2 crosses the call. */
    private void holdUpAtEachQuestion(Function<SavedPositions, CompletableFuture<Long>> call) {
        boolean wasUnderWay = true;
        for (int questions = 0; wasUnderWay; questions++) {
            save(READERS, 0);
            assertThat(errorOf(commit(GROUP, 1, ""))).isEqualTo(Errors.NONE);
            save(READERS, 1);
            SavedPositions positions = positionsIn(process, client);
            queriesLeft = questions * exchange.machines().size();
            CompletableFuture<Long> offset = begin(process, () -> call.apply(positions));
            exchange.runUntil(() -> offset.isDone() || !heldUp.isEmpty());
            wasUnderWay = !offset.isDone();
            pass(Duration.ofMillis(50));

            assertThat(errorOf(commit(GROUP, 1, ""))).isEqualTo(Errors.NONE);
            var reset = new OffsetCommitRequestPartition().setCommittedOffset(2);
            assertThat(errorOf(commit(GROUP, TOPIC, List.of(reset)))).isEqualTo(Errors.NONE);
            save(new TopicPartition("refunds", 0), 0);
            queriesLeft = Integer.MAX_VALUE;
            heldUp.forEach(Runnable::run);
            heldUp.clear();

            assertThat(in(process, () -> offset))
                    .as("after %d questions", questions)
                    .isIn(1L, 2L);
            process.clientThread.runNow(positions::close);
            pass(Duration.ofMillis(200));
        }
    }

    private Connection holdingUp(Connection connection) {
        return new Connection() {
            @Override
            public void send(ToNode message) {
                if (!heldUp.isEmpty() || (message instanceof ToNode.SequenceQuery && queriesLeft-- == 0)) {
                    heldUp.add(() -> connection.send(message));
                } else {
                    connection.send(message);
                }
            }

            @Override
            public void close() {
                connection.close();
            }
        };
    }

    @Test
    void aCommitThatIsRefusedForAFullTableChangesNothing() {
        start();
        save(READERS, 1);
        assertThat(errorOf(commitMostOfATable(neighbor()))).isEqualTo(Errors.NONE);

        assertThat(errorOf(commitMostOfATable(GROUP))).isEqualTo(Errors.INVALID_COMMIT_OFFSET_SIZE);

        assertThat(in(process, positionsIn(process, client)::load).byPartition().size())
                .isOne();
    }

    @Test
    void aCommitFencesNoReaderIfAnEarlierOneIsTakingTheLastRoom() {
        start();
        save(READERS, 1);
        assertThat(errorOf(commit(neighbor(), 1, ""))).isEqualTo(Errors.NONE);

        Runnable mend = exchange.network().block((_, _, _) -> true);
        CompletableFuture<ApiMessage> earlier = commitMostOfATable(neighbor());
        pass(Duration.ofMillis(100));
        CompletableFuture<ApiMessage> later = commitMostOfATable(GROUP);
        pass(Duration.ofMillis(100));
        mend.run();

        assertThat(errorOf(earlier)).isEqualTo(Errors.NONE);
        assertThat(errorOf(later)).isEqualTo(Errors.INVALID_COMMIT_OFFSET_SIZE);
        assertThat(in(process, positionsIn(process, client)::load).byPartition())
                .containsOnlyKeys(READERS);
    }

    @Test
    void aLaterCommitCannotTakeTheRoomOfOneThatIsFencingAReader() {
        start();
        save(READERS, 1);
        assertThat(errorOf(commit(neighbor(), 1, ""))).isEqualTo(Errors.NONE);

        Runnable mend = exchange.network().block((_, _, _) -> true);
        CompletableFuture<ApiMessage> earlier = commitMostOfATable(GROUP);
        pass(Duration.ofMillis(100));
        CompletableFuture<ApiMessage> later = commitMostOfATable(neighbor());
        pass(Duration.ofMillis(100));
        mend.run();

        assertThat(errorOf(earlier)).isEqualTo(Errors.NONE);
        assertThat(errorOf(later)).isEqualTo(Errors.INVALID_COMMIT_OFFSET_SIZE);
        assertThat(in(process, positionsIn(process, client)::load).byPartition())
                .hasSize(KAFKAS_PARTITIONS + 1);
    }

    private static String neighbor() {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "group-" + number)
                .filter(name -> GroupTable.indexOf(name) == GroupTable.indexOf(GROUP))
                .findFirst()
                .orElseThrow();
    }

    private CompletableFuture<ApiMessage> commitMostOfATable(String group) {
        return commit(group, KAFKAS_PARTITIONS, "x".repeat(Bookmarks.MAX_NOTE_BYTES));
    }

    private SavedPositions positionsIn(SimulatedGateway host, TallyClient its) {
        return in(host, () -> CompletableFuture.completedFuture(its.savedPositions(GROUP)));
    }

    private void save(TopicPartition partition, long offset) {
        SavedPositions positions = positionsIn(gateway, peer);
        in(
                gateway,
                () -> positions
                        .save(Map.of(partition, new Bookmark(offset, null, "")))
                        .thenRun(positions::close));
    }

    private CompletableFuture<ApiMessage> commit(String group, int partitions, String note) {
        return commit(
                group,
                KAFKAS,
                IntStream.range(0, partitions)
                        .mapToObj(index -> new OffsetCommitRequestPartition()
                                .setPartitionIndex(index)
                                .setCommittedMetadata(note))
                        .toList());
    }

    private CompletableFuture<ApiMessage> commit(
            String group, String topic, List<OffsetCommitRequestPartition> partitions) {
        var offsets = new OffsetCommitRequestTopic().setName(topic).setPartitions(partitions);
        return ask(gateway, new OffsetCommitRequestData().setGroupId(group).setTopics(List.of(offsets)), 8);
    }

    private Errors errorOf(CompletableFuture<ApiMessage> commit) {
        OffsetCommitResponseData answer = await(commit);
        return Errors.forCode(answer.topics().getFirst().partitions().getFirst().errorCode());
    }
}
