package org.tallystick.checker.receipt;

import java.util.Arrays;

/** The header of a batch, and its chain hash. */
record ReceiptHeader(
        int group,
        int level,
        int epoch,
        int partition,
        long height,
        long firstOffset,
        int recordCount,
        int sliceCount,
        long timeMillis,
        long governanceHeight,
        byte[] slicesRoot,
        byte[] parent,
        byte[] hash) {
    static ReceiptHeader read(WireInput in) throws InvalidReceiptException {
        int start = in.position();
        return new ReceiptHeader(
                in.u16(),
                readLevel(in),
                in.u8() << 16 | in.u16(),
                in.u32(),
                in.u64(),
                in.u64(),
                in.u32(),
                in.u16(),
                in.u64(),
                in.u64(),
                in.hash(),
                in.hash(),
                WireOutput.hash(2, in.since(start)));
    }

    /** Level 1 is written as 0. */
    private static int readLevel(WireInput in) throws InvalidReceiptException {
        int level = in.u8();
        if (level == 1 || level > 5) {
            throw new InvalidReceiptException("a batch is of a format level that the checker cannot read");
        }
        return level;
    }

    boolean follows(ReceiptHeader previous) {
        return Arrays.equals(parent, previous.hash)
                && partition == previous.partition
                && height == previous.height + 1
                && firstOffset == previous.firstOffset + previous.recordCount
                && epoch >= previous.epoch
                && timeMillis >= previous.timeMillis
                && governanceHeight >= previous.governanceHeight;
    }
}
