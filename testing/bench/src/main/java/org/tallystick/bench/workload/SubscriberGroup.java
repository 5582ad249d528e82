package org.tallystick.bench.workload;

import java.util.List;
import java.util.stream.Stream;

/** Subscribers that read the whole stream {@code copies} times, {@code split} of them sharing each copy. */
public record SubscriberGroup(int copies, int split, List<Interval> offline, List<Interval> stalled) {
    /** Whether the group always reads, so that its deliveries count as latency rather than as lag. */
    public boolean isLive() {
        return offline.isEmpty() && stalled.isEmpty();
    }

    /** Its intervals of both kinds. */
    public List<Interval> absences() {
        return Stream.concat(offline.stream(), stalled.stream()).toList();
    }

    /** When it starts to read again: the ends of those intervals that no other interval carries on from. */
    public List<Long> returnsMicros() {
        return absences().stream()
                .map(Interval::toMicros)
                .filter(end -> absences().stream().noneMatch(other -> other.contains(end)))
                .toList();
    }
}
