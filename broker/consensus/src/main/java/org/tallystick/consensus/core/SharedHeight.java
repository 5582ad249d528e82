package org.tallystick.consensus.core;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import org.tallystick.ledger.roster.Seat;

/**
 * Finds how much of the governance log a quorum of a following group has had on disk at one and the same moment. From then on, any
 * of them that loses its disk gets that much back from the others. Announcements from different moments show no such thing: one
 * peer may have lost its disk, and have rejoined without that height, before the next one stored it (P7).
 *
 * <p>The moment is that of one of this node's heartbeats. A peer had a height then if it announced that before, and is heard to
 * have had the heartbeat without a restart in between.
 */
final class SharedHeight {
    /** Enough for a round trip of 25 s, even if the log grows with every heartbeat. */
    private static final int MAX_MOMENTS = 256;

    /** What a member had announced when a heartbeat was sent, in which boot, and whether it has confirmed that since. */
    private record Announced(long height, long boot, boolean isConfirmed) {
        static final Announced NOTHING = new Announced(0, 0, false);

        long confirmedHeight() {
            return isConfirmed ? height : 0;
        }
    }

    private record Moment(long heartbeat, ByKey<Announced> announced) {}

    private final Seat seat;
    private final Epochs epochs;
    private final ByKey<Long> boots;

    /** Those that could still raise the height, oldest first. */
    private final Deque<Moment> moments = new ArrayDeque<>();

    private long lastHeartbeat;
    private long height;

    SharedHeight(Seat seat, Epochs epochs) {
        this.seat = seat;
        this.epochs = epochs;
        boots = epochs.byKey(_ -> 0L);
    }

    /** @param announcedBy what a peer has announced in its present boot, as far as this node has that on its own disk */
    void onSendingHeartbeat(long number, IntToLongFunction announcedBy) {
        lastHeartbeat = number;
        ByKey<Announced> announced = epochs.byKey(_ -> Announced.NOTHING);
        Moment last = moments.peekLast();
        boolean isNew = false;
        for (int member : seat.peers().toArray()) {
            var present = new Announced(announcedBy.applyAsLong(member), boots.get(member), false);
            Announced before = last == null ? Announced.NOTHING : last.announced.get(member);
            isNew |= present.height != before.height || present.boot != before.boot;
            announced.set(member, present);
        }
        if (isNew && ofAQuorum(announced, Announced::height) > height) {
            if (moments.size() == MAX_MOMENTS) {
                moments.removeFirst();
            }
            moments.add(new Moment(number, announced));
        }
    }

    /**
     * Returns the shared height.
     *
     * @param heardNumber out of range if the member has had no heartbeat of this start
     */
    long onHeartbeat(int member, long itsBoot, long heardNumber) {
        boots.set(member, itsBoot);
        for (Moment moment : moments) {
            Announced then = moment.announced.get(member);
            boolean spansIt = then.boot == itsBoot && moment.heartbeat <= heardNumber && heardNumber <= lastHeartbeat;
            if (spansIt && !then.isConfirmed) {
                moment.announced.set(member, new Announced(then.height, then.boot, true));
                height = Math.max(height, ofAQuorum(moment.announced, Announced::confirmedHeight));
            }
        }
        while (!moments.isEmpty() && ofAQuorum(moments.getFirst().announced, Announced::height) <= height) {
            moments.removeFirst();
        }
        return height;
    }

    /** The highest that q - 1 peers reach. This node is the last of the quorum. */
    private long ofAQuorum(List<Announced> announced, ToLongFunction<Announced> heightOf) {
        long[] sorted = announced.stream().mapToLong(heightOf).sorted().toArray();
        return sorted[sorted.length - (seat.quorum() - 1)];
    }
}
