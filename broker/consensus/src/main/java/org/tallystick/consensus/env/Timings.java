package org.tallystick.consensus.env;

/**
 * The fixed durations of consensus, each with its reason. Every other one is a multiple of these, or is worked out from measured round
 * trips and syncs. Only the safety core, which must not know this table, keeps four of its own. See docs/reference/durations.md.
 */
public final class Timings {
    private static final long MILLISECOND = 1_000;
    private static final long SECOND = 1_000_000;

    // The pace of work.

    /** Under load, the least time between two waves. Each costs a node three syncs and their envelopes, however little is in it. */
    public static final long PACE_MICROS = 8 * MILLISECOND;

    /** While work waits, the timers are looked at this often. No delay below it can be told from another. */
    public static final long TICK_MICROS = 20 * MILLISECOND;

    /** News of heights and accusations is this old at most, so it is also the unit of every wait for a peer's answer. */
    public static final long HEARTBEAT_MICROS = 100 * MILLISECOND;

    /** A peer that is not heard for this long is out of touch, and a question to it is taken for lost. */
    public static final long SILENCE_MICROS = SECOND;

    /** A peer that leaves the votes unanswered for this long is missed. It is a beat, a late tick, and a collector's pause twice over. */
    public static final long MISSED_MICROS = 80 * MILLISECOND;

    /** A busy replica's turns are this late with cores to spare, since timers fall due during its own turns. */
    public static final long USUAL_LATENESS_MICROS = 500;

    /** A turn that is later than this was in a collector's pause, which says nothing about the load. */
    public static final long MAX_LATENESS_MICROS = 4 * MILLISECOND;

    /** A node that is short of CPU lengthens the time between waves in such steps. */
    public static final long PACE_STEP_MICROS = 2 * MILLISECOND;

    /** The least time between two of those steps. A burst is over before a longer pace could win back what it costs. */
    public static final long PACE_RISE_MICROS = 350 * MILLISECOND;

    // A partition's timer.

    /** Half of the least timeout. It is long enough that only a fault runs the timer out. */
    public static final long LEAST_PERIOD_MICROS = 500 * MILLISECOND;

    /** The period falls more slowly than a backlog drains, because the work in that backlog is old. */
    public static final long PERIOD_HALF_LIFE_MICROS = 3 * SECOND;

    /** For so long after a restart, no leader is timed while more than f are renewing their views. Cold nodes are slow at that. */
    public static final long RENEWALS_MICROS = 6 * SECOND;

    /** What a leader has for a checkpoint that no clock makes due. Every partition may need one at the same moment. */
    public static final long CHECKPOINT_MICROS = 10 * SECOND;

    /** An honest leader that hears the parent group trims within an interval, a late checkpoint's doubt and the clocks' tolerance. */
    public static final long TRIM_MICROS = 180 * SECOND;

    /** A checkpoint that has been due for so long may state no time, and after twice that it does. Any voter's clock allows that. */
    public static final long UNWATCHED_CHECKPOINT_MICROS = 300 * SECOND;

    /** No round trip or sync is believed to be longer. A round of votes lives no longer, so no batch could use more. */
    public static final long LONGEST_DELAY_MICROS = 30 * SECOND;

    // The measure of a leader.

    /** How long a leader may stand still beyond what the others need. It outlasts a collector's pause. */
    public static final long LEADER_STALL_MICROS = 150 * MILLISECOND;

    /** A measured delay counts half after this long, so that one bad moment does not blind the measure for long. */
    public static final long DELAY_HALF_LIFE_MICROS = 500 * MILLISECOND;

    /** About the longest round trip on Earth. A liar can pose as distant, but gains no more than this. */
    public static final long MAX_DISTANCE_MICROS = 300 * MILLISECOND;

    /** A node steps down once it has been short of CPU for this long, less twice its backlog, or of disk for twice this. A hiccup ends sooner. */
    public static final long SHORTAGE_MICROS = 400 * MILLISECOND;

    // Trust.

    /** How long a member that was late while it was being heard leads nothing. */
    public static final long SENTENCE_MICROS = 20 * SECOND;

    /** How long a member must be well before it is handed anything. Its clients come back first, and its code warms up. */
    public static final long PROBATION_MICROS = 15 * SECOND;

    /** One step of a return: long enough to show whether the member copes with what it has been given. */
    public static final long RETURN_STEP_MICROS = SECOND;

    /** Trouble that comes back within this time is a relapse. */
    public static final long RELAPSE_MICROS = 120 * SECOND;

    /** A stopping node gives its partitions away for this long at most, so that whoever stops it need not wait longer. */
    public static final long HAND_OVER_MICROS = 5 * SECOND;

    // What others may cause.

    /** An app may send this much of its rate in a burst. The debts at which leaders and voters step in are multiples of it. */
    public static final long RATE_BURST_MICROS = SECOND;

    /** A register may be written this often, however short of room it is. A gateway's commits and its claim can wait for so long. */
    public static final long REGISTER_GAP_MICROS = SECOND;

    /** Registers are slowed down for at most this long once they have room again. */
    public static final long MAX_REGISTER_DEBT_MICROS = 10 * SECOND;

    /** A publisher's older process is turned away for this long at most, so that its successor can get a slice in. */
    public static final long GIVE_WAY_MICROS = 10 * SECOND;

    /** After one bad signature under a good tag, all of that member's are checked for this long. So the trick costs little. */
    public static final long SUSPICION_MICROS = 3_600 * SECOND;

    /** How far a new batch's time may be from a voter's clock. P8 assumes that honest clocks are this close. */
    public static final long CLOCK_TOLERANCE_MILLIS = 30_000;

    /** Clocks that are further apart set off an alert. Within this, no ID that expires between two of them costs a leader its view. */
    public static final long USUAL_CLOCK_ERROR_MICROS = 5 * SECOND;

    private Timings() {}
}
