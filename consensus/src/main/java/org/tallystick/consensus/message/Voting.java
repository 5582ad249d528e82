package org.tallystick.consensus.message;

/** The ways of voting that are being compared. Choose one with {@code -Dtally.voting=}. */
public enum Voting {
    /** One signature for each sync, sent to all. */
    ENVELOPE,

    /** One signature for each vote on a bundle, sent to all. */
    EACH,

    /** Votes go to the bundle's leader, which sends each quorum to all. */
    COLLECTED;

    public static final Voting CHOSEN = valueOf(System.getProperty("tally.voting", "ENVELOPE"));
}
