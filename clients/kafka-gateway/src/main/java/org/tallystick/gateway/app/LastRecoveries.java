package org.tallystick.gateway.app;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.tallystick.client.model.QueryResult;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.CommitFacts;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;

/** The last recovery of each group of nodes, as it was a moment ago. A recovery stops those nodes for far longer. Thread-safe. */
public final class LastRecoveries {
    private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Commits, and the partitions of other groups of nodes, go on while one group is down. */
    public static final long PATIENCE_MILLIS = 2000;

    private static final class OfGroup {

        int heardOf;
        long askedAtNanos = System.nanoTime() - FRESH_NANOS;
        CompletableFuture<Boolean> asking = CompletableFuture.completedFuture(false);
        CompletableFuture<Boolean> isAnsweredInTime = asking;
    }

    /** @param isConfirmed false if no quorum has answered just now. The number is then the last that it has heard of, and may be too low */
    public record Last(int group, int number, boolean isConfirmed) {}

    private final GatewayApp app;
    private final Map<Integer, OfGroup> byGroup = new HashMap<>();

    LastRecoveries(GatewayApp app) {
        this.app = app;
    }

    /** It fails only as {@link GatewayApp#partition} does. */
    public CompletableFuture<Last> of(TopicPartition partition) {
        return app.partition(partition.topic(), partition.partition(), Right.READ)
                .thenCompose(_ -> app.topic(partition.topic()))
                .thenCompose(topic -> {
                    synchronized (this) {
                        OfGroup its = askIfDue(topic, partition.partition());
                        return its.isAnsweredInTime.thenApply(isConfirmed ->
                                new Last(topic.groupOf(partition.partition()), numberOf(its), isConfirmed));
                    }
                });
    }

    /** The last that it has heard of, without waiting. It asks again if that is due, so a caller who repeats this learns of a later one. */
    public synchronized int lookUp(TopicPartition partition) {
        Topic topic = app.topics().get(partition.topic());
        return topic == null || partition.partition() >= topic.partitionCount()
                ? 0
                : askIfDue(topic, partition.partition()).heardOf;
    }

    private OfGroup askIfDue(Topic topic, int index) {
        OfGroup its = byGroup.computeIfAbsent(topic.groupOf(index), _ -> new OfGroup());
        if (its.asking.isDone() && System.nanoTime() - its.askedAtNanos >= FRESH_NANOS) {
            its.askedAtNanos = System.nanoTime();
            its.asking = Futures.attempt(() -> app.client().lastRecoveryOf(new TopicPartition(topic.name(), index)))
                    .thenApply(answer -> learn(its, answer))
                    .exceptionally(_ -> false);
            its.isAnsweredInTime = its.asking.copy().completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
        }
        return its;
    }

    /** Where to go on from an offset of that recovery. It asks the members only if there has been a later one. */
    public CompletableFuture<Long> keptUpTo(TopicPartition partition, long offset, long recovery, int last) {
        return recovery == CommitFacts.UNKNOWN_RECOVERY || last <= recovery
                ? CompletableFuture.completedFuture(offset)
                : app.client().keptUpTo(partition, offset, recovery);
    }

    private synchronized boolean learn(OfGroup its, QueryResult<Integer> answer) {
        its.heardOf = Math.max(its.heardOf, answer.value());

        return !answer.possiblyStale();
    }

    private synchronized int numberOf(OfGroup its) {
        return its.heardOf;
    }
}
