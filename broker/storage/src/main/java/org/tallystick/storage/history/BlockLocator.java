package org.tallystick.storage.history;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.storage.archive.Archive;
import org.tallystick.storage.archive.Block;
import org.tallystick.storage.archive.BlockStart;
import org.tallystick.storage.device.NoDescriptorException;
import org.tallystick.storage.state.LogBounds;
import org.tallystick.storage.state.StoreState;

/** Finds a readable block for a height, in the journal, the archive or cold history, and keeps the list of those that have none. */
public final class BlockLocator {
    private static final int MAX_KNOWN_DAMAGE = 1 << 16;
    static final int MAX_COPIES = 8;

    final StoreState storeState;
    final Archive archive;
    volatile @Nullable ColdTier cold;

    /** Heights that were not on the disk when last looked for. The index is slow to say so, since it steps over each deleted entry. */
    final Map<Integer, HeightSet> knownCold = new ConcurrentHashMap<>();

    private record ColdLookUp<T>(
            Optional<T> found, @Nullable IOException outage) {}

    /** From the height after which to fetch, to the last height known to be affected. */
    final NavigableMap<Height, Long> damage = new ConcurrentSkipListMap<>(
            Comparator.comparingInt(Height::partition).thenComparingLong(Height::height));

    /** Those of the partitions on that list in which nothing has been found but certificates that a recovery gave up. */
    final Set<Integer> lackingOnlyCertificates = ConcurrentHashMap.newKeySet();

    /** The height was trimmed while it was being read. */
    static final class TrimmedException extends Exception {
        private static final long serialVersionUID = 1;
    }

    public BlockLocator(StoreState storeState, Archive archive) {
        this.storeState = storeState;
        this.archive = archive;
    }

    /** Uses a block that holds the height. If there is none that works, notes the damage and throws it. */
    <T> T use(int partition, long height, BlockUse<T> use) throws TrimmedException {
        return use(partition, height, use, false);
    }

    /** @param followsGoodData true if the height before is known to be readable, so that a repair can start right here */
    <T> T use(int partition, long height, BlockUse<T> use, boolean followsGoodData) throws TrimmedException {
        ColdLookUp<T> inCold = isKnownToBeCold(partition, height) ? lookInCold(partition, height, use) : null;
        if (inCold != null && inCold.found.isPresent()) {
            return inCold.found.get();
        }
        Exception problem = null;
        Block failed = null;
        // The second round looks afresh, which also covers a block that was moved during the first.
        for (int copies : new int[] {1, MAX_COPIES}) {
            try {
                for (Block block : holding(partition, height, copies)) {
                    try {
                        return use.apply(block);
                    } catch (IOException | MalformedException e) {
                        problem = e;
                        failed = block;
                    }
                }
            } catch (IOException e) {
                problem = e;
            }
        }
        if (problem instanceof NoDescriptorException) {
            throw DamagedHistoryException.outage(
                    "Partition " + partition + ": " + problem.getMessage()
                            + ". Nothing is damaged. Raise the limit on open files.",
                    problem);
        }
        inCold = inCold != null ? inCold : lookInCold(partition, height, use);
        if (inCold.found.isPresent()) {
            knownCold
                    .computeIfAbsent(partition, _ -> new HeightSet())
                    .add(height - 1, nextOnDisk(partition, height - 1) - 1);
            return inCold.found.get();
        } else if (inCold.outage != null && (failed == null || problem instanceof NoSuchFileException)) {
            // After a crash the index may still name a file that has gone.
            throw unreachable(partition, height, inCold.outage);
        } else if (cold != null && problem == null) {
            problem = whyColdHistoryLacks(partition, height);
        }
        long start = storeState.startHeight(partition);
        if (height <= start) {
            throw new TrimmedException();
        }
        long after = followsGoodData
                ? height - 1
                : failed != null ? failed.firstHeight() - 1 : beforeHole(partition, start, height);
        if (!(problem instanceof GivenUpCertificateException)) {
            lackingOnlyCertificates.remove(partition);
        } else if (!isListed(partition)) {
            lackingOnlyCertificates.add(partition);
        }
        if (damage.size() < MAX_KNOWN_DAMAGE) {
            damage.merge(new Height(partition, after), failed == null ? height : failed.lastHeight(), Math::max);
        }
        throw damaged(partition, height, problem);
    }

    boolean isListed(int partition) {
        Height next = damage.ceilingKey(new Height(partition, 0));
        return next != null && next.partition() == partition;
    }

    private IOException whyColdHistoryLacks(int partition, long height) {
        ColdTier tier = coldFor(partition);
        try {
            return tier != null
                            && height > storeState.startHeight(partition)
                            && tier.lacksOnlyACertificate(partition, height)
                    ? new GivenUpCertificateException()
                    : new IOException("neither the disk nor cold history has a good copy");
        } catch (IOException e) {
            throw unreachable(partition, height, e);
        }
    }

    /**
     * A repair needs the state before its range, and where the index has no block, only the last block below has one. At the trim
     * point it takes the peer's LogStart, which comes if we ask from below.
     */
    private long beforeHole(int partition, long start, long height) {
        long end;
        try {
            end = archive.lastEndBetween(partition, start, height);
        } catch (IOException e) {
            end = height - 1;
        }
        ColdTier tier = coldFor(partition);
        try {
            end = tier == null || end == height - 1 ? end : tier.lastEndBetween(partition, end, height);
        } catch (IOException e) {
            throw unreachable(partition, height, e);
        }
        return end == start ? Math.max(0, start - 1) : end;
    }

    List<Block> holding(int partition, long height, int copies) throws IOException {
        LogBounds bounds = storeState.bounds(partition);
        var blocks = new ArrayList<Block>(1);
        storeState.recentBlockHolding(partition, height).ifPresent(blocks::add);
        if (blocks.size() < copies) {
            // The head is read again: it may have moved on, and taken this block with it into the archive.
            blocks.addAll(archive.holding(
                    partition,
                    height,
                    bounds.skippedTo(),
                    storeState.bounds(partition).head().height(),
                    copies));
        }
        return blocks;
    }

    @Nullable
    ColdTier coldFor(int partition) {
        return partition == Catalog.GOVERNANCE_PARTITION ? null : cold;
    }

    boolean isKnownToBeCold(int partition, long height) {
        HeightSet known = knownCold.get(partition);
        return known != null && known.endOfRunAfter(height - 1) >= height;
    }

    private <T> ColdLookUp<T> lookInCold(int partition, long height, BlockUse<T> use) {
        ColdTier tier = coldFor(partition);
        try {
            return new ColdLookUp<>(
                    tier == null || height <= storeState.startHeight(partition)
                            ? Optional.empty()
                            : tier.use(partition, height, use),
                    null);
        } catch (IOException e) {
            return new ColdLookUp<>(Optional.empty(), e);
        }
    }

    /** An outage is no loss, and is not put on the list. To fetch all that readers ask for meanwhile would fill the disk. */
    private static DamagedHistoryException unreachable(int partition, long height, IOException outage) {
        return DamagedHistoryException.outage(
                "Partition " + partition + ": the batch at height " + height
                        + " is not on the disk, and cold history cannot be read (" + outage.getMessage()
                        + "). Subscribers can read it from other members.",
                outage);
    }

    /** True if a height that is not on the disk may well be in cold history. */
    boolean goesCold(int partition) {
        ColdTier tier = coldFor(partition);
        return tier != null && tier.takes(storeState.retention(partition));
    }

    /** See {@link LocalLog#nextOnDisk}. */
    long nextOnDisk(int partition, long afterHeight) {
        LogBounds bounds = storeState.bounds(partition);
        long from = Math.max(afterHeight, bounds.start().height()) + 1;
        try {
            if (!bounds.holds(from)
                    || storeState.recentBlockHolding(partition, from).isPresent()
                    || archive.firstHeightFrom(partition, from, bounds.skippedTo()) == from) {
                return from;
            }
            long recent = bounds.head().height() + 1;
            for (long low = from; low < recent; ) {
                long middle = (low + recent) >>> 1;
                boolean isRecent =
                        storeState.recentBlockHolding(partition, middle).isPresent();
                recent = isRecent ? middle : recent;
                low = isRecent ? low : middle + 1;
            }
            // The archive is asked again, since blocks may have moved there meanwhile.
            return Math.min(recent, archive.firstHeightFrom(partition, from, bounds.skippedTo()));
        } catch (IOException e) {
            // Reading that height reports it.
            return from;
        }
    }

    /** The state just after a height, which is the trim point's or above, and below the head. */
    BlockStart stateAfter(int partition, long height) throws TrimmedException {
        return use(partition, height + 1, block -> roll(block, height));
    }

    BlockStart roll(Block block, long toHeight) throws IOException {
        int count = (int) (toHeight + 1 - block.firstHeight());
        return count == 0
                ? block.start()
                : block.start().after(block.readAll().decode().batches().subList(0, count));
    }

    static DamagedHistoryException damaged(int partition, long height, @Nullable Exception cause) {
        if (cause instanceof GivenUpCertificateException) {
            return new DamagedHistoryException(
                    "Partition " + partition + ": the stored batch at height " + height + " is whole, but "
                            + cause.getMessage() + ". This node fetches a later one from other members, where"
                            + " subscribers can read it too. Nothing needs to be done.",
                    cause);
        }
        return new DamagedHistoryException(
                """
                Partition %d: the stored batch at height %d, or one stored with it, is damaged (%s).
                This node serves all else, and fetches a certified copy from other members, where subscribers can read it too.
                Check the disk. If the index is named above, restart the node, which then rebuilds it.
                Do not delete the data folder: it holds the votes that this node has cast.\
                """.formatted(partition, height, cause == null ? "the index has no entry for it" : cause.getMessage()),
                cause);
    }
}
