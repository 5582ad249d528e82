package org.tallystick.serving;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;

/**
 * A shard's subscriptions by partition. The stored log always trails a busy partition, so a subscriber that read only
 * from it would never reach the head. Once one that is behind has come near, the partition's latest announcements are therefore kept, and
 * it crosses over to them. They are only a cache: what is evicted is read from the disk.
 */
final class SubscriptionIndex {
    /** What an announcement holds on the heap besides its batches' bytes. */
    private static final int OVERHEAD_BYTES = 2048;
    /** One that is further behind will find these announcements on the disk. Keeping them would only burden the collector. */
    private static final int CROSSING_BATCHES = 2 * SessionReads.NEAR_HEAD_BATCHES;

    private static final class Feed {
        final List<Subscription> subscriptions = new ArrayList<>(1);
        /** By last height. */
        final NavigableMap<Long, Announcement> recent = new TreeMap<>();
    }

    private final long maxRecentBytes;
    private final LinkedHashSet<Announcement> oldestFirst = new LinkedHashSet<>();
    private final Int2ObjectHashMap<Feed> byPartition = new Int2ObjectHashMap<>();
    private long recentBytes;

    SubscriptionIndex(long maxRecentBytes) {
        this.maxRecentBytes = maxRecentBytes;
    }

    /** The partition must be hosted, which bounds the table. */
    void add(Subscription subscription) {
        Feed feed = byPartition.computeIfAbsent(subscription.partition, _ -> new Feed());
        subscription.indexInFeed = feed.subscriptions.size();
        feed.subscriptions.add(subscription);
    }

    void remove(Subscription subscription) {
        Feed feed = existing(subscription.partition);
        Subscription last = feed.subscriptions.removeLast();
        if (subscription.indexInFeed < feed.subscriptions.size()) {
            last.indexInFeed = subscription.indexInFeed;
            feed.subscriptions.set(last.indexInFeed, last);
        }
        if (feed.subscriptions.isEmpty()) {
            forgetRecent(feed);
            byPartition.remove(subscription.partition);
        }
    }

    boolean hasSubscribers(int partition) {
        return byPartition.containsKey(partition);
    }

    /** Only for a partition that has subscribers. */
    void onCertified(Announcement announcement) {
        Feed feed = existing(announcement.partition);
        boolean isWantedSoon = false;
        for (Subscription subscription : feed.subscriptions) {
            if (!subscription.owner.offer(subscription, announcement)) {
                subscription.hasComeNear |= announcement.firstHeight - subscription.height <= CROSSING_BATCHES;
                isWantedSoon |= subscription.hasComeNear;
            }
        }
        if (isWantedSoon) {
            keep(feed, announcement);
            forgetTrimmed(feed, announcement);
        } else if (recentBytes > 0) {
            forgetRecent(feed);
        }
    }

    @Nullable
    Delivery recentAfter(Subscription subscription) {
        Map.Entry<Long, Announcement> next =
                existing(subscription.partition).recent.higherEntry(subscription.height);
        return next != null && next.getValue().holdsBatchAfter(subscription.height)
                ? next.getValue().after(subscription.height)
                : null;
    }

    void onCaughtUp(Subscription subscription) {
        Feed feed = existing(subscription.partition);
        if (!feed.recent.isEmpty() && feed.subscriptions.stream().noneMatch(other -> other.isCatchingUp)) {
            forgetRecent(feed);
        }
    }

    private void keep(Feed feed, Announcement announcement) {
        feed.recent.put(announcement.lastHeight, announcement);
        oldestFirst.add(announcement);
        recentBytes += announcement.sizeBytes + OVERHEAD_BYTES;
        while (recentBytes > maxRecentBytes) {
            Announcement oldest = oldestFirst.getFirst();
            existing(oldest.partition).recent.remove(oldest.lastHeight);
            release(oldest);
        }
    }

    /** A client that was told the lowest kept height, and then gets a wanted batch below it, takes that for a lie. */
    private void forgetTrimmed(Feed feed, Announcement announcement) {
        for (Batch batch : announcement.batches) {
            Checkpoint checkpoint = batch.checkpoint();
            while (checkpoint != null
                    && !feed.recent.isEmpty()
                    && feed.recent.firstEntry().getValue().firstHeight
                            <= checkpoint.start().height()) {
                release(feed.recent.pollFirstEntry().getValue());
            }
        }
    }

    private void forgetRecent(Feed feed) {
        if (!feed.recent.isEmpty()) {
            feed.recent.values().forEach(this::release);
            feed.recent.clear();
        }
    }

    private void release(Announcement announcement) {
        oldestFirst.remove(announcement);
        recentBytes -= announcement.sizeBytes + OVERHEAD_BYTES;
    }

    private Feed existing(int partition) {
        return Objects.requireNonNull(byPartition.get(partition));
    }
}
