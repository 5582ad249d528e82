package org.tallystick.consensus.health;

import org.tallystick.consensus.env.Timings;

/** The longest of some recent delays. It rises at once, and halves in each half-life. */
final class RecentPeak {
    private final long halfLifeMicros;
    private long micros;

    RecentPeak() {
        this(Timings.DELAY_HALF_LIFE_MICROS);
    }

    RecentPeak(long halfLifeMicros) {
        this.halfLifeMicros = halfLifeMicros;
    }

    void add(long delayMicros) {
        micros = Math.clamp(delayMicros, micros, Strain.MAX_MICROS);
    }

    void age(long elapsedMicros) {
        micros = (long) (micros * Math.pow(0.5, (double) elapsedMicros / halfLifeMicros));
    }

    long micros() {
        return micros;
    }
}
