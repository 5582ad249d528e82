package org.tallystick.storage.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tallystick.consensus.durable.HeightSpan;
import org.tallystick.storage.archive.Block;

/** Finds at once what a stopped node's logs lack, by the index and by the names in cold history. Make one for each search. */
public final class HoleList {
    private final BlockLocator blocks;

    /** A store that has failed is not asked again, since each call may take minutes. */
    private boolean isColdDown;

    public HoleList(BlockLocator blocks) {
        this.blocks = blocks;
    }

    /** What lies in a store that cannot be reached is among them, since nothing shows that it is still there. */
    public Map<Integer, List<HeightSpan>> find(Map<Integer, Long> coldEnds) {
        var holes = new TreeMap<Integer, List<HeightSpan>>();
        var partitions = new TreeSet<>(blocks.storeState.partitions());
        partitions.addAll(coldEnds.keySet());
        for (int partition : partitions) {
            long head = blocks.storeState.bounds(partition).head().height();
            List<HeightSpan> offDisk = offDisk(partition, head);
            long end = coldEnds.getOrDefault(partition, head);
            if (end > head) {
                offDisk.add(new HeightSpan(partition, head + 1, end));
            }
            if (!offDisk.isEmpty()) {
                HeightSet named = inCold(partition, offDisk.getFirst().firstHeight());
                // Whatever the names say, the log could not be led on from there.
                named.remove(head, head + 1);
                holes.put(partition, without(named, offDisk));
            }
        }
        return holes;
    }

    private List<HeightSpan> offDisk(int partition, long head) {
        var stretches = new ArrayList<HeightSpan>();
        for (long reached = blocks.storeState.startHeight(partition); reached < head; ) {
            long first = reached + 1;
            reached = endOfBlockAt(partition, first);
            if (reached < first) {
                reached = Math.clamp(blocks.nextOnDisk(partition, first) - 1, first, head);
                stretches.add(new HeightSpan(partition, first, reached));
            }
        }
        return stretches;
    }

    /** Returns 0 if the disk has none. */
    private long endOfBlockAt(int partition, long height) {
        try {
            return blocks.holding(partition, height, 1).stream()
                    .mapToLong(Block::lastHeight)
                    .max()
                    .orElse(0);
        } catch (IOException unreadableIndex) {
            return 0;
        }
    }

    private HeightSet inCold(int partition, long fromHeight) {
        ColdTier cold = isColdDown ? null : blocks.coldFor(partition);
        try {
            return cold == null ? new HeightSet() : cold.heightsNamedFrom(partition, fromHeight);
        } catch (IOException outage) {
            isColdDown = true;
            return new HeightSet();
        }
    }

    private static List<HeightSpan> without(HeightSet held, List<HeightSpan> stretches) {
        var rest = new ArrayList<HeightSpan>();
        for (HeightSpan stretch : stretches) {
            for (long reached = held.endOfRunAfter(stretch.firstHeight() - 1); reached < stretch.lastHeight(); ) {
                long end = Math.min(stretch.lastHeight(), held.endOfGapAfter(reached));
                rest.add(new HeightSpan(stretch.partition(), reached + 1, end));
                reached = held.endOfRunAfter(end);
            }
        }
        return rest;
    }
}
