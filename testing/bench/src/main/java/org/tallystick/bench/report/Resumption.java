package org.tallystick.bench.report;

import java.util.Arrays;
import org.tallystick.bench.schedule.RunLayout;

/**
 * The longest that a subscriber of a partition waited for the first of some messages. The wait runs from when the
 * earliest of them was intended, so a quiet partition is not blamed for its silence.
 */
final class Resumption {
    private static final long NEVER = Long.MAX_VALUE;

    /** By partition and copy. */
    private final long[][] firstAwaited;

    private final long[][] firstDelivered;

    Resumption(RunLayout layout) {
        firstAwaited = never(layout);
        firstDelivered = never(layout);
    }

    private static long[][] never(RunLayout layout) {
        var times = new long[layout.partitionCount()][];
        for (int partition = 0; partition < times.length; partition++) {
            times[partition] = new long[layout.streamOf(partition).copies()];
            Arrays.fill(times[partition], NEVER);
        }
        return times;
    }

    void awaited(int partition, int copy, long micros) {
        firstAwaited[partition][copy] = Math.min(firstAwaited[partition][copy], micros);
    }

    void delivered(int partition, int copy, long micros) {
        firstDelivered[partition][copy] = Math.min(firstDelivered[partition][copy], micros);
    }

    double longestMs() {
        long longest = 0;
        for (int partition = 0; partition < firstAwaited.length; partition++) {
            for (int copy = 0; copy < firstAwaited[partition].length; copy++) {
                if (firstAwaited[partition][copy] == NEVER) {
                    continue;
                }
                if (firstDelivered[partition][copy] == NEVER) {
                    return Double.POSITIVE_INFINITY;
                }
                longest = Math.max(longest, firstDelivered[partition][copy] - firstAwaited[partition][copy]);
            }
        }
        return longest / 1000.0;
    }
}
