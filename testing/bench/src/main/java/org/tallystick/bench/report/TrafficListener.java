package org.tallystick.bench.report;

import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.SubscriberPlan;

/** Is told of every message of a run: all offers first, then all deliveries, then all acknowledgements. */
interface TrafficListener {
    void offered(PublisherPlan publisher, int partition, long intendedMicros);

    void delivered(SubscriberPlan subscriber, int partition, int publisher, long intendedMicros, long latencyMicros);

    void acknowledged(PublisherPlan publisher, int partition, long offset, long intendedMicros, long latencyMicros);
}
