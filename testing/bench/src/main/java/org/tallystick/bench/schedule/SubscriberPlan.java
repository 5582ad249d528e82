package org.tallystick.bench.schedule;

import org.tallystick.bench.broker.BenchClients;
import org.tallystick.bench.workload.SubscriberGroup;

/**
 * One subscriber, which reads the partitions {@code from} to {@code to - 1}.
 *
 * @param index its number in the whole run
 */
public record SubscriberPlan(int index, StreamPlan stream, int copy, int from, int to, int home) {
    public BenchClients.Identity identity() {
        return new BenchClients.Identity("subscriber-" + index, home);
    }

    public boolean isLive() {
        return group().isLive();
    }

    public SubscriberGroup group() {
        return stream.groupOf(copy);
    }
}
