package org.tallystick.serving;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * One connection's subscriptions. One that is at the head gets each announcement as it comes. One that is behind, or
 * whose client is not reading, holds no data: only its height, and a place in a queue where partitions take turns.
 */
final class Subscriptions {
    private static final int MAX_READS = 4;
    private static final int MIN_READ_BYTES = 16 * Limits.KIB;
    private static final long MAX_CREDIT_BYTES = 1L << 40;

    final Session session;
    private final Shard shard;
    private final Map<Integer, Subscription> byPartition = new LinkedHashMap<>();
    private final LinkedHashSet<Subscription> behind = new LinkedHashSet<>();
    /** Those that are behind, and whose next batch may not be shown until the node has more of the governance log. */
    private final LinkedHashSet<Subscription> withheld = new LinkedHashSet<>();

    private long creditBytes;
    private int reads;
    private boolean isWalkingQueue;

    Subscriptions(Session session) {
        this.session = session;
        this.shard = session.shard;
    }

    void subscribe(ToNode.Subscribe request) {
        session.send(new ToClient.Subscribed(request.id()));
        for (PartitionHeight after : request.after()) {
            int partition = after.partition();
            unsubscribe(partition);
            QueryError error = byPartition.size() < ToNode.MAX_SUBSCRIPTIONS
                    ? session.errorForReading(partition)
                    : QueryError.BUSY;
            if (error == null && isCharged(partition) && !session.quota.tryTake(MemoryQuotas.SUBSCRIPTION_BYTES)) {
                error = QueryError.BUSY;
            }
            if (error != null) {
                session.send(new ToClient.Failed(request.id(), partition, error));
                continue;
            }
            var subscription = new Subscription(this, request.id(), partition, after.height());
            byPartition.put(partition, subscription);
            shard.subscriptionIndex.add(subscription);
            shard.servingCounters.subscriptions.increment();
            queueIfBehind(subscription);
        }
        catchUp();
    }

    /** Every client must be able to follow the governance log, whatever its member's other apps hold. */
    private static boolean isCharged(int partition) {
        return partition != Catalog.GOVERNANCE_PARTITION;
    }

    void unsubscribe(int partition) {
        Subscription subscription = byPartition.remove(partition);
        if (subscription != null) {
            subscription.isEnded = true;
            behind.remove(subscription);
            withheld.remove(subscription);
            shard.subscriptionIndex.remove(subscription);
            shard.servingCounters.subscriptions.decrement();
            if (isCharged(partition)) {
                session.quota.release(MemoryQuotas.SUBSCRIPTION_BYTES);
            }
        }
    }

    void endForbidden() {
        byPartition.values().stream()
                .filter(subscription -> !session.mayRead(subscription.partition))
                .toList()
                .forEach(subscription -> end(
                        subscription,
                        new ToClient.Failed(subscription.id, subscription.partition, QueryError.FORBIDDEN)));
    }

    void close() {
        List.copyOf(byPartition.keySet()).forEach(this::unsubscribe);
        shard.awaitingDecisions.remove(this);
    }

    void onDecisions() {
        withheld.forEach(this::queueIfBehind);
        withheld.clear();
        session.settleLater();
    }

    void addCredit(int bytes) {
        creditBytes = Math.min(creditBytes + bytes, MAX_CREDIT_BYTES);
        catchUp();
    }

    /** Delivers the announcement if the subscription can take it now. False if it is left behind. */
    boolean offer(Subscription subscription, Announcement announcement) {
        if (subscription.height >= announcement.lastHeight) {
            return true;
        }
        if (subscription.isCatchingUp) {
            return false;
        }
        // Announcements have a gap where the replica jumped to a trim point. The disk then has the proof.
        if (mayContinueWith(subscription, announcement) && mayDeliver(subscription)) {
            Delivery delivery = announcement.after(subscription.height);
            count(subscription, delivery);
            session.sendSoon(delivery.reply());
            return true;
        }
        queueIfBehind(subscription);
        session.settleLater();
        return false;
    }

    /** Serves the queue until it is empty, or credit, the link or the allowance of reads runs out. */
    void catchUp() {
        if (isWalkingQueue) {
            return;
        }
        isWalkingQueue = true;
        while (!behind.isEmpty() && reads < MAX_READS && mayDeliver(behind.getFirst())) {
            Subscription subscription = behind.removeFirst();
            Delivery delivery = fromMemory(subscription);
            if (delivery == null) {
                read(subscription);
            } else {
                advance(subscription, delivery);
            }
        }
        isWalkingQueue = false;
    }

    private @Nullable Delivery fromMemory(Subscription subscription) {
        Delivery cached = isGovernance(subscription)
                ? shard.governance.after(
                        subscription.height,
                        shard.heights.of(subscription.partition),
                        shard.inspector.roster().epoch())
                : null;
        if (cached != null) {
            return cached;
        }
        Announcement recent = shard.subscriptionIndex.recentAfter(subscription);
        return recent != null && mayContinueWith(subscription, recent) ? recent.after(subscription.height) : null;
    }

    private boolean mayContinueWith(Subscription subscription, Announcement announcement) {
        return announcement.holdsBatchAfter(subscription.height)
                && shard.mayShow(announcement.partition, announcement.governanceHeight);
    }

    private void read(Subscription subscription) {
        int partition = subscription.partition;
        long after = subscription.height;
        boolean isGovernance = isGovernance(subscription);
        int limitBytes =
                isGovernance ? Integer.MAX_VALUE : Math.clamp(creditBytes / 2, MIN_READ_BYTES, Integer.MAX_VALUE);
        reads++;
        session.reads.readRange(
                partition,
                after,
                limitBytes,
                (log, bytes) -> log.deliveryAfter(partition, after, bytes, session.readsSlimFrames),
                result -> {
                    reads--;
                    switch (result) {
                        case ReadResult.Range range -> onRead(subscription, range);
                        case ReadResult.Withheld next -> onWithheld(subscription, next);
                        case ReadResult.Gone gone ->
                            end(subscription, new ToClient.Trimmed(subscription.id, gone.proof()));
                    }
                    catchUp();
                },
                error -> {
                    reads--;
                    end(subscription, new ToClient.Failed(subscription.id, partition, error));
                    catchUp();
                });
    }

    private void end(Subscription subscription, ToClient why) {
        if (!subscription.isEnded) {
            unsubscribe(subscription.partition);
            session.send(
                    shard.mayAnswer()
                            ? why
                            : new ToClient.Failed(subscription.id, subscription.partition, QueryError.UNAVAILABLE));
        }
    }

    /** A finished read is sent even if the credit has run out since: live partitions could starve it otherwise. */
    private void onRead(Subscription subscription, ReadResult.Range range) {
        if (isGovernance(subscription)) {
            shard.governance.remember(subscription.height, range);
        }
        if (subscription.isEnded) {
            return;
        }
        if (shard.mayAnswer()) {
            advance(subscription, range.delivery());
        } else {
            queueIfBehind(subscription);
        }
    }

    private void onWithheld(Subscription subscription, ReadResult.Withheld next) {
        if (subscription.isEnded) {
            return;
        }
        if (shard.mayShow(subscription.partition, next.governanceHeight())) {
            queueIfBehind(subscription);
        } else {
            withheld.add(subscription);
            shard.awaitingDecisions.add(this);
        }
    }

    private void advance(Subscription subscription, Delivery delivery) {
        count(subscription, delivery);
        session.send(delivery.reply());
        queueIfBehind(subscription);
        if (!subscription.isCatchingUp) {
            shard.subscriptionIndex.onCaughtUp(subscription);
        }
    }

    private void queueIfBehind(Subscription subscription) {
        subscription.isCatchingUp = subscription.height < shard.heights.of(subscription.partition);
        if (subscription.isCatchingUp && isGovernance(subscription)) {
            // It needs no credit, so it must not wait behind those that do.
            behind.addFirst(subscription);
        } else if (subscription.isCatchingUp) {
            behind.addLast(subscription);
        }
    }

    private void count(Subscription subscription, Delivery delivery) {
        subscription.height = delivery.lastHeight();
        if (!isGovernance(subscription)) {
            creditBytes -= delivery.sizeBytes();
        }
        shard.servingCounters.deliveredBytes.add(delivery.sizeBytes());
    }

    private boolean mayDeliver(Subscription subscription) {
        return (isGovernance(subscription) ? session.mayReadGovernanceAfter(subscription.height) : creditBytes > 0)
                && shard.mayAnswer()
                && session.isWritable();
    }

    private static boolean isGovernance(Subscription subscription) {
        return subscription.partition == Catalog.GOVERNANCE_PARTITION;
    }
}
