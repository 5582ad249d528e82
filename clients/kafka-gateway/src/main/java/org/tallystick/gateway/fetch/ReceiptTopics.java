package org.tallystick.gateway.fetch;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.LagMeter;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.gateway.wire.VerifiedHeaders;
import org.tallystick.ledger.governance.Right;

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

    private static MemoryRecords batchOf(
            List<Receipt> receipts, int maxBytes, GatewayApp app, boolean isPossiblyStale) {
        int expectedBytes = (int)
                Math.min(maxBytes, (long) receipts.size() * receipts.getFirst().encode().length);
        var batch = new OutgoingBatch(
                receipts.getFirst().offset(),
                expectedBytes,
                maxBytes,
                true,
                app.policy().timestampLead());
        for (Receipt receipt : receipts) {
            if (!batch.add(
                    new Content(null, receipt.encode(), List.of(), null),
                    headersOf(receipt, app, isPossiblyStale),
                    receipt.timeMillis(),
                    receipt.proof().batch().recovery())) {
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

    private static CompletableFuture<LogSpan> spanFor(GatewayApp app, TopicPartition partition, long offset) {
        CompletableFuture<LogSpan> first = app.client().spanOfOffsets(partition);
        return first.thenCompose(span -> offset <= span.end().nextOffset()
                ? first
                : first.thenComposeAsync(
                        _ -> app.client().spanOfOffsets(partition),
                        CompletableFuture.delayedExecutor(FetchBuffers.SECOND_LOOK_MILLIS, TimeUnit.MILLISECONDS)));
    }

    /** It gives the first receipt whatever its size, and never fails. */
    static CompletableFuture<PartitionData> fetch(
            GatewayApp app, TopicPartition twin, long offset, int maxBytes, Executor thread) {
        return app.partition(topicBehind(twin.topic()), twin.partition(), Right.READ)
                .thenCompose(partition -> spanFor(app, partition, offset).thenCompose(span -> {
                    if (offset == span.end().nextOffset()) {
                        return CompletableFuture.completedFuture(
                                FetchHandler.served(twin.partition(), span, 0, MemoryRecords.EMPTY));
                    }
                    // They are encoded away from the client's thread, which all of the app's connections share.
                    return app.client()
                            .receiptsFrom(partition, offset, maxBytes)
                            .thenApplyAsync(
                                    receipts -> {
                                        if (receipts.isEmpty()) {
                                            throw new OffsetOutOfRangeException(
                                                    partition + " does not hold offset " + offset + ".");
                                        }
                                        return FetchHandler.served(
                                                twin.partition(),
                                                span,
                                                offset + receipts.size(),
                                                batchOf(receipts, maxBytes, app, span.possiblyStale()));
                                    },
                                    thread);
                }))
                .exceptionallyCompose(error -> LeaderEpochs.failOnceChecked(app, twin, error))
                .exceptionally(error -> {
                    app.onError(error);
                    return FetchHandler.failed(twin.partition(), error);
                });
    }
}
