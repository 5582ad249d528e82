package org.tallystick.consensus.health;

import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Timings;

/** How much this node's own disk and processor delay a slice. It is measured here alone, so no peer can fake it. Heartbeats carry it. */
public final class Strain {
    /** The one under way, and one for each round of votes. */
    private static final int SYNCS_PER_SLICE = 4;

    /** A slice is handed from thread to thread about twenty times, and the worst waits are two or three times the mean. */
    private static final int WAITS_PER_SLICE = 50;

    static final long MAX_MICROS = SYNCS_PER_SLICE * Timings.LONGEST_DELAY_MICROS;

    private static final int SYNCS_AVERAGED = 4;
    private static final int TURNS_AVERAGED = 16;

    private final Clock clock;
    private final DiskState disk;
    private final RecentPeak sync = new RecentPeak();
    private long heldUpMicros;
    private long meanSyncMicros;
    private long syncingSince = Clock.NEVER;
    private long diskKeptUpAt = Clock.NEVER;
    private long turnDueAt = Long.MAX_VALUE;
    private long turnLatenessSum;

    public Strain(Clock clock, DiskState disk) {
        this.clock = clock;
        this.disk = disk;
    }

    public void onTurnEnded(long nextDueAt) {
        turnDueAt = nextDueAt;
    }

    /** One long pause says nothing about the load, so it counts for no more than a tick. */
    public void onTurnBegun() {
        if (clock.now() >= turnDueAt) {
            turnLatenessSum += Math.min(clock.since(turnDueAt), Timings.TICK_MICROS) - turnLatenessSum / TURNS_AVERAGED;
        }
    }

    /**
     * For so long a slice has waited that this node should propose and cannot, as when liars have got an earlier batch stuck. It counts
     * like a short sync: enough to show, and too little to hold up any timer.
     */
    public void setHeldUp(long micros) {
        heldUpMicros = Math.min(micros, Timings.LEADER_STALL_MICROS / 2);
    }

    void onSyncBegun() {
        syncingSince = clock.now();
    }

    public void onSynced() {
        meanSyncMicros += (syncingMicros() - meanSyncMicros) / SYNCS_AVERAGED;
        sync.add(meanSyncMicros);
        syncingSince = Clock.NEVER;
    }

    /** A disk that is too far behind to take batches is like one long sync. */
    void update(long elapsedMicros) {
        sync.age(elapsedMicros);
        if (!disk.isBehind() || diskKeptUpAt == Clock.NEVER) {
            diskKeptUpAt = clock.now();
        }
        sync.add(clock.since(diskKeptUpAt));
    }

    private long syncingMicros() {
        return syncingSince == Clock.NEVER ? 0 : clock.since(syncingSince);
    }

    /** The part that comes from waiting for a core, judged by how late the replica's turns begin. */
    long cpuMicros() {
        return WAITS_PER_SLICE * turnLatenessSum / TURNS_AVERAGED;
    }

    public long micros() {
        return SYNCS_PER_SLICE * Math.max(Math.max(sync.micros(), syncingMicros()), heldUpMicros) + cpuMicros();
    }
}
