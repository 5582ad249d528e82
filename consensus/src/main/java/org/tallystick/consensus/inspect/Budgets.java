package org.tallystick.consensus.inspect;

import java.util.Arrays;
import java.util.function.LongSupplier;

/** One token bucket for each member, so that none can use up another's. Thread-safe. */
final class Budgets {
    private final LongSupplier clockMicros;
    private final long microsEach;
    private final long savedUpMicros;
    /** By member, the time up to which its budget is spent. */
    private final long[] spentUntil;

    Budgets(int members, int perSecond, int burst, LongSupplier clockMicros) {
        this.clockMicros = clockMicros;
        microsEach = 1_000_000 / perSecond;
        savedUpMicros = burst * microsEach;
        spentUntil = new long[members];
        Arrays.fill(spentUntil, Long.MIN_VALUE);
    }

    synchronized boolean tryTake(int member) {
        long now = clockMicros.getAsLong();
        if (spentUntil[member] >= now) {
            return false;
        }
        spentUntil[member] = Math.max(spentUntil[member], now - savedUpMicros) + microsEach;
        return true;
    }
}
