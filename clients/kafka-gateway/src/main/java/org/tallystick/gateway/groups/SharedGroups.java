package org.tallystick.gateway.groups;

import java.util.HashMap;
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

    private final GatewayApp app;
    private final Executor thread;
    private final RollCall rollCall;
    private final Map<Reading, Seen> seen = new HashMap<>();
    private final WaitingClients waiters;
    private final Supplier<CompletableFuture<Void>> storeWaiters;

    private CompletableFuture<Void> answering = CompletableFuture.completedFuture(null);
    private long lookedAtMillis = GroupCoordinator.now();

    SharedGroups(
            GatewayApp app, WaitingClients waiters, Supplier<CompletableFuture<Void>> storeWaiters, Executor thread) {
        this.waiters = waiters;
        this.storeWaiters = storeWaiters;
        this.app = app;
        this.thread = thread;
        this.rollCall = new RollCall(app.client());
    }

    /** Fails with an error that consumers retry. */
    CompletableFuture<?> requireNone(String group, Set<String> topics, GroupCoordinator.Caller caller) {
        var client = new ClientName(caller.host(), caller.clientId());
        return Futures.forEach(topics, topic -> requireNone(new Reading(group, topic), client, caller.hasJoined()));
    }

    /**
     * If the nodes that hold the leases do not answer, no subscriber can renew one either. But a lone reader goes on without, so a client
     * that has met a lease waits until that is known to have ended.
     */
    private CompletableFuture<Void> requireNone(Reading reading, ClientName client, boolean hasJoined) {
        ConsumerTrace waiter = WaitingClients.traceOf(reading, client);
        boolean hasWaited = waiters.contains(waiter);
        if (!hasJoined && !hasWaited) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Optional<Beat>> lease = rollCall.beatOf(reading);
        if (hasWaited) {
            waiters.add(waiter);
        } else {
            lease = lease.completeOnTimeout(Optional.empty(), LastRecoveries.PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                    .exceptionally(_ -> Optional.empty());
        }
        return lease.handleAsync(
                        (beat, error) -> {
                            boolean isNews = error == null && !seen.containsKey(reading);
                            if (error != null) {
                                seen.remove(reading);
                            }
                            if (error != null || (beat.isPresent() && !hasLapsed(reading, beat.get()))) {
                                waiters.add(waiter);
                                return refuse(reading, hasWaited, isNews);
                            }
                            if (hasWaited) {
                                waiters.remove(waiter);
                            }
                            return CompletableFuture.<Void>completedFuture(null);
                        },
                        thread)
                .thenCompose(answer -> answer);
    }

    /** A client is first told to wait only once the next gateway would hold it back too. */
    private CompletableFuture<Void> refuse(Reading reading, boolean hasWaited, boolean isNews) {
        CompletableFuture<Void> listed = hasWaited ? CompletableFuture.completedFuture(null) : storeWaiters.get();
        return listed.handle((_, _) -> {
            if (isNews) {
                LOG.warn(
                        "The consumers of the group {} of {} wait, because a native reader has {} under that name. Let one kind of reader use it.",
                        reading.group(),
                        app.name(),
                        reading.topic());
            }
            throw new CoordinatorNotAvailableException("A native reader has the topic under that name.");
        });
    }

    private boolean hasLapsed(Reading reading, Beat beat) {
        long nowMillis = GroupCoordinator.now();
        Seen last = seen.get(reading);
        if (last == null || !last.beat.equals(beat)) {
            last = new Seen(beat, nowMillis);
            seen.put(reading, last);
        }
        return nowMillis - last.sinceMillis > beat.lasts().toMillis();
    }

    /** An outage silences live readers too, so their leases count anew after one. */
    void onOutage() {
        seen.clear();
    }

    /** Call it often while there are consumers. */
    void answerIfAsked(Supplier<List<Long>> readings) {
        long nowMillis = GroupCoordinator.now();
        if (answering.isDone() && nowMillis - lookedAtMillis >= RollCall.INTERVAL.toMillis()) {
            lookedAtMillis = nowMillis;
            seen.values().removeIf(last -> nowMillis - last.sinceMillis > FORGET_MILLIS);
            answering = Futures.attempt(
                    () -> rollCall.answerIfAsked(() -> CompletableFuture.supplyAsync(readings, thread)));
        }
    }

    void close() {
        rollCall.close();
    }
}
