package org.tallystick.consensus.env;

/** The time as the node last told it. It stands still during a turn. */
public interface Clock {
    /** Earlier than any time, yet safe to subtract from one. */
    long NEVER = Long.MIN_VALUE / 4;

    /** Monotonic, in microseconds. */
    long now();

    /** The time of this start's first turn. */
    long startedAt();

    long wallMillis();

    /** For how long the wall clock is known not to have leapt ahead. Nothing is known from before this start. */
    long steadyMillis();

    default long since(long time) {
        return now() - time;
    }
}
