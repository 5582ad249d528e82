package org.tallystick.storage.journal;

import java.util.List;
import org.tallystick.consensus.durable.JournalRecord;

/**
 * A frame that is on the disk.
 *
 * @param bounds where each record starts, counted from the frame's start, and then where the last one ends
 */
public record JournalFrame(FrameHeader header, List<JournalRecord> records, int[] bounds) {
    public long positionOf(int record) {
        return header.position() + bounds[record];
    }

    /** How much more its batches take as they travel, and so in history, than they take here. */
    public long growthBytes() {
        long bytes = 0;
        for (int i = 0; i < records.size(); i++) {
            if (records.get(i) instanceof JournalRecord.Held held) {
                bytes += Math.max(0, held.batch().sizeBytes() - (bounds[i + 1] - bounds[i]));
            }
        }
        return bytes;
    }

    public Extent extentOf(int record) {
        return new Extent(positionOf(record), bounds[record + 1] - bounds[record]);
    }
}
