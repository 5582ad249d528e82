package org.tallystick.consensus.intake;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;

/**
 * One partition's slices that wait to be certified, by publisher in the order in which they are served, and its places on the lists of
 * work that they cause. Most partitions have no queue or one, so the line runs through the queues, and only a long one has an index.
 */
public final class Backlog implements Iterable<PublisherQueue> {
    private static final int MOST_WITHOUT_INDEX = 4;

    private @Nullable PublisherQueue first;
    private @Nullable PublisherQueue last;
    private int size;

    /** By {@link PublisherId#rowOwner}. */
    private @Nullable Map<PublisherId, PublisherQueue> index;

    /** The chain's {@link Chain#rewinds} when this leader last proposed all that it could, or -1 if a slice has come since or was held back. */
    long drainedAt = -1;
    /** True while the partition is in the {@link Proposer}'s line. */
    boolean isReady;
    /** True until the waiting slices have been sent to a new leader. */
    boolean hasNewLeader;

    /** The last answer of {@link Requests#oldestLoggableSince}, and the time and certified height for which it holds. */
    long oldestSince;

    long oldestFoundAt = Clock.NEVER;
    long oldestFoundAtHeight;

    boolean isEmpty() {
        return size == 0;
    }

    @Nullable
    PublisherQueue first() {
        return first;
    }

    /** That of the slice's publisher. */
    @Nullable
    PublisherQueue queueFor(Slice slice) {
        if (index != null) {
            return index.get(slice.publisher().rowOwner());
        }
        PublisherQueue queue = first;
        while (queue != null && !queue.isFor(slice)) {
            queue = queue.behind;
        }
        return queue;
    }

    /** At the end of the line. */
    void add(PublisherQueue queue) {
        join(last, queue);
        join(queue, null);
        size++;
        if (index != null) {
            index.put(queue.publisher.rowOwner(), queue);
        } else if (size > MOST_WITHOUT_INDEX) {
            var all = new HashMap<PublisherId, PublisherQueue>();
            forEach(each -> all.put(each.publisher.rowOwner(), each));
            index = all;
        }
    }

    void remove(PublisherQueue queue) {
        join(queue.ahead, queue.behind);
        queue.ahead = null;
        queue.behind = null;
        if (--size == 0) {
            index = null;
        } else if (index != null) {
            index.remove(queue.publisher.rowOwner());
        }
    }

    /** Makes them neighbours. Null stands for an end of the line. */
    private void join(@Nullable PublisherQueue ahead, @Nullable PublisherQueue behind) {
        if (ahead == null) {
            first = behind;
        } else {
            ahead.behind = behind;
        }
        if (behind == null) {
            last = ahead;
        } else {
            behind.ahead = ahead;
        }
    }

    /** The queue that it has last returned may be removed meanwhile. */
    @Override
    public Iterator<PublisherQueue> iterator() {
        return new Iterator<>() {
            private @Nullable PublisherQueue next = first;

            @Override
            public boolean hasNext() {
                return next != null;
            }

            @Override
            public PublisherQueue next() {
                PublisherQueue queue = Objects.requireNonNull(next);
                next = queue.behind;
                return queue;
            }
        };
    }
}
