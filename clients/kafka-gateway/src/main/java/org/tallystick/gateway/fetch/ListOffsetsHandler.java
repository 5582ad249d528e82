package org.tallystick.gateway.fetch;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ReplicaNotAvailableException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResultCollection;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.GroupWaits;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.MemoryShare;
import org.tallystick.gateway.wire.StepQueue;

/**
 * Answers one connection's ListOffsets. Times are the timestamps that a fetch shows: the records' own, and in a topic of receipts the
 * certified ones.
 */
public final class ListOffsetsHandler {
    private static final long UNCLAIMED_START_SECONDS = 5;

    private final GatewayApp app;
    private final ScheduledExecutorService thread;
    private final GroupWaits waits;
    private final TimestampSearches searches;

    /** Or two requests for different times in one partition would keep ending each other's searches. */
    private final StepQueue order;

    /** P5: without a quorum it can take longer to find a start than {@link GroupWaits} allows, so the client's retry finds it here. */
    private final Map<TopicPartition, CompletableFuture<ListOffsetsPartitionResponse>> slowStarts = new HashMap<>();

    public ListOffsetsHandler(GatewayApp app, MemoryShare memory, ScheduledExecutorService thread, GroupWaits waits) {
        this.app = app;
        this.thread = thread;
        this.waits = waits;
        this.searches = new TimestampSearches(app, memory, thread);
        this.order = new StepQueue(thread);
    }

    public CompletableFuture<ListOffsetsResponseData> answer(ListOffsetsRequest request, ClientSoftware software) {
        // Looking up a time, librdkafka passes every error on to its app.
        searches.setClientAsksAgain(software.repeatsLookUps());
        boolean hasTimes = request.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .anyMatch(asked -> isByTimestamp(asked.timestamp()));
        return hasTimes ? order.then(() -> answerAll(request)) : answerAll(request);
    }

    /** No partition has a leader epoch, so any that a client names lasts to the log's end. */
    public CompletableFuture<OffsetForLeaderEpochResponseData> answer(OffsetsForLeaderEpochRequest request) {
        return Futures.forEach(
                        request.data().topics(),
                        topic -> Futures.forEach(topic.partitions(), asked -> endOfEpoch(topic.topic(), asked))
                                .thenApply(ends -> new OffsetForLeaderTopicResult()
                                        .setTopic(topic.topic())
                                        .setPartitions(ends)))
                .thenApply(topics -> new OffsetForLeaderEpochResponseData()
                        .setTopics(new OffsetForLeaderTopicResultCollection(topics)));
    }

    private CompletableFuture<EpochEndOffset> endOfEpoch(String topic, OffsetForLeaderPartition asked) {
        var latest = new ListOffsetsPartition()
                .setPartitionIndex(asked.partition())
                .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
        return answer(topic, latest)
                .thenApply(end -> new EpochEndOffset()
                        .setPartition(asked.partition())
                        .setErrorCode(end.errorCode())
                        .setLeaderEpoch(Math.max(0, asked.leaderEpoch()))
                        .setEndOffset(end.offset()));
    }

    private static boolean isByTimestamp(long time) {
        return time >= 0 || time == ListOffsetsRequest.MAX_TIMESTAMP;
    }

    private CompletableFuture<ListOffsetsResponseData> answerAll(ListOffsetsRequest request) {
        return Futures.forEach(
                        request.topics(),
                        topic -> Futures.forEach(topic.partitions(), asked -> answer(topic.name(), asked))
                                .thenApply(parts -> new ListOffsetsTopicResponse()
                                        .setName(topic.name())
                                        .setPartitions(parts)))
                .thenApply(topics -> new ListOffsetsResponseData().setTopics(topics));
    }

    private CompletableFuture<ListOffsetsPartitionResponse> answer(String topic, ListOffsetsPartition asked) {
        return app.partitions()
                .find(Objects.requireNonNull(ReceiptTopics.topicBehind(topic)), asked.partitionIndex())
                .thenComposeAsync(
                        partition -> answer(partition, asked.timestamp(), ReceiptTopics.isReceiptsTopic(topic)), thread)
                .exceptionally(error -> {
                    app.onError(error);
                    return new ListOffsetsPartitionResponse().setErrorCode(codeForReaders(error));
                })
                .thenApply(found -> found.setPartitionIndex(asked.partitionIndex()));
    }

    private CompletableFuture<ListOffsetsPartitionResponse> answer(
            TopicPartition partition, long time, boolean isOfReceipts) {
        if (time != ListOffsetsRequest.EARLIEST_TIMESTAMP) {
            return unlessSilent(
                    partition,
                    isByTimestamp(time)
                            ? (isOfReceipts
                                            ? findReceipt(app.client(), partition, time)
                                            : searches.find(partition, time))
                                    .thenCompose(found -> renumbered(partition, found))
                            : findEdge(partition, time));
        }
        var start = slowStarts.containsKey(partition) ? slowStarts.get(partition) : findEdge(partition, time);
        return unlessSilent(partition, start)
                .whenCompleteAsync(
                        (_, _) -> {
                            if (start.isDone()) {
                                slowStarts.remove(partition, start);
                            } else if (slowStarts.putIfAbsent(partition, start) == null) {
                                var _ = start.whenCompleteAsync(
                                        (_, _) -> slowStarts.remove(partition, start),
                                        CompletableFuture.delayedExecutor(
                                                UNCLAIMED_START_SECONDS, TimeUnit.SECONDS, thread));
                            }
                        },
                        thread);
    }

    private <T> CompletableFuture<T> unlessSilent(TopicPartition partition, CompletableFuture<T> work) {
        return waits.unlessSilent(
                partition.topic(),
                partition.partition(),
                work,
                () -> new ReplicaNotAvailableException("Too few members answer."));
    }

    public void close() {
        searches.close();
    }

    private CompletableFuture<ListOffsetsPartitionResponse> renumbered(
            TopicPartition partition, ListOffsetsPartitionResponse found) {
        return found.offset() < 0
                ? CompletableFuture.completedFuture(found)
                : app.numbers().ofRecord(partition, found.offset()).thenApply(found.duplicate()::setOffset);
    }

    private CompletableFuture<ListOffsetsPartitionResponse> findEdge(TopicPartition partition, long time) {
        CompletableFuture<Long> offset = time == ListOffsetsRequest.LATEST_TIMESTAMP
                ? app.numbers().span(partition).thenApply(span -> {
                    requireItsEnd(span.inTheLog());
                    return span.end();
                })
                : app.numbers().start(partition);
        return offset.thenApply(new ListOffsetsPartitionResponse()::setOffset);
    }

    /** Kafka's answer cannot say that an end is unconfirmed, and such an end may lie before an acknowledged record. */
    private static void requireItsEnd(LogSpan span) {
        if (span.possiblyStale()) {
            throw new ReplicaNotAvailableException("Too few members answer to tell where the log ends.");
        }
    }

    private static CompletableFuture<ListOffsetsPartitionResponse> findReceipt(
            TallyClient client, TopicPartition partition, long time) {
        if (time >= 0) {
            return client.offsetAt(partition, time)
                    .thenCompose(offset -> messageAt(client, partition, offset))
                    // If that offset was the end, an older record may have arrived there since.
                    .thenApply(found -> found.timestamp() < time ? new ListOffsetsPartitionResponse() : found);
        }
        return client.spanOfOffsets(partition).thenCompose(span -> {
            requireItsEnd(span);
            return messageAt(client, partition, span.end().nextOffset() - 1);
        });
    }

    private static CompletableFuture<ListOffsetsPartitionResponse> messageAt(
            TallyClient client, TopicPartition partition, long offset) {
        return messageAt(offset, client.receiptAt(partition, offset), () -> client.spanOfOffsets(partition));
    }

    static CompletableFuture<ListOffsetsPartitionResponse> messageAt(
            long offset, CompletableFuture<Optional<Receipt>> lookUp, Supplier<CompletableFuture<LogSpan>> spanNow) {
        return lookUp.thenCompose(found -> found.map(receipt -> CompletableFuture.completedFuture(
                        new ListOffsetsPartitionResponse().setOffset(offset).setTimestamp(receipt.timeMillis())))
                .orElseGet(() -> spanNow.get().thenApply(span -> {
                    // "None" makes the caller skip to the end, past the records that are still kept.
                    if (offset < span.start().nextOffset()
                            && span.start().nextOffset() < span.end().nextOffset()) {
                        throw new ReplicaNotAvailableException("The record has just expired.");
                    }
                    return new ListOffsetsPartitionResponse();
                })));
    }

    /** Consumers retry fewer errors than producers do, and all of them retry this one. */
    static short codeForReaders(Throwable error) {
        short code = KafkaErrors.codeOf(error);
        return code == Errors.REQUEST_TIMED_OUT.code() || code == Errors.REPLICA_NOT_AVAILABLE.code()
                ? Errors.NOT_LEADER_OR_FOLLOWER.code()
                : code;
    }
}
