package org.tallystick.serving;

/**
 * Tells a reader that has been away from one that has only changed member or stalled for a moment. It goes by time, since
 * a busy partition gains more batches in a blink than a quiet one does in an hour.
 */
final class RecentHeights {
    private PartitionHeights older;
    private PartitionHeights newer;
    private long takenAtMicros;

    RecentHeights(PartitionHeights present) {
        older = present.copy();
        newer = older;
    }

    /** Call it before the heights rise, and before {@link #isRecentAfter}. */
    void age(PartitionHeights present, long nowMicros) {
        if (nowMicros - takenAtMicros >= NodeDurations.MOVE_MICROS) {
            PartitionHeights taken = present.copy();
            older = nowMicros - takenAtMicros >= 2 * NodeDurations.MOVE_MICROS ? taken : newer;
            newer = taken;
            takenAtMicros = nowMicros;
        }
    }

    /** Whether all of the partition's batches above this height are recent. */
    boolean isRecentAfter(int partition, long height) {
        return height >= older.of(partition);
    }
}
