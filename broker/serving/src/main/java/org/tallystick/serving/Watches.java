package org.tallystick.serving;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Tells subscribers that read from other members when their partitions have grown here, so that they need not keep asking. It compares heights
 * a few times a second, which costs a certificate nothing, and an idle node nothing either.
 */
final class Watches {
    private static final class Watch {
        final long id;
        final int[] partitions;
        final long[] toldHeights;
        final long sinceMicros;
        long toldAtMicros = Long.MIN_VALUE / 2;

        Watch(ToNode.Watch request, long nowMicros) {
            id = request.id();
            partitions =
                    request.partitions().stream().mapToInt(Integer::intValue).toArray();
            toldHeights = new long[partitions.length];
            sinceMicros = nowMicros;
        }
    }

    private final Shard shard;
    private final Map<Session, Watch> bySession = new LinkedHashMap<>();
    private boolean isSweepDue;

    Watches(Shard shard) {
        this.shard = shard;
    }

    /** It replaces the connection's last one. Returns false if the app's share has no room for it. */
    boolean add(Session session, ToNode.Watch request) {
        remove(session);
        var watch = new Watch(request, shard.thread.nowMicros());
        if (!session.quota.tryTake(costOf(watch))) {
            return false;
        }
        for (int i = 0; i < watch.partitions.length; i++) {
            watch.toldHeights[i] = shard.heights.of(watch.partitions[i]);
        }
        bySession.put(session, watch);
        return true;
    }

    void remove(Session session) {
        Watch watch = bySession.remove(session);
        if (watch != null) {
            session.quota.release(costOf(watch));
        }
    }

    /** Far more than it takes, since the share also bounds the work of a sweep (P9). */
    private static long costOf(Watch watch) {
        return (long) MemoryQuotas.SUBSCRIPTION_BYTES * watch.partitions.length;
    }

    /** Some partition has grown. */
    void onNews() {
        if (!isSweepDue && !bySession.isEmpty()) {
            isSweepDue = true;
            shard.thread.schedule(NodeDurations.QUIET_MICROS, this::sweep);
        }
    }

    private void sweep() {
        isSweepDue = false;
        long now = shard.thread.nowMicros();
        var expired = new ArrayList<Session>();
        bySession.forEach((session, watch) -> {
            if (now - watch.sinceMicros > NodeDurations.GIVE_UP_MICROS) {
                expired.add(session);
            } else if (now - watch.toldAtMicros < NodeDurations.NEWS_MICROS) {
                onNews();
            } else if (hasGrown(watch)) {
                tell(session, watch, now);
            }
        });
        expired.forEach(this::remove);
        shard.settle();
    }

    private boolean hasGrown(Watch watch) {
        for (int i = 0; i < watch.partitions.length; i++) {
            if (shard.heights.of(watch.partitions[i]) > watch.toldHeights[i]) {
                return true;
            }
        }
        return false;
    }

    private void tell(Session session, Watch watch, long nowMicros) {
        if (!shard.mayAnswer() || !session.isWritable()) {
            onNews();
            return;
        }
        var grown = new ArrayList<PartitionHeight>();
        for (int i = 0; i < watch.partitions.length; i++) {
            long height = shard.heights.of(watch.partitions[i]);
            if (height > watch.toldHeights[i] && session.mayRead(watch.partitions[i])) {
                grown.add(new PartitionHeight(watch.partitions[i], height));
            }
            watch.toldHeights[i] = height;
        }
        if (!grown.isEmpty()) {
            watch.toldAtMicros = nowMicros;
            session.send(new ToClient.Heads(watch.id, grown));
        }
    }
}
