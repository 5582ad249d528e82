package org.tallystick.bench.workload;

import java.util.List;

/** Subscribers that read the whole stream {@code copies} times, {@code split} of them sharing each copy. */
public record SubscriberGroup(int copies, int split, List<Interval> offline, List<Interval> stalled) {
    /** Whether the group always reads, so that its deliveries count as latency rather than as lag. */
    public boolean isLive() {
        return offline.isEmpty() && stalled.isEmpty();
    }
}
