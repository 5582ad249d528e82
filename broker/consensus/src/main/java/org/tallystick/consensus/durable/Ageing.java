package org.tallystick.consensus.durable;

import org.tallystick.ledger.log.Retention;

/**
 * How much of the time between two checkpoints counts towards the retention of the records before them. A quorum's clocks can leap
 * ahead, or be put right after running behind, and across a restart no node can tell that from an outage. So records age only in strides,
 * each of which a checkpoint must witness, and they are kept for one stride more. No single leap then drops a record early (P1).
 */
final class Ageing {
    private static final int STRIDES_PER_RETENTION = 64;
    private static final long LEAST_INTERVAL_MILLIS = 60_000;
    /** Honest clocks that differ can hold a checkpoint up for so long, and that must not slow the ageing (P9). */
    private static final long USUAL_DELAY_MILLIS = 2 * Retention.MAX_CLOCK_SLACK_MILLIS;
    /** Longer than f lying leaders in a row can hold one up, so they cannot stop it. */
    private static final long LONGEST_DELAY_MILLIS = 600_000;

    private Ageing() {}

    /** What is kept for ever needs no witness, and nor does what a deleted topic has left. */
    static boolean needsWitnesses(Retention retention) {
        return retention.millis() < Retention.UNLIMITED && !retention.equals(Retention.SHORTEST);
    }

    /** A partition whose records have yet to expire makes a checkpoint at least this often. */
    static long intervalMillis(Retention retention) {
        return Math.max(retention.millis() / STRIDES_PER_RETENTION, LEAST_INTERVAL_MILLIS);
    }

    private static long strideMillis(Retention retention) {
        return intervalMillis(retention) + USUAL_DELAY_MILLIS;
    }

    /** How much longer records are kept. A retention of under 16 minutes gets less than a stride, which could multiply it. */
    static long spareMillis(Retention retention) {
        if (!needsWitnesses(retention)) {
            return 0;
        }
        return strideMillis(retention) <= retention.millis() / 8 ? strideMillis(retention) : retention.millis() / 16;
    }

    /** A gap that no delay explains is a leap or an outage. It counts for nothing, so any number of those do no harm. */
    static long countedMillis(long gapMillis, Retention retention) {
        if (!needsWitnesses(retention) || gapMillis <= strideMillis(retention)) {
            return gapMillis;
        }
        return gapMillis <= strideMillis(retention) + LONGEST_DELAY_MILLIS ? spareMillis(retention) : 0;
    }
}
