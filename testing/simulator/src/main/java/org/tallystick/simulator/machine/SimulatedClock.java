package org.tallystick.simulator.machine;

import org.tallystick.simulator.world.World;

/** One machine's two clocks. The monotonic one may run fast or slow, and the date may be anything. */
public final class SimulatedClock {
    private final World world;
    private final long startMicros;
    private final double rate;
    private long dateErrorMillis;

    public SimulatedClock(World world, double rate) {
        this.world = world;
        this.rate = rate;
        startMicros = world.dice().nextLong(1_000 * World.SECOND);
    }

    public long monotonicMicros() {
        return startMicros + (long) (world.nowMicros() * rate);
    }

    public long dateMillis() {
        return world.trueDateMillis() + dateErrorMillis;
    }

    public void setDateError(long millis) {
        dateErrorMillis = millis;
    }

    /** The true time until the monotonic clock shows this, or an hour if that is sooner. */
    public long trueMicrosUntil(long monotonicMicros) {
        return (long) Math.clamp(((double) monotonicMicros - monotonicMicros()) / rate, 0, 3600.0 * World.SECOND) + 2;
    }
}
