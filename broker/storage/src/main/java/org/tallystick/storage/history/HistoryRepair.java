package org.tallystick.storage.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.storage.archive.Block;
import org.tallystick.storage.archive.BlockStart;
import org.tallystick.storage.archive.IncomingBlock;
import org.tallystick.storage.archive.JournalSpan;
import org.tallystick.storage.archive.RawRange;
import org.tallystick.storage.state.LogBounds;
import org.tallystick.storage.state.StoreState;

/** Mends damage by archiving a good copy beside it. Nothing is overwritten, so a crash cannot make it worse. */
public final class HistoryRepair {
    private static final int MAX_COPIES = 8;

    /** A refill asks the store whether its hole goes on after 1, 4 and 16 ranges, and then after each so many. */
    private static final int MOST_RANGES_UNASKED = 64;

    /** Each has a table of publishers. With more partitions under way, the others find theirs in the last block. */
    private static final int MAX_REFILL_ENDS = 256;

    /** @param peersStart the trim point that came with the range, if any */
    public record Copy(CertifiedRange range, @Nullable LogStart peersStart) {}

    /** How far a partition's refill has come, in so many ranges without a break. */
    private record Refill(long lastHeight, int ranges) {
        boolean isDueToAsk() {
            return ranges % MOST_RANGES_UNASKED == 0 || ranges == 1 || ranges == 4 || ranges == 16;
        }
    }

    private final Map<Integer, Refill> refills = new HashMap<>();
    /** By partition, the state after the last range of a refill. That range may have left the disk again before the next comes. */
    private final SequencedMap<Integer, BlockStart> refillEnds = new LinkedHashMap<>();

    private final BlockLocator blocks;
    private final StoreState storeState;
    private final LocalLog local;

    public HistoryRepair(BlockLocator blocks, LocalLog local) {
        this.local = local;
        this.blocks = blocks;
        this.storeState = blocks.storeState;
    }

    public List<Height> damage() {
        blocks.damage.forEach((place, lastKnown) -> {
            int partition = place.partition();
            long start = storeState.bounds(partition).start().height();
            if (lastKnown <= start) {
                blocks.damage.remove(place, lastKnown);
                // A hole is listed by its first height alone, and may go on beyond the trim point. The next repair
                // shows whether it does.
                if (blocks.nextOnDisk(partition, start) > start + 1) {
                    blocks.damage.merge(new Height(partition, start - 1), start + 1, Math::max);
                }
            }
        });
        blocks.lackingOnlyCertificates.removeIf(partition -> !blocks.isListed(partition));
        return List.copyOf(blocks.damage.keySet());
    }

    public boolean lacksOnlyACertificate(Height listed) {
        return blocks.lackingOnlyCertificates.contains(listed.partition());
    }

    /** Returns those that were needed and are now stored. They share one file and its syncs. Of several in a partition, it takes one. */
    public synchronized List<Copy> repair(List<Copy> copies) throws IOException {
        var taken = new TreeMap<Integer, Copy>();
        var incoming = new TreeMap<Integer, IncomingBlock>();
        var looked = new ArrayList<CertifiedRange>();
        for (Copy copy : copies) {
            CertifiedRange range = copy.range;
            int partition = range.partition();
            if (taken.containsKey(partition)
                    || !storeState.bounds(partition).holds(range.last().height())) {
                continue;
            }
            looked.add(range);
            if (isNeeded(range) && !isOfAnotherBranch(range)) {
                startOf(range, copy.peersStart).ifPresent(start -> {
                    taken.put(partition, copy);
                    incoming.put(
                            partition,
                            new IncomingBlock(
                                    start,
                                    range.batches().size(),
                                    range.sizeBytes(),
                                    range.last().header().timeMillis(),
                                    storeState.retention(partition),
                                    (out, _) -> RawRange.of(range).writeWithLengths(out)));
                });
            }
        }
        if (!taken.isEmpty()) {
            // Before, so that a copy is not dropped at once, and afterwards, so that it is found and uploaded.
            taken.values().forEach(this::recall);
            blocks.archive.add(List.copyOf(incoming.values()), JournalSpan.NONE);
            taken.values().forEach(this::recall);
            incoming.forEach(
                    (partition, block) -> noteEnd(block.start(), Objects.requireNonNull(taken.get(partition)).range));
        }
        for (CertifiedRange range : looked) {
            Copy stored = taken.get(range.partition());
            listWhatIsLeft(range, stored != null && stored.range.last().isSameAs(range.last()));
        }
        return List.copyOf(taken.values());
    }

    private void noteEnd(BlockStart start, CertifiedRange range) {
        refillEnds.remove(range.partition());
        if (local.belongsInCold(range.partition(), range.last().height() + 1)) {
            refillEnds.put(range.partition(), start.after(range.batches()));
        }
        if (refillEnds.size() > MAX_REFILL_ENDS) {
            refillEnds.pollFirstEntry();
        }
    }

    private void recall(Copy copy) {
        local.recall(
                copy.range.partition(),
                copy.range.first().height() - 1,
                copy.range.last().height());
    }

    /** Each look into the object store takes a round trip, so what a refill has just asked for is not looked for again. */
    private boolean isNeeded(CertifiedRange range) {
        int partition = range.partition();
        long first = range.first().height();
        return (blocks.damage.containsKey(new Height(partition, first - 1)) && local.belongsInCold(partition, first))
                || !isReadable(partition, first, range.last().height());
    }

    /** Whatever is still unreadable, up to just past the range, goes back on the list, from where it now begins. */
    private void listWhatIsLeft(CertifiedRange range, boolean isStored) {
        int partition = range.partition();
        long last = range.last().height();
        var touched = blocks.damage.subMap(new Height(partition, 0), true, new Height(partition, last), false);
        var again = new TreeMap<>(touched);
        again.keySet().forEach(touched::remove);
        again.forEach((after, end) -> {
            if (!isStored || after.height() + 1 < range.first().height() || end > last) {
                isReadable(partition, after.height() + 1, end);
            }
        });
        if (isStored && refillGoesOnUnasked(range)) {
            blocks.damage.merge(new Height(partition, last), last + 1, Math::max);
        } else if (isStored || !again.isEmpty()) {
            isReadable(partition, last, last + 1);
        }
    }

    /** It may fetch three times more than was lost, and at most 63 ranges more. Those leave the disk again like any others. */
    private boolean refillGoesOnUnasked(CertifiedRange range) {
        long last = range.last().height();
        Refill before = refills.remove(range.partition());
        if (!local.belongsInCold(range.partition(), last + 1)) {
            return false;
        }
        boolean isUnbroken =
                before != null && before.lastHeight == range.first().height() - 1;
        var refill = new Refill(last, before != null && isUnbroken ? before.ranges + 1 : 1);
        refills.put(range.partition(), refill);
        return !refill.isDueToAsk();
    }

    /**
     * The batches that a recovery gave up keep their certificates, so a liar can offer them. A range must agree with the last hash
     * that this node still has at any of its heights. Inside a damaged block it has none, so the recovery's bases count too.
     */
    private boolean isOfAnotherBranch(CertifiedRange range) {
        if (range.partition() == Catalog.GOVERNANCE_PARTITION) {
            // Its views are group 0's, of which another group's recovery says nothing. But all of it is in memory.
            return !storeState
                    .governanceHashAt(range.last().height())
                    .equals(range.last().hash());
        }
        RecoveryBases recovery = storeState.enactedRecovery();
        if (recovery.endsBefore(range.certificate()) || recovery.givesUp(range.certificate())) {
            return true;
        }
        int partition = range.partition();
        long last = range.last().height();
        var own = new ArrayList<>(List.of(storeState.bounds(partition).head()));
        try {
            for (long height = last; height <= last + 1; height++) {
                for (Block block : blocks.holding(partition, height, MAX_COPIES)) {
                    own.add(block.start().parent());
                    headIn(block, last).ifPresent(own::add);
                }
            }
        } catch (IOException e) {
            // Without the index it cannot tell.
            return true;
        }
        return range.batches().stream()
                .anyMatch(batch -> own.stream()
                        .anyMatch(head ->
                                head.height() == batch.height() && !head.hash().equals(batch.hash())));
    }

    /** Empty if the block begins above that height, or cannot be read. */
    private static Optional<ChainHead> headIn(Block block, long height) {
        try {
            return height < block.firstHeight()
                    ? Optional.empty()
                    : Optional.of(ChainHead.at(BatchHeader.read(
                            new ByteReader(block.readAll().batches().get((int) (height - block.firstHeight()))))));
        } catch (IOException | MalformedException damaged) {
            return Optional.empty();
        }
    }

    /** What is not goes on the list of damage. If all of it is trimmed, the hole may go on, so the first height that is kept counts. */
    public boolean isReadable(int partition, long from, long to) {
        LogBounds bounds = storeState.bounds(partition);
        long first = Math.max(from, bounds.start().height() + 1);
        try {
            for (long height = first; height <= Math.max(to, first) && bounds.holds(height); ) {
                height = blocks.use(
                        partition,
                        height,
                        block -> block.start().parent().height()
                                + 1
                                + block.readAll().batches().size(),
                        height > first);
            }
            return true;
        } catch (BlockLocator.TrimmedException e) {
            return isReadable(partition, from, to);
        } catch (DamagedHistoryException e) {
            return false;
        }
    }

    /** The state just before the range: from the peer's trim point, the damaged block's entry, or the block before. */
    private Optional<BlockStart> startOf(CertifiedRange range, @Nullable LogStart peersStart) {
        int partition = range.partition();
        LogBounds bounds = storeState.bounds(partition);
        long parent = range.first().height() - 1;
        try {
            BlockStart start = blocks.holding(partition, parent + 1, MAX_COPIES).stream()
                    .map(Block::start)
                    .filter(known -> known.parent().height() == parent)
                    .findFirst()
                    .or(() -> Optional.ofNullable(refillEnds.get(partition))
                            .filter(known ->
                                    known.parent().isFollowedBy(range.first().header())))
                    .orElse(null);
            if (start == null
                    && peersStart != null
                    && peersStart.snapshot().height() == parent
                    && parent >= Math.min(bounds.skippedTo(), bounds.start().height())) {
                start = new BlockStart(
                        peersStart.snapshot().head(),
                        bounds.skippedTo(),
                        peersStart.history(),
                        0,
                        new SequenceTable(peersStart.sequences()));
            } else if (start == null && parent == 0 && bounds.start().height() == 0) {
                start = new BlockStart(bounds.start(), 0, new Accumulator(), 0, new SequenceTable(List.of()));
            } else if (start == null && parent > 0) {
                start = blocks.use(partition, parent, block -> blocks.roll(block, parent));
            }
            return Optional.ofNullable(start)
                    .filter(known -> known.parent().isFollowedBy(range.first().header()))
                    .map(known -> known.afterJumpTo(bounds.skippedTo()));
        } catch (IOException | MalformedException | DamagedHistoryException | BlockLocator.TrimmedException e) {
            return Optional.empty();
        }
    }
}
