package org.tallystick.gateway.groups;

import java.util.LinkedHashMap;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.LastRecoveries;

/**
 * Finds out whether an offset without a leader epoch is of an earlier log. An app can keep one from before a loss, even across a
 * rebalance. Nobody has read up to an offset in the present log unless that has reached it, and the record before it has been served.
 * Thread-safe.
 */
final class BareOffsets {
    private static final int MAX_LOGS = 40_000;

    /** What the group had stored. Its recovery may be unknown, and it then counts as kept. */
    record LastCommit(long offset, int recovery) {}

    /** The records that a partition got between that recovery and the next. */
    private record Log(TopicPartition partition, int recovery) {}

    private record Range(long first, long last) {
        Range with(Range other) {
            return new Range(Math.min(first, other.first), Math.max(last, other.last));
        }
    }

    private final GatewayApp app;
    private final SequencedMap<Log, Range> served = new LinkedHashMap<>();

    /** The connections that have committed an offset of the present log. */
    private final CheckedRecoveries withinTheLog = new CheckedRecoveries();

    BareOffsets(GatewayApp app) {
        this.app = app;
    }

    void onServed(FetchResponseData answer) {
        answer.responses()
                .forEach(topic -> topic.partitions().forEach(partition -> {
                    if (partition.records() instanceof MemoryRecords records) {
                        for (RecordBatch batch : records.batches()) {
                            if (batch.partitionLeaderEpoch() > 0) {
                                onServed(new TopicPartition(topic.topic(), partition.partitionIndex()), batch);
                            }
                        }
                    }
                }));
    }

    private synchronized void onServed(TopicPartition partition, RecordBatch batch) {
        served.merge(
                new Log(partition, batch.partitionLeaderEpoch()),
                new Range(batch.baseOffset(), batch.lastOffset()),
                Range::with);
        if (served.size() > MAX_LOGS) {
            served.pollFirstEntry();
        }
    }

    /** The leader epoch that the record had when it was served, or {@code least} if that is no lower. */
    private synchronized int recoveryOfRecord(TopicPartition partition, long offset, int least, int last) {
        for (int recovery = last; recovery > least; recovery--) {
            Range range = served.get(new Log(partition, recovery));
            if (range != null && range.first <= offset && offset <= range.last) {
                return recovery;
            }
        }
        return least;
    }

    /**
     * The earlier recovery under which a commit is to be stored, or nothing if it stands.
     *
     * @param before null for a tool, which may move any group past records that nobody has read
     */
    CompletableFuture<OptionalInt> earlierRecoveryOf(
            String group,
            TopicPartition partition,
            long offset,
            long connection,
            @Nullable LastCommit before,
            LastRecoveries.Last last) {
        if (!last.isConfirmed() || withinTheLog.readsLogOf(group, partition, connection, last.number())) {
            return stands();
        }
        return app.client()
                .spanOfOffsets(ReceiptTopics.partitionBehind(partition))
                .thenCompose(span -> {
                    if (offset <= span.end().nextOffset()) {
                        return before == null
                                ? stands()
                                : unlessServed(
                                        partition,
                                        offset,
                                        before,
                                        last.number(),
                                        span.start().nextOffset());
                    }
                    if (span.possiblyStale()) {
                        throw KafkaErrors.timedOut();
                    }
                    return CompletableFuture.completedFuture(OptionalInt.of(last.number() - 1));
                })
                .thenApply(earlier -> {
                    if (earlier.isEmpty()) {
                        withinTheLog.onChecked(group, partition, connection, last.number());
                    }
                    return earlier;
                });
    }

    /** A consumer may also pass records on purpose. So it is doubted only if its group is known to have read lost ones. */
    private CompletableFuture<OptionalInt> unlessServed(
            TopicPartition partition, long offset, LastCommit before, int last, long start) {
        TopicPartition behind = ReceiptTopics.partitionBehind(partition);
        int recovery = recoveryOfRecord(partition, offset - 1, before.recovery, last);
        return app.recoveries()
                .keptUpTo(behind, offset, recovery, last)
                .thenCompose(kept ->
                        // An expired offset would send the next consumer to the end.
                        kept >= offset || kept < start
                                ? stands()
                                : app.recoveries()
                                        .keptUpTo(behind, before.offset, before.recovery, last)
                                        .thenApply(its ->
                                                its < before.offset ? OptionalInt.of(recovery) : OptionalInt.empty()));
    }

    private static CompletableFuture<OptionalInt> stands() {
        return CompletableFuture.completedFuture(OptionalInt.empty());
    }
}
