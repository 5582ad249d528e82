package org.tallystick.storage.history;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.HeightSpan;
import org.tallystick.consensus.message.Height;
import org.tallystick.storage.archive.Block;

/**
 * Goes once through the index, and lists the heights as damage that are not on the disk and have no cold history to be in. The scrub
 * would find them too, but only after hours in which the node would pass for whole. One thread at a time takes its steps.
 * What should be in cold history is left to other threads, which may wait for that.
 */
public final class HoleSurvey {
    private final BlockLocator blocks;

    /** Each partition with its head at the start, or at a resume point. What has been logged since has had no way to leave the disk. */
    private final Queue<Height> left = new ArrayDeque<>();

    /** Each stretch that cold history should hold. The count includes those that are being sought. */
    private final Queue<HeightSpan> cold = new ConcurrentLinkedQueue<>();

    private final AtomicInteger unsought = new AtomicInteger();
    private long reached;

    /** Lists as damage what cold history lacks of it. */
    public interface Search {
        void seek(HeightSpan stretch) throws IOException;
    }

    public HoleSurvey(BlockLocator blocks) {
        this.blocks = blocks;
        blocks.storeState
                .partitions()
                .forEach(id -> left.add(
                        new Height(id, blocks.storeState.bounds(id).head().height())));
    }

    /** Looks so many blocks up. Returns true once it is through. */
    public boolean step(int lookUps) {
        for (int done = 0; hasMore() && done < lookUps; done++) {
            int partition = left.element().partition();
            long start = blocks.storeState.startHeight(partition);
            reached = Math.max(reached, start);
            if (reached >= left.element().height()) {
                left.remove();
                reached = 0;
            } else if (blocks.coldFor(partition) != null) {
                reached = endOfBlockOrColdStretch(partition, reached + 1);
            } else {
                reached = endOfBlockOrHole(partition, reached + 1, reached > start);
            }
        }
        return left.isEmpty() && unsought.get() == 0;
    }

    private boolean hasMore() {
        if (left.isEmpty()) {
            blocks.storeState.takeResumed().ifPresent(left::add);
        }
        return !left.isEmpty();
    }

    /** Returns false if nothing waits. What could not be sought waits again. Any thread may call this. */
    public boolean seekNextInCold(Search search) throws IOException {
        HeightSpan next = cold.poll();
        if (next != null) {
            try {
                search.seek(next);
            } catch (IOException e) {
                cold.add(next);
                throw e;
            }
            unsought.decrementAndGet();
        }
        return next != null;
    }

    private long endOfBlockOrColdStretch(int partition, long height) {
        try {
            List<Block> onDisk = blocks.holding(partition, height, 1);
            if (!onDisk.isEmpty()) {
                return onDisk.getFirst().lastHeight();
            }
        } catch (IOException e) {
            // Seeking it reports that, unless cold history has it.
        }
        long end = Math.max(height, blocks.nextOnDisk(partition, height) - 1);
        unsought.incrementAndGet();
        cold.add(new HeightSpan(partition, height, end));
        return end;
    }

    private long endOfBlockOrHole(int partition, long height, boolean followsABlock) {
        try {
            return blocks.use(partition, height, Block::lastHeight, followsABlock);
        } catch (BlockLocator.TrimmedException overtaken) {
            return height;
        } catch (DamagedHistoryException listed) {
            return blocks.nextOnDisk(partition, height) - 1;
        }
    }
}
