package org.tallystick.ledger.log;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;

/**
 * How much of each of a topic's partitions must be kept. Older data goes once either limit allows it.
 *
 * @param bytes counts one partition's batches of records, and not its checkpoints
 * @param leastMillis the limit by size drops nothing younger, so a flood cannot push out what others have just published. 0 means none
 */
public record Retention(long millis, long bytes, long leastMillis) implements Encodable {
    /** Large enough to mean no limit, small enough to add to a time. */
    public static final long UNLIMITED = 1L << 60;

    /** As far as honest clocks may be apart (P8). */
    public static final long MAX_CLOCK_SLACK_MILLIS = 30_000;

    /** A shorter retention has no spare minute for a leap of the clocks, so the voters watch their own clocks for one. */
    public static final long BRIEF_MILLIS = 480_000;

    /**
     * The limit by size is off. It would bound a partition's room on the disks, but any publisher could then push
     * others' messages out before their time. Set one where room matters more than age, and the publishers are trusted.
     * The gain was not measured. See journal/shares-that-come-back.md.
     */
    public static final Retention DEFAULT = new Retention(30L * 24 * 60 * 60 * 1000, UNLIMITED);

    public static final Retention FOREVER = new Retention(UNLIMITED, UNLIMITED);

    public static final Retention SHORTEST = new Retention(1000, Limits.KIB);

    /** Set beside the bytes if a least age follows them. Level 1 refuses such a number. */
    private static final long HAS_LEAST_AGE = 1L << 61;

    public Retention {
        MalformedException.require(millis >= 1000 && millis <= UNLIMITED, "retention must be at least a second");
        MalformedException.require(bytes >= Limits.KIB && bytes <= UNLIMITED, "retention must be at least 1 KiB");
        MalformedException.require(
                leastMillis == 0 || (leastMillis >= 1000 && leastMillis <= millis && bytes < UNLIMITED),
                "a least age needs a limit by size, and must lie between a second and the retention's age");
    }

    public Retention(long millis, long bytes) {
        this(millis, bytes, 0);
    }

    /** The first level of the formats that can hold it. */
    public int level() {
        return leastMillis == 0 ? FormatLevel.FIRST : FormatLevel.SECOND;
    }

    /**
     * What a checkpoint thins its marks by. With a least age the size limit is left out, as a flood can then exceed
     * it many times over, and a mark for each thirty-second of it would make them pile up (P9).
     */
    public Retention forThinning() {
        return leastMillis == 0 ? this : new Retention(millis, UNLIMITED);
    }

    /** Its least age, which it must have, as a retention by age alone. */
    public Retention leastAge() {
        return new Retention(leastMillis, UNLIMITED);
    }

    /** How long records may wait for a checkpoint. */
    public long checkpointIntervalMillis() {
        return Math.max(1000, Math.min(millis / 16, 60_000));
    }

    /** How many bytes may wait for one. */
    public long checkpointIntervalBytes() {
        return Math.min(bytes / 16, 256L * Limits.MIB);
    }

    /** How far a checkpoint's time may err towards dropping data early, by a voter's clock. Data is kept twice this much longer, to make up. */
    public long clockSlackMillis() {
        return Math.max(2000, Math.min(millis / 32, MAX_CLOCK_SLACK_MILLIS));
    }

    public boolean isAtLeast(Retention other) {
        return millis >= other.millis
                && bytes >= other.bytes
                && (bytes == UNLIMITED || leastMillis >= other.leastMillis);
    }

    public static Retention read(ByteReader in) {
        long millis = in.u64();
        long bytes = in.u64();
        if ((bytes & HAS_LEAST_AGE) == 0) {
            return new Retention(millis, bytes);
        }
        long leastMillis = in.u64();
        MalformedException.require(leastMillis > 0, "a least age of 0 must be left out");
        return new Retention(millis, bytes ^ HAS_LEAST_AGE, leastMillis);
    }

    @Override
    public void write(ByteWriter out) {
        if (leastMillis == 0) {
            out.i64(millis).i64(bytes);
        } else {
            out.i64(millis).i64(bytes | HAS_LEAST_AGE).i64(leastMillis);
        }
    }
}
