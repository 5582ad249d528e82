package org.tallystick.cold;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.segment.SegmentDirectory;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;

/** Finds the trim point that a partition's last uploaded checkpoint states. The node deletes what lies below only at its next audit. */
final class StoredTrimPoint {
    private static final int PAGE = 256;

    /** A checkpoint is due long before so many are full. */
    private static final int MOST_SEGMENTS = 256;

    private final BucketReader bucket;
    private final int group;
    private final int partition;

    StoredTrimPoint(BucketReader bucket, int group, int partition) {
        this.bucket = bucket;
        this.group = group;
        this.partition = partition;
    }

    /** 0 if the store shows no checkpoint. */
    long height() throws IOException {
        long checkpointMillis = Long.MAX_VALUE;
        SegmentName name = last();
        for (int segments = 0; name != null && segments < MOST_SEGMENTS; segments++) {
            var place = new BucketReader.Place(group, name);
            SegmentDirectory directory = bucket.directoryOf(place);
            for (SegmentDirectory.Entry block : directory.blocks().reversed()) {
                if (block.parent().timeMillis() > checkpointMillis) {
                    continue;
                }
                int bytes = block.startBytes() + block.bodyBytes();
                byte[] both = bucket.part(place, name.directoryBytes() + block.position(), bytes);
                var body = ByteBuffer.wrap(both, block.startBytes(), block.bodyBytes())
                        .slice();
                for (Batch batch : directory.bodyOf(block, body).batches().reversed()) {
                    Checkpoint checkpoint = batch.checkpoint();
                    if (checkpoint != null) {
                        return checkpoint.start().height();
                    }
                }
                checkpointMillis = directory
                        .startOf(block, ByteBuffer.wrap(both, 0, block.startBytes()))
                        .lastCheckpointMillis();
                if (checkpointMillis == 0) {
                    return 0;
                }
            }
            name = bucket.holding(group, partition, name.afterHeight());
        }
        return 0;
    }

    /** A store lists only forwards, so it leaps ahead by doubling and halving. */
    private @Nullable SegmentName last() throws IOException {
        SegmentName last = null;
        for (long leap = 0; ; ) {
            long from = last == null ? 0 : last.lastHeight() + 1 + leap;
            List<SegmentName> page = bucket.namesFrom(group, partition, from, PAGE);
            if (page.isEmpty() && leap == 0) {
                return last;
            }
            last = page.isEmpty() ? last : page.getLast();
            if (!page.isEmpty() && page.size() < PAGE) {
                return last;
            }
            leap = page.isEmpty()
                    ? leap / 2
                    : Math.min(1L << 40, leap + page.getLast().lastHeight() - from + 1);
        }
    }
}
