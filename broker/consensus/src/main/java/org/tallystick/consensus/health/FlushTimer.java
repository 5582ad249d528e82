package org.tallystick.consensus.health;

import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.GroupCommit;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.rate.TokenBucket;

/**
 * Decides when the core's next group commit goes to the disk. Every envelope costs each peer a signature check and a wake-up, however
 * little is in it. So the bundles of a {@link Waves wave} stay together: a flush waits a little for the last of them, and no longer.
 */
public final class FlushTimer {
    /** Records that no statement waits for ride with the next sync, if it comes this soon. */
    private static final long LINGER_MICROS = Timings.TICK_MICROS / 2;
    /** A lone message takes three flushes in a row. */
    private static final int BURST = 6;

    /** A wave takes three, and now and then a late bundle takes a fourth. */
    private static final int FLUSHES_IN_TWO_WAVES = 7;

    /** Votes wait this part of an interval for those on the other bundles of their wave. */
    private static final int HOLD_DIVISOR = 8;

    /** While votes wait, batches go to the disk's thread so many bytes at a time. Fewer would not be worth waking it for. */
    private static final int WRITE_AHEAD_BYTES = 128 * Limits.KIB;

    private final Clock clock;
    private final Effects effects;
    private final Core core;
    private final DiskState disk;
    private final Strain strain;
    private final Waves waves;
    private final TokenBucket bucket;
    private long lingerUntil = Long.MAX_VALUE;
    private long holdUntil = Long.MAX_VALUE;

    /** The leaders whose bundles got a PREPARE or a COMMIT in the last envelope, and so will soon get another vote. */
    private long underWay;

    private long writtenAheadBytes;
    private long flushedAt = Clock.NEVER;

    public FlushTimer(Environment env, Core core, DiskState disk, Strain strain, Waves waves) {
        clock = env.clock();
        effects = env.effects();
        this.core = core;
        this.disk = disk;
        this.strain = strain;
        this.waves = waves;
        bucket = new TokenBucket(() -> Math.ceilDiv(2 * waves.intervalMicros(), FLUSHES_IN_TWO_WAVES), BURST);
    }

    /** What has been recorded does not linger, as something waits for it. */
    public void hurry() {
        lingerUntil = Clock.NEVER;
    }

    /** Starts a flush if one is due. Returns when to call again. */
    public long flushIfDue() {
        GroupCommit next = core.groupCommit();
        if (next.hasStatements()) {
            holdUntil = Math.min(holdUntil, clock.now() + waves.intervalMicros() / HOLD_DIVISOR);
        }
        if (next.isFlushing() || next.isEmpty()) {
            return Long.MAX_VALUE;
        }
        lingerUntil = Math.min(lingerUntil, clock.now() + LINGER_MICROS);
        if (!next.hasNews() && clock.now() < lingerUntil && !disk.isBacklogged()) {
            return lingerUntil;
        }
        // The counter alone is owed at most once for each new topic or view, so it need not slow the votes that follow.
        if (next.hasStatements()) {
            long prepared = next.proposersVotedFor(Phase.PREPARE);
            long unfinished = prepared | next.proposersVotedFor(Phase.COMMIT);
            long dueAt = statementsDueAt(prepared != 0, unfinished | next.proposersVotedFor(Phase.ATTEST));
            if (clock.now() < dueAt) {
                writeAhead(next);
                return dueAt;
            }
            bucket.spend(clock.now());
            underWay = unfinished;
            flushedAt = clock.now();
            holdUntil = Long.MAX_VALUE;
        }
        strain.onSyncBegun();
        lingerUntil = Long.MAX_VALUE;
        writtenAheadBytes = 0;
        core.flush();
        return Long.MAX_VALUE;
    }

    private void writeAhead(GroupCommit next) {
        if (next.unsyncedBytes() >= writtenAheadBytes + WRITE_AHEAD_BYTES) {
            writtenAheadBytes = next.unsyncedBytes();
            effects.writeAhead(next.recordsSoFar());
        }
    }

    private long statementsDueAt(boolean hasPrepares, long leadersVotedFor) {
        boolean lacksSome = (underWay & ~leadersVotedFor) != 0 && clock.since(flushedAt) < waves.intervalMicros();
        long dueAt = Math.max(bucket.nextAt(), lacksSome ? holdUntil : Clock.NEVER);
        return hasPrepares ? Math.max(dueAt, waves.gathersUntil()) : dueAt;
    }
}
