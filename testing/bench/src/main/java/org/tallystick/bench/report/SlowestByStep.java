package org.tallystick.bench.report;

import java.util.Arrays;
import java.util.List;

/** The slowest delivery of the messages intended in each tenth of a second, from half a second before a moment until 5 s after it. */
final class SlowestByStep {
    private static final long STEP_MICROS = 100_000;
    private static final int STEPS_BEFORE = 5;
    private static final int STEPS_AFTER = 50;

    private final long fromMicros;
    private final long[] slowestMicros = new long[STEPS_BEFORE + STEPS_AFTER];

    SlowestByStep(long momentMicros) {
        fromMicros = momentMicros - STEPS_BEFORE * STEP_MICROS;
    }

    void delivered(long intendedMicros, long latencyMicros) {
        long step = Math.floorDiv(intendedMicros - fromMicros, STEP_MICROS);
        if (step >= 0 && step < slowestMicros.length) {
            slowestMicros[(int) step] = Math.max(slowestMicros[(int) step], latencyMicros);
        }
    }

    List<Long> millis() {
        return Arrays.stream(slowestMicros)
                .mapToObj(micros -> Math.ceilDiv(micros, 1000L))
                .toList();
    }
}
