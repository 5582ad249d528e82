package org.tallystick.consensus.health;

import java.util.Arrays;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;

/**
 * Notices a member that has frozen, by the beat of the votes. A node answers every envelope within a tick, with one of its own or else
 * with a heartbeat. So a peer that leaves this node's envelope unanswered, while the rest of a quorum goes on, is <i>missed</i>.
 *
 * <p>Nothing is held against a member for that, and progress does not rest on it (P8). See journal/a-detector-on-the-voting-beat.md.
 */
public final class BeatDetector {
    private final Environment env;
    private final UsualDelay usual;

    /**
     * By member: it is missed until it is heard after this time. A failover's own burst raises the allowance, and one node that took its
     * report back for that would undo a bare quorum's verdict.
     */
    private final long[] missedUpTo;

    /** When it heard the first envelope that it has not answered, or MAX_VALUE. */
    private long owesSince = Long.MAX_VALUE;

    private long nextMissAt = Long.MAX_VALUE;

    // One bit for each member.
    private long doubted;
    private long missed;
    private long missedByAQuorum;

    BeatDetector(Environment env, UsualDelay usual) {
        this.env = env;
        this.usual = usual;
        missedUpTo = new long[env.seat().size()];
        Arrays.fill(missedUpTo, Long.MIN_VALUE);
    }

    /** This node drops the peer's messages, so it is missed until it is heard again. */
    public void onIgnored(Peer peer) {
        missedUpTo[peer.member] = env.now();
        nextMissAt = env.now();
    }

    public void onEnvelopeHeard() {
        owesSince = Math.min(owesSince, env.now());
    }

    public void onEnvelopeSent() {
        onHeartbeatSent();
        for (Peer peer : usual.others()) {
            peer.owesSince = Math.min(peer.owesSince, env.now());
        }
    }

    void onHeartbeatSent() {
        owesSince = Long.MAX_VALUE;
    }

    /** By when it must send a heartbeat, unless it sends an envelope. */
    long beatDueAt() {
        return owesSince == Long.MAX_VALUE ? owesSince : owesSince + Timings.TICK_MICROS;
    }

    /** Silence counts only up to the time by which the rest of a quorum was heard, so this node's own pause names nobody. */
    void update(long elapsedMicros, long quorumHeardAt) {
        for (Peer peer : usual.others()) {
            peer.gaps.age(elapsedMicros);
            peer.shortGaps.age(elapsedMicros);
            long overdueMicros = overdueMicros(peer, quorumHeardAt);
            // Only a gap that has ended counts, or two frozen members would lend any third one's last pause their
            // weight.
            long endedMicros = overdueMicros < peer.overdueMicros ? peer.overdueMicros : 0;
            peer.gaps.add(Math.min(endedMicros, Timings.MAX_DISTANCE_MICROS));
            peer.shortGaps.add(endedMicros < Timings.MAX_DISTANCE_MICROS ? endedMicros : 0);
            peer.overdueMicros = overdueMicros;
        }
        // Where more than f peers have lately paused, or are short of CPU or disk, no other leader would do better.
        // A gap is last seen half a tick before its end, on average.
        long gapMicros = usual.ofMoreThanF(peer -> peer.gaps.micros()) + Timings.TICK_MICROS / 2;
        long usualMicros = Math.max(2 * gapMicros, usual.expectedMicros());
        long before = doubted;
        missed = 0;
        doubted = 0;
        nextMissAt = Long.MAX_VALUE;
        for (Peer peer : usual.others()) {
            // A busy host pauses its member again and again, and each pause is over before a new leader could help.
            long ownMicros = Math.min(peer.shortGaps.micros() * 3 / 2, Timings.MAX_DISTANCE_MICROS);
            long allowedMicros = Math.max(Math.max(Timings.MISSED_MICROS, usualMicros), ownMicros);
            if (peer.overdueMicros > allowedMicros) {
                missedUpTo[peer.member] = Math.max(missedUpTo[peer.member], peer.heardAt);
            }
            missed |= missedUpTo[peer.member] >= peer.heardAt ? 1L << peer.member : 0;
            doubted |= peer.overdueMicros > allowedMicros - Timings.MISSED_MICROS / 2 ? 1L << peer.member : 0;
            // A quorum must miss it, so the latest of their ticks would count. The others are heard once in each wave.
            long missAt = quorumHeardAt
                    + allowedMicros
                    - peer.overdueMicros
                    + env.tuning().paceMicros() / 2;
            if (((doubted & ~missed) >> peer.member & 1) != 0 && missAt > env.now()) {
                nextMissAt = Math.min(nextMissAt, missAt);
            }
        }
        // A client pings its member before it leaves, so it is told sooner.
        doubted |= missed;
        if (doubted != before) {
            env.effects().missed(doubted);
        }
        missedByAQuorum = countReports();
    }

    private long overdueMicros(Peer peer, long quorumHeardAt) {
        if (peer.heardAt == Clock.NEVER) {
            return 0;
        }
        long dueAt = peer.heardAt + env.tuning().heartbeatMicros();
        if (peer.owesSince < dueAt) {
            dueAt = Math.min(dueAt, peer.owesSince + peer.roundTripMicros);
        }
        return Math.max(0, quorumHeardAt - dueAt);
    }

    /** With f + 1 reports, the liars could turn one honest node's lost packet into the fall of an honest leader. */
    private long countReports() {
        long byAQuorum = 0;
        for (long rest = missed; rest != 0; rest &= rest - 1) {
            long member = Long.lowestOneBit(rest);
            byAQuorum |= reportsOf(member) >= env.seat().quorum() ? member : 0;
        }
        return byAQuorum;
    }

    /** How many miss the member with this bit, given that this node does. */
    private int reportsOf(long member) {
        int reports = 1;
        for (Peer peer : usual.others()) {
            reports += (peer.missed & member) != 0 && (missed >> peer.member & 1) == 0 ? 1 : 0;
        }
        return reports;
    }

    /** True if q peers say that they miss this node, so that it has lost its partitions. */
    boolean isSelfMissedByAQuorum() {
        return reportsOf(1L << env.self()) - 1 >= env.seat().quorum();
    }

    /** True if this node misses it, and a quorum does not say so. */
    boolean isMissedByFew(int member) {
        return (missed >> member & 1) != 0
                && reportsOf(1L << member) <= env.seat().maxFaulty();
    }

    /** True if the latest heartbeat has completed a quorum of reports, so that the next update should not wait. */
    boolean hasNews() {
        return missed != missedByAQuorum && (countReports() & ~missedByAQuorum) != 0;
    }

    /** True if a peer misses a member that this node may be about to miss too. */
    boolean isAlerted() {
        long reported = 0;
        long expected = 0;
        for (Peer peer : usual.others()) {
            if (peer.heardAt != Clock.NEVER && (missed >> peer.member & 1) == 0) {
                reported |= peer.missed;
                expected |= 1L << peer.member;
            }
        }
        return (reported & expected) != 0;
    }

    /** When a peer that is overdue will be missed, unless it is heard. */
    long nextMissAt() {
        return nextMissAt;
    }

    long missed() {
        return missed;
    }

    long missedByAQuorum() {
        return missedByAQuorum;
    }
}
