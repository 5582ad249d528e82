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
    /**
     * Announcements are kept only for a subscriber within this many batches. One that is further behind will find them
     * on the disk.
     */
    private static final int CROSSING_BATCHES = 64;

    private static final class Subscribers {
        final List<Subscription> subscriptions = new ArrayList<>(1);
        /** By last height. */
        final NavigableMap<Long, Announcement> recent = new TreeMap<>();
    }

    private final long maxRecentBytes;
    private final LinkedHashSet<Announcement> oldestFirst = new LinkedHashSet<>();
    private final Int2ObjectHashMap<Subscribers> byPartition = new Int2ObjectHashMap<>();
    private long recentBytes;

    SubscriptionIndex(long maxRecentBytes) {
        this.maxRecentBytes = maxRecentBytes;
    }

    /** The partition must be hosted, which bounds the table. */
    void add(Subscription subscription) {
        Subscribers subscribers = byPartition.computeIfAbsent(subscription.partition, _ -> new Subscribers());
        subscription.indexInPartition = subscribers.subscriptions.size();
        subscribers.subscriptions.add(subscription);
    }

    void remove(Subscription subscription) {
        Subscribers subscribers = existing(subscription.partition);
        Subscription last = subscribers.subscriptions.removeLast();
        if (subscription.indexInPartition < subscribers.subscriptions.size()) {
            last.indexInPartition = subscription.indexInPartition;
            subscribers.subscriptions.set(last.indexInPartition, last);
        }
        if (subscribers.subscriptions.isEmpty()) {
            forgetRecent(subscribers);
            byPartition.remove(subscription.partition);
        }
    }

    boolean hasSubscribers(int partition) {
        return byPartition.containsKey(partition);
    }

    /** Only for a partition that has subscribers. */
    void onCertified(Announcement announcement) {
        Subscribers subscribers = existing(announcement.partition);
        boolean isWantedSoon = false;
        for (Subscription subscription : subscribers.subscriptions) {
            if (!subscription.owner.offer(subscription, announcement)) {
                subscription.hasComeNear |= announcement.firstHeight - subscription.height <= CROSSING_BATCHES;
                isWantedSoon |= subscription.hasComeNear;
            }
        }
        if (isWantedSoon) {
            keep(subscribers, announcement);
            forgetTrimmed(subscribers, announcement);
        } else if (recentBytes > 0) {
            forgetRecent(subscribers);
        }
    }

    void afterDelivering(Batch batch, Runnable task) {
        Subscribers subscribers = byPartition.get(batch.partition());
        if (subscribers != null) {
            Subscription one = subscribers.subscriptions.get((int) (batch.height() % subscribers.subscriptions.size()));
            if (one.height >= batch.height()) {
                one.owner.session.afterGathered(task);
            }
        }
    }

    @Nullable
    Announcement recentAfter(Subscription subscription) {
        Map.Entry<Long, Announcement> next =
                existing(subscription.partition).recent.higherEntry(subscription.height);
        return next == null ? null : next.getValue();
    }

    void onCaughtUp(Subscription subscription) {
        Subscribers subscribers = existing(subscription.partition);
        if (!subscribers.recent.isEmpty()
                && subscribers.subscriptions.stream().noneMatch(other -> other.isCatchingUp)) {
            forgetRecent(subscribers);
        }
    }

    private void keep(Subscribers subscribers, Announcement announcement) {
        subscribers.recent.put(announcement.lastHeight, announcement);
        oldestFirst.add(announcement);
        recentBytes += announcement.sizeBytes + OVERHEAD_BYTES;
        while (recentBytes > maxRecentBytes) {
            Announcement oldest = oldestFirst.getFirst();
            existing(oldest.partition).recent.remove(oldest.lastHeight);
            release(oldest);
        }
    }

    /** A client that was told the lowest kept height, and then gets a wanted batch below it, takes that for a lie. */
    private void forgetTrimmed(Subscribers subscribers, Announcement announcement) {
        for (Batch batch : announcement.batches) {
            Checkpoint checkpoint = batch.checkpoint();
            while (checkpoint != null
                    && !subscribers.recent.isEmpty()
                    && subscribers.recent.firstEntry().getValue().firstHeight
                            <= checkpoint.start().height()) {
                release(subscribers.recent.pollFirstEntry().getValue());
            }
        }
    }

    private void forgetRecent(Subscribers subscribers) {
        if (!subscribers.recent.isEmpty()) {
            subscribers.recent.values().forEach(this::release);
            subscribers.recent.clear();
        }
    }

    private void release(Announcement announcement) {
        oldestFirst.remove(announcement);
        recentBytes -= announcement.sizeBytes + OVERHEAD_BYTES;
    }

    private Subscribers existing(int partition) {
        return Objects.requireNonNull(byPartition.get(partition));
    }
}
