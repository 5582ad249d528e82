package org.tallystick.consensus.health;

import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.rules.PublishRights;
import org.tallystick.ledger.governance.RecoveryBases;

/**
 * Tells a node of group 0 that a decision may have been acknowledged long ago, though it has no certificate for it, as after a power
 * cut. That decision may have lengthened a retention, and a trim cannot be undone (P1). A quorum has attested it, so any quorum
 * that could prepare a trim has an honest member that either has the decision or owes it.
 */
public final class OwedDecisions {
    /** A shorter wait for a certificate is within the time that a decision may take to apply. */
    private static final long LATE_MICROS = 2 * Timings.SILENCE_MICROS;

    /** It outlasts f lying leaders in a row. */
    private static final long OVERDUE_MICROS = 10 * Timings.SILENCE_MICROS;

    private final Environment env;
    private final Partition governance;
    private long height;

    /** It holds all that it owed at this time. Mere growth shows nothing, since liars can hand out old decisions one by one. */
    private long settledAt = Clock.NEVER;

    // The next debt to be settled, and when it had no higher one.
    private long awaitedHeight = Long.MAX_VALUE;
    private long awaitedAt = Clock.NEVER;

    private long doubtsUntil = Clock.NEVER;

    private long steppedAt = Clock.NEVER;
    private long steppedAtMillis;

    /** What it owed when it could first tell, after it was last away, overdue or forgetful. */
    private long owedWhenBack = Long.MAX_VALUE;

    public OwedDecisions(Environment env, Partition governance) {
        this.env = env;
        this.governance = governance;
        height = governance.certifiedHeight();
    }

    /** After a start or a pause it is true at once, since messages are handled before the next step. */
    public boolean isInDoubt() {
        return isLate() || wasSuspended() || env.now() < doubtsUntil;
    }

    /**
     * The governance height that new records must be judged under, with no grace: that of all which this node had attested before a
     * start, a pause or a cut-off. It may have revoked an app long ago. Later debts count only once they are overdue, or a lying
     * leader of the governance log could hold up every topic (P8). It is never below the last recovery's base, which stands for
     * all that the recovery excused this node from remembering.
     */
    public long heightFromBeforeAbsence(RecoveryBases recovery) {
        long base = recovery.of(governance.id).height();
        long owed = governance.heightOwed();
        if (owed == Long.MAX_VALUE) {
            return base;
        }
        return wasAway() ? owed : Math.max(base, Math.min(owed, owedWhenBack));
    }

    /**
     * A node that has lost its disk may have attested a revocation that the rest of a quorum lacks or denies. So it prepares no records
     * until it has rejoined the governance log. Progress is owed without such a node (P8).
     */
    public boolean mayBeForgotten() {
        return governance.hasForgotten();
    }

    private boolean wasAway() {
        return env.since(steppedAt) > Math.max(LATE_MICROS, 4 * env.tuning().heartbeatMicros()) || wasSuspended();
    }

    /** Only the wall clock shows it, so the grace of a decision from just before has yet to run. */
    private boolean wasSuspended() {
        return steppedAt != Clock.NEVER
                && env.wallMillis() - steppedAtMillis > (env.since(steppedAt) + LATE_MICROS) / 1000;
    }

    /** Once for each heartbeat. */
    public void step(boolean isCutOff) {
        long owed = governance.heightOwed();
        boolean hasGrown = governance.certifiedHeight() > height;
        height = governance.certifiedHeight();
        if (wasSuspended() || (hasGrown && isLate())) {
            // Voters insist on what they have learned only after a grace.
            doubtsUntil = env.now() + PublishRights.GRACE_MICROS;
        }
        awaitedHeight = Math.min(awaitedHeight, owed);
        if (height >= awaitedHeight) {
            settledAt = height >= owed ? env.now() : awaitedAt;
            awaitedHeight = owed;
            awaitedAt = env.now();
        }
        boolean isOverdue = height < awaitedHeight && env.since(awaitedAt) > OVERDUE_MICROS;
        owedWhenBack = isCutOff || isOverdue || wasAway() || mayBeForgotten() ? owed : Math.min(owed, owedWhenBack);
        steppedAt = env.now();
        steppedAtMillis = env.wallMillis();
    }

    private boolean isLate() {
        return env.since(settledAt) > LATE_MICROS;
    }
}
