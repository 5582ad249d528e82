package org.tallystick.bench.schedule;

import org.tallystick.bench.broker.Clients;
import org.tallystick.bench.broker.TopicSpec;

/**
 * One publisher.
 *
 * @param index its number in the whole run
 * @param share the part of its stream's messages that it publishes
 */
public record PublisherPlan(int index, StreamPlan stream, TopicSpec topic, int home, double share) {
    public Clients.Identity identity() {
        return new Clients.Identity("publisher-" + index, home);
    }

    public double peakRate() {
        return share * stream.peakRate();
    }
}
