package org.tallystick.consensus.health;

import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.GroupCommit;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Timings;
import org.tallystick.ledger.rate.TokenBucket;

/** Decides when the core's next group commit goes to the disk. */
public final class FlushTimer {
    /** Records that no statement waits for ride with the next sync, if it comes this soon. */
    private static final long LINGER_MICROS = Timings.TICK_MICROS / 2;
    /** A lone message takes three flushes in a row. */
    private static final int BURST = 6;

    private final Clock clock;
    private final Core core;
    private final DiskState disk;
    private final Strain strain;
    private final TokenBucket bucket;
    private long lingerUntil = Long.MAX_VALUE;

    public FlushTimer(Clock clock, Core core, DiskState disk, Strain strain, SendInterval sendInterval) {
        this.clock = clock;
        this.core = core;
        this.disk = disk;
        this.strain = strain;
        bucket = new TokenBucket(sendInterval::micros, BURST);
    }

    /** What has been recorded does not linger, as something waits for it. */
    public void hurry() {
        lingerUntil = Clock.NEVER;
    }

    /** Starts a flush if one is due. Returns when to call again. */
    public long flushIfDue() {
        GroupCommit next = core.groupCommit();
        if (next.isFlushing() || next.isEmpty()) {
            return Long.MAX_VALUE;
        }
        lingerUntil = Math.min(lingerUntil, clock.now() + LINGER_MICROS);
        if (!next.hasNews() && clock.now() < lingerUntil && !disk.isBacklogged()) {
            return lingerUntil;
        }
        // Every envelope costs each peer a signature check and a wake-up, however little is in it. The counter alone
        // is owed at most once for each new topic or view, so it need not slow the votes that follow.
        if (next.hasStatements() && !bucket.trySpend(clock.now())) {
            return bucket.nextAt();
        }
        strain.onSyncBegun();
        lingerUntil = Long.MAX_VALUE;
        core.flush();
        return Long.MAX_VALUE;
    }
}
