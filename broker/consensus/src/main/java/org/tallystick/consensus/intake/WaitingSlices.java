package org.tallystick.consensus.intake;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The slices that count towards each leader's lateness, oldest first, so that finding the oldest costs nothing. A slice counts only
 * for the member that led its partition when its turn came. What a new leader inherits is left to the partition's timer.
 */
final class WaitingSlices {
    private final List<Set<PublisherQueue>> byLeader;

    WaitingSlices(int members) {
        byLeader = Stream.<Set<PublisherQueue>>generate(LinkedHashSet::new)
                .limit(members)
                .toList();
    }

    /** The queue's first slice has its turn from now. */
    void restart(PublisherQueue queue, long now) {
        queue.restartTimer(now);
        count(queue, now);
    }

    /** Anyone may have caused a renewal, so the leader's measure begins again. The partition's timer does not. */
    void onRenewed(PublisherQueue queue, long now) {
        if (byLeader.get(queue.countsFor).contains(queue)) {
            count(queue, now);
        }
    }

    /** For a leader whose slice may be new to the others. They count it then, so the leader must own up to what holds it up. */
    void includeInherited(PublisherQueue queue) {
        if (!of(queue.partition.leader()).contains(queue)) {
            count(queue, queue.since);
        }
    }

    private void count(PublisherQueue queue, long since) {
        remove(queue);
        if (!queue.byFirstSequence.isEmpty()) {
            queue.countsFor = queue.partition.leader();
            queue.countsSince = since;
            byLeader.get(queue.countsFor).add(queue);
        }
    }

    void remove(PublisherQueue queue) {
        byLeader.get(queue.countsFor).remove(queue);
    }

    /** It may still hold queues that have been emptied. */
    Set<PublisherQueue> of(int leader) {
        return byLeader.get(leader);
    }
}
