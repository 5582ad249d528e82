package org.tallystick.storage.history;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.storage.archive.BlockStart;
import org.tallystick.storage.archive.RawRange;
import org.tallystick.storage.archive.TrimState;
import org.tallystick.storage.state.LogBranch;
import org.tallystick.storage.state.LogSize;
import org.tallystick.storage.state.StoreState;

/**
 * What cold history needs to know of the store, and its one way to let blocks leave the disk. Thread-safe.
 *
 * <p>None of this is stored. After a restart nothing is released, and whatever is still on the disk is read back again before it goes.
 */
public final class LocalLog implements TrimState {
    private final BlockLocator blocks;
    private final StoreState storeState;
    private final Map<Integer, HeightSet> released = new ConcurrentHashMap<>();
    private final Set<Integer> recalled = ConcurrentHashMap.newKeySet();
    private final AtomicLong releases = new AtomicLong();

    public LocalLog(BlockLocator blocks) {
        this.blocks = blocks;
        this.storeState = blocks.storeState;
    }

    /** Call it before the first read. */
    public void readOnFrom(ColdTier cold) {
        blocks.cold = cold;
    }

    public List<Integer> partitions() {
        return storeState.partitions();
    }

    /** It never falls. */
    public int partitionCount() {
        return storeState.partitionCount();
    }

    /** The time of the last batch that is trimmed. */
    public long startMillis(int partition) {
        return storeState.bounds(partition).start().timeMillis();
    }

    public ChainHead head(int partition) {
        return storeState.bounds(partition).head();
    }

    public LogSize size(int partition) {
        return storeState.size(partition);
    }

    public LogBranch branch(int partition) {
        return storeState.branch(partition);
    }

    /** The last that the node knows. A log which that has given up has an earlier one as its {@link #branch}. */
    public RecoveryBases enactedRecovery() {
        return storeState.enactedRecovery();
    }

    /** See {@link Catalog#isLost}. */
    public boolean isLost(int partition) {
        return storeState.askCatalog(catalog -> catalog.isLost(partition));
    }

    /** See {@link Catalog#recoveryStatedAt}. */
    public long recoveryStatedAt() {
        return storeState.askCatalog(Catalog::recoveryStatedAt);
    }

    /** See {@link StoreState#atNextCheckpoint}. */
    public void atNextCheckpoint(int partition, Consumer<ResumePoint> take) {
        storeState.atNextCheckpoint(partition, take);
    }

    public Remains remainsOf(int partition) {
        return new DiskRemains(blocks, partition);
    }

    /** Like a read of the store, but only checksums vouch for the bytes. */
    public Optional<RawRange> read(int partition, long afterHeight, int softLimitBytes) {
        return new RangeReader(blocks).gather(partition, afterHeight, Long.MAX_VALUE, softLimitBytes);
    }

    /** The state just after a height below the head. Empty if the next batch is trimmed. */
    public Optional<BlockStart> stateAfter(int partition, long height) {
        try {
            return Optional.of(blocks.stateAfter(partition, height));
        } catch (BlockLocator.TrimmedException e) {
            return Optional.empty();
        }
    }

    /** The lowest height above this one and the trim point that is on the disk. It is above the head if there is none. */
    public long nextOnDisk(int partition, long afterHeight) {
        return blocks.nextOnDisk(partition, afterHeight);
    }

    /** True if it is cold history that should hold that height, and not the disk. */
    public boolean belongsInCold(int partition, long height) {
        return blocks.goesCold(partition) && nextOnDisk(partition, height - 1) > height;
    }

    /** Whether a height that has just been read came from cold history. */
    public boolean wasReadFromCold(int partition, long height) {
        return blocks.isKnownToBeCold(partition, height);
    }

    /** Like {@link #nextOnDisk}, among those that are not released. */
    public long nextUnreleased(int partition, long afterHeight) {
        HeightSet safe = releasedIn(partition);
        long next = nextOnDisk(partition, afterHeight);
        for (long end = safe.endOfRunAfter(next - 1); end >= next; end = safe.endOfRunAfter(next - 1)) {
            next = nextOnDisk(partition, end);
        }
        return next;
    }

    /** Lets these batches leave the disk. The caller has just read them back from cold history, and verified them (P1). */
    public void release(int partition, long afterHeight, long lastHeight) {
        HeightSet safe = releasedIn(partition);
        safe.add(afterHeight, lastHeight);
        safe.remove(0, startHeight(partition));
        releases.incrementAndGet();
    }

    /** Cold history has lost these batches, so any copy on the disk stays until it is released again. */
    public void recall(int partition, long afterHeight, long lastHeight) {
        if (blocks.cold != null) {
            releasedIn(partition).remove(afterHeight, lastHeight);
            blocks.knownCold.remove(partition);
            recalled.add(partition);
        }
    }

    /** True once after each {@link #recall}. */
    public boolean takeRecall(int partition) {
        return recalled.remove(partition);
    }

    private HeightSet releasedIn(int partition) {
        return released.computeIfAbsent(partition, _ -> new HeightSet());
    }

    /** The latest checkpoint and all that follows it stay, so that no proof of a log's start or end waits for the object store. */
    @Override
    public boolean isNeeded(int partition, long firstHeight, long lastHeight) {
        long start = startHeight(partition);
        HeightSet safe = released.get(partition);
        return lastHeight > start
                && (safe == null
                        || lastHeight >= storeState.checkpointHeight(partition)
                        || safe.endOfRunAfter(Math.max(start, firstHeight - 1)) < lastHeight);
    }

    @Override
    public long coolingMillis() {
        ColdTier cold = blocks.cold;
        return cold == null ? 0 : cold.coolingMillis();
    }

    @Override
    public long startHeight(int partition) {
        return storeState.startHeight(partition);
    }

    @Override
    public long trimmedBytes() {
        return storeState.trimmedBytes() + releases.get();
    }

    @Override
    public long newestMillis() {
        return storeState.newestMillis();
    }
}
