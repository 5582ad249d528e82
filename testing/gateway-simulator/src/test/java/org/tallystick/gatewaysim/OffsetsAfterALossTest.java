package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.tallystick.client.SavedPositions;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.StagedRecoveries.Backups;
import org.tallystick.simulator.world.World;

/** Kafka's offsets are never used twice. Consumers read at a standby, which runs through a loss, while the holder is replaced. */
@SuppressWarnings("NullAway.Init")
class OffsetsAfterALossTest extends GatewayStory {
    private static final long FIRST = 1L << 48;
    private static final long SECOND = 2L << 48;
    private static final String RECEIPTS = "__receipts." + TOPIC;

    private SimulatedGateway holder;
    private SimulatedGateway standby;

    private void start() {
        start(Duration.ofDays(1));
    }

    private void start(Duration retention) {
        holder = startGateway(0);
        standby = startGateway(1);
        createTopic(holder, 1, retention);
    }

    /** The log then has the offsets 0 to 9, of which the backups have five. */
    private Backups publishFiveAndFiveToLose() {
        publish("kept", 5);
        Backups backups = backUp();
        publish("lost", 5);
        return backups;
    }

    @Test
    void aConsumerThatReconnectsAfterALossGetsEveryNewRecord() {
        start();
        recoverFrom(publishFiveAndFiveToLose());
        List<Long> acknowledged = publish("new", 12);

        var consumer = new Consumer(TOPIC, 10);

        assertThat(consumer.read(12)).isEqualTo(values("new", 12));
        assertThat(consumer.offsets).isEqualTo(acknowledged).isEqualTo(offsets(FIRST + 5, 12));
    }

    @Test
    void soDoesOneThatStaysConnected() {
        start();
        Backups backups = publishFiveAndFiveToLose();
        var consumer = new Consumer(TOPIC, 0);
        assertThat(consumer.read(10)).endsWith("lost-4");

        recoverFrom(backups);
        publish("new", 12);

        assertThat(consumer.read(12)).isEqualTo(values("new", 12));
    }

    @Test
    void oneThatHasOnlyWaitedAtTheEndGetsNewRecordsThatDoNotReachItsOffset() {
        start();
        Backups backups = publishFiveAndFiveToLose();
        var consumer = new Consumer(TOPIC, 10);
        assertThat(consumer.fetch().highWatermark()).isEqualTo(10);

        recoverFrom(backups);
        publish("new", 2);

        assertThat(consumer.read(2)).isEqualTo(values("new", 2));
    }

    /** The gateway learns the log's end, but its subscriber, which asks next, gets no head by whose hash it would notice the loss. */
    @Test
    void soDoesOneWhoseSubscriberNoMemberHadAnswered() {
        start();
        Backups backups = publishFiveAndFiveToLose();
        var consumer = new Consumer(TOPIC, 10);
        int partition =
                exchange.context().checker().placedTopic(TOPIC).orElseThrow().partitionId(0);
        var answered = new AtomicInteger(exchange.machines().size());
        standby.loses = message -> message instanceof ToNode.HeadProofQuery question
                && question.partition() == partition
                && answered.getAndDecrement() <= 0;
        assertThat(consumer.fetch().highWatermark()).isEqualTo(10);

        recoverFrom(backups);
        assertThat(answered).hasNegativeValue();
        standby.loses = _ -> false;
        publish("new", 2);

        assertThat(consumer.read(2)).isEqualTo(values("new", 2));
    }

    @Test
    void aLostOffsetIsNotOutOfRangeWhileNothingNewIsPublished() {
        start();
        recoverFrom(publishFiveAndFiveToLose());
        var consumer = new Consumer(TOPIC, 10);

        PartitionData idle = consumer.fetch();

        assertThat(Errors.forCode(idle.errorCode())).isEqualTo(Errors.NONE);
        assertThat(idle.highWatermark()).isEqualTo(5);
        publish("new", 1);
        assertThat(consumer.read(1)).containsExactly("new-0");
    }

    @Test
    void anOffsetBeyondTheLastRecoverysLogIsOutOfRange() {
        start();
        recoverFrom(publishFiveAndFiveToLose());
        publish("new", 2);

        assertThat(LongStream.of(FIRST + 8, SECOND + 5, Long.MAX_VALUE))
                .map(offset ->
                        Errors.forCode(new Consumer(TOPIC, offset).fetch().errorCode()))
                .containsOnly(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void keptRecordsKeepTheirOffsetsThroughTwoRecoveries() {
        start();
        recoverFrom(publishFiveAndFiveToLose());
        publish("second", 3);
        Backups backups = backUp();
        publish("lost", 3);
        recoverFrom(backups);
        publish("third", 2);

        var consumer = new Consumer(TOPIC, 0);
        consumer.read(10);

        assertThat(consumer.offsets)
                .containsExactly(0L, 1L, 2L, 3L, 4L, FIRST + 5, FIRST + 6, FIRST + 7, SECOND + 8, SECOND + 9);
        assertThat(LongStream.of(3, 10, FIRST + 2, FIRST + 6, FIRST + 11, SECOND))
                .map(offset -> new Consumer(TOPIC, offset).read(1).getFirst())
                .containsExactly("kept-3", "second-0", "second-0", "second-1", "third-0", "third-0");
    }

    @Test
    void aSecondRecoveryMayLoseAllThatFollowedTheFirst() {
        start();
        recoverFrom(publishFiveAndFiveToLose());
        Backups backups = backUp();
        publish("lost", 3);
        recoverFrom(backups);
        publish("third", 5);

        assertThat(new Consumer(TOPIC, FIRST + 8).read(5)).isEqualTo(values("third", 5));
    }

    @Test
    void aConsumerIsStoppedAloudIfASecondRecoveryBringsBackRecordsBelowItsOffset() {
        start();
        Backups early = publishFiveAndFiveToLose();
        Backups late = backUp();
        recoverFrom(early);
        publish("undone", 7);
        recoverFrom(late);
        publish("third", 5);

        assertThat(log()).contains("lost-0").doesNotContain("undone-0");
        assertThat(Errors.forCode(new Consumer(TOPIC, FIRST + 12).fetch().errorCode()))
                .isEqualTo(Errors.CORRUPT_MESSAGE);
    }

    @Test
    void eachReceiptHasTheOffsetOfItsMessage() {
        start();
        recoverFrom(publishFiveAndFiveToLose());
        publish("new", 7);
        var messages = new Consumer(TOPIC, 3);
        var receipts = new Consumer(RECEIPTS, 3);
        var fromALostOffset = new Consumer(RECEIPTS, 10);

        assertThat(receipts.read(9)).isEqualTo(messages.read(9));
        assertThat(receipts.offsets).isEqualTo(messages.offsets).contains(4L, FIRST + 5);
        assertThat(fromALostOffset.read(7)).isEqualTo(values("new", 7));
        assertThat(receipts.fetch().highWatermark()).isEqualTo(FIRST + 12);
    }

    @Test
    void theEndLiesJustBehindTheLastRecordWhateverRecoveriesHaveFollowed() {
        start();
        recoverFrom(publishFiveAndFiveToLose());
        assertThat(lookUp(ListOffsetsRequest.LATEST_TIMESTAMP)).isEqualTo(5);
        publish("new", 2);
        recoverFrom(backUp());

        assertThat(List.of(
                        lookUp(ListOffsetsRequest.LATEST_TIMESTAMP),
                        new Consumer(TOPIC, 0).fetch().highWatermark(),
                        endOfAnEpoch()))
                .containsOnly(FIRST + 7);
        assertThat(lookUp(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isZero();
    }

    @Test
    void aTimeIsFoundAtItsRecordsOffset() {
        start();
        recoverFrom(backUp());
        publish("new", 2);

        assertThat(List.of(
                        lookUp(0),
                        lookUp(ListOffsetsRequest.MAX_TIMESTAMP),
                        lookUp(ListOffsetsRequest.EARLIEST_TIMESTAMP)))
                .containsOnly(FIRST);
    }

    @Test
    void aConsumerThatWaitsAtAJumpGoesOnOnceAllBeforeItHasExpired() {
        start(Duration.ofMinutes(2));
        publish("old", 5);
        recoverFrom(backUp());
        pass(Duration.ofMinutes(20));
        exchange.runUntilExpired(exchange.context().checker().placedTopic(TOPIC).orElseThrow());
        pass(Duration.ofSeconds(5));
        publish("new", 2);

        assertThat(new Consumer(TOPIC, 5).read(2)).isEqualTo(values("new", 2));
        assertThat(lookUp(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isEqualTo(FIRST + 5);
        assertThat(Errors.forCode(new Consumer(TOPIC, 4).fetch().errorCode())).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    /** Nothing shows where a loss began once that is trimmed, so the partition's first offset passes for one that was kept. */
    @Test
    void aLostOffsetIsOutOfRangeOnceRecordsThatFollowTheJumpHaveExpired() {
        start(Duration.ofMinutes(2));
        recoverFrom(publishFiveAndFiveToLose());
        publish("expired", 3);
        pass(Duration.ofMinutes(20));
        exchange.runUntilExpired(exchange.context().checker().placedTopic(TOPIC).orElseThrow());
        pass(Duration.ofSeconds(5));
        publish("new", 4);

        assertThat(List.of(7L, 9L, 10L))
                .map(lost -> Errors.forCode(new Consumer(TOPIC, lost).fetch().errorCode()))
                .containsOnly(Errors.OFFSET_OUT_OF_RANGE);
        assertThat(new Consumer(TOPIC, 8).read(4)).isEqualTo(values("new", 4));
        commit("billing", 10);
        assertThat(committed("billing")).isEqualTo(FIRST + 8);
    }

    @Test
    void aCommitOfALostOffsetGoesOnWhereTheLossBeginsThoughOthersHaveReadPastIt() {
        start();
        recoverFrom(publishFiveAndFiveToLose());
        publish("new", 12);
        new Consumer(TOPIC, 0).read(17);

        commit("lost", 10);
        commit("kept", 3);
        commit("new", FIRST + 10);

        assertThat(List.of(committed("lost"), committed("kept"), committed("new")))
                .containsExactly(5L, 3L, FIRST + 10);
    }

    @Test
    void aNativeReaderAndKafkasConsumersGoOnFromEachOthersPositions() {
        start();
        recoverFrom(publishFiveAndFiveToLose());
        publish("new", 12);
        var partition = new TopicPartition(TOPIC, 0);
        SavedPositions positions =
                in(holder, () -> CompletableFuture.completedFuture(client().savedPositions("billing")));

        commit("billing", FIRST + 7);
        assertThat(Objects.requireNonNull(
                                in(holder, positions::load).byPartition().get(partition))
                        .nextOffset())
                .isEqualTo(7);
        in(
                holder,
                () -> positions
                        .save(Map.of(partition, new Bookmark(9, null, "")))
                        .thenRun(positions::close));
        assertThat(committed("billing")).isEqualTo(FIRST + 9);
    }

    private TallyClient client() {
        return holder.connect(holder.profile());
    }

    private Backups backUp() {
        pass(Duration.ofSeconds(1));
        return simulation.backUp();
    }

    private void recoverFrom(Backups backups) {
        simulation.recoverFrom(backups);
        holder.kill();
        holder = startGateway(0);
    }

    private static List<String> values(String kind, int count) {
        return IntStream.range(0, count).mapToObj(n -> kind + "-" + n).toList();
    }

    private static List<Long> offsets(long first, int count) {
        return LongStream.range(first, first + count).boxed().toList();
    }

    /** Returns the acknowledged offsets. */
    private List<Long> publish(String kind, int count) {
        return values(kind, count).stream()
                .map(value -> this.<ProduceResponseData>await(ask(holder, plainBatch(value), 9))
                        .responses()
                        .iterator()
                        .next()
                        .partitionResponses()
                        .getFirst())
                .map(answer -> {
                    assertThat(Errors.forCode(answer.errorCode())).isEqualTo(Errors.NONE);
                    return answer.baseOffset();
                })
                .toList();
    }

    private long lookUp(long time) {
        var topic = new ListOffsetsTopic()
                .setName(TOPIC)
                .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(time)));
        ListOffsetsResponseData answer = await(ask(holder, new ListOffsetsRequestData().setTopics(List.of(topic)), 7));
        return answer.topics().getFirst().partitions().getFirst().offset();
    }

    private long endOfAnEpoch() {
        var request = new OffsetForLeaderEpochRequestData();
        request.topics()
                .add(new OffsetForLeaderTopic().setTopic(TOPIC).setPartitions(List.of(new OffsetForLeaderPartition())));
        OffsetForLeaderEpochResponseData answer = await(ask(holder, request, 4));
        return answer.topics().find(TOPIC).partitions().getFirst().endOffset();
    }

    private void commit(String group, long offset) {
        OffsetCommitResponseData answer = await(ask(holder, SimulatedConsumer.commitOf(group, 0, offset), 8));
        assertThat(answer.topics().getFirst().partitions().getFirst().errorCode())
                .isZero();
    }

    private long committed(String group) {
        OffsetFetchResponseData answer = await(ask(holder, SimulatedConsumer.offsetFetchOf(group, 0), 5));
        return answer.topics().getFirst().partitions().getFirst().committedOffset();
    }

    /** It has one connection, and knows nothing but its offset. */
    private final class Consumer {
        final List<Long> offsets = new ArrayList<>();

        private final KafkaLink link = new KafkaLink(standby);
        private final String topic;
        private long position;

        Consumer(String topic, long position) {
            this.topic = topic;
            this.position = position;
        }

        PartitionData fetch() {
            FetchResponseData answer =
                    await(link.ask(SimulatedConsumer.fetchOf(topic, 0, position), 12, 60 * World.SECOND));
            return answer.responses().getFirst().partitions().getFirst();
        }

        /** The next values, or those that its receipts prove. It gives up after 60 fetches. */
        List<String> read(int count) {
            var values = new ArrayList<String>();
            for (int fetches = 0; fetches < 60 && values.size() < count; fetches++) {
                PartitionData part = fetch();
                assertThat(Errors.forCode(part.errorCode())).isIn(Errors.NONE, Errors.NOT_LEADER_OR_FOLLOWER);
                for (var record : ((MemoryRecords) part.records()).records()) {
                    assertThat(record.offset()).isGreaterThanOrEqualTo(position);
                    position = record.offset() + 1;
                    offsets.add(record.offset());
                    byte[] value = Utils.toArray(record.value());
                    values.add(Utils.utf8(
                            topic.equals(TOPIC)
                                    ? value
                                    : Receipt.decode(value).content().value()));
                }
                pass(Duration.ofMillis(100));
            }
            return values;
        }
    }
}
