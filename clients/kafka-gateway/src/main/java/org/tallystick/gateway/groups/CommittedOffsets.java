package org.tallystick.gateway.groups;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.KafkaOffsets;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.CommitFacts;
import org.tallystick.client.positions.GroupPositions;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.LastRecoveries;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.wire.Futures;

/**
 * Translates between the {@link KafkaOffsets} that groups commit, and what is stored: the log's offset, with the recovery whose log it is of.
 * So native readers and {@code tally lag} need not know of marks. Thread-safe.
 */
final class CommittedOffsets {
    private final GatewayApp app;

    CommittedOffsets(GatewayApp app) {
        this.app = app;
    }

    static Bookmark inTheLog(Bookmark kafkas) {
        return new Bookmark(KafkaOffsets.inTheLog(kafkas.nextOffset()), null, kafkas.note());
    }

    /** What to store beside these offsets. It does not fail for a partition's nodes, since commits go on while those are down. */
    CompletableFuture<TableWriter.FactSource> factsOf(Map<TopicPartition, Long> offsets, GroupPositions before) {
        var found = new ConcurrentHashMap<TopicPartition, Integer>();
        return Futures.forEach(
                        offsets.entrySet().stream()
                                .filter(commit -> KafkaOffsets.markOf(commit.getValue()) == 0
                                        && asCommitted(commit.getKey(), before) != commit.getValue())
                                .toList(),
                        commit -> recoveryOfUnmarked(ReceiptTopics.partitionBehind(commit.getKey()), commit.getValue())
                                .thenAccept(recovery -> found.put(commit.getKey(), recovery)))
                .thenApply(_ -> (partition, stored) -> {
                    int mark = KafkaOffsets.markOf(offsets.getOrDefault(partition, 0L));
                    int recovery = mark > 0 ? mark : found.getOrDefault(partition, CommitFacts.UNKNOWN_RECOVERY);
                    // Too low a recovery can only send the group back.
                    int least = stored.isMarked() ? 0 : Math.max(0, stored.recovery());
                    return new CommitFacts(recovery >= 0 ? recovery : least, stored.firstPartitionCount(), mark > 0);
                });
    }

    private CompletableFuture<Integer> recoveryOfUnmarked(TopicPartition partition, long offset) {
        return app.recoveries().of(partition).thenCompose(last -> {
            if (!last.isConfirmed() || last.number() == 0) {
                return CompletableFuture.completedFuture(last.isConfirmed() ? 0 : CommitFacts.UNKNOWN_RECOVERY);
            }
            return app.numbers()
                    .recoveryOfUnmarked(partition, offset)
                    .copy()
                    .orTimeout(LastRecoveries.PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                    .exceptionally(_ -> CommitFacts.UNKNOWN_RECOVERY);
        });
    }

    /** -1 unless the group's position there is a commit whose recovery is stored. */
    private static long asCommitted(TopicPartition partition, GroupPositions positions) {
        Bookmark stored = positions.in(partition);
        CommitFacts facts = positions.factsOf(partition);
        return stored == null || facts.recovery() == CommitFacts.UNKNOWN_RECOVERY
                ? -1
                : KafkaOffsets.of(facts.isMarked() ? facts.recovery() : 0, stored.nextOffset());
    }

    /** The same, with Kafka's offsets in place of the log's in these partitions. */
    CompletableFuture<Bookmarks> shown(Bookmarks all, Collection<TopicPartition> partitions, GroupPositions positions) {
        var shown = new ConcurrentHashMap<TopicPartition, Bookmark>();
        return Futures.forEach(partitions, asked -> {
                    Bookmark its = all.byPartition().get(asked);
                    return its == null
                            ? CompletableFuture.<Void>completedFuture(null)
                            : shown(asked, its.nextOffset(), positions)
                                    .thenAccept(offset -> shown.put(asked, new Bookmark(offset, null, its.note())));
                })
                .thenApply(_ -> all.with(shown));
    }

    /** A commit that stands is given back as it was made, so it needs none of its partition's nodes. */
    private CompletableFuture<Long> shown(TopicPartition asked, long offset, GroupPositions positions) {
        long committed = asCommitted(asked, positions);
        if (KafkaOffsets.inTheLog(committed) == offset) {
            return CompletableFuture.completedFuture(committed);
        }
        if (offset == 0) {
            return CompletableFuture.completedFuture(offset);
        }
        TopicPartition partition = ReceiptTopics.partitionBehind(asked);
        // A recovery that has only just become known may have given a native reader's offset to another record.
        long saved = positions.recoveryOf(asked);
        Bookmark stored = positions.in(asked);
        long highest = stored != null && stored.nextOffset() == offset && saved != CommitFacts.UNKNOWN_RECOVERY
                ? KafkaOffsets.of((int) saved, offset)
                : Long.MAX_VALUE;
        return app.recoveries()
                .of(partition)
                .thenCompose(last -> last.isConfirmed() && last.number() == 0
                        ? CompletableFuture.completedFuture(offset)
                        : app.numbers().before(partition, offset).thenApply(kafkas -> Math.min(kafkas, highest)))
                .exceptionallyCompose(error -> OffsetMessages.isUnreadable(error)
                        ? CompletableFuture.completedFuture(offset)
                        : CompletableFuture.failedFuture(error));
    }
}
