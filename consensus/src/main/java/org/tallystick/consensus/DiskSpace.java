package org.tallystick.consensus;

/** How much room the node's disk has left. */
public enum DiskSpace {
    ENOUGH,
    /** It takes no new records from clients and proposes none, but still votes, so that trimming can make room. */
    LOW,
    /** It stores no more batches, and catches up when there is room again. */
    EXHAUSTED
}
