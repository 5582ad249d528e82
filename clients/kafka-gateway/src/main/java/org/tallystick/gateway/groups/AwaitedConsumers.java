package org.tallystick.gateway.groups;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The consumers that a group had at the last gateway, and that have not joined here yet. Each may still be reading its partitions,
 * since fetching needs no group. So none of those is given out until all have joined again, left or timed out.
 */
final class AwaitedConsumers {
    private record Awaited(ConsumerTrace trace, long sinceMillis, long heardAtMillis) {
        boolean hasTimedOut(long nowMillis) {
            return nowMillis - heardAtMillis > trace.sessionMillis()
                    || nowMillis - sinceMillis > Math.max(trace.sessionMillis(), trace.rebalanceMillis());
        }
    }

    /** A little over the 3 s between two heartbeats that every client has by default. */
    private static final long MAX_HOLD_MILLIS = 3500;

    private final Map<Long, Awaited> byId = new LinkedHashMap<>();
    private final Set<Long> held = new HashSet<>();
    private final CompletableFuture<Errors> toldToJoin = new CompletableFuture<>();
    private long holdUntilMillis = Long.MAX_VALUE;

    /** Their group's last. */
    int generation;

    /** @param lastHeardAtMillis the latest time at which the last gateway can have answered its heartbeat */
    void add(ConsumerTrace trace, long lastHeardAtMillis) {
        byId.put(trace.id(), new Awaited(trace, lastHeardAtMillis, lastHeardAtMillis));
    }

    /**
     * A consumer stops reading when it is told to join, and then waits for the others. So the answers are held until all have sent a
     * heartbeat, and all join at once.
     */
    CompletableFuture<Errors> holdHeartbeat(String id, long nowMillis) {
        held.add(ConsumerTrace.hashOf(id));
        holdUntilMillis = Math.min(holdUntilMillis, nowMillis + Math.min(MAX_HOLD_MILLIS, shortestSessionMillis() / 3));
        releaseIfDue(nowMillis);
        return toldToJoin.copy();
    }

    private long shortestSessionMillis() {
        return traces().mapToLong(ConsumerTrace::sessionMillis).min().orElse(0);
    }

    private void releaseIfDue(long nowMillis) {
        if (nowMillis >= holdUntilMillis || held.containsAll(byId.keySet())) {
            releaseHeartbeats(Errors.REBALANCE_IN_PROGRESS);
        }
    }

    void releaseHeartbeats(Errors outcome) {
        toldToJoin.complete(outcome);
    }

    boolean isEmpty() {
        return byId.isEmpty();
    }

    Stream<ConsumerTrace> traces() {
        return byId.values().stream().map(Awaited::trace);
    }

    boolean contains(String id) {
        return !isEmpty() && byId.containsKey(ConsumerTrace.hashOf(id));
    }

    void onHeard(String id, long nowMillis) {
        byId.computeIfPresent(
                ConsumerTrace.hashOf(id),
                (_, was) -> new Awaited(was.trace, was.sinceMillis, Math.max(was.heardAtMillis, nowMillis)));
    }

    /** A static member that has restarted has only its instance ID. Returns whether it was awaited. */
    boolean remove(String id, @Nullable String instanceId) {
        if (!id.isEmpty() || instanceId == null) {
            return byId.remove(ConsumerTrace.hashOf(id)) != null;
        }
        long instance = ConsumerTrace.hashOf(instanceId);
        return byId.values().removeIf(awaited -> awaited.trace.instanceId() == instance);
    }

    void onTime(long nowMillis) {
        byId.values().removeIf(awaited -> awaited.hasTimedOut(nowMillis));
        releaseIfDue(nowMillis);
    }
}
