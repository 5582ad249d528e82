package org.tallystick.serving;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;

/**
 * What one turn of the replica has for clients. The replica's thread fills it, and then every shard reads it.
 *
 * <p>Most batches concern none of a shard's clients, and each object that it follows to find that out lies in another
 * core's cache. So what it needs for that is noted in flat arrays, by the thread that has just touched those objects.
 */
final class TurnOutput {
    /** In place of a publisher's hash, for any number of slices but one. A real hash that equals it only costs a look. */
    static final int SEVERAL_PUBLISHERS = 0;

    private static final int NOTICE_BYTES = 256;

    final List<Announcement> announcements = new ArrayList<>(32);
    final List<Consumer<Shard>> notices = new ArrayList<>(0);
    /** Local clients' slices that the replica will not get logged. */
    final List<SliceHeader> declined = new ArrayList<>(0);

    int[] partitions = new int[32];
    long[] lastHeights = new long[32];
    int[] publisherHashes = new int[32];
    /** What it keeps alive. */
    long sizeBytes;

    long records;

    void add(Announcement announcement) {
        int index = announcements.size();
        if (index == partitions.length) {
            partitions = Arrays.copyOf(partitions, 4 * index);
            lastHeights = Arrays.copyOf(lastHeights, 4 * index);
            publisherHashes = Arrays.copyOf(publisherHashes, 4 * index);
        }
        announcements.add(announcement);
        partitions[index] = announcement.partition;
        lastHeights[index] = announcement.lastHeight;
        List<Slice> first = announcement.batches.get(0).slices();
        publisherHashes[index] = announcement.batches.size() == 1 && first.size() == 1
                ? first.get(0).header().publisher().hashCode()
                : SEVERAL_PUBLISHERS;
        sizeBytes += announcement.sizeBytes;
        for (Batch batch : announcement.batches) {
            records += batch.header().recordCount();
        }
    }

    void add(Consumer<Shard> notice) {
        notices.add(notice);
        sizeBytes += NOTICE_BYTES;
    }
}
