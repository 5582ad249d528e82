package org.tallystick.consensus.health;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.LaneProbe;
import org.tallystick.ledger.log.Limits;

/**
 * Measures how long this node's proposals, slices and locks are queued on their way to each peer. Heartbeats have a connection of their own, and
 * do not show it. On a narrow link a timer would otherwise take bytes that are still queued for lost, and queue them again (P8).
 */
public final class LaneQueues {
    /** Less than this takes no time worth measuring, even at 1 Mbit/s. */
    private static final int BYTES_PER_PROBE = 32 * Limits.KIB;

    private static final long MAX_UNANSWERED = Timings.LONGEST_DELAY_MICROS / Timings.HEARTBEAT_MICROS;

    /** One lane to one peer. */
    private static final class Queue {
        /** When the unanswered probes went that each followed new bytes. An echo also answers those before it. */
        final ArrayDeque<Long> unanswered = new ArrayDeque<>(0);

        long unprobedBytes;
        long echoedAt = Clock.NEVER;
    }

    private final Environment env;
    private final UsualDelay usual;
    private final Peers peers;
    private final List<Queue> proposals;
    private final List<Queue> slices;
    private final List<Queue> locks;
    private long sharedMicros;

    public LaneQueues(Environment env, UsualDelay usual, Peers peers) {
        this.env = env;
        this.usual = usual;
        this.peers = peers;
        proposals = Stream.generate(Queue::new).limit(env.seat().size()).toList();
        slices = Stream.generate(Queue::new).limit(env.seat().size()).toList();
        locks = Stream.generate(Queue::new).limit(env.seat().size()).toList();
    }

    public void onProposed(long bytes) {
        proposals.forEach(queue -> queue.unprobedBytes += bytes);
    }

    public void onRelayed(int member, long bytes) {
        slices.get(member).unprobedBytes += bytes;
    }

    public void onLockSent(int member, long bytes) {
        locks.get(member).unprobedBytes += bytes;
    }

    /** Call it once for each heartbeat. */
    public void step() {
        for (Peer peer : peers.others()) {
            if (peers.isAlive(peer.member)) {
                probe(peer.member, Lane.PROPOSALS);
                probe(peer.member, Lane.REQUESTS);
                probe(peer.member, Lane.VIEWS);
            }
        }
        sharedMicros = usual.ofMoreThanF(peer -> Math.max(waitMicros(peer, proposals), waitMicros(peer, slices)));
    }

    /** A probe may be lost, so they go on until the last bytes are answered for. */
    private void probe(int member, Lane lane) {
        Queue queue = queueOf(member, lane);
        if (queue.unprobedBytes >= BYTES_PER_PROBE && queue.unanswered.size() < MAX_UNANSWERED) {
            queue.unprobedBytes = 0;
            queue.unanswered.add(env.now());
        }
        if (!queue.unanswered.isEmpty()) {
            env.effects().send(member, new LaneProbe(lane, env.now(), false));
        }
    }

    public void onProbe(int member, LaneProbe probe) {
        Queue queue = queueOf(member, probe.probed());
        if (probe.isEcho()) {
            while (!queue.unanswered.isEmpty() && queue.unanswered.getFirst() <= probe.sentAtMicros()) {
                queue.unanswered.removeFirst();
            }
        } else if (env.since(queue.echoedAt) >= Timings.TICK_MICROS) {
            queue.echoedAt = env.now();
            env.effects().send(member, new LaneProbe(probe.probed(), probe.sentAtMicros(), true));
        }
    }

    /** How long bytes have waited on the way to more than f peers. Liars that send no echo cannot raise it. */
    public long sharedMicros() {
        return sharedMicros;
    }

    /** How long the oldest slices have waited that are still on their way to this member. */
    public long slicesWaitMicros(int member) {
        return waitMicros(peers.get(member), slices);
    }

    public boolean areLocksQueuedFor(int member) {
        return waitMicros(peers.get(member), locks) > 0;
    }

    private long waitMicros(Peer peer, List<Queue> lane) {
        Long oldest = lane.get(peer.member).unanswered.peekFirst();
        if (oldest == null || !peers.isAlive(peer.member)) {
            return 0;
        }
        // A lost probe is made up for one heartbeat later. What went before a silence is lost, not queued.
        // Nor does a silence count while it lasts: that would lengthen the period, and with it the silence that is
        // allowed.
        long micros = peer.heardAt - Math.max(oldest, peer.backInTouchAt) - peer.roundTripMicros;
        return Math.clamp(micros - Timings.HEARTBEAT_MICROS, 0, Timings.LONGEST_DELAY_MICROS);
    }

    private Queue queueOf(int member, Lane lane) {
        return (lane == Lane.PROPOSALS ? proposals : lane == Lane.REQUESTS ? slices : locks).get(member);
    }
}
