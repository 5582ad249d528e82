package org.tallystick.gateway.fetch;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResultCollection;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.tallystick.client.CommitFacts;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.wire.ClientSoftware;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.gateway.wire.GroupWaits;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.LastRecoveries;
import org.tallystick.ledger.governance.Right;

/**
 * Shows recoveries as Kafka's leader epochs, by which a running consumer finds that records which it has read are lost (P3).
 *
 * <p>A record's epoch is the number of the last recovery before it was certified. A consumer is given no record of a later epoch than its
 * fetch names. Once it has learnt of that epoch, it asks where that of its last record ends, and goes back there if it is beyond.
 */
public final class LeaderEpochs {
    /** The end of an epoch that no recovery has ended. To say so takes no quorum (P5). */
    private static final long OPEN_END = Long.MAX_VALUE;

    private LeaderEpochs() {}

    /** Of the others, kafka-python names its last record's epoch in a fetch, so it would be refused for ever. */
    public static boolean areCheckedBy(ClientSoftware software) {
        return software != ClientSoftware.UNNAMED;
    }

    /** That part of an answer, or a refusal if its consumer has yet to learn of a recovery. */
    static PartitionData unlessFenced(GatewayApp app, String topic, int namedEpoch, PartitionData part) {
        if (namedEpoch < 0) {
            return part;
        }
        int epoch = app.recoveries()
                .heardOf(Objects.requireNonNull(ReceiptTopics.topicBehind(topic)), part.partitionIndex());
        for (RecordBatch batch : FetchResponse.recordsOrFail(part).batches()) {
            epoch = Math.max(epoch, batch.partitionLeaderEpoch());
        }
        return epoch > namedEpoch
                ? FetchHandler.failed(part.partitionIndex(), Errors.FENCED_LEADER_EPOCH.exception())
                : part;
    }

    /** A loss can put an offset out of range, and the consumer would start over at the end. So that error waits for the last recovery. */
    static <T> CompletableFuture<T> failOnceChecked(GatewayApp app, TopicPartition asked, Throwable error) {
        return KafkaErrors.causeOf(error) instanceof OffsetOutOfRangeException
                ? app.recoveries()
                        .awaitOf(ReceiptTopics.partitionBehind(asked))
                        .thenCompose(last ->
                                CompletableFuture.failedFuture(last.isConfirmed() ? error : KafkaErrors.timedOut()))
                : CompletableFuture.failedFuture(error);
    }

    public static CompletableFuture<OffsetForLeaderEpochResponseData> answer(
            GatewayApp app, GroupWaits waits, Executor thread, OffsetsForLeaderEpochRequest request) {
        return Futures.forEach(
                        request.data().topics(),
                        topic -> Futures.forEach(
                                        topic.partitions(), asked -> answer(app, waits, thread, topic.topic(), asked))
                                .thenApply(ends -> new OffsetForLeaderTopicResult()
                                        .setTopic(topic.topic())
                                        .setPartitions(ends)))
                .thenApply(topics -> new OffsetForLeaderEpochResponseData()
                        .setTopics(new OffsetForLeaderTopicResultCollection(topics)));
    }

    private static CompletableFuture<EpochEndOffset> answer(
            GatewayApp app, GroupWaits waits, Executor thread, String topic, OffsetForLeaderPartition asked) {
        return app.partition(ReceiptTopics.topicBehind(topic), asked.partition(), Right.READ)
                .thenComposeAsync(
                        partition -> waits.unlessSilent(
                                partition.topic(),
                                partition.partition(),
                                endOf(app, partition, asked),
                                KafkaErrors::timedOut),
                        thread)
                .thenApply(end -> new EpochEndOffset()
                        .setLeaderEpoch(Math.max(0, asked.leaderEpoch()))
                        .setEndOffset(end))
                .exceptionally(error -> new EpochEndOffset().setErrorCode(ListOffsetsHandler.codeForReaders(error)))
                .thenApply(end -> end.setPartition(asked.partition()));
    }

    /** The consumer may have its epoch from another gateway. It asks only once, so this one must know as much. */
    private static CompletableFuture<Long> endOf(
            GatewayApp app, TopicPartition partition, OffsetForLeaderPartition asked) {
        LastRecoveries recoveries = app.recoveries();
        IntSupplier last = () -> recoveries.heardOf(partition.topic(), partition.partition());
        CompletableFuture<?> informed = last.getAsInt() < asked.currentLeaderEpoch()
                ? recoveries.awaitOf(partition)
                : CompletableFuture.completedFuture(null);
        return informed.thenCompose(_ -> last.getAsInt() < asked.currentLeaderEpoch()
                ? CompletableFuture.failedFuture(Errors.UNKNOWN_LEADER_EPOCH.exception())
                : recoveries.keptUpTo(
                        partition,
                        OPEN_END,
                        Math.max(CommitFacts.UNKNOWN_RECOVERY, asked.leaderEpoch()),
                        last.getAsInt()));
    }
}
