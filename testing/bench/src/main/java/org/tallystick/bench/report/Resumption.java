package org.tallystick.bench.report;

import java.util.Arrays;

/**
 * The longest that any of several parties waited for the first of some messages. A wait runs from when the earliest of
 * them was intended, so a quiet partition or publisher is not blamed for its silence.
 */
final class Resumption {
    private static final long NEVER = Long.MAX_VALUE;

    private final long[] firstAwaited;
    private final long[] firstArrived;

    Resumption(int parties) {
        firstAwaited = new long[parties];
        Arrays.fill(firstAwaited, NEVER);
        firstArrived = firstAwaited.clone();
    }

    void awaited(int party, long micros) {
        firstAwaited[party] = Math.min(firstAwaited[party], micros);
    }

    void arrived(int party, long micros) {
        firstArrived[party] = Math.min(firstArrived[party], micros);
    }

    double longestMs() {
        long longest = 0;
        for (int party = 0; party < firstAwaited.length; party++) {
            if (firstAwaited[party] == NEVER) {
                continue;
            }
            if (firstArrived[party] == NEVER) {
                return Double.POSITIVE_INFINITY;
            }
            longest = Math.max(longest, firstArrived[party] - firstAwaited[party]);
        }
        return longest / 1000.0;
    }
}
