package org.tallystick.checker.receipt;

import java.util.Arrays;

/** The header of a batch, and its chain hash. */
record ReceiptHeader(
        int group,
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
                in.u32(),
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

    boolean follows(ReceiptHeader previous) {
        return Arrays.equals(parent, previous.hash)
                && partition == previous.partition
                && height == previous.height + 1
                && firstOffset == previous.firstOffset + previous.recordCount
                && timeMillis >= previous.timeMillis
                && governanceHeight >= previous.governanceHeight;
    }
}
