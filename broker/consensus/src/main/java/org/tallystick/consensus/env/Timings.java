package org.tallystick.consensus.env;

/**
 * Every fixed duration in consensus, with its reason. The waits for a leader are not among them: they are worked out from measured
 * round trips and syncs, and these are their floors and their memories. docs/reference/controls.md shows the loops.
 */
public final class Timings {
    private static final long MILLISECOND = 1_000;
    private static final long SECOND = 1_000_000;

    /** While work waits, the timers are looked at this often. No delay below it can be told from another. */
    public static final long TICK_MICROS = 20 * MILLISECOND;

    /** How long a leader may stand still beyond what the others need. It outlasts a collector's pause, and a frozen leader costs it. */
    public static final long LEADER_STALL_MICROS = 150 * MILLISECOND;

    /** A measured delay counts half after this long, so that one bad moment does not blind the measure for long. */
    public static final long DELAY_HALF_LIFE_MICROS = 500 * MILLISECOND;

    /** The period of the partitions' timers falls more slowly than a backlog drains, because the work in that backlog is old. */
    public static final long PERIOD_HALF_LIFE_MICROS = 3 * SECOND;

    /** The period after a restart, before anything is measured. Cold nodes meet every handshake and every renewal at once. */
    public static final long FIRST_PERIOD_MICROS = 2 * SECOND;

    /** About the longest round trip on Earth. A liar can pose as distant, but gains no more than this. */
    public static final long MAX_DISTANCE_MICROS = 300 * MILLISECOND;

    /** A node steps down once it has been short of CPU for this long, or of disk for twice that. A hiccup is worked off sooner. */
    public static final long SHORTAGE_MICROS = 400 * MILLISECOND;

    /** How long a member that was late while it was being heard leads nothing. Its idle partitions leave it as they are used. */
    public static final long SENTENCE_MICROS = 20 * SECOND;

    /** Trouble that comes back within this time is a relapse. */
    public static final long RELAPSE_MICROS = 120 * SECOND;

    /** One step of a return: long enough to show whether the member copes with what it has been given. */
    public static final long RETURN_STEP_MICROS = SECOND;

    /** A round of votes is given up after this long. No round trip or sync is believed to be longer, as no batch could use that. */
    public static final long ROUND_LIFETIME_MICROS = 30 * SECOND;

    private Timings() {}
}
