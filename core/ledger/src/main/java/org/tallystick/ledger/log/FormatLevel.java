package org.tallystick.ledger.log;

/**
 * The levels of the exchange's formats and rules. Every batch states its own, and is judged by it for ever, so that a new rule
 * never changes what an old log adds up to.
 */
public final class FormatLevel {
    /** This release reads it, and finishes a batch that was locked under it, but begins none. */
    public static final int FIRST = 1;

    /** It needs no vote: a node that does not know it cannot connect to one that does. */
    public static final int SECOND = 2;

    /** It mends some rules of the second. The members vote it in. */
    public static final int THIRD = 3;

    /** The members vote it in. docs/reference/formats.md lists what it changes. */
    public static final int FOURTH = 4;

    /** The highest that this release knows, at which a new exchange begins. */
    public static final int LATEST = FOURTH;

    /** The highest that a header has room for. */
    public static final int MAX = 127;

    private FormatLevel() {}
}
