package org.tallystick.ledger.log;

/**
 * The levels of the exchange's formats and rules. Every batch states its own, and is judged by it for ever, so that a new rule
 * never changes what an old log adds up to. {@link LevelRule} names what each has changed.
 */
public final class FormatLevel {
    public static final int FIRST = 1;

    public static final int SECOND = 2;

    public static final int THIRD = 3;

    public static final int FOURTH = 4;

    public static final int FIFTH = 5;

    /**
     * The lowest that this release speaks, and at which it begins a batch. It reads those below, and finishes a batch that was locked
     * under them. An exchange goes from there to this one without a vote, also after a recovery from old backups. So Kafka's offsets
     * jump at every recovery (P3).
     */
    public static final int LOWEST_RUN = FOURTH;

    /** The highest that this release knows, at which a new exchange begins. */
    public static final int LATEST = FIFTH;

    /** The highest that a header has room for. */
    public static final int MAX = 127;

    private FormatLevel() {}
}
