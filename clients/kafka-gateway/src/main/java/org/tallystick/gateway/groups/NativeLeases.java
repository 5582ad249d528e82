package org.tallystick.gateway.groups;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.positions.KafkaLease;
import org.tallystick.client.positions.KafkaLease.Reading;
import org.tallystick.client.positions.KafkaLease.Renewal;
import org.tallystick.gateway.wire.Futures;

/** Watches the leases of the native readers that keep Kafka's consumers waiting, and drops those that lapse. Only the coordinator's thread calls it. */
final class NativeLeases {
    private static final Logger LOG = LoggerFactory.getLogger(NativeLeases.class);
    private static final long FORGET_MILLIS = TimeUnit.MINUTES.toMillis(10);

    private record Seen(long writes, long sinceMillis) {}

    private final String app;
    private final KafkaLease lease;
    private final Executor thread;
    private final Map<Reading, Seen> seen = new HashMap<>();

    NativeLeases(String app, KafkaLease lease, Executor thread) {
        this.app = app;
        this.lease = lease;
        this.thread = thread;
    }

    boolean wasTaken(String group, String topic) {
        return seen.containsKey(Reading.of(group, topic));
    }

    /** Whether no native reader of that name has any of these topics. It fails if that cannot be found out. */
    CompletableFuture<Boolean> areFree(String group, Collection<String> topics) {
        return topics.isEmpty()
                ? CompletableFuture.completedFuture(true)
                : lease.hasHadANativeReader(group)
                        .thenCompose(hasHad -> !hasHad
                                ? CompletableFuture.completedFuture(true)
                                : Futures.forEach(topics, topic -> isFree(group, topic))
                                        .thenApply(each -> !each.contains(false)));
    }

    private CompletableFuture<Boolean> isFree(String group, String topic) {
        return lease.nativeLeaseOn(group, topic).thenComposeAsync(found -> judge(group, topic, found), thread);
    }

    private CompletableFuture<Boolean> judge(String group, String topic, Optional<Renewal> found) {
        var reading = Reading.of(group, topic);
        long nowMillis = GroupCoordinator.now();
        Seen last = seen.remove(reading);
        seen.values().removeIf(other -> nowMillis - other.sinceMillis > FORGET_MILLIS);
        if (found.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        if (last == null) {
            LOG.warn(
                    "The consumers of the group {} of {} wait, because a native reader has {} under that name. Let one kind of reader use it.",
                    group,
                    app,
                    topic);
        }
        long writes = found.get().version().writes();
        Seen now = last != null && last.writes == writes ? last : new Seen(writes, nowMillis);
        seen.put(reading, now);
        return nowMillis - now.sinceMillis > found.get().lasts().toMillis()
                ? lease.dropLapsed(group, topic, found.get()).thenApply(_ -> true)
                : CompletableFuture.completedFuture(false);
    }

    /** An outage silences live readers too, so their leases count anew after one. */
    void onOutage() {
        long nowMillis = GroupCoordinator.now();
        seen.replaceAll((_, last) -> new Seen(last.writes, nowMillis));
    }
}
