package org.tallystick.consensus;

import org.tallystick.consensus.env.Clock;

/** The time of a replica's turn. It notices when the wall clock gains on the monotonic one. */
final class TurnClock implements Clock {
    /** A smaller gain is within the spare time of the shortest retention. */
    private static final long LEAP_MILLIS = 50;

    /** So is a gain of one part in so many. Any more adds up. */
    private static final int DRIFT_PARTS = 18;

    private long now;
    private long wallMillis;
    private long startedAt = NEVER;
    private long steadySince = NEVER;
    private long gainedMicros;

    void set(long monotonicMicros, long newWallMillis) {
        long passedMicros = monotonicMicros - now;
        long allowedMicros = passedMicros + passedMicros / DRIFT_PARTS;
        gainedMicros = Math.max(0, gainedMicros + 1000 * (newWallMillis - wallMillis) - allowedMicros);
        if (startedAt == NEVER || gainedMicros >= 1000 * LEAP_MILLIS) {
            steadySince = monotonicMicros;
            gainedMicros = 0;
        }
        startedAt = startedAt == NEVER ? monotonicMicros : startedAt;
        now = monotonicMicros;
        wallMillis = newWallMillis;
    }

    @Override
    public long now() {
        return now;
    }

    @Override
    public long startedAt() {
        return startedAt == NEVER ? now : startedAt;
    }

    @Override
    public long wallMillis() {
        return wallMillis;
    }

    @Override
    public long steadyMillis() {
        return steadySince == NEVER ? 0 : since(steadySince) / 1000;
    }
}
