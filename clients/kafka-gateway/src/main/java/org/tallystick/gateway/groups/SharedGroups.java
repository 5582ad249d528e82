package org.tallystick.gateway.groups;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.RollCall;
import org.tallystick.client.RollCall.Beat;
import org.tallystick.client.RollCall.Reading;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.gateway.wire.LastRecoveries;

/** The gateway's side of the {@link RollCall}. Only the coordinator's thread calls it. */
final class SharedGroups {
    private static final Logger LOG = LoggerFactory.getLogger(SharedGroups.class);
    private static final long FORGET_MILLIS = TimeUnit.MINUTES.toMillis(10);

    private record Seen(Beat beat, long sinceMillis) {}

    private record Waiter(String group, ClientName client) {}

    private final GatewayApp app;
    private final Executor thread;
    private final RollCall rollCall;
    private final Map<Reading, Seen> seen = new HashMap<>();

    /** One can lose its session while it waits, and go on asking. */
    private final Set<Waiter> waiters = new HashSet<>();

    private CompletableFuture<Void> answering = CompletableFuture.completedFuture(null);
    private long lookedAtMillis = GroupCoordinator.now();

    SharedGroups(GatewayApp app, Executor thread) {
        this.app = app;
        this.thread = thread;
        this.rollCall = new RollCall(app.client());
    }

    /** Fails with an error that consumers retry. If the nodes that hold the leases do not answer, no subscriber can renew one either. */
    CompletableFuture<?> requireNone(String group, Set<String> topics, GroupCoordinator.Caller caller) {
        var waiter = new Waiter(group, new ClientName(caller.host(), caller.clientId()));
        return Futures.forEach(caller.hasJoined() || waiters.contains(waiter) ? topics : Set.<String>of(), topic -> {
            var reading = new Reading(group, topic);
            return rollCall.beatOf(reading)
                    .completeOnTimeout(Optional.empty(), LastRecoveries.PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                    .exceptionally(_ -> Optional.empty())
                    .thenAcceptAsync(beat -> beat.ifPresent(last -> requireSilent(reading, last, waiter)), thread);
        });
    }

    private void requireSilent(Reading reading, Beat beat, Waiter waiter) {
        long nowMillis = GroupCoordinator.now();
        Seen last = seen.get(reading);
        if (last == null) {
            LOG.warn(
                    "The consumers of the group {} of {} wait, because a native reader has {} under that name. Let one kind of reader use it.",
                    reading.group(),
                    app.name(),
                    reading.topic());
        }
        if (last == null || !last.beat.equals(beat)) {
            last = new Seen(beat, nowMillis);
            seen.put(reading, last);
        }
        if (nowMillis - last.sinceMillis <= beat.lasts().toMillis()) {
            waiters.add(waiter);
            throw new CoordinatorNotAvailableException("A native reader has the topic under that name.");
        }
    }

    /** Call it often while there are consumers. */
    void answerIfAsked(Supplier<List<Reading>> readings) {
        long nowMillis = GroupCoordinator.now();
        if (answering.isDone() && nowMillis - lookedAtMillis >= RollCall.INTERVAL.toMillis()) {
            lookedAtMillis = nowMillis;
            seen.values().removeIf(last -> nowMillis - last.sinceMillis > FORGET_MILLIS);
            waiters.removeIf(waiter ->
                    seen.keySet().stream().noneMatch(reading -> reading.group().equals(waiter.group)));
            answering = Futures.attempt(
                    () -> rollCall.answerIfAsked(() -> CompletableFuture.supplyAsync(readings, thread)));
        }
    }

    void close() {
        rollCall.close();
    }
}
