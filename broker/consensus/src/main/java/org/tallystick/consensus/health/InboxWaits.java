package org.tallystick.consensus.health;

import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.message.Lane;

/** How long one peer's proposals and votes wait for this replica's thread. */
public final class InboxWaits {
    private static final class Last {
        long waitedMicros;
        long readAt = Clock.NEVER;

        /** A lane that has not been read for so long is empty. */
        long micros(long now) {
            return now - readAt < Math.max(Lag.GRACE_MICROS, waitedMicros) ? waitedMicros : 0;
        }
    }

    private final Last proposal = new Last();
    private final Last vote = new Last();

    public void onRead(Lane lane, long waitedMicros, long now) {
        if (lane == Lane.PROPOSALS || lane == Lane.VOTES) {
            Last last = lane == Lane.PROPOSALS ? proposal : vote;
            last.waitedMicros = waitedMicros;
            last.readAt = now;
        }
    }

    public long ofProposalsMicros(long now) {
        return proposal.micros(now);
    }

    long longestMicros(long now) {
        return Math.max(proposal.micros(now), vote.micros(now));
    }
}
