package org.tallystick.gateway.app;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ApiException;
import org.tallystick.ledger.governance.Topic;

/**
 * A connection's answers go out in order, so one that waits for a group of nodes which is down would hold up those about other groups.
 * Once a connection has used two groups, such a wait ends early, with an error that its client retries. Java's client has a connection
 * for each group instead. Thread-safe.
 */
public final class GroupWaits {
    private static final long LOOK_MILLIS = 250;

    private final GatewayApp app;
    private final ScheduledExecutorService thread;
    private final Set<Integer> groups = ConcurrentHashMap.newKeySet(2);

    public GroupWaits(GatewayApp app, ScheduledExecutorService thread) {
        this.app = app;
        this.thread = thread;
    }

    public void noteUseOf(int group) {
        groups.add(group);
    }

    /** For the group of a partition, if the app has looked its topic up. */
    public <T> CompletableFuture<T> unlessSilent(
            String topic, int partition, CompletableFuture<T> work, Supplier<ApiException> error) {
        Topic known = app.topics().get(topic);
        return known == null || partition < 0 || partition >= known.partitionCount()
                ? work
                : unlessSilent(known.groupOf(partition), work, error);
    }

    /** The same result, or that error if the group is silent first. The work goes on. */
    public <T> CompletableFuture<T> unlessSilent(int group, CompletableFuture<T> work, Supplier<ApiException> error) {
        noteUseOf(group);
        if (work.isDone() || app.client().roster().groups().size() == 1) {
            return work;
        }
        CompletableFuture<T> result = work.copy();
        QuorumCheck quorum = app.quorumOf(group, thread);
        Future<?> looks = thread.scheduleWithFixedDelay(
                () -> {
                    if (groups.size() > 1) {
                        quorum.suspect();
                        if (quorum.isSilent()) {
                            result.completeExceptionally(error.get());
                        }
                    }
                },
                quorum.isSilent() ? 0 : LOOK_MILLIS,
                LOOK_MILLIS,
                TimeUnit.MILLISECONDS);
        return result.whenComplete((_, _) -> looks.cancel(false));
    }
}
