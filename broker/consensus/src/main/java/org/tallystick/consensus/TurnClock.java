package org.tallystick.consensus;

import org.tallystick.consensus.env.Clock;

/** The time of a replica's turn. It notices when the wall clock gains on the monotonic one. */
final class TurnClock implements Clock {
    /** A smaller gain is within the spare time of the shortest retention. */
    private static final long LEAP_MILLIS = 50;

    private long now;
    private long wallMillis;
    private long steadySince = NEVER;

    void set(long monotonicMicros, long newWallMillis) {
        long gainedMillis = newWallMillis - wallMillis - (monotonicMicros - now) / 1000;
        if (steadySince == NEVER || gainedMillis >= LEAP_MILLIS) {
            steadySince = monotonicMicros;
        }
        now = monotonicMicros;
        wallMillis = newWallMillis;
    }

    @Override
    public long now() {
        return now;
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
