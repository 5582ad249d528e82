package org.tallystick.gateway.fetch;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.KafkaOffsets;
import org.tallystick.client.model.KafkaSpan;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.LagMeter;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.VerifiedHeaders;

/** Every topic has a twin that exists only in the gateway. Its value at each offset is that message's receipt. */
public final class ReceiptTopics {
    private static final String PREFIX = LagMeter.RECEIPTS_PREFIX;

    private ReceiptTopics() {}

    public static boolean isReceiptsTopic(@Nullable String topic) {
        return topic != null && topic.startsWith(PREFIX);
    }

    /** The topic that a name stands for, which for all others is itself. */
    public static @Nullable String topicBehind(@Nullable String topic) {
        return topic != null && isReceiptsTopic(topic) ? topic.substring(PREFIX.length()) : topic;
    }

    public static TopicPartition partitionBehind(TopicPartition asked) {
        return new TopicPartition(Objects.requireNonNull(topicBehind(asked.topic())), asked.partition());
    }

    private static MemoryRecords batchOf(List<Receipt> receipts, int maxBytes, GatewayApp app, KafkaSpan span) {
        int expectedBytes = (int)
                Math.min(maxBytes, (long) receipts.size() * receipts.getFirst().encode().length);
        var batch =
                new OutgoingBatch(expectedBytes, maxBytes, true, app.policy().timestampLead());
        for (Receipt receipt : receipts) {
            if (!batch.add(
                    span.offsets().of(receipt),
                    new Content(null, receipt.encode(), List.of(), null),
                    headersOf(receipt, app, span.possiblyStale()),
                    receipt.timeMillis())) {
                break;
            }
        }
        return batch.build();
    }

    /** Those of the message that it proves, after one that says whether its publisher has signed it. */
    private static List<RecordHeader> headersOf(Receipt receipt, GatewayApp app, boolean isPossiblyStale) {
        List<RecordHeader> headers = OutgoingBatch.verifiedHeaders(
                receipt.publisherMember(app.client().roster()),
                receipt.publisher().app().name(),
                receipt.timeMillis(),
                receipt.chainHash(),
                isPossiblyStale);
        headers.addFirst(OutgoingBatch.header(
                VerifiedHeaders.SIGNED,
                String.valueOf(receipt.isSigned(app.client().roster()))));
        return headers;
    }

    /** It gives the first receipt whatever its size, and never fails. */
    static CompletableFuture<PartitionData> fetch(
            GatewayApp app, TopicPartition twin, long offset, int maxBytes, Executor thread) {
        return app.partitions()
                .find(partitionBehind(twin).topic(), twin.partition())
                .thenCompose(partition -> FetchPlaces.of(app, partition, offset).thenCompose(place -> {
                    KafkaSpan span = place.span();
                    if (place.offset() == span.inTheLog().end().nextOffset()) {
                        return CompletableFuture.completedFuture(
                                FetchHandler.served(twin.partition(), span, 0, MemoryRecords.EMPTY));
                    }
                    // They are encoded away from the client's thread, which all of the app's connections share.
                    return app.client()
                            .receiptsFrom(partition, place.offset(), maxBytes)
                            .thenApplyAsync(
                                    receipts -> FetchHandler.served(
                                            twin.partition(),
                                            span,
                                            endOf(receipts, span.offsets()),
                                            batchOf(receipts, maxBytes, app, span)),
                                    thread);
                }))
                .exceptionally(error -> {
                    app.onError(error);
                    return FetchHandler.failed(twin.partition(), error);
                });
    }

    /** They may have expired since their place was found, or a recovery may have come between. */
    private static long endOf(List<Receipt> receipts, KafkaOffsets offsets) {
        if (receipts.isEmpty()
                || !receipts.stream().allMatch(receipt -> offsets.covers(KafkaOffsets.viewOf(receipt)))) {
            throw FetchPlaces.outdated();
        }
        return offsets.of(receipts.getLast()) + 1;
    }
}
