package org.tallystick.gateway.groups;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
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

    private final Map<Long, Awaited> byId = new LinkedHashMap<>();

    void add(ConsumerTrace trace, long nowMillis) {
        byId.put(trace.id(), new Awaited(trace, nowMillis, nowMillis));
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
        byId.computeIfPresent(ConsumerTrace.hashOf(id), (_, was) -> new Awaited(was.trace, was.sinceMillis, nowMillis));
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
    }
}
