package org.tallystick.bench.report;

import java.util.Arrays;
import java.util.List;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.Workload;

/**
 * What each delivery of a run would take if only distance cost time. There are five one-way trips: the relay from the
 * publisher's site to the leader, the proposal, the prepares, the commits, and the attestations to the subscriber's site.
 * Each round of votes ends for a member when the fifth arrives, its own included. A client is no distance from its home.
 */
final class FloorFigures {
    private static final int QUORUM = 5;

    private final List<Double> rttMs;
    private final RunLayout layout;
    private final int[] leaders;
    private final long warmupMicros;
    /** By leader and site: from the proposal until that site holds a certificate. */
    private final long[][] certifiedMicros = new long[Workload.MEMBERS][];

    private final Latencies floors = new Latencies();

    /** @param leaders by partition; those with -1 are left out */
    FloorFigures(RunLayout layout, int[] leaders) {
        this.layout = layout;
        this.leaders = leaders;
        rttMs = layout.workload().rttMs();
        warmupMicros = Workload.micros(layout.workload().warmup());
        Arrays.setAll(certifiedMicros, this::certifiedUnder);
    }

    private long[] certifiedUnder(int leader) {
        var proposed = new long[Workload.MEMBERS];
        Arrays.setAll(proposed, member -> oneWayMicros(leader, member));
        return afterVotes(afterVotes(afterVotes(proposed)));
    }

    /** When each member has a quorum of votes, if each casts its own at the given time. */
    private long[] afterVotes(long[] cast) {
        var done = new long[Workload.MEMBERS];
        for (int member = 0; member < done.length; member++) {
            var arrivals = new long[Workload.MEMBERS];
            for (int voter = 0; voter < arrivals.length; voter++) {
                arrivals[voter] = cast[voter] + oneWayMicros(voter, member);
            }
            Arrays.sort(arrivals);
            done[member] = arrivals[QUORUM - 1];
        }
        return done;
    }

    private long oneWayMicros(int from, int to) {
        return from == to ? 0 : Math.round((rttMs.get(from) + rttMs.get(to)) / 4 * 1000);
    }

    long micros(int publisherHome, int leader, int subscriberHome) {
        return oneWayMicros(publisherHome, leader) + certifiedMicros[leader][subscriberHome];
    }

    void offered(PublisherPlan publisher, int partition, long intendedMicros) {
        if (intendedMicros >= warmupMicros && leaders[partition] >= 0) {
            for (SubscriberPlan subscriber : layout.readersOf(partition)) {
                if (subscriber.isLive()) {
                    floors.record(micros(publisher.home(), leaders[partition], subscriber.home()));
                }
            }
        }
    }

    RunReport.Floor report(double deliveryP99Ms) {
        return new RunReport.Floor(
                floors.percentileMs(50), floors.percentileMs(99), deliveryP99Ms / floors.percentileMs(99));
    }
}
