package org.tallystick.checker.receipt;

import static org.tallystick.checker.receipt.InvalidReceiptException.require;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** The `Placement` of docs/reference/formats.md: a run of one topic's partitions, and the groups that take them in turn. */
record PlacedRun(String topic, int firstIndex, int firstPartition, int partitionCount, List<Integer> groups) {
    private static final int ENCRYPTED = 1 << 30;

    static PlacedRun read(WireInput in) throws InvalidReceiptException {
        String topic = new String(in.raw(in.u16()), StandardCharsets.UTF_8);
        int firstIndex = in.u32() & ~ENCRYPTED;
        int firstPartition = in.u32();
        int partitionCount = in.u32();
        var groups = new ArrayList<Integer>();
        for (int left = in.u32(); left > 0; left--) {
            groups.add(in.u16());
        }
        require(firstPartition > 0 && !groups.isEmpty(), "a placement is malformed");
        return new PlacedRun(topic, firstIndex, firstPartition, partitionCount, groups);
    }

    /** The partition's index in the topic, provided that the run has it and gives it to that group. */
    int indexOf(int partition, int group) throws InvalidReceiptException {
        int inRun = partition - firstPartition;
        require(inRun >= 0 && inRun < partitionCount, "the partition is not in the topic");
        require(groups.get(inRun % groups.size()) == group, "another group hosts the partition");
        return firstIndex + inRun;
    }
}
