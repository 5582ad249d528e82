package org.tallystick.ledger.log;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;

/**
 * How much of each of a topic's partitions must be kept. Older data goes once either limit allows it.
 *
 * @param bytes counts one partition's batches of records, and not its checkpoints
 */
public record Retention(long millis, long bytes) implements Encodable {
    /** Large enough to mean no limit, small enough to add to a time. */
    public static final long UNLIMITED = 1L << 60;

    /** As far as honest clocks may be apart (P8). */
    public static final long MAX_CLOCK_SLACK_MILLIS = 30_000;

    /**
     * The limit by size is off. It would bound a partition's room on the disks, but any publisher could then push
     * others' messages out before their time. Set one where room matters more than age, and the publishers are trusted.
     * The gain was not measured. See journal/shares-that-come-back.md.
     */
    public static final Retention DEFAULT = new Retention(30L * 24 * 60 * 60 * 1000, UNLIMITED);

    public static final Retention FOREVER = new Retention(UNLIMITED, UNLIMITED);

    public static final Retention SHORTEST = new Retention(1000, Limits.KIB);

    public Retention {
        MalformedException.require(millis >= 1000 && millis <= UNLIMITED, "retention must be at least a second");
        MalformedException.require(bytes >= Limits.KIB && bytes <= UNLIMITED, "retention must be at least 1 KiB");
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
        return millis >= other.millis && bytes >= other.bytes;
    }

    public static Retention read(ByteReader in) {
        return new Retention(in.u64(), in.u64());
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(millis).i64(bytes);
    }
}
