package org.tallystick.consensus.core;

import java.util.Objects;
import org.tallystick.consensus.durable.Ageing;
import org.tallystick.consensus.env.Clock;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;

/**
 * Holds the time that a partition's checkpoints state against this replica's monotonic clock. Some honest replica has voted both for a
 * mark and for each later checkpoint. So all of those together state at most a drift and a minute more than has truly passed, whatever
 * the wall clocks did, and the spare time covers that (P1). A certificate or a restart never allows more than such a voter did.
 */
public final class Stopwatch {
    /** A vote may come so much later than its proposal. */
    private static final long LEEWAY_MICROS = 2000 * Retention.MAX_CLOCK_SLACK_MILLIS;

    /** A certificate that takes longer may have waited for a voter's slower clock, so a leader leaves the rest out. */
    private static final long CERTIFYING_MICROS = 1_000_000;

    private final Clock clock;

    /** Up to when the certified checkpoints have used the time up. */
    private long usedUntil = Clock.NEVER;

    private long checkpointAt = Clock.NEVER;
    private long votedAt;
    private long votedHeight;

    Stopwatch(Clock clock) {
        this.clock = clock;
    }

    /** The most that the next checkpoint may state. The drift also brings the leeway back after a restart. */
    public long allowedMillis(Retention retention) {
        long millis = millisSince(usedUntil);
        return millis + millis / Ageing.driftParts(retention);
    }

    /** For how long this replica has known of the last checkpoint, without a restart. */
    public long watchedMillis() {
        return millisSince(checkpointAt);
    }

    private long millisSince(long time) {
        return clock.since(Math.max(time, clock.startedAt())) / 1000;
    }

    void onVote(long checkpointHeight) {
        votedAt = clock.now();
        votedHeight = Math.max(votedHeight, checkpointHeight);
    }

    void onCertified(Batch batch) {
        Checkpoint checkpoint = Objects.requireNonNull(batch.checkpoint());
        long statedMillis = Math.clamp(checkpoint.watchedMillis(), 0, allowedMillis(checkpoint.retention()));
        int parts = Ageing.driftParts(checkpoint.retention());
        usedUntil = Math.max(usedUntil, clock.startedAt()) + 1000 * statedMillis * parts / (parts + 1);
        boolean hasVoted = batch.height() <= votedHeight;
        usedUntil = hasVoted ? Math.max(usedUntil, votedAt - LEEWAY_MICROS) : usedUntil;
        checkpointAt = hasVoted ? Math.max(votedAt, clock.now() - CERTIFYING_MICROS) : clock.now();
    }

    /** The checkpoints that it has passed over may have used all. */
    void onJump() {
        usedUntil = clock.now();
        checkpointAt = clock.now();
    }
}
