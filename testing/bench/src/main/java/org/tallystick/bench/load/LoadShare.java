package org.tallystick.bench.load;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallystick.bench.broker.BenchClients.Identity;
import org.tallystick.bench.folder.Cohort;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.Workload;

/** The clients of one load process. */
record LoadShare(List<PublisherPlan> publishers, List<SubscriberPlan> subscribers) {
    private static final int CROWD = 20;

    /** Clients are dealt out busiest first, so that a cohort's processes get about the same number and load. */
    static LoadShare of(RunLayout layout, List<Cohort> cohorts, int process) {
        int hand = process;
        for (Cohort cohort : cohorts) {
            if (hand < cohort.processes()) {
                List<PublisherPlan> busiestFirst = layout.publishers().stream()
                        .filter(cohort::holds)
                        .sorted(Comparator.comparingDouble(PublisherPlan::peakRate)
                                .reversed())
                        .toList();
                // In their own order, all copies of the busiest topic could meet in one process, or on one thread.
                List<SubscriberPlan> subscribers = layout.subscribers().stream()
                        .filter(cohort::holds)
                        .sorted(Comparator.comparingDouble(each -> -layout.expectedMessages(each)))
                        .toList();
                return new LoadShare(
                        deal(busiestFirst, PublisherPlan::identity, hand, cohort.processes()),
                        deal(subscribers, SubscriberPlan::identity, hand, cohort.processes()));
            }
            hand -= cohort.processes();
        }
        throw new IllegalArgumentException("This run has no load process " + process + ".");
    }

    /** If the members can have as many processes each, every process gets one member's clients, and can run at its site. */
    private static <T> List<T> deal(List<T> all, Function<T, Identity> identity, int hand, int hands) {
        if (hands % Workload.MEMBERS != 0) {
            return deal(all, hand, hands);
        }
        List<T> ofOneHome = all.stream()
                .filter(client -> identity.apply(client).home() == hand % Workload.MEMBERS)
                .toList();
        return deal(ofOneHome, hand / Workload.MEMBERS, hands / Workload.MEMBERS);
    }

    private static <T> List<T> deal(List<T> all, int hand, int hands) {
        return IntStream.range(0, all.size())
                .filter(index -> index % hands == hand)
                .mapToObj(all::get)
                .toList();
    }

    /**
     * The live subscribers that get more than half of a thread's even share of this process's deliveries, if they would share that thread
     * with a crowd. It takes its clients in rounds, and in a round a connection brings only what its socket holds.
     */
    Set<SubscriberPlan> tooBusyToShare(RunLayout layout, int threads) {
        double share =
                subscribers.stream().mapToDouble(layout::expectedMessages).sum() / threads;
        return subscribers.stream()
                .filter(each -> size() > CROWD * threads && each.isLive() && layout.expectedMessages(each) > share / 2)
                .collect(Collectors.toSet());
    }

    int size() {
        return publishers.size() + subscribers.size();
    }
}
