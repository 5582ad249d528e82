package org.tallystick.storage.state;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Retention;
import org.tallystick.storage.archive.IncomingBlock;
import org.tallystick.storage.archive.RawRange;

/**
 * What one partition has outside the archive when an archive pass begins. Nothing in it changes any more, so it needs
 * no lock.
 *
 * <p>A block goes to the archive only once its batches outweigh what a block costs. The shares count batches alone, so
 * otherwise tiny messages to many partitions would fill the disks at almost no charge (P9).
 *
 * @param open what the last archive pass left open
 * @param recent the blocks that follow it in the journal, less those that are trimmed
 */
record UnarchivedBlocks(@Nullable OpenBlock open, List<GrowingBlock> recent, long trimHeight, Retention retention) {
    /** Adds the blocks that are to be archived, and returns the one that stays open, if any. */
    @Nullable
    OpenBlock divide(JournalReader records, boolean mayStayOpen, List<IncomingBlock> toArchive) throws IOException {
        OpenBlock before = open == null ? null : open.trimmedTo(trimHeight);
        if (recent.isEmpty()) {
            if (before == null || mayStayOpen) {
                return before;
            }
            toArchive.add(before.asIncoming(retention));
            return null;
        }
        GrowingBlock next = recent.getFirst();
        IncomingBlock first = next.asIncoming(records, retention);
        if (before != null && !before.hasRoomFor(first)) {
            toArchive.add(before.asIncoming(retention));
            before = null;
        }
        if (before != null) {
            first = join(before, first, next.view(records));
        }
        if (mayStayOpen && recent.size() == 1 && first.batchBytes() < first.costBytes(next.certificateBytes())) {
            try {
                return new OpenBlock(first.start(), read(before, next.view(records))).trimmedTo(trimHeight);
            } catch (MalformedException damaged) {
                // The archive records it as a damaged block, which readers and the scrub report until it is repaired.
            }
        }
        toArchive.add(first);
        recent.subList(1, recent.size()).forEach(block -> toArchive.add(block.asIncoming(records, retention)));
        return null;
    }

    /** The journal is read only when the block is written, so that an archive pass never has all its blocks on the heap. */
    private IncomingBlock join(OpenBlock before, IncomingBlock next, JournalBlock source) {
        IncomingBlock earlier = before.asIncoming(retention);
        return new IncomingBlock(
                earlier.start(),
                earlier.batchCount() + next.batchCount(),
                earlier.batchBytes() + next.batchBytes(),
                next.lastTimeMillis(),
                retention,
                (out, _) -> read(before, source).writeWithLengths(out));
    }

    private static RawRange read(@Nullable OpenBlock before, JournalBlock next) throws IOException {
        return before == null ? next.readAll() : before.followedBy(next.readAll());
    }
}
