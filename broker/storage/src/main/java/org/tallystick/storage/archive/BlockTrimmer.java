package org.tallystick.storage.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;

/**
 * Cuts blocks that have a trim point inside them. A range that came with one certificate is one block however large it
 * is, and its source chose where it ends, so keeping such blocks whole would let a peer choose how much space we waste.
 * It writes nothing, and a block that it cannot read stays whole.
 */
final class BlockTrimmer {
    /**
     * A block of at most this fraction of the limit is estimated as if its batches were of one size, which saves
     * reading it.
     */
    private static final int SMALL_BLOCKS = 16;

    /** Suffixes wait on the heap until they are written. */
    private static final int MAX_SUFFIX_BYTES = 64 * Limits.MIB;

    private final Archive archive;
    private final ArchiveIndex index;

    private record Cut(FileSummary.Item item, long afterHeight) {}

    BlockTrimmer(Archive archive, ArchiveIndex index) {
        this.archive = archive;
        this.index = index;
    }

    /** The suffixes of those blocks that can be cut. Empty if they and the other blocks would exceed {@code maxBytes}. */
    Optional<Map<FileSummary.Item, BlockSuffix>> cutToFit(
            long file, List<FileSummary.Item> blocks, long maxBytes, TrimState trimmed) {
        var cuts = new ArrayList<Cut>();
        long bytes = 0;
        for (FileSummary.Item block : blocks) {
            long start = trimmed.startHeight(block.partition());
            if (block.firstHeight() <= start && start < block.lastHeight()) {
                cuts.add(new Cut(block, start));
            } else {
                bytes += block.length();
            }
        }
        // Most files are ruled out with no read at all, and most of the rest by a few bytes of each large block.
        long estimate = bytes;
        for (int i = 0; i < cuts.size() && estimate <= maxBytes; i++) {
            estimate += estimate(file, cuts.get(i), maxBytes);
        }
        if (estimate > maxBytes || estimate - bytes > MAX_SUFFIX_BYTES) {
            return Optional.empty();
        }
        // Only real sizes decide, or a block that cannot be cut would be moved again and again.
        var suffixes = new HashMap<FileSummary.Item, BlockSuffix>();
        for (Cut cut : cuts) {
            Optional<BlockSuffix> suffix = suffix(file, cut);
            suffix.ifPresent(found -> suffixes.put(cut.item(), found));
            bytes += suffix.map(found -> found.bytes().size()).orElse(cut.item().length());
            if (bytes > maxBytes) {
                return Optional.empty();
            }
        }
        return Optional.of(suffixes);
    }

    private long estimate(long file, Cut cut, long maxBytes) {
        FileSummary.Item block = cut.item();
        if (block.length() <= maxBytes / SMALL_BLOCKS) {
            return block.length() * (block.lastHeight() - cut.afterHeight()) / block.batchCount();
        }
        try {
            BlockEntry entry = index.block(file, cut.item()).orElse(null);
            return entry == null ? cut.item().length() : archive.blockAt(entry).estimateLengthAfter(cut.afterHeight());
        } catch (IOException | MalformedException damage) {
            return cut.item().length();
        }
    }

    private Optional<BlockSuffix> suffix(long file, Cut cut) {
        try {
            BlockEntry entry = index.block(file, cut.item()).orElse(null);
            if (entry == null) {
                return Optional.empty();
            }
            return Optional.of(archive.blockAt(entry).suffixAfter(cut.afterHeight()));
        } catch (IOException | MalformedException damage) {
            // Readers and the scrub report it. It must not get a fresh checksum.
            return Optional.empty();
        }
    }
}
