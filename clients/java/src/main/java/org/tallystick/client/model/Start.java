package org.tallystick.client.model;

/** Where a subscriber starts reading a partition. A saved {@link Position} is one too. */
public sealed interface Start permits Start.Offset, Start.Time, Start.Landmark, Position {
    /** An offset that the log has not reached yet is waited for. */
    record Offset(long offset) implements Start {
        public Offset {
            if (offset >>> 61 != 0) {
                throw new IllegalArgumentException(offset + " is not an offset");
            }
        }
    }

    /** @param fromOffset where that time lay earlier. Unless the group has been recovered, it is no gap if what lies below has expired */
    record Time(long timeMillis, long fromOffset) implements Start {
        public Time(long timeMillis) {
            this(timeMillis, 0);
        }
    }

    enum Landmark implements Start {
        EARLIEST,
        LATEST_CHECKPOINT,
        END
    }

    /** Offset 0. If that has expired, the subscriber is told of the {@link Gap}. */
    static Start beginning() {
        return new Offset(0);
    }

    /** The oldest message that is kept when the start is fixed. What had expired by then is no gap, but what expires later is. */
    static Start earliest() {
        return Landmark.EARLIEST;
    }

    static Start offset(long offset) {
        return new Offset(offset);
    }

    /** The first message whose certified time is not before this. */
    static Start time(long timeMillis) {
        return new Time(Math.max(0, Math.min(timeMillis, 1L << 61)));
    }

    /** After the newest checkpoint that a quorum can prove, or at the beginning if there is none. It waits for a quorum. */
    static Start latestCheckpoint() {
        return Landmark.LATEST_CHECKPOINT;
    }

    /** After every message that has been acknowledged. Only a quorum can tell where that is, so it waits for one. */
    static Start end() {
        return Landmark.END;
    }
}
