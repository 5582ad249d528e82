package org.tallystick.consensus.health;

import org.tallystick.consensus.env.Timings;

/** The longest of some recent delays. It rises at once, and halves in each {@link Timings#HALF_LIFE_MICROS}. */
final class RecentPeak {
    private long micros;

    void add(long delayMicros) {
        micros = Math.clamp(delayMicros, micros, Timings.ROUND_LIFETIME_MICROS);
    }

    void age(long elapsedMicros) {
        micros = (long) (micros * Math.pow(0.5, (double) elapsedMicros / Timings.HALF_LIFE_MICROS));
    }

    long micros() {
        return micros;
    }
}
