package org.tallystick.bench.workload;

/** From one time in seconds up to, but not including, another. */
public record Interval(double from, double to) {
    public long fromMicros() {
        return Workload.micros(from);
    }

    public long toMicros() {
        return Workload.micros(to);
    }

    public boolean contains(long micros) {
        return micros >= fromMicros() && micros < toMicros();
    }
}
