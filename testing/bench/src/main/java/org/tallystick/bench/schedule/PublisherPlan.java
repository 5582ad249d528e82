package org.tallystick.bench.schedule;

import org.tallystick.bench.broker.BenchClients;
import org.tallystick.bench.broker.TopicSpec;

/**
 * One publisher.
 *
 * @param index its number in the whole run
 * @param share the part of its stream's messages that it publishes
 */
public record PublisherPlan(int index, StreamPlan stream, TopicSpec topic, int home, double share) {
    public BenchClients.Identity identity() {
        return new BenchClients.Identity("publisher-" + index, home);
    }

    public double peakRate() {
        return share * stream.peakRate();
    }
}
