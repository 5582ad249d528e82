package org.tallystick.storage.state;

import java.io.IOException;
import java.util.List;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Batch;
import org.tallystick.storage.device.SealedFile;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.FrameHeader;

/** A {@link StateImage} on its way to the disk. */
final class TakenImage {
    private final StateImage.Header header;
    private final List<AppNumbers.App> apps;
    private final List<Batch> governance;
    private final ByteWriter encodedPartitions;
    private final List<PartitionState> partitions;
    private final long[] heights;

    /** @param heights of the partitions' logs when it was taken */
    TakenImage(
            StateImage.Header header,
            List<AppNumbers.App> apps,
            List<Batch> governance,
            ByteWriter encodedPartitions,
            List<PartitionState> partitions,
            long[] heights) {
        this.header = header;
        this.apps = apps;
        this.governance = governance;
        this.encodedPartitions = encodedPartitions;
        this.partitions = partitions;
        this.heights = heights;
    }

    FrameHeader lastFrame() {
        return header.lastFrame();
    }

    void writeTo(SealedFile file) throws IOException {
        file.appendToFooter(header);
        for (List<? extends Encodable> list : List.of(apps, governance)) {
            file.appendToFooter(out -> out.u32(list.size()));
            for (Encodable item : list) {
                file.appendToFooter(item);
            }
        }
        file.appendBytesToFooter(encodedPartitions);
    }

    /** The caller holds the state's lock. */
    void onArchived() {
        for (int i = 0; i < heights.length; i++) {
            partitions.get(i).log.onArchivedUpTo(heights[i]);
        }
    }
}
