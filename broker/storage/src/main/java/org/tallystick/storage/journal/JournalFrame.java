package org.tallystick.storage.journal;

import java.util.ArrayList;
import java.util.List;

/**
 * A frame that is on the disk.
 *
 * @param growthBytes how much more its batches take as they travel, and so in history, than they take here
 * @param slices how many its batches have. Checkpoints and quorums count as so many as take as long to replay
 */
public record JournalFrame(FrameHeader header, List<FrameEntry> entries, long growthBytes, int slices) {
    /** Gathers a frame's entries. */
    static final class Builder {
        private static final int SLICES_PER_CHECKPOINT = 4;
        private static final int SLICES_PER_QUORUM = 2;

        private final List<FrameEntry> entries = new ArrayList<>();
        private long growthBytes;
        private int slices;

        void add(FrameEntry entry) {
            entries.add(entry);
            slices += entry instanceof FrameEntry.Proofs ? SLICES_PER_QUORUM : 0;
        }

        void hold(BatchNote batch, long position, int recordBytes) {
            entries.add(new FrameEntry.Holding(batch, position));
            growthBytes += Math.max(0, batch.sizeBytes() - recordBytes);
            slices += batch.sliceCount() > 0 ? batch.sliceCount() : SLICES_PER_CHECKPOINT;
        }

        JournalFrame build(FrameHeader header) {
            return new JournalFrame(header, entries, growthBytes, slices);
        }
    }
}
