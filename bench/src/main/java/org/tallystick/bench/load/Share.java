package org.tallystick.bench.load;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.bench.schedule.Layout;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.SubscriberPlan;

/** The clients of one load process. */
record Share(List<PublisherPlan> publishers, List<SubscriberPlan> subscribers) {
    /**
     * Publishers are dealt out busiest first, so that every process gets about the same number and the same load.
     *
     * @param returning how many processes, the last ones, are set aside for subscribers that go away. Reading a backlog
     *     would hold up any live client that shared their threads and heap, which is no fault of the broker's.
     */
    static Share of(Layout layout, int process, int processes, int returning) {
        int live = processes - returning;
        List<SubscriberPlan> subscribers = layout.subscribers().stream()
                .filter(subscriber -> returning == 0 || subscriber.isLive() == (process < live))
                .toList();
        if (process >= live) {
            return new Share(List.of(), deal(subscribers, process - live, returning));
        }
        List<PublisherPlan> busiestFirst = layout.publishers().stream()
                .sorted(Comparator.comparingDouble(PublisherPlan::peakRate).reversed())
                .toList();
        return new Share(deal(busiestFirst, process, live), deal(subscribers, process, live));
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
