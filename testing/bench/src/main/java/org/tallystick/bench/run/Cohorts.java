package org.tallystick.bench.run;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.folder.Cohort;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.SubscriberPlan;

/**
 * Decides which clients share load processes, and how many they get.
 *
 * @param clientsPerProcess how many fit, for their open files
 */
record Cohorts(RunLayout layout, long clientsPerProcess, int cores) {
    /** More acknowledgements and deliveries a second than this make one process's garbage collector the limit. */
    private static final double EVENTS_PER_PROCESS_SECOND = 300_000;
    /** To be back in half the time that it was away, a subscriber reads three times as fast as messages come. */
    private static final int CATCH_UP_SPEED = 3;
    /** Every process must be compiled on its own, so beyond this many cohorts the streams stay together. */
    private static final int MAX_COHORTS = 4;

    /** @param processes how many there must be in all, or null for as many as files and rates need */
    List<Cohort> choose(@Nullable Integer processes) {
        // A given number says how much there is to share out, wherever the plan is made.
        int mostForRate = processes == null ? cores / 4 : Integer.MAX_VALUE;
        int most = processes == null ? MAX_COHORTS : Math.min(processes, MAX_COHORTS);
        List<Cohort> needed = Stream.of(
                        split(IntStream.range(0, layout.streams().size()), mostForRate),
                        split(IntStream.of(Cohort.ALL_STREAMS), mostForRate))
                .filter(cohorts -> cohorts.size() <= most)
                .findFirst()
                .orElse(List.of(Cohort.everyone(1)));
        return processes == null ? needed : dealOut(needed, processes);
    }

    private List<Cohort> split(IntStream streams, int mostForRate) {
        return streams.boxed()
                .flatMap(stream ->
                        Stream.of(Cohort.Kind.LIVE, Cohort.Kind.RETURNING).map(kind -> new Cohort(stream, kind, 0)))
                .map(cohort -> cohort.withProcesses(processesFor(cohort, mostForRate)))
                .filter(cohort -> cohort.processes() > 0)
                .toList();
    }

    private int processesFor(Cohort cohort, int mostForRate) {
        List<PublisherPlan> publishers =
                layout.publishers().stream().filter(cohort::holds).toList();
        List<SubscriberPlan> subscribers =
                layout.subscribers().stream().filter(cohort::holds).toList();
        int clients = publishers.size() + subscribers.size();
        double events = publishers.stream().mapToDouble(PublisherPlan::peakRate).sum()
                + subscribers.stream()
                        .mapToDouble(each -> each.stream().peakRate()
                                * (each.isLive() ? 1 : CATCH_UP_SPEED)
                                * (each.to() - each.from())
                                / each.stream().spec().partitionCount())
                        .sum();
        long forRate = Math.min((long) Math.ceil(events / EVENTS_PER_PROCESS_SECOND), mostForRate);
        return (int) Math.min(Math.max(Math.ceilDiv(clients, clientsPerProcess), forRate), clients);
    }

    /** Each gets one, and each further process goes to the cohort that has the least of what it needs. */
    private static List<Cohort> dealOut(List<Cohort> needed, int processes) {
        var dealt = new ArrayList<>(
                needed.stream().map(cohort -> cohort.withProcesses(1)).toList());
        for (int left = processes - needed.size(); left > 0; left--) {
            int neediest = 0;
            for (int i = 1; i < dealt.size(); i++) {
                if (dealt.get(i).processes() * needed.get(neediest).processes()
                        < dealt.get(neediest).processes() * needed.get(i).processes()) {
                    neediest = i;
                }
            }
            dealt.set(
                    neediest,
                    dealt.get(neediest).withProcesses(dealt.get(neediest).processes() + 1));
        }
        return dealt;
    }
}
