package org.tallystick.serving;

import org.tallystick.ledger.log.Limits;

/**
 * Tells whether bulk senders are what the exchange is busy with. Every node sees all that is certified, and a sender with
 * more to send than it may fills its slices. So if slices are small on the whole, a queue comes from ordinary traffic, and
 * holding back the few busiest publishers would hurt them much and help the others little.
 */
final class TrafficMix {
    private static final double SMALL_SLICE_BYTES = 4 * Limits.KIB;
    static final double LARGE_SLICE_BYTES = 16 * Limits.KIB;
    private static final double MEMORY_MICROS = 250_000;

    private double bytes;
    private double slices;
    private long countedAtMicros;
    private double bulkiness = 1;

    void add(TurnOutput turn, long nowMicros) {
        if (turn.slices > 0) {
            double fading = 1 + (nowMicros - countedAtMicros) / MEMORY_MICROS;
            countedAtMicros = nowMicros;
            bytes = bytes / fading + turn.sliceBytes;
            slices = slices / fading + turn.slices;
            bulkiness =
                    Math.clamp((bytes / slices - SMALL_SLICE_BYTES) / (LARGE_SLICE_BYTES - SMALL_SLICE_BYTES), 0, 1);
        }
    }

    /** From 0, if slices have lately been small on average, to 1, if they have been large. */
    double bulkiness() {
        return bulkiness;
    }
}
