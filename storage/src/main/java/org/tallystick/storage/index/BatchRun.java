package org.tallystick.storage.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.journal.Extent;

/** Where consecutive certified batches of one partition lie. It is one array of numbers, so it costs the collector little. */
final class BatchRun {
    /** The most batches in one index entry. */
    private static final int ENTRY_BATCHES = 256;

    private static final int FIRST_OFFSET = 0;
    private static final int BATCH_POSITION = 1;
    private static final int CERTIFICATE_POSITION = 2;
    private static final int LENGTHS = 3;
    private static final int FIELDS = 4;

    private final long firstHeight;
    private long[] fields = new long[2 * FIELDS];
    private int count;

    BatchRun(long firstHeight) {
        this.firstHeight = firstHeight;
    }

    void add(long firstOffset, Extent batch, @Nullable Extent certificate) {
        int at = count++ * FIELDS;
        if (at == fields.length) {
            fields = Arrays.copyOf(fields, 2 * at);
        }
        fields[at + FIRST_OFFSET] = firstOffset;
        fields[at + BATCH_POSITION] = batch.position();
        fields[at + CERTIFICATE_POSITION] = certificate == null ? 0 : certificate.position();
        fields[at + LENGTHS] = (long) batch.length() << 32 | (certificate == null ? 0 : certificate.length());
    }

    boolean holds(long height) {
        return height >= firstHeight && height - firstHeight < count;
    }

    /** Up to {@code limit} entries, from a height that this run holds. */
    List<BatchEntry> from(long height, int limit) {
        var entries = new ArrayList<BatchEntry>();
        for (int i = (int) (height - firstHeight); i < count && entries.size() < limit; i++) {
            int at = i * FIELDS;
            int certificateLength = (int) fields[at + LENGTHS];
            entries.add(new BatchEntry(
                    firstHeight + i,
                    new Extent(fields[at + BATCH_POSITION], (int) (fields[at + LENGTHS] >>> 32)),
                    certificateLength == 0 ? null : new Extent(fields[at + CERTIFICATE_POSITION], certificateLength)));
        }
        return entries;
    }

    /** The height of the last batch that starts at or before this offset. */
    Optional<Long> heightOfOffset(long offset) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (fields[middle * FIELDS + FIRST_OFFSET] <= offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low == 0 ? Optional.empty() : Optional.of(firstHeight + low - 1);
    }

    void save(int partition, List<KeyValueStore.Entry> entries) {
        for (int start = 0; start < count; start += ENTRY_BATCHES) {
            long height = firstHeight + start;
            int from = start * FIELDS;
            int batches = Math.min(ENTRY_BATCHES, count - start);
            entries.add(Tables.entry(Table.BATCHES.key(partition).i64(height), out -> {
                out.i64(height).u16(batches);
                for (int at = from; at < from + batches * FIELDS; at++) {
                    out.i64(fields[at]);
                }
            }));
            entries.add(Tables.entry(
                    Table.OFFSETS.key(partition).i64(fields[from + FIRST_OFFSET]), out -> out.i64(height)));
        }
    }

    static BatchRun read(ByteReader in) {
        var run = new BatchRun(in.u64());
        run.count = in.u16();
        MalformedException.require(
                run.count > 0 && run.count <= ENTRY_BATCHES, "a run of batches is empty or too long");
        run.fields = new long[run.count * FIELDS];
        Arrays.setAll(run.fields, _ -> in.i64());
        return run;
    }
}
