package org.tallystick.bench.folder;

import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.StreamPlan;
import org.tallystick.bench.schedule.SubscriberPlan;

/**
 * Clients that have load processes to themselves. A flooder, or a subscriber with a backlog, would hold up any other client
 * that shared its threads and heap, and that is no fault of the broker's.
 *
 * @param stream its place in the workload, or {@link #ALL_STREAMS}
 */
public record Cohort(int stream, Kind kind, int processes) {
    public static final int ALL_STREAMS = -1;

    public enum Kind {
        /** Publishers, and subscribers that always read. */
        LIVE,
        /** Subscribers that go away and return. */
        RETURNING,
        BOTH
    }

    public static Cohort everyone(int processes) {
        return new Cohort(ALL_STREAMS, Kind.BOTH, processes);
    }

    public Cohort withProcesses(int count) {
        return new Cohort(stream, kind, count);
    }

    public boolean holds(PublisherPlan publisher) {
        return covers(publisher.stream()) && kind != Kind.RETURNING;
    }

    public boolean holds(SubscriberPlan subscriber) {
        return covers(subscriber.stream()) && kind != (subscriber.isLive() ? Kind.RETURNING : Kind.LIVE);
    }

    private boolean covers(StreamPlan plan) {
        return stream == ALL_STREAMS || stream == plan.index();
    }
}
