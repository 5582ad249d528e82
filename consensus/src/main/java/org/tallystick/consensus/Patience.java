package org.tallystick.consensus;

import java.util.Arrays;

/** How long a leader may take. It is measured against what the others achieve, so that a busy exchange blames nobody. */
final class Patience {
    private static final int TIMES_TYPICAL = 4;
    private static final int MAX_TIMES_MINIMUM = 16;
    private static final int SMOOTHING = 32;

    private final Context context;
    /** By leader, a moving average of the time from a slice's turn to its certificate. */
    private final long[] averageMicros;

    private long micros;

    Patience(Context context) {
        this.context = context;
        averageMicros = new long[context.seat.size()];
        micros = context.tuning.minPatienceMicros();
    }

    void observe(Partition partition, long since) {
        // Capped, so that one outage does not make the replica patient for long after it.
        long sample = Math.min(context.since(Math.max(since, partition.timers.leaderSince)), 2 * micros);
        averageMicros[partition.leader()] += (sample - averageMicros[partition.leader()]) / SMOOTHING;
    }

    /** Uses the median leader, which f liars cannot raise above an honest one. */
    void update() {
        long[] sorted = averageMicros.clone();
        Arrays.sort(sorted);
        long minimum = context.tuning.minPatienceMicros();
        micros = Math.clamp(TIMES_TYPICAL * sorted[(sorted.length - 1) / 2], minimum, MAX_TIMES_MINIMUM * minimum);
    }

    long microsFor(Partition partition) {
        return Math.max(micros, partition.timers.backOff(context.tuning.minPatienceMicros()));
    }
}
