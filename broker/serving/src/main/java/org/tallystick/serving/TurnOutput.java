package org.tallystick.serving;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.SliceHeader;

/**
 * What one turn of the replica has for clients. The replica's thread fills it, and then every shard reads it.
 *
 * <p>Most batches concern none of a shard's clients, and each object that it follows to find that out lies in another
 * core's cache. So what it looks at lies in flat arrays, whose misses overlap.
 */
final class TurnOutput {
    private static final int NOTICE_BYTES = 256;

    final List<Announcement> announcements = new ArrayList<>(32);
    final List<Consumer<Shard>> notices = new ArrayList<>(0);

    /** Local clients' slices that the replica will not get logged. */
    final List<SliceHeader> declined = new ArrayList<>(0);

    // One entry for each batch, in order. An announcement may have several.
    Batch[] batches = new Batch[32];
    int[] partitions = new int[32];
    long[] heights = new long[32];
    int[] announcementIndexes = new int[32];
    int batchCount;

    /** What it keeps alive. */
    long sizeBytes;

    long records;

    void add(Announcement announcement) {
        for (int i = 0; i < announcement.batches.size(); i++) {
            if (batchCount == batches.length) {
                batches = Arrays.copyOf(batches, 4 * batchCount);
                partitions = Arrays.copyOf(partitions, 4 * batchCount);
                heights = Arrays.copyOf(heights, 4 * batchCount);
                announcementIndexes = Arrays.copyOf(announcementIndexes, 4 * batchCount);
            }
            Batch batch = announcement.batches.get(i);
            batches[batchCount] = batch;
            partitions[batchCount] = announcement.partition;
            heights[batchCount] = announcement.firstHeight + i;
            announcementIndexes[batchCount++] = announcements.size();
            records += batch.recordCount();
        }
        announcements.add(announcement);
        sizeBytes += announcement.sizeBytes;
    }

    Announcement announcementOf(int batch) {
        return announcements.get(announcementIndexes[batch]);
    }

    boolean endsAnAnnouncement(int batch) {
        return batch + 1 == batchCount || announcementIndexes[batch + 1] != announcementIndexes[batch];
    }

    void add(Consumer<Shard> notice) {
        notices.add(notice);
        sizeBytes += NOTICE_BYTES;
    }
}
