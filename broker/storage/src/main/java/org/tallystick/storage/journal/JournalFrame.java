package org.tallystick.storage.journal;

import java.util.ArrayList;
import java.util.List;

/**
 * A frame that is on the disk.
 *
 * @param growthBytes how much more its batches take as they travel, and so in history, than they take here
 * @param slices how many its batches have. A checkpoint counts as one
 */
public record JournalFrame(FrameHeader header, List<FrameEntry> entries, long growthBytes, int slices) {
    /** Gathers a frame's entries. */
    static final class Builder {
        private final List<FrameEntry> entries = new ArrayList<>();
        private long growthBytes;
        private int slices;

        void add(FrameEntry entry) {
            entries.add(entry);
        }

        void hold(BatchNote batch, long position, int recordBytes) {
            entries.add(new FrameEntry.Holding(batch, position));
            growthBytes += Math.max(0, batch.sizeBytes() - recordBytes);
            slices += Math.max(1, batch.sliceCount());
        }

        JournalFrame build(FrameHeader header) {
            return new JournalFrame(header, entries, growthBytes, slices);
        }
    }
}
