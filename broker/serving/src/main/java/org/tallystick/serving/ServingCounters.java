package org.tallystick.serving;

import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** What the shards of one node count together, for status reports. Thread-safe. */
final class ServingCounters {
    final LongAdder connections = new LongAdder();
    final LongAdder subscriptions = new LongAdder();
    final LongAdder slicesTaken = new LongAdder();
    final LongAdder slicesHeld = new LongAdder();
    final LongAdder slicesRefused = new LongAdder();
    final LongAdder slicesAcknowledged = new LongAdder();
    final LongAdder slicesTimed = new LongAdder();
    final LongAdder waitMicros = new LongAdder();
    final LongAdder resendsAnswered = new LongAdder();
    final LongAdder deliveredBytes = new LongAdder();
    final LongAdder backlogBytes = new LongAdder();
    final LongAdder backlogReads = new LongAdder();
    final LongAdder diskReads = new LongAdder();
    final LongAdder damagedReads = new LongAdder();
    final LongAdder clientsDropped = new LongAdder();

    void addTo(Map<String, Long> counters) {
        counters.put("clients.connections", connections.sum());
        counters.put("clients.subscriptions", subscriptions.sum());
        counters.put("clients.slices-taken", slicesTaken.sum());
        counters.put("clients.slices-held", slicesHeld.sum());
        counters.put("clients.slices-refused", slicesRefused.sum());
        counters.put("clients.slices-acknowledged", slicesAcknowledged.sum());
        counters.put("clients.slices-timed", slicesTimed.sum());
        counters.put("clients.wait-micros", waitMicros.sum());
        counters.put("clients.resends-answered", resendsAnswered.sum());
        counters.put("clients.delivered-bytes", deliveredBytes.sum());
        counters.put("clients.backlog-bytes", backlogBytes.sum());
        counters.put("clients.backlog-reads", backlogReads.sum());
        counters.put("clients.disk-reads", diskReads.sum());
        counters.put("clients.damaged-reads", damagedReads.sum());
        counters.put("clients.dropped", clientsDropped.sum());
    }
}
