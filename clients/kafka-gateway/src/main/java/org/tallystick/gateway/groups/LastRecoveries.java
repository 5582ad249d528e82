package org.tallystick.gateway.groups;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.tallystick.client.CommitFacts;
import org.tallystick.client.model.QueryResult;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.ledger.governance.Right;

/** The last recovery of each group of nodes, as it was a moment ago. A recovery stops those nodes for far longer. Thread-safe. */
final class LastRecoveries {
    private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Commits, and the partitions of other groups of nodes, go on while one group is down. */
    static final long PATIENCE_MILLIS = 2000;

    private static final class OfGroup {
        int number = CommitFacts.UNKNOWN_RECOVERY;
        long askedAtNanos = System.nanoTime() - FRESH_NANOS;
        CompletableFuture<Boolean> asking = CompletableFuture.completedFuture(false);
        CompletableFuture<Boolean> isAnsweredInTime = asking;
    }

    /** @param isConfirmed false if no quorum has answered just now. The number is then the last that one has given, if any has */
    record Last(int number, boolean isConfirmed) {}

    private final GatewayApp app;
    private final Map<Integer, OfGroup> byGroup = new HashMap<>();

    LastRecoveries(GatewayApp app) {
        this.app = app;
    }

    /** It fails only as {@link GatewayApp#partition} does. */
    CompletableFuture<Last> of(TopicPartition asked) {
        return app.partition(ReceiptTopics.topicBehind(asked.topic()), asked.partition(), Right.READ)
                .thenCompose(partition -> app.topic(partition.topic())
                        .thenCompose(topic -> of(topic.groupOf(partition.partition()), partition)));
    }

    private synchronized CompletableFuture<Last> of(int group, TopicPartition hosted) {
        OfGroup its = byGroup.computeIfAbsent(group, _ -> new OfGroup());
        if (its.asking.isDone() && System.nanoTime() - its.askedAtNanos >= FRESH_NANOS) {
            its.askedAtNanos = System.nanoTime();
            its.asking = app.client()
                    .lastRecoveryOf(hosted)
                    .thenApply(answer -> learn(its, answer))
                    .exceptionally(_ -> false);
            its.isAnsweredInTime = its.asking.copy().completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
        }
        return its.isAnsweredInTime.thenApply(isConfirmed -> new Last(numberOf(its), isConfirmed));
    }

    /** Where to go on from an offset of that recovery. It asks the members only if there has been a later one. */
    CompletableFuture<Long> keptUpTo(TopicPartition asked, long offset, long recovery, int last) {
        return recovery == CommitFacts.UNKNOWN_RECOVERY || last <= recovery
                ? CompletableFuture.completedFuture(offset)
                : app.partition(ReceiptTopics.topicBehind(asked.topic()), asked.partition(), Right.READ)
                        .thenCompose(partition -> app.client().keptUpTo(partition, offset, recovery));
    }

    private synchronized boolean learn(OfGroup its, QueryResult<Integer> answer) {
        if (!answer.possiblyStale()) {
            its.number = answer.value();
        }
        return !answer.possiblyStale();
    }

    private synchronized int numberOf(OfGroup its) {
        return its.number;
    }
}
