package org.tallystick.consensus.durable;

import org.tallystick.ledger.log.Retention;

/**
 * How much of the gap between two checkpoints counts towards the retention of the records before them. A quorum's clocks can leap
 * ahead, or be put right after running behind, and across a restart no node can tell that from an outage. So no leap
 * may age a mark by more than the mark is kept longer, and no single leap then drops a record early (P1).
 *
 * <p>A leap lies within one <i>step</i>, from a batch to the next. Every mark is kept longer by a <i>stride</i>. A step that exceeds
 * both that and all earlier steps puts the mark off by the excess, and later steps may then count for as much. So batches that are
 * always late cost the longest step once, and do not slow the ageing.
 *
 * <p>A shorter retention has a shorter stride. So from level 3 each mark also remembers its <i>credit</i>: how much of its age may be a
 * leap, and has counted only because of the stride. Credit that exceeds the present stride puts the mark off.
 */
public final class Ageing {
    private static final int GAPS_PER_RETENTION = 64;
    private static final int GAPS_PER_BRIEF_RETENTION = 8;
    private static final long MINUTE_MILLIS = 60_000;
    /** Honest clocks that differ can hold a checkpoint up for so long, and that must not slow the ageing (P9). */
    private static final long USUAL_DELAY_MILLIS = 2 * Retention.MAX_CLOCK_SLACK_MILLIS;
    /** Longer than f lying leaders in a row can hold one up, so they cannot stop it. */
    private static final long LONGEST_DELAY_MILLIS = 600_000;

    /** The gap before a checkpoint that is taken at its word. */
    static final Ageing NONE = new Ageing(0, 0, 0, Retention.UNLIMITED, false);

    /** How far a trim may rely on the time since the last checkpoint. */
    public enum Trust {
        /** It is safe whatever leap a lying leader has hidden. */
        WARY,
        USUAL,
        /** The gap counts even if no checkpoint has witnessed it, as when an idle partition's retention has just been shortened. */
        WATCHED;

        /** The most for a node whose clock has not leapt for so long. Either it has watched a mark age, or the mark is older still (P1). */
        public static Trust after(long steadyMillis, Retention retention) {
            return mustBeWary(steadyMillis, retention) ? WARY : steadyMillis >= retention.millis() ? WATCHED : USUAL;
        }
    }

    /** What a mark remembers of the gaps since it was made. */
    record Age(long markMillis, long longestStepMillis, long creditMillis) {}

    /** The part of the gap that counts for no mark. */
    private final long uncountedMillis;

    /** The longest step of the rest. */
    private final long stepMillis;

    /** The rest, if it is so long that a brief retention would have had checkpoints in it. Any number of leaps can hide there. */
    private final long unwitnessedMillis;

    private final long strideMillis;
    private final boolean keepsCredit;

    private Ageing(
            long uncountedMillis, long stepMillis, long unwitnessedMillis, long strideMillis, boolean keepsCredit) {
        this.uncountedMillis = uncountedMillis;
        this.stepMillis = stepMillis;
        this.unwitnessedMillis = unwitnessedMillis;
        this.strideMillis = strideMillis;
        this.keepsCredit = keepsCredit;
    }

    /** A gap that no delay explains is a leap or an outage. It counts for nothing, so any number of those do no harm. */
    static Ageing over(long gapMillis, long longestStepMillis, Retention retention, boolean keepsCredit) {
        if (retention.equals(Retention.SHORTEST)) {
            return NONE;
        }
        long usualMillis = longestUsualGapMillis(retention);
        long strideMillis = strideMillis(retention);
        long countedMillis;
        if (gapMillis <= usualMillis) {
            countedMillis = gapMillis;
        } else if (gapMillis > usualMillis + LONGEST_DELAY_MILLIS) {
            countedMillis = 0;
        } else if (keepsCredit && usualMillis < LONGEST_DELAY_MILLIS) {
            // Such a leap would gain most of a stride each time. Liars that are late so often lose the lead.
            countedMillis = Math.min(strideMillis, gapMillis - longestStepMillis);
        } else {
            countedMillis = strideMillis;
        }
        return new Ageing(
                gapMillis - countedMillis,
                Math.min(longestStepMillis, countedMillis),
                countedMillis > MINUTE_MILLIS + USUAL_DELAY_MILLIS ? countedMillis : 0,
                strideMillis,
                keepsCredit);
    }

    /** The same gap, for a trim with that much trust. */
    Ageing under(Trust trust) {
        return trust == Trust.WATCHED && keepsCredit && uncountedMillis > 0 ? NONE : this;
    }

    /** The mark once this gap has passed. */
    Age after(Age age) {
        long markMillis = age.markMillis + uncountedMillis;
        long longestMillis = Math.max(age.longestStepMillis, stepMillis);
        if (!keepsCredit) {
            long excessMillis = Math.max(0, stepMillis - Math.max(strideMillis, age.longestStepMillis));
            return new Age(
                    markMillis + excessMillis,
                    excessMillis > 0 ? longestMillis : age.longestStepMillis,
                    age.creditMillis);
        }
        // Unwitnessed gaps add up like one step. Without a bound, no shortening would free a quiet partition's records.
        long boundMillis = Math.min(strideMillis, strideMillis(Retention.DEFAULT));
        longestMillis = Math.max(longestMillis, Math.min(age.longestStepMillis + unwitnessedMillis, boundMillis));
        // Level 2 remembered a step only if it had taken all the credit that there was.
        long earlierMillis = age.creditMillis > 0 ? age.creditMillis : Math.min(age.longestStepMillis, strideMillis);
        long wantedMillis = earlierMillis + longestMillis - age.longestStepMillis;
        long creditMillis = Math.min(wantedMillis, strideMillis);
        return new Age(markMillis + wantedMillis - creditMillis, longestMillis, creditMillis);
    }

    /** What is kept for ever needs no witness, and nor does what a deleted topic has left. */
    static boolean needsWitnesses(Retention retention) {
        return retention.millis() < Retention.UNLIMITED && !retention.equals(Retention.SHORTEST);
    }

    /** A partition whose records have yet to expire makes a checkpoint at least this often. */
    static long intervalMillis(Retention retention) {
        return Math.max(
                retention.millis() / GAPS_PER_RETENTION,
                Math.clamp(retention.millis() / GAPS_PER_BRIEF_RETENTION, 1000, MINUTE_MILLIS));
    }

    private static long longestUsualGapMillis(Retention retention) {
        return Math.max(intervalMillis(retention), MINUTE_MILLIS) + USUAL_DELAY_MILLIS;
    }

    /** It covers every usual gap, unless that could multiply the retention, as under 16 minutes. */
    private static long strideMillis(Retention retention) {
        long usualMillis = longestUsualGapMillis(retention);
        return usualMillis <= retention.millis() / 8 ? usualMillis : retention.millis() / 16;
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
