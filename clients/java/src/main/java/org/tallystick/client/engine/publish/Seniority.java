package org.tallystick.client.engine.publish;

import static org.tallystick.client.engine.publish.PublisherIds.MARGIN_MILLIS;

import org.tallystick.client.engine.route.QuorumTime;
import org.tallystick.client.engine.time.Scheduler;

/**
 * When a publisher started, and whether another with its ID started later. Each states its start in its session, by the members' clocks.
 * In doubt the other is not a successor, because a process that yields to a dead predecessor stops with nobody to take its place.
 */
final class Seniority {
    /** Clocks that differ by no more are taken to be right. */
    private static final long AGREEMENT_MILLIS = 1_000;

    private final Scheduler scheduler;
    private final long ownStartMillis;
    private final long startedAtMillis;

    /** What this machine's clock was behind at the start. */
    private long correctionMillis;

    /** No quorum can have dated an earlier start later than this. */
    private long latestStartMillis = Long.MAX_VALUE;

    private long firstAcknowledgedMillis = Long.MAX_VALUE;
    private boolean hasAgreedWithALeader;
    private boolean isDisputed;
    private boolean isWitnessedTwice;

    /** The latest start that was in the log before this publisher's first acknowledgement. */
    private long lastPredecessorMillis;

    /** The last start that was in the log before its own date had come, as after clocks have stepped back. Time does not make it true. */
    private long postdatedMillis;

    Seniority(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.ownStartMillis = scheduler.wallMillis();
        this.startedAtMillis = scheduler.now() / Scheduler.MILLIS;
    }

    long startMillis() {
        return Math.max(1, ownStartMillis + correctionMillis);
    }

    boolean isDated() {
        return latestStartMillis != Long.MAX_VALUE;
    }

    /** Whether the members' clocks differ, so that another quorum may have dated a predecessor later. */
    boolean isDisputed() {
        return isDisputed;
    }

    /** Whether this machine's clock and a quorum agree on the start. */
    boolean isWitnessedTwice() {
        return isWitnessedTwice;
    }

    /** A clock that the members bear out is kept, since it is finer than a round trip. */
    void dateBy(QuorumTime members) {
        long earliest = members.earliestMillis() + startedAtMillis;
        long latest = members.latestMillis() + startedAtMillis;
        boolean isBorneOut =
                earliest <= ownStartMillis && ownStartMillis <= Math.min(latest, earliest + AGREEMENT_MILLIS);
        isDisputed = members.spreadMillis() > AGREEMENT_MILLIS;
        isWitnessedTwice =
                earliest - AGREEMENT_MILLIS <= ownStartMillis && ownStartMillis <= earliest + AGREEMENT_MILLIS;
        correctionMillis = isBorneOut ? 0 : earliest - ownStartMillis;
        latestStartMillis = Math.max(isBorneOut ? ownStartMillis : latest, members.fastestMillis() + startedAtMillis);
    }

    /** A slice of this publisher has been logged at that certified time. */
    void onAcknowledged(long timeMillis) {
        hasAgreedWithALeader |= Math.abs(nowMillis() - timeMillis) <= AGREEMENT_MILLIS;
        firstAcknowledgedMillis = Math.min(firstAcknowledgedMillis, timeMillis);
    }

    /** @param timeMillis the certified time by which the other had a slice in the log */
    boolean isBefore(long otherStartMillis, boolean isOtherWitnessedTwice, long timeMillis) {
        if (timeMillis <= firstAcknowledgedMillis) {
            lastPredecessorMillis = Math.max(lastPredecessorMillis, otherStartMillis);
        }
        if (isDated() && otherStartMillis > Math.max(latestStartMillis, nowMillis() + AGREEMENT_MILLIS)) {
            postdatedMillis = otherStartMillis;
        }
        boolean isCredible = otherStartMillis != postdatedMillis
                && otherStartMillis <= Math.min(timeMillis, nowMillis()) + AGREEMENT_MILLIS;
        // A few fast members can have misdated a start, but hardly one that its own machine bears out.
        long boundMillis = isWitnessedTwice && isOtherWitnessedTwice
                ? Math.min(latestStartMillis, startMillis() + 2 * AGREEMENT_MILLIS)
                : latestStartMillis;
        return (isCredible && Math.min(otherStartMillis, timeMillis) > boundMillis)
                || hadPublishedBefore(otherStartMillis, timeMillis, isCredible);
    }

    /** This holds even if a member's clock is ahead. A predecessor that was dated ahead, and whose last slice was logged late, looks the same, so a close call takes clocks that agree. */
    private boolean hadPublishedBefore(long otherStartMillis, long timeMillis, boolean isCredible) {
        long laterMillis = Math.min(otherStartMillis, timeMillis) - firstAcknowledgedMillis;
        boolean isClear =
                laterMillis > MARGIN_MILLIS && otherStartMillis <= Math.min(timeMillis, nowMillis()) + MARGIN_MILLIS;
        return otherStartMillis > lastPredecessorMillis
                && (isClear || (laterMillis > 0 && hasAgreedWithALeader && isCredible));
    }

    /** The monotonic clock stands while the machine is suspended, and the other may have been set back. */
    private long nowMillis() {
        return Math.max(
                scheduler.wallMillis() + correctionMillis,
                startMillis() + scheduler.now() / Scheduler.MILLIS - startedAtMillis);
    }
}
