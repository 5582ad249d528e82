package org.tallystick.storage.index;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.storage.device.KeyValueStore;

/** Whose slices a partition has certified, in order, and at which heights. Publishers go by their numbers. */
final class SliceRun {
    /** The most slices in one index entry. */
    private static final int ENTRY_SLICES = 256;

    private static final int PUBLISHER_AND_COUNT = 0;
    private static final int SESSION = 1;
    private static final int FIRST_SEQUENCE = 2;
    private static final int HEIGHT = 3;
    private static final int FIELDS = 4;

    private long[] fields = new long[2 * FIELDS];
    private int end;

    /** Where one slice went. */
    record Place(long firstSequence, int count, long height) {
        boolean holds(long sequence) {
            return sequence >= firstSequence && sequence - firstSequence < count;
        }
    }

    void add(int publisher, SliceHeader slice, long height) {
        if (end == fields.length) {
            fields = Arrays.copyOf(fields, 2 * end);
        }
        fields[end + PUBLISHER_AND_COUNT] = (long) publisher << 32 | slice.count();
        fields[end + SESSION] = slice.session();
        fields[end + FIRST_SEQUENCE] = slice.firstSequence();
        fields[end + HEIGHT] = height;
        end += FIELDS;
    }

    /** The publisher's last slice that starts at or before this sequence number. */
    @Nullable
    Place floor(int publisher, long sequence) {
        for (int at = end - FIELDS; at >= 0; at -= FIELDS) {
            if (publisherAt(at) == publisher && fields[at + FIRST_SEQUENCE] <= sequence) {
                return new Place(fields[at + FIRST_SEQUENCE], countAt(at), fields[at + HEIGHT]);
            }
        }
        return null;
    }

    /** Adds an entry for each publisher's slices, and brings the sequence table up to date. */
    void save(int partition, SequenceTable table, List<KeyValueStore.Entry> entries) {
        long[] byPublisher = new long[end / FIELDS];
        Arrays.setAll(byPublisher, i -> (long) publisherAt(i * FIELDS) << 32 | (i * FIELDS));
        Arrays.sort(byPublisher);
        int from = 0;
        for (int i = 0; i < byPublisher.length; i++) {
            int at = (int) byPublisher[i];
            boolean isPublishersLast =
                    i + 1 == byPublisher.length || publisherAt((int) byPublisher[i + 1]) != publisherAt(at);
            if (isPublishersLast || i + 1 - from == ENTRY_SLICES) {
                entries.add(entry(partition, byPublisher, from, i + 1));
                table.put(publisherAt(at), fields[at + SESSION], fields[at + FIRST_SEQUENCE] + countAt(at));
                from = i + 1;
            }
        }
    }

    static List<Place> readPlaces(ByteReader in) {
        return in.list(ENTRY_SLICES, _ -> new Place(in.u64(), in.u16(), in.u64()));
    }

    private KeyValueStore.Entry entry(int partition, long[] order, int from, int to) {
        int first = (int) order[from];
        return Tables.entry(
                Table.SLICES.key(partition).u32(publisherAt(first)).i64(fields[first + FIRST_SEQUENCE]), out -> {
                    out.u32(to - from);
                    for (int i = from; i < to; i++) {
                        int at = (int) order[i];
                        out.i64(fields[at + FIRST_SEQUENCE]).u16(countAt(at)).i64(fields[at + HEIGHT]);
                    }
                });
    }

    private int publisherAt(int at) {
        return (int) (fields[at + PUBLISHER_AND_COUNT] >>> 32);
    }

    private int countAt(int at) {
        return (int) fields[at + PUBLISHER_AND_COUNT];
    }
}
