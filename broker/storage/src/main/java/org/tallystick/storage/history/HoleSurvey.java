package org.tallystick.storage.history;

import java.util.ArrayDeque;
import java.util.Queue;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.message.Height;
import org.tallystick.storage.archive.Block;

/**
 * Goes once through the index, and lists the heights as damage that are not on the disk and have no cold history to be in. The scrub
 * would find them too, but only after hours in which the node would pass for whole. One thread at a time uses it.
 */
public final class HoleSurvey {
    private final BlockLocator blocks;

    /** Each partition with its head at the start. What has been logged since has had no way to leave the disk. */
    private final Queue<Height> left = new ArrayDeque<>();

    private long reached;

    public HoleSurvey(BlockLocator blocks) {
        this.blocks = blocks;
        blocks.storeState
                .partitions()
                .forEach(id -> left.add(
                        new Height(id, blocks.storeState.bounds(id).head().height())));
    }

    /** Looks so many blocks up. Returns true once it is through. */
    public boolean step(int lookUps) {
        for (int done = 0; done < lookUps && !left.isEmpty(); done++) {
            int partition = left.element().partition();
            long start = blocks.storeState.startHeight(partition);
            reached = Math.max(reached, start);
            if (reached >= left.element().height() || blocks.coldFor(partition) != null) {
                left.remove();
                reached = 0;
            } else {
                reached = endOfBlockOrHole(partition, reached + 1, reached > start);
            }
        }
        return left.isEmpty();
    }

    private long endOfBlockOrHole(int partition, long height, boolean followsABlock) {
        try {
            return blocks.use(partition, height, Block::lastHeight, followsABlock);
        } catch (BlockLocator.TrimmedException | DamagedHistoryException listed) {
            return blocks.nextOnDisk(partition, height) - 1;
        }
    }
}
