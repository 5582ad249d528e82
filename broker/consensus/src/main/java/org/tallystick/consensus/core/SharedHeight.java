package org.tallystick.consensus.core;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.IntToLongFunction;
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

    /** By member: what it had announced when a heartbeat was sent, in which boot, and the same once it has confirmed that. */
    private static final class Moment {
        final long heartbeat;
        final long[] announced;
        final long[] boots;
        final long[] confirmed;

        Moment(long heartbeat, long[] announced, long[] boots) {
            this.heartbeat = heartbeat;
            this.announced = announced;
            this.boots = boots;
            confirmed = new long[announced.length];
        }
    }

    private final Seat seat;
    private final long[] boots;
    /** Those that could still raise the height, oldest first. */
    private final Deque<Moment> moments = new ArrayDeque<>();

    private long lastHeartbeat;
    private long height;

    SharedHeight(Seat seat) {
        this.seat = seat;
        boots = new long[seat.size()];
    }

    /** @param announcedBy what a peer has announced in its present boot, as far as this node has that on its own disk */
    void onSendingHeartbeat(long number, IntToLongFunction announcedBy) {
        lastHeartbeat = number;
        long[] announced = new long[seat.size()];
        Arrays.setAll(announced, member -> member == seat.member() ? 0 : announcedBy.applyAsLong(member));
        Moment last = moments.peekLast();
        boolean isNew = last == null || !Arrays.equals(last.announced, announced) || !Arrays.equals(last.boots, boots);
        if (isNew && ofAQuorum(announced) > height) {
            if (moments.size() == MAX_MOMENTS) {
                moments.removeFirst();
            }
            moments.add(new Moment(number, announced, boots.clone()));
        }
    }

    /**
     * Returns the shared height.
     *
     * @param heardNumber out of range if the member has had no heartbeat of this start
     */
    long onHeartbeat(int member, long itsBoot, long heardNumber) {
        boots[member] = itsBoot;
        for (Moment moment : moments) {
            boolean spansIt =
                    moment.boots[member] == itsBoot && moment.heartbeat <= heardNumber && heardNumber <= lastHeartbeat;
            if (spansIt && moment.confirmed[member] < moment.announced[member]) {
                moment.confirmed[member] = moment.announced[member];
                height = Math.max(height, ofAQuorum(moment.confirmed));
            }
        }
        while (!moments.isEmpty() && ofAQuorum(moments.getFirst().announced) <= height) {
            moments.removeFirst();
        }
        return height;
    }

    /** The highest that q - 1 peers reach. This node is the last of the quorum. */
    private long ofAQuorum(long[] heights) {
        long[] sorted = heights.clone();
        Arrays.sort(sorted);
        return sorted[sorted.length - (seat.quorum() - 1)];
    }
}
