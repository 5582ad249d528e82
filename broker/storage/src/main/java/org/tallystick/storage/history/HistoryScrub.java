package org.tallystick.storage.history;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.archive.Block;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.journal.FolderStamp;
import org.tallystick.storage.journal.FrameHeader;
import org.tallystick.storage.journal.JournalScanner;
import org.tallystick.storage.state.LogBounds;
import org.tallystick.storage.state.StateFiles;

/** Reads the whole log, a step at a time, so that rot is found while the other members still have their copies. */
public final class HistoryScrub {
    /** What a history file's directory counts as, in a step's bytes. */
    private static final int DIRECTORY_BYTES = 16 * Limits.KIB;

    private final BlockLocator blocks;
    private final StateFiles stateFiles;
    private final Disk disk;
    private final FolderStamp stamp;
    private final Runnable appendEmptyFrame;
    private @Nullable Position position;

    /** The head of the partition that is being read, as it was when the scrub came to it. */
    private @Nullable Height end;

    private record Position(long rounds, int partition, long afterHeight, long bytesChecked) implements Encodable {
        static Position read(ByteReader in) {
            return new Position(in.u64(), in.u32(), in.u64(), in.u64());
        }

        @Override
        public void write(ByteWriter out) {
            out.i64(rounds).u32(partition).i64(afterHeight).i64(bytesChecked);
        }
    }

    private record Checked(long lastHeight, int bytes) {}

    public HistoryScrub(
            BlockLocator blocks, StateFiles stateFiles, Disk disk, FolderStamp stamp, Runnable appendEmptyFrame) {
        this.disk = disk;
        this.stamp = stamp;
        this.appendEmptyFrame = appendEmptyFrame;
        this.blocks = blocks;
        this.stateFiles = stateFiles;
    }

    /** Checks about this many bytes, or up to the end of the round. */
    public synchronized ScrubProgress step(int maxBytes, Consumer<String> notes) throws IOException {
        Position from = position != null
                ? position
                : blocks.archive.scrubPosition(Position::read).orElse(new Position(0, 0, 0, 0));
        List<Integer> partitions = blocks.storeState.partitions();
        int done = (int) partitions.stream().filter(id -> id < from.partition()).count();
        long after = done < partitions.size() && partitions.get(done) == from.partition() ? from.afterHeight() : 0;
        long bytes = 0;
        while (done < partitions.size() && bytes < maxBytes) {
            LogBounds bounds = blocks.storeState.bounds(partitions.get(done));
            // Cold history has a scrub of its own.
            after = blocks.goesCold(partitions.get(done))
                    ? blocks.nextOnDisk(partitions.get(done), after) - 1
                    : Math.max(after, bounds.start().height());
            if (end == null || end.partition() != partitions.get(done)) {
                end = new Height(partitions.get(done), bounds.head().height());
            }
            long endHeight = end.height();
            if (bounds.holds(after + 1)) {
                Checked checked = check(bounds, after + 1, notes);
                after = checked.lastHeight();
                bytes += checked.bytes();
            }
            // What came since waits for the next round, or a busy partition would hold the scrub for ever.
            if (after >= endHeight) {
                end = null;
                done++;
                after = 0;
            }
        }
        boolean isRoundOver = false;
        for (long spent = bytes;
                done == partitions.size() && !isRoundOver && spent < maxBytes;
                spent += DIRECTORY_BYTES) {
            isRoundOver = !blocks.archive.checkNextDirectory(notes);
        }
        if (isRoundOver) {
            blocks.storeState.scrubStateFile(blocks.archive, stateFiles, notes);
            checkJournal(notes);
        }
        int nextPartition = done < partitions.size() ? partitions.get(done) : Integer.MAX_VALUE;
        position = new Position(
                from.rounds() + (isRoundOver ? 1 : 0),
                isRoundOver ? 0 : nextPartition,
                after,
                from.bytesChecked() + bytes);
        blocks.archive.saveScrubPosition(position);
        return new ScrubProgress(position.rounds(), isRoundOver ? 0 : done, partitions.size(), position.bytesChecked());
    }

    /** A running node still knows the votes in a rotten frame, and a restart would lose them. So it saves them now (P7). */
    private void checkJournal(Consumer<String> notes) throws IOException {
        FrameHeader saved = blocks.storeState.lastSavedFrame();
        // An archive pass that ends meanwhile frees these frames, and their files may be written over.
        if (!isJournalWholeFrom(saved) && saved.equals(blocks.storeState.lastSavedFrame())) {
            // A start looks for the frame that the state file names, which must not be the rotten one.
            appendEmptyFrame.run();
            blocks.storeState.archivePass(blocks.archive, stateFiles);
            notes.accept("The scrub found the journal in " + disk.describe("")
                    + " damaged, and has saved the state anew. No vote is lost. Check the disk.");
        }
    }

    private boolean isJournalWholeFrom(FrameHeader saved) {
        FrameHeader last = blocks.storeState.lastFrame();
        try {
            return new JournalScanner(disk, stamp).isWhole(saved, last);
        } catch (IOException notTheData) {
            // A free segment may have been renamed while they were listed. The next round looks again.
            return true;
        }
    }

    private Checked check(LogBounds bounds, long height, Consumer<String> notes) {
        int partition = bounds.head().partition();
        int known = blocks.damage.size();
        try {
            return blocks.use(
                    partition,
                    height,
                    block -> new Checked(block.lastHeight(), block.readAll().batchBytes()),
                    height > bounds.start().height() + 1);
        } catch (BlockLocator.TrimmedException e) {
            return new Checked(height, 0);
        } catch (DamagedHistoryException e) {
            if (blocks.damage.size() > known) {
                notes.accept(
                        (GivenUpCertificateException.isCauseOf(e) ? "" : "The scrub found damage. ") + e.getMessage());
            }
            return new Checked(endOfDamage(partition, height), Limits.KIB);
        }
    }

    /** Where the index knows nothing, it steps on by a range. Repairs find their own way through such a hole. */
    private long endOfDamage(int partition, long height) {
        try {
            return blocks.holding(partition, height, 1).stream()
                    .mapToLong(Block::lastHeight)
                    .findFirst()
                    .orElse(height + Limits.MAX_RANGE_BATCHES);
        } catch (IOException e) {
            return height + Limits.MAX_RANGE_BATCHES;
        }
    }
}
