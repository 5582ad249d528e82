package org.tallystick.consensus.message;

/** Each kind of traffic between two nodes has its own connection and queue, so that none waits behind another. */
public enum Lane {
    /** Envelopes, heartbeats, and the small messages that leave with them. */
    VOTES,
    /** Proposals. */
    PROPOSALS,
    /** Publishers' slices on their way to a leader. */
    REQUESTS,
    /** Leader changes. */
    VIEWS,
    /** Catch-up. */
    HISTORY
}
