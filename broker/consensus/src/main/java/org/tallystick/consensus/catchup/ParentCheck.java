package org.tallystick.consensus.catchup;

import java.util.Arrays;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.message.ParentQuestion;
import org.tallystick.ledger.governance.Catalog;

/**
 * Knows when a node of a following group last lacked no decision. One that it lacks may have lengthened a retention, and a trim cannot
 * be undone (P1). It stamps a question to each node of the parent group with the time, and gets the stamp back with an answer that
 * leaves out nothing. Any q such answers include one from an honest node that knew of each decision made before the question.
 *
 * <p>A member's node in a further ancestor may answer for it. If all the honest answers come from group 0, the same holds. Any other
 * honest node returns a stamp only while it has itself been told that it lacks nothing.
 */
public final class ParentCheck {
    /** For a question whose answer need not be complete. */
    public static final long NO_STAMP = 0;

    /** For so long after a question its answers let a node propose trims, and vouch to its children. Data outlives its retention by more. */
    private static final int FRESH_PERIODS = 3;

    /** Voters go on for longer, and leaders begin later. So no honest leader's trim is held up when the parent group goes or comes. */
    private static final int VOTING_PERIODS = 6;

    private static final int LEADERS_DELAY_PERIODS = 4;

    /** A shorter pause is within the time that a decision may take to apply. */
    private static final int PAUSE_PERIODS = 2;

    /** Clients wait no longer for the parent group, because topics must work while that is down (P8). */
    private static final int PATIENCE_PERIODS = 3;

    final Ancestors ancestors;

    private final Environment env;

    /** Between two questions. It is a second, unless heartbeats have been set far apart. */
    private final long periodMicros;

    // By member: the time of the last question that it has answered in full, and the same for an answer that is yet to
    // be taken.
    private final long[] confirmedAt;
    private final long[] offeredAt;
    private final long[] offeredHeight;

    /** Stamps count from here. */
    private long origin = Clock.NEVER;

    private long steppedAt = Clock.NEVER;
    private long steppedAtMillis;
    private boolean wasCutOff;
    private long askedAt = Clock.NEVER;
    private long backAt = Clock.NEVER;
    /** Stamps from before a suspension look newer than they are. */
    private long resumedAt = Clock.NEVER;

    /** It has every decision that was made before this time. */
    private long completeAt = Clock.NEVER;

    private long freshSince;
    /** The height with which its last doubt as a voter ended. */
    private long caughtUpHeight;

    ParentCheck(Environment env) {
        this.env = env;
        periodMicros = Math.max(Timings.SILENCE_MICROS, 2 * env.tuning().heartbeatMicros());
        ancestors = new Ancestors(env, PATIENCE_PERIODS * periodMicros);
        confirmedAt = new long[env.seat().size()];
        Arrays.fill(confirmedAt, Clock.NEVER);
        offeredAt = confirmedAt.clone();
        offeredHeight = new long[confirmedAt.length];
    }

    /** Until this time it counts as lacking no decision. */
    public long freshUntil() {
        return wasSuspended() ? Clock.NEVER : completeAt + FRESH_PERIODS * periodMicros;
    }

    public boolean mayProposeTrims() {
        return env.now() < freshUntil() && env.since(freshSince) >= LEADERS_DELAY_PERIODS * periodMicros;
    }

    /** @param settledHeight up to which a voter insists on decisions. That must include those which it had missed */
    public boolean mayPrepareTrims(long settledHeight) {
        return !wasSuspended()
                && env.since(completeAt) < VOTING_PERIODS * periodMicros
                && settledHeight >= caughtUpHeight;
    }

    /** True from a start, a pause or a cut-off until it has what it missed, or has waited in vain. Messages are handled before the next step. */
    public boolean isJustBack() {
        return wasAway() || (completeAt < backAt && env.since(backAt) < PATIENCE_PERIODS * periodMicros);
    }

    private boolean wasAway() {
        return wasCutOff || wasSuspended() || env.since(steppedAt) > PAUSE_PERIODS * periodMicros;
    }

    /** Only the wall clock shows that a machine was suspended. */
    private boolean wasSuspended() {
        return env.wallMillis() - steppedAtMillis > (env.since(steppedAt) + PAUSE_PERIODS * periodMicros) / 1000;
    }

    /** Once for each heartbeat. Returns true if it has asked every node of the parent group. */
    boolean step(Catalog catalog, boolean isCutOff) {
        origin = origin == Clock.NEVER ? env.now() - 1 : origin;
        if (wasSuspended()) {
            Arrays.fill(confirmedAt, Clock.NEVER);
            Arrays.fill(offeredAt, Clock.NEVER);
            completeAt = Clock.NEVER;
            resumedAt = env.now();
        }
        ancestors.step();
        backAt = wasAway() ? env.now() : backAt;
        wasCutOff = isCutOff;
        steppedAtMillis = env.wallMillis();
        steppedAt = env.now();
        boolean isDue = env.since(askedAt) >= periodMicros || (!isCutOff && isJustBack());
        askedAt = isDue ? env.now() : askedAt;
        for (int member = 0; isDue && member < confirmedAt.length; member++) {
            ancestors.ask(member, new ParentQuestion(catalog.head().height(), catalog.recovery(), env.now() - origin));
        }
        return isDue;
    }

    /** The member's node knew of no decision above that height. An earlier offer stays, or a growing log could keep all from counting. */
    void onAnswer(int member, long stamp, long itsHeight) {
        boolean isAwaited =
                offeredAt[member] > confirmedAt[member] && env.since(offeredAt[member]) < FRESH_PERIODS * periodMicros;
        if (stamp > NO_STAMP && origin != Clock.NEVER && stamp <= env.since(origin) && origin + stamp >= resumedAt) {
            if (!isAwaited || itsHeight <= offeredHeight[member]) {
                offeredAt[member] = origin + stamp;
                offeredHeight[member] = itsHeight;
            }
        }
    }

    /** What a member has said goes with the key under which it said it. */
    void forget(int member) {
        confirmedAt[member] = Clock.NEVER;
        offeredAt[member] = Clock.NEVER;
    }

    /** Counts the answers that this node's log now covers. */
    void onHeight(long height) {
        for (int member = 0; member < confirmedAt.length; member++) {
            if (offeredHeight[member] <= height) {
                confirmedAt[member] = Math.max(confirmedAt[member], offeredAt[member]);
            }
        }
        caughtUpHeight = env.since(completeAt) < VOTING_PERIODS * periodMicros ? caughtUpHeight : height;
        freshSince = env.now() < freshUntil() ? freshSince : env.now();
        long[] sorted = confirmedAt.clone();
        Arrays.sort(sorted);
        completeAt = sorted[sorted.length - env.seat().quorum()];
    }
}
