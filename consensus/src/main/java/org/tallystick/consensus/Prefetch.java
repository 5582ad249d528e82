package org.tallystick.consensus;

/**
 * Reads ahead what a round's leaves are about to need, and changes nothing. Each belongs to another partition, whose state
 * is in no cache. In short loops the processor waits for many of them at once; in the real work it waits for each in turn.
 */
final class Prefetch {
    /** Only there so that the compiler keeps the reads. */
    @SuppressWarnings("UnusedVariable")
    private long sum;

    void partitionsOf(Round round) {
        long read = 0;
        for (Slot slot : round.slots) {
            Partition partition = slot == null ? null : slot.partition;
            if (partition != null) {
                read += partition.touch();
            }
        }
        sum = read;
    }

    void logsOf(Round round) {
        long read = 0;
        for (Slot slot : round.slots) {
            if (slot != null && slot.partition != null) {
                read += slot.partition.chain.touch(slot.batch);
            }
        }
        sum = read;
    }
}
