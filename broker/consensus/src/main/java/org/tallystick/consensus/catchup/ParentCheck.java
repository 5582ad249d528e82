package org.tallystick.consensus.catchup;

import java.util.Arrays;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;

/**
 * Knows when a node of a following group last lacked no decision. One that it lacks may have lengthened a retention, and a trim cannot
 * be undone (P1). It stamps a question to each node of the parent group with the time, and gets the stamp back with an answer that
 * leaves out nothing. Any q such answers include one from an honest node that knew of each decision made before the question.
 */
public final class ParentCheck {
    /** For a question whose answer need not be complete. */
    public static final long NO_STAMP = 0;

    private static final int STEPS_PER_QUESTION = 10;

    /** For so long after a question its answers let a node propose trims, and vouch to its children. Data outlives its retention by more. */
    private static final long FRESH_MICROS = 3 * Timings.SILENCE_MICROS;

    /** Voters go on for longer, and leaders begin later. So no honest leader's trim is held up when the parent group goes or comes. */
    private static final long VOTING_MICROS = 2 * FRESH_MICROS;

    private static final long LEADERS_DELAY_MICROS = 4 * Timings.SILENCE_MICROS;

    /** A shorter pause is within the time that a decision may take to apply. */
    private static final long PAUSE_MICROS = 2 * Timings.SILENCE_MICROS;

    /** Clients wait no longer for the parent group, because topics must work while that is down (P8). */
    private static final long PATIENCE_MICROS = 3 * Timings.SILENCE_MICROS;

    private final Environment env;

    // By member: the time of the last question that it has answered in full, and the same for an answer that is yet to
    // be taken.
    private final long[] confirmedAt;
    private final long[] offeredAt;
    private final long[] offeredHeight;

    /** Stamps count from here. */
    private long origin = Clock.NEVER;

    private long steppedAt = Clock.NEVER;
    private long steps;
    private long backAt = Clock.NEVER;

    /** It has every decision that was made before this time. */
    private long completeAt = Clock.NEVER;

    private long freshSince;
    /** The height with which its last doubt as a voter ended. */
    private long caughtUpHeight;

    ParentCheck(Environment env) {
        this.env = env;
        confirmedAt = new long[env.seat().size()];
        Arrays.fill(confirmedAt, Clock.NEVER);
        offeredAt = confirmedAt.clone();
        offeredHeight = new long[confirmedAt.length];
    }

    /** Until this time it counts as lacking no decision. */
    public long freshUntil() {
        return completeAt + FRESH_MICROS;
    }

    public boolean mayProposeTrims() {
        return env.now() < freshUntil() && env.since(freshSince) >= LEADERS_DELAY_MICROS;
    }

    /** @param settledHeight up to which a voter insists on decisions. That must include those which it had missed */
    public boolean mayPrepareTrims(long settledHeight) {
        return env.since(completeAt) < VOTING_MICROS && settledHeight >= caughtUpHeight;
    }

    /** True from a start or a pause until it has what it missed, or has waited in vain. Messages are handled before the next step. */
    public boolean isJustBack() {
        return env.since(steppedAt) > PAUSE_MICROS || (completeAt < backAt && env.since(backAt) < PATIENCE_MICROS);
    }

    /** Once for each heartbeat. Returns true if it has asked every node of the parent group. */
    boolean step(long height) {
        origin = origin == Clock.NEVER ? env.now() - 1 : origin;
        backAt = env.since(steppedAt) > PAUSE_MICROS ? env.now() : backAt;
        steppedAt = env.now();
        boolean isDue = ++steps % STEPS_PER_QUESTION == 0 || isJustBack();
        for (int member = 0; isDue && member < confirmedAt.length; member++) {
            env.effects().askParent(member, height, env.now() - origin);
        }
        return isDue;
    }

    /** The member's node knew of no decision above that height. An earlier offer stays, or a growing log could keep all from counting. */
    void onAnswer(int member, long stamp, long itsHeight) {
        boolean isAwaited = offeredAt[member] > confirmedAt[member] && env.since(offeredAt[member]) < FRESH_MICROS;
        if (stamp > NO_STAMP && origin != Clock.NEVER && stamp <= env.since(origin)) {
            if (!isAwaited || itsHeight <= offeredHeight[member]) {
                offeredAt[member] = origin + stamp;
                offeredHeight[member] = itsHeight;
            }
        }
    }

    /** Counts the answers that this node's log now covers. */
    void onHeight(long height) {
        for (int member = 0; member < confirmedAt.length; member++) {
            if (offeredHeight[member] <= height) {
                confirmedAt[member] = Math.max(confirmedAt[member], offeredAt[member]);
            }
        }
        caughtUpHeight = env.since(completeAt) < VOTING_MICROS ? caughtUpHeight : height;
        freshSince = env.now() < freshUntil() ? freshSince : env.now();
        long[] sorted = confirmedAt.clone();
        Arrays.sort(sorted);
        completeAt = sorted[sorted.length - env.seat().quorum()];
    }
}
