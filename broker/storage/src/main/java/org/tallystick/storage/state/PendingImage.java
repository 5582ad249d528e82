package org.tallystick.storage.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.storage.archive.IncomingBlock;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.FrameHeader;

/** A {@link StateImage} on its way to the disk. */
final class PendingImage {
    private final StateImage.Header header;
    private final List<AppNumbers.App> apps;
    private final List<Batch> governance;
    private final List<RecoveryBases> formerRecoveries;
    private final StatePieces.Buffer encodedPartitions;
    private final List<PartitionState> partitions;
    private final long[] heights;
    private final Queue<UnarchivedBlocks> unarchived;
    private final @Nullable OpenBlock[] leftOpen;
    private long openBytes;

    /** @param heights of the partitions' logs when it was taken */
    PendingImage(
            StateImage.Header header,
            List<AppNumbers.App> apps,
            List<Batch> governance,
            List<RecoveryBases> formerRecoveries,
            StatePieces.Buffer encodedPartitions,
            List<PartitionState> partitions,
            long[] heights,
            Queue<UnarchivedBlocks> unarchived) {
        this.header = header;
        this.apps = apps;
        this.governance = governance;
        this.formerRecoveries = formerRecoveries;
        this.encodedPartitions = encodedPartitions;
        this.partitions = partitions;
        this.heights = heights;
        this.unarchived = unarchived;
        leftOpen = new OpenBlock[heights.length];
    }

    FrameHeader lastFrame() {
        return header.lastFrame();
    }

    /**
     * Returns the blocks for the archive, and keeps the others for the state file. It reads the journal, so hold no lock.
     *
     * <p>Only the budgets of rows bound the open blocks. With a bound on their sum, the partitions beyond it would get a block at
     * every pass, which no share pays for (P9).
     */
    List<IncomingBlock> divideBlocks(JournalReader records, boolean mayLeaveOpen, Lock stateLock) throws IOException {
        var incoming = new ArrayList<IncomingBlock>();
        for (int i = 0; i < leftOpen.length; i++) {
            int archivedBefore = incoming.size();
            OpenBlock block = unarchived.remove().divide(records, mayLeaveOpen, incoming);
            leftOpen[i] = block;
            openBytes += block == null ? 0 : block.sizeBytes();
            if (block != null && incoming.size() == archivedBefore) {
                // It has all that it replaces, so readers get it at once, and the heap never holds every block twice.
                stateLock.lock();
                try {
                    partitions.get(i).log.onSavedUpTo(heights[i], block);
                } finally {
                    stateLock.unlock();
                }
            }
        }
        return incoming;
    }

    long openBytes() {
        return openBytes;
    }

    private List<OpenBlock> openBlocks() {
        return Arrays.stream(leftOpen).filter(Objects::nonNull).toList();
    }

    void writeTo(StatePieces.Writer file) throws IOException {
        file.add(header);
        file.addList(apps);
        file.addList(governance);
        file.addAll(encodedPartitions);
        file.addList(openBlocks());
        if (!formerRecoveries.isEmpty()) {
            file.addList(formerRecoveries);
        }
    }

    /** The caller holds the state's lock. */
    void onSaved() {
        for (int i = 0; i < heights.length; i++) {
            partitions.get(i).log.onSavedUpTo(heights[i], leftOpen[i]);
        }
    }
}
