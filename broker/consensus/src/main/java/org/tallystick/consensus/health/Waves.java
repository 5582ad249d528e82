package org.tallystick.consensus.health;

import java.util.function.LongSupplier;
import org.tallystick.consensus.env.Clock;

/**
 * Keeps a group's leaders proposing at the same moment. One sync and one envelope then serve all their bundles in each round of votes,
 * and a message waits once, for its wave, and not at every hop.
 *
 * <p>A wave begins with the first proposal that this node makes or sees, and the other leaders join it. The next is due an interval
 * later, and relays leave just before that. So no clocks need agree, and after a quiet spell nothing waits.
 *
 * <p>A slice that misses its wave loses a whole interval. So a node that is ahead of the others lengthens its interval until they are
 * in step, and relays leave earlier when proposals take longer to arrive. See journal/waves-in-step.md.
 *
 * <p>A liar can begin waves at twice the usual rate, or make each wait a third of an interval for its proposal. It can put no wave off by
 * more than a twentieth of an interval, and whoever sees one begin may join it (P8). Distant leaders do the same by chance, which leaves a plain pace.
 */
public final class Waves {
    /** With so many leaders in a wave, the next is sure to have work too. */
    private static final int BUSY_LEADERS = 3;

    /** Relays leave at least this part of an interval before their wave. */
    private static final int LEAD_DIVISOR = 6;

    /** A leader may join a wave for this part of an interval. */
    private static final int WINDOW_DIVISOR = 3;

    /** A proposal takes about this part of an interval to reach a peer's replica. An error here only changes all intervals alike. */
    private static final int TRIP_DIVISOR = 8;

    /** A node makes up this part of its offset in each wave. More would mostly follow the noise. */
    private static final int CORRECTION_DIVISOR = 8;

    private final Clock clock;
    private final long self;
    private final LongSupplier intervalMicros;
    private long beganAt = Clock.NEVER;
    private long relayedAt = Clock.NEVER;

    /** When this wave would have begun, had this node's turn not been late. */
    private long dueAt = Clock.NEVER;

    /** What is added to the present interval, to get in step. */
    private long correctionMicros;

    /** Whether a peer began this wave before it was due here. */
    private boolean isBehind;

    /** The time between the last two waves. */
    private long lastGapMicros = Long.MAX_VALUE;

    /** How long after its beginning a wave's last proposal has lately come, with a margin. It rises at once, and falls slowly. */
    private long spreadMicros;

    // Sets of members, with one bit for each.
    private long leaders;
    private long previousLeaders;
    private long expected;

    public Waves(Clock clock, int self, LongSupplier intervalMicros) {
        this.clock = clock;
        this.self = 1L << self;
        this.intervalMicros = intervalMicros;
    }

    long intervalMicros() {
        return intervalMicros.getAsLong();
    }

    /** For this node's own proposals too. */
    public void onProposal(int member) {
        long leader = 1L << member;
        // A leader that is not in this wave yet is more likely late for it than early for the next.
        int quarters = (leaders & leader) == 0 ? 3 : 2;
        if (clock.since(dueAt) >= intervalMicros() * quarters / 4 && clock.since(beganAt) >= intervalMicros() / 4) {
            begin();
        }
        if ((leaders & leader) == 0) {
            join(leader);
        }
    }

    private void begin() {
        long lateMicros = clock.since(nextDueAt());
        isBehind = lateMicros < 0;
        // A late turn must not shift the waves that follow, since the other leaders were not late.
        boolean keepsTime =
                !isBehind && Long.bitCount(leaders) >= BUSY_LEADERS && lateMicros < intervalMicros() * 2 / 3;
        long newDueAt = keepsTime ? nextDueAt() : clock.now();
        lastGapMicros = newDueAt - dueAt;
        dueAt = newDueAt;
        beganAt = clock.now();
        correctionMicros = 0;
        spreadMicros -= spreadMicros / 8;

        long last = lastGapMicros < 2 * intervalMicros() ? leaders : 0;
        expected = Long.bitCount(last) >= BUSY_LEADERS ? last | previousLeaders : last & previousLeaders;
        previousLeaders = last;
        leaders = 0;
    }

    private void join(long leader) {
        leaders |= leader;
        expected &= ~leader;
        if (clock.since(beganAt) < windowMicros()) {
            spreadMicros = Math.max(spreadMicros, clock.since(beganAt) * 3 / 2);
        }
        if (Long.bitCount(leaders & ~self) == BUSY_LEADERS) {
            // All nodes get this far at about the same moment, so it takes longest for the one that began first.
            long offset = Math.min(clock.since(dueAt), intervalMicros() / 2) - intervalMicros() / TRIP_DIVISOR;
            correctionMicros = offset / CORRECTION_DIVISOR;
        }
    }

    private long windowMicros() {
        return intervalMicros() / WINDOW_DIVISOR;
    }

    private long nextDueAt() {
        return dueAt + intervalMicros() + correctionMicros;
    }

    /** The earliest time at which this node may propose. */
    public long nextProposalAt() {
        return mayJoin() ? clock.now() : Math.max(clock.now(), nextDueAt());
    }

    private boolean mayJoin() {
        return (leaders & self) == 0 && clock.since(beganAt) < windowMicros();
    }

    /** Until then more of this wave's proposals are likely to come. This node's own would have been made already. */
    long gathersUntil() {
        return (expected & ~self) == 0 ? Clock.NEVER : beganAt + Math.min(spreadMicros, windowMicros());
    }

    /** When slices that have waited since then go to their leaders: once for each wave, and just in time for it. */
    public long nextRelayAt(long waitingSince) {
        return relayedAt < relaysLeaveAt()
                ? Math.min(relaysLeaveAt(), waitingSince + intervalMicros())
                : relayedAt + intervalMicros();
    }

    /** Peers with a shorter interval begin the waves, so their pace counts. */
    private long relaysLeaveAt() {
        long gapMicros = isBehind ? lastGapMicros : nextDueAt() - dueAt;
        return dueAt + gapMicros - Math.clamp(spreadMicros, gapMicros / LEAD_DIVISOR, gapMicros / WINDOW_DIVISOR);
    }

    public void onRelayed() {
        relayedAt = clock.now();
    }

    /** No slice that arrives before this time could go on any sooner. It is {@link Long#MAX_VALUE} if that is not known. */
    public long slicesWaitUntil() {
        if (Long.bitCount(previousLeaders) < BUSY_LEADERS || mayJoin()) {
            return Long.MAX_VALUE;
        }
        long nextAt = clock.now() < relaysLeaveAt() ? relaysLeaveAt() : nextDueAt();
        return clock.now() < nextAt ? nextAt : Long.MAX_VALUE;
    }
}
