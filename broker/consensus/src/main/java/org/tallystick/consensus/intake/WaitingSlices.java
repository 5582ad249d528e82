package org.tallystick.consensus.intake;

import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The slices that count towards each leader's lateness, oldest first, so that finding the oldest costs nothing. A slice counts only
 * for the member that led its partition when its turn came. What a new leader inherits is left to the partition's timer.
 *
 * <p>The lists run through the queues themselves, since each message joins and leaves one.
 */
final class WaitingSlices {
    private final @Nullable PublisherQueue[] oldest;
    private final @Nullable PublisherQueue[] newest;

    WaitingSlices(int members) {
        oldest = new PublisherQueue[members];
        newest = new PublisherQueue[members];
    }

    /** The queue's first slice has its turn from now. */
    void restart(PublisherQueue queue, long now) {
        queue.restartTimer(now);
        count(queue, now);
    }

    /** Anyone may have caused a renewal, so the leader's measure begins again. The partition's timer does not. */
    void onRenewed(PublisherQueue queue, long now) {
        if (queue.isCounted) {
            count(queue, now);
        }
    }

    /** For a leader whose slice may be new to the others. They count it then, so the leader must own up to what holds it up. */
    void includeInherited(PublisherQueue queue) {
        if (!queue.isCounted || queue.countsFor != queue.partition.leader()) {
            count(queue, queue.since);
        }
    }

    private void count(PublisherQueue queue, long since) {
        remove(queue);
        if (queue.isEmpty()) {
            return;
        }
        queue.countsFor = queue.partition.leader();
        queue.countsSince = since;
        queue.isCounted = true;
        join(queue.countsFor, newest[queue.countsFor], queue);
        join(queue.countsFor, queue, null);
    }

    void remove(PublisherQueue queue) {
        if (queue.isCounted) {
            join(queue.countsFor, queue.older, queue.newer);
            queue.isCounted = false;
            queue.older = null;
            queue.newer = null;
        }
    }

    /** Makes them neighbours. Null stands for an end of the list. */
    private void join(int leader, @Nullable PublisherQueue older, @Nullable PublisherQueue newer) {
        if (older == null) {
            oldest[leader] = newer;
        } else {
            older.newer = newer;
        }
        if (newer == null) {
            newest[leader] = older;
        } else {
            newer.older = older;
        }
    }

    /** It may still hold queues that have been emptied. Only the iterator may change the list while it is in use. */
    Iterator<PublisherQueue> of(int leader) {
        return new Iterator<>() {
            private @Nullable PublisherQueue next = oldest[leader];
            private @Nullable PublisherQueue last;

            @Override
            public boolean hasNext() {
                return next != null;
            }

            @Override
            public PublisherQueue next() {
                PublisherQueue queue = Objects.requireNonNull(next);
                last = queue;
                next = queue.newer;
                return queue;
            }

            @Override
            public void remove() {
                WaitingSlices.this.remove(Objects.requireNonNull(last));
            }
        };
    }
}
