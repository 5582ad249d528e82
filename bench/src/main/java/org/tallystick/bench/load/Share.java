package org.tallystick.bench.load;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.bench.schedule.Layout;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.SubscriberPlan;

/** The clients of one load process. */
record Share(List<PublisherPlan> publishers, List<SubscriberPlan> subscribers) {
    /** Publishers are dealt out busiest first, so that every process gets about the same number and the same load. */
    static Share of(Layout layout, int process, int processes) {
        List<PublisherPlan> busiestFirst = layout.publishers().stream()
                .sorted(Comparator.comparingDouble(PublisherPlan::peakRate).reversed())
                .toList();
        return new Share(deal(busiestFirst, process, processes), deal(layout.subscribers(), process, processes));
    }

    private static <T> List<T> deal(List<T> all, int hand, int hands) {
        return IntStream.range(0, all.size())
                .filter(index -> index % hands == hand)
                .mapToObj(all::get)
                .toList();
    }

    int size() {
        return publishers.size() + subscribers.size();
    }
}
