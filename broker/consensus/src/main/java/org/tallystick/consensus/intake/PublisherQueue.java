package org.tallystick.consensus.intake;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;

/** One publisher's slices that wait to be certified in one partition. Only the first is timed. */
final class PublisherQueue {
    /** @param origin the member whose allowance it counts against: this one for a local client's */
    record Request(AuthenticSlice slice, int origin) {
        Submission submission() {
            return slice.submission();
        }

        boolean isSigned() {
            return slice.isSigned();
        }

        int issuer() {
            return header().publisher().app().member();
        }

        SliceHeader header() {
            return submission().header();
        }
    }

    final Partition partition;
    final NavigableMap<Long, Request> byFirstSequence = new TreeMap<>();

    /** Since when the first has been first. */
    long since;

    /** The leader among whose {@link WaitingSlices} it last stood, and since when. */
    int countsFor;

    long countsSince;
    /** True if the first was not next in line when last looked at. The leader is not to blame for that part of the wait. */
    boolean wasHeldBack;
    /** True if the first has been found waiting for votes or a view, which its leader may not be to blame for either. */
    boolean wasStuck;

    /** Peers' slices below this sequence number have been passed on to the leader. */
    long passedOnUpTo;

    /** Slices below this sequence number may have come before the session that they follow was known. */
    long outOfLineUpTo;

    /** Whether the first slice, when it was last found late, rested on a decision that its leader had not announced. */
    boolean wasAheadOfItsLeader;

    boolean isLeaderReminded;
    /** When it was last sent to the leader again for being late. */
    long resentAt = Clock.NEVER;
    /** When it was last shown to the other replicas for being late. */
    long shownAt = Clock.NEVER;

    /** When it last went to a leader, for whatever reason, or else when its turn came. */
    long relayedAt;

    PublisherQueue(Partition partition) {
        this.partition = partition;
    }

    Request first() {
        return byFirstSequence.firstEntry().getValue();
    }

    /** The leader could not tell such a slice from a rival that can never be logged, and may have kept that instead. */
    boolean mayHaveLostToARival() {
        return first().header().firstSequence() < outOfLineUpTo;
    }

    void restartTimer(long now) {
        since = now;
        relayedAt = now;
        wasHeldBack = false;
        wasStuck = false;
        wasAheadOfItsLeader = false;
        isLeaderReminded = false;
        resentAt = Clock.NEVER;
        shownAt = Clock.NEVER;
    }
}
