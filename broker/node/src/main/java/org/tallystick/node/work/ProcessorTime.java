package org.tallystick.node.work;

import java.util.function.LongSupplier;

/** A stopwatch for the processor time of the replica's thread. Each reading is a system call, so it is not read for every input. */
final class ProcessorTime {
    private final LongSupplier nanos;
    private long lastNanos;

    ProcessorTime(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** Since the last call. */
    long lapNanos() {
        long before = lastNanos;
        lastNanos = nanos.getAsLong();
        return lastNanos - before;
    }
}
