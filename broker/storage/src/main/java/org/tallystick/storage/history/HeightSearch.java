package org.tallystick.storage.history;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.storage.archive.Block;
import org.tallystick.storage.archive.BlockStart;
import org.tallystick.storage.state.LogBounds;
import org.tallystick.storage.state.StoreState;

/** Finds the height of an offset, a time or a sequence number: a binary search over blocks' starts, then one block read. */
public final class HeightSearch {
    private final BlockLocator blocks;
    private final StoreState storeState;

    private record Searched(OptionalLong match, long lastHeight) {}

    private record Probed(BlockStart start, long firstHeight, long lastHeight) {}

    public HeightSearch(BlockLocator blocks) {
        this.blocks = blocks;
        this.storeState = blocks.storeState;
    }

    public Optional<Long> heightOfOffset(int partition, long offset) {
        LogBounds bounds = storeState.bounds(partition);
        if (offset < bounds.start().nextOffset() || offset >= bounds.head().nextOffset()) {
            return Optional.empty();
        }
        return find(partition, start -> start.parent().nextOffset() <= offset, 0, batch -> {
            BatchHeader header = headerOf(batch);
            return header.firstOffset() <= offset && offset < header.nextOffset();
        });
    }

    public Optional<Long> heightOfTime(int partition, long timeMillis) {
        if (timeMillis > storeState.bounds(partition).head().timeMillis()) {
            return Optional.empty();
        }
        return find(
                partition,
                start -> start.parent().timeMillis() < timeMillis,
                0,
                batch -> headerOf(batch).timeMillis() >= timeMillis);
    }

    public Optional<Long> heightOfCheckpoint(int partition, long timeMillis) {
        if (timeMillis > storeState.lastCheckpointMillis(partition)) {
            return Optional.empty();
        }
        return find(partition, start -> start.lastCheckpointMillis() < timeMillis, 0, batch -> {
            BatchHeader header = headerOf(batch);
            return header.sliceCount() == 0 && header.timeMillis() >= timeMillis;
        });
    }

    public Optional<Long> heightOfSequence(int partition, PublisherId publisher, long sequence) {
        storeState.applyQueued();
        StoreState.Publisher known = storeState.publisher(partition, publisher).orElse(null);
        if (known == null) {
            // The starts of the blocks from the ID's own time still have its row.
            return publisher.isExpiredAt(storeState.lastCheckpointMillis(partition))
                    ? search(partition, publisher, sequence)
                    : Optional.empty();
        } else if (sequence < 0 || sequence >= known.nextSequence()) {
            return Optional.empty();
        }
        return sequence == known.nextSequence() - 1
                ? heightOfLatest(partition, known)
                : search(partition, publisher, sequence);
    }

    public Optional<Long> heightOfLatest(int partition, PublisherId publisher) {
        storeState.applyQueued();
        return storeState.publisher(partition, publisher).flatMap(known -> heightOfLatest(partition, known));
    }

    private Optional<Long> heightOfLatest(int partition, StoreState.Publisher known) {
        return Optional.of(known.lastHeight()).filter(storeState.bounds(partition)::holds);
    }

    private Optional<Long> search(int partition, PublisherId publisher, long sequence) {
        return find(
                partition,
                start -> !publisher.isExpiredAt(start.parent().timeMillis())
                        && start.sequences().nextSequence(publisher.rowKey()) <= sequence,
                Block.bitOf(publisher.rowKey()),
                batch -> holds(new ByteReader(batch), publisher, sequence));
    }

    private static boolean holds(ByteReader batch, PublisherId publisher, long sequence) {
        for (int left = BatchHeader.read(batch).sliceCount(); left > 0; left--) {
            if (Slice.skipAndTest(batch, publisher, sequence)) {
                return true;
            }
        }
        return false;
    }

    /** The first retained match, which lies in the last block that starts early enough, or else in the very first. */
    private Optional<Long> find(
            int partition, Predicate<BlockStart> isEarlyEnough, long publishers, Predicate<ByteBuffer> matches) {
        while (true) {
            LogBounds bounds = storeState.bounds(partition);
            try {
                return bounds.holds(bounds.head().height())
                        ? firstMatch(partition, bisect(bounds, isEarlyEnough), bounds, publishers, matches)
                        : Optional.empty();
            } catch (BlockLocator.TrimmedException overtaken) {
                // The trim point has moved, so search what is left.
            } catch (MalformedException e) {
                // A block's sequence table is decoded only here.
                throw BlockLocator.damaged(partition, bounds.start().height() + 1, e);
            }
        }
    }

    private long bisect(LogBounds bounds, Predicate<BlockStart> isEarlyEnough) throws BlockLocator.TrimmedException {
        long low = bounds.start().height() + 1;
        long best = low;
        int partition = bounds.head().partition();
        // Cold history is asked only once the disk has shown that the match lies before what it holds.
        boolean keepsToDisk = blocks.coldFor(partition) != null;
        for (long high = bounds.head().height(); low <= high; ) {
            long middle = (low + high) >>> 1;
            long onDisk = keepsToDisk ? blocks.nextOnDisk(partition, middle - 1) : middle;
            keepsToDisk &= onDisk <= high;
            Probed block = blocks.use(
                    partition,
                    keepsToDisk ? onDisk : middle,
                    found -> new Probed(found.start(), found.firstHeight(), found.lastHeight()));
            if (isEarlyEnough.test(block.start())) {
                best = Math.max(best, block.firstHeight());
                low = block.lastHeight() + 1;
            } else {
                high = block.firstHeight() - 1;
            }
        }
        return best;
    }

    private Optional<Long> firstMatch(
            int partition, long from, LogBounds bounds, long publishers, Predicate<ByteBuffer> matches)
            throws BlockLocator.TrimmedException {
        // Copies of a block may be cut differently, so the match can lie in the next one. It is never a whole range
        // away.
        for (long height = from; bounds.holds(height) && height < from + Limits.MAX_RANGE_BATCHES; ) {
            long after = height - 1;
            Searched block = blocks.use(
                    partition,
                    height,
                    next -> new Searched(next.firstMatch(after, publishers, matches), next.lastHeight()));
            if (block.match.isPresent()) {
                return Optional.of(block.match.getAsLong());
            }
            height = block.lastHeight + 1;
        }
        return Optional.empty();
    }

    private static BatchHeader headerOf(ByteBuffer batch) {
        return BatchHeader.read(new ByteReader(batch));
    }
}
