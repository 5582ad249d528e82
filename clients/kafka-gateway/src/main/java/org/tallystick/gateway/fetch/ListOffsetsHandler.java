package org.tallystick.gateway.fetch;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ReplicaNotAvailableException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.governance.Right;

/** Answers ListOffsets. Times are the certified ones, which no publisher can set. */
public final class ListOffsetsHandler {
    private ListOffsetsHandler() {}

    public static CompletableFuture<ListOffsetsResponseData> answer(GatewayApp app, ListOffsetsRequest request) {
        return Futures.forEach(
                        request.topics(),
                        topic -> Futures.forEach(topic.partitions(), asked -> answer(app, topic.name(), asked))
                                .thenApply(parts -> new ListOffsetsTopicResponse()
                                        .setName(topic.name())
                                        .setPartitions(parts)))
                .thenApply(topics -> new ListOffsetsResponseData().setTopics(topics));
    }

    private static CompletableFuture<ListOffsetsPartitionResponse> answer(
            GatewayApp app, String topic, ListOffsetsPartition asked) {
        return app.partition(ReceiptTopics.topicBehind(topic), asked.partitionIndex(), Right.READ)
                .thenCompose(partition -> find(app.client(), partition, asked.timestamp()))
                .exceptionally(error -> {
                    app.onError(error);
                    return new ListOffsetsPartitionResponse().setErrorCode(codeForReaders(error));
                })
                .thenApply(found -> found.setPartitionIndex(asked.partitionIndex()));
    }

    private static CompletableFuture<ListOffsetsPartitionResponse> find(
            TallyClient client, TopicPartition partition, long time) {
        if (time >= 0) {
            return client.offsetAt(partition, time)
                    .thenCompose(offset -> messageAt(client, partition, offset))
                    // If that offset was the end, an older record may have arrived there since.
                    .thenApply(found -> found.timestamp() < time ? new ListOffsetsPartitionResponse() : found);
        }
        return client.spanOfOffsets(partition).thenCompose(span -> {
            if (span.possiblyStale()
                    && (time == ListOffsetsRequest.LATEST_TIMESTAMP || time == ListOffsetsRequest.MAX_TIMESTAMP)) {
                // Kafka's answer has no room for the mark, and this end may lie before an acknowledged record.
                throw new ReplicaNotAvailableException("Too few members answer to tell where the log ends.");
            }
            if (time == ListOffsetsRequest.MAX_TIMESTAMP) {
                return messageAt(client, partition, span.end().nextOffset() - 1);
            }
            Position place = time == ListOffsetsRequest.LATEST_TIMESTAMP ? span.end() : span.start();
            return CompletableFuture.completedFuture(new ListOffsetsPartitionResponse().setOffset(place.nextOffset()));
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
