package org.tallystick.consensus.durable;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Retention;

/**
 * How much of the gap between two checkpoints counts towards the retention of the records before them. A quorum's clocks can leap
 * ahead, or be put right after running behind, and across a restart no node can tell that from an outage. So no leap
 * may age a mark by more than the mark is kept longer, and no single leap then drops a record early (P1).
 *
 * <p>From level 3 a checkpoint states what counts, and the voters hold that against their monotonic clocks. Level 2 has only the dates.
 * A leap lies within one <i>step</i>, from a batch to the next. Every mark is kept longer by a <i>stride</i>. A step that exceeds
 * both that and all earlier steps puts the mark off by the excess, and later steps may then count for as much. So batches that are
 * always late cost the longest step once, and do not slow the ageing.
 *
 * @param uncountedMillis the part of the gap that counts for no mark
 * @param stepMillis the longest step of the rest
 * @param endMillis no mark is put off beyond this time
 * @param before is applied first
 */
public record Ageing(
        long uncountedMillis,
        long stepMillis,
        long strideMillis,
        long endMillis,
        @Nullable Ageing before) {
    private static final int GAPS_PER_RETENTION = 64;
    private static final int GAPS_PER_BRIEF_RETENTION = 8;
    private static final long MINUTE_MILLIS = 60_000;
    /** Honest clocks that differ can hold a checkpoint up for so long, and that must not slow the ageing (P9). */
    private static final long USUAL_DELAY_MILLIS = 2 * Retention.MAX_CLOCK_SLACK_MILLIS;
    /** Longer than f lying leaders in a row can hold one up, so they cannot stop it. */
    private static final long LONGEST_DELAY_MILLIS = 600_000;

    /** The gap before a checkpoint that is taken at its word. */
    static final Ageing NONE = new Ageing(0, 0, 0, Long.MAX_VALUE);

    private Ageing(long uncountedMillis, long stepMillis, long strideMillis, long endMillis) {
        this(uncountedMillis, stepMillis, strideMillis, endMillis, null);
    }

    /** What a mark remembers of the gaps since it was made. */
    record Age(long markMillis, long longestStepMillis) {}

    /** The gap before a checkpoint that states its watched time. */
    static Ageing watched(long fromMillis, long untilMillis, long watchedMillis) {
        return new Ageing(Math.max(0, untilMillis - fromMillis - watchedMillis), 0, 0, untilMillis);
    }

    /**
     * What a partition's first such checkpoint states. It takes back the stride for which a leap could count at level 2, since the
     * retention may yet be shortened. Without a limit by age any leap could, so then only the watched time counts.
     */
    public static long firstWatchedMillis(Retention former, Retention present, long watchedMillis) {
        if (former.equals(present) && present.leastMillis() > 0) {
            return -strideMillis(present.leastAge());
        }
        return former.millis() == Retention.UNLIMITED ? watchedMillis : -strideMillis(former);
    }

    /** The gap before that one. Up to a least age, marks have aged in that one's shorter strides. */
    static Ageing firstWatched(long fromMillis, long untilMillis, long watchedMillis, Retention retention) {
        Ageing takenBack = null;
        if (watchedMillis >= 0) {
            takenBack = new Ageing(Retention.UNLIMITED, 0, 0, fromMillis);
        } else if (retention.leastMillis() > 0) {
            takenBack = new Ageing(strideMillis(retention), 0, 0, fromMillis - retention.leastMillis());
        }
        return new Ageing(Math.max(0, untilMillis - fromMillis - watchedMillis), 0, 0, untilMillis, takenBack);
    }

    /** A gap of level 2 that no delay explains is a leap or an outage. It counts for nothing, so any number of those do no harm. */
    static Ageing over(long gapMillis, long longestStepMillis, Retention retention) {
        long usualMillis = longestUsualGapMillis(retention);
        long strideMillis = strideMillis(retention);
        long countedMillis = gapMillis;
        if (gapMillis > usualMillis) {
            countedMillis = gapMillis > usualMillis + LONGEST_DELAY_MILLIS ? 0 : strideMillis;
        }
        return new Ageing(
                gapMillis - countedMillis, Math.min(longestStepMillis, countedMillis), strideMillis, Long.MAX_VALUE);
    }

    /** The mark once this gap has passed. */
    Age after(Age former) {
        Age age = before == null ? former : before.after(former);
        long excessMillis = Math.max(0, stepMillis - Math.max(strideMillis, age.longestStepMillis));
        return new Age(
                Math.min(age.markMillis + uncountedMillis + excessMillis, Math.max(age.markMillis, endMillis)),
                excessMillis > 0 ? stepMillis : age.longestStepMillis);
    }

    /** What is kept for ever needs no witness, and nor does what a deleted topic has left. */
    static boolean needsWitnesses(Retention retention) {
        return retention.millis() < Retention.UNLIMITED && !retention.equals(Retention.SHORTEST);
    }

    /** A partition whose records have yet to expire makes a checkpoint at least this often. */
    public static long intervalMillis(Retention retention) {
        return Math.max(
                retention.millis() / GAPS_PER_RETENTION,
                Math.clamp(retention.millis() / GAPS_PER_BRIEF_RETENTION, 1000, MINUTE_MILLIS));
    }

    private static long longestUsualGapMillis(Retention retention) {
        return Math.max(intervalMillis(retention), MINUTE_MILLIS) + USUAL_DELAY_MILLIS;
    }

    /** It covers every usual gap, unless that could multiply the retention, as under 16 minutes. */
    public static long strideMillis(Retention retention) {
        long usualMillis = longestUsualGapMillis(retention);
        return usualMillis <= retention.millis() / 8 ? usualMillis : retention.millis() / 16;
    }

    /** Records may age one part in so many too fast, since the stride covers that. */
    public static int driftParts(Retention retention) {
        return retention.millis() < 16 * MINUTE_MILLIS ? 16 : GAPS_PER_RETENTION;
    }

    /**
     * How much longer every record is kept. A lying leader can move a minute of a leap into other steps, by dating the batch
     * before it ahead and the one after it behind. That is added to the stride, unless it would be over an eighth of the retention.
     */
    static long spareMillis(Retention retention) {
        if (!needsWitnesses(retention)) {
            return 0;
        }
        return strideMillis(retention) + USUAL_DELAY_MILLIS - waryMillis(retention);
    }

    /** The minute that a brief retention's spare time lacks. A <i>wary</i> trim waits for it all the same. */
    static long waryMillis(Retention retention) {
        return needsWitnesses(retention) && retention.millis() < Retention.BRIEF_MILLIS ? USUAL_DELAY_MILLIS : 0;
    }

    /**
     * False if a node whose clock has not leapt for so long may vote for a trim without that minute. Either it has watched the
     * mark age, or the mark is from before that time, which is the whole retention (P1).
     */
    public static boolean mustBeWary(long steadyMillis, Retention retention) {
        return (waryMillis(retention) > 0 && steadyMillis < retention.millis())
                || (retention.leastMillis() > 0 && mustBeWary(steadyMillis, retention.leastAge()));
    }
}
