package org.tallystick.storage.archive;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Retention;

/**
 * When a file's data should expire, by the batches' own times. It only guides the search for space to free: what may go
 * is decided by certified trim points alone.
 *
 * @param dyingFromMillis from then on the end is so near that moving what is left would be wasted work
 * @param endMillis when its newest batch is as old as the retention
 * @param goneMillis by then the trim points should have passed it too
 */
record FileLifetime(long dyingFromMillis, long endMillis, long goneMillis) implements Encodable {
    static final FileLifetime NONE = new FileLifetime(0, 0, 0);

    /** A file is dying in the last of so many parts of its retention. */
    private static final int DYING_PARTS = 4;

    private static final long AGEING_MILLIS = 4 * 60_000;

    static FileLifetime of(long newestMillis, Retention retention) {
        long end = Math.min(newestMillis, Retention.UNLIMITED) + retention.millis();
        long margin =
                retention.millis() / 32 + 2 * retention.clockSlackMillis() + 2 * retention.checkpointIntervalMillis();
        return new FileLifetime(end - retention.millis() / DYING_PARTS, end, end + margin);
    }

    /**
     * Its blocks are being trimmed one after another, so the last few are not worth moving. Records age only as checkpoints witness
     * it, which keeps them up to a quarter longer under a brief retention, and a little over a 32nd under a long one.
     */
    boolean isExpiringAt(long millis) {
        long quarterMillis = endMillis - dyingFromMillis;
        return endMillis <= millis && millis < goneMillis + Math.min(quarterMillis, quarterMillis / 8 + AGEING_MILLIS);
    }

    /** A file that is still needed after it should have gone has had a retention lengthened, or a wrong date, and may stay for ever. */
    boolean isDyingAt(long millis) {
        return dyingFromMillis <= millis && millis < goneMillis;
    }

    /** About the time of its newest batch. */
    long newestMillis() {
        return endMillis - DYING_PARTS * (endMillis - dyingFromMillis);
    }

    boolean isBrief() {
        return endMillis - dyingFromMillis <= KeepPolicy.BRIEF_RETENTION_SECONDS * 1000L / DYING_PARTS;
    }

    /** A brief file is sorted after all once it has outlived its end by more than a late trim explains. */
    boolean isWorthSortingAt(long millis) {
        return isBrief() ? millis >= goneMillis + (endMillis - dyingFromMillis) : !isDyingAt(millis);
    }

    FileLifetime orLater(FileLifetime other) {
        return other.endMillis > endMillis ? other : this;
    }

    static FileLifetime read(ByteReader in) {
        return new FileLifetime(in.u64(), in.u64(), in.u64());
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(dyingFromMillis).i64(endMillis).i64(goneMillis);
    }
}
