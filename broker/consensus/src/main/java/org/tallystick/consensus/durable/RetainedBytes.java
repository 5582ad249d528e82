package org.tallystick.consensus.durable;

import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongLongConsumer;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.BatchOutline;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.Slice;

/**
 * How much of what a partition still holds was published by each member's apps. A partition is trimmed only to one of its
 * {@link TrimPoints}, so one sum for each member between two marks is exact. A second instance has {@linkplain #addSamples estimates}
 * for single apps.
 */
public final class RetainedBytes {
    /** Each slice also stands for its part of a batch's header. */
    private static final int SLICE_OVERHEAD_BYTES = 128;

    /** About the size of a checkpoint. Those who bring one about pay for it, or a tiny message a minute would be almost free. */
    static final int CHECKPOINT_BYTES = 512;

    /** The unit in which apps' bytes are counted. */
    static final int SAMPLE_BYTES = Limits.MIB;

    /** Of one member under one mark. Beyond that the smallest gives way (P9). It is more than there can be members. */
    private static final int MAX_APPS_PER_MARK = 64;

    private static final int MAX_SUMS = 1 << 21;
    private static final long AFTER_LAST_MARK = Long.MAX_VALUE;

    // A sum's fields: the height of the mark that covers it, the member or app that pays, the bytes, and the epoch of
    // their batches.
    private static final int MARK = 0;
    private static final int PAYER = 1;
    private static final int BYTES = 2;
    private static final int EPOCH = 3;
    private static final int FIELDS = 4;

    /** Oldest first, in one array for the same reason as the marks. */
    private long[] sums;

    private int length;

    RetainedBytes() {
        this(new long[0]);
    }

    private RetainedBytes(long[] sums) {
        this.sums = sums;
        length = sums.length;
    }

    RetainedBytes copy() {
        return new RetainedBytes(Arrays.copyOf(sums, length));
    }

    /** The governance log has shares of its own. It is never trimmed, so here it would count for good. */
    public static long costOf(Slice slice) {
        return costOf(slice.partition(), slice.firstSequence(), slice.sizeBytes());
    }

    private static long costOf(int partition, long firstSequence, int sliceBytes) {
        if (partition == Catalog.GOVERNANCE_PARTITION) {
            return 0;
        }
        // An ID's first slice makes a row, and it may take two checkpoints to remove that: see RowRemoval.
        long removalBytes = firstSequence == 0 ? 2 * CHECKPOINT_BYTES : 0;
        return removalBytes + sliceBytes + SLICE_OVERHEAD_BYTES;
    }

    void add(BatchOutline batch, long tableBytesPerSlice) {
        for (int i = 0; i < batch.sliceCount(); i++) {
            add(
                    AFTER_LAST_MARK,
                    epochOf(batch),
                    batch.rowKeyOf(i).member(),
                    costOf(batch.partition(), batch.firstSequenceOf(i), batch.sizeBytesOf(i)) + tableBytesPerSlice);
        }
    }

    /**
     * Charges a whole mebibyte to the app whose slice completes one in the partition's log. Exact sums would take memory for every app that
     * sends one small message (P9). Partitions begin at different points of their first mebibyte, so many small ones count fairly too.
     *
     * @param bytesBefore the size of all the partition's earlier batches of records
     */
    void addSamples(BatchOutline batch, long bytesBefore, LongLongConsumer alsoTo) {
        long from = bytesBefore + Math.floorMod(batch.partition() * 0x9e377L, SAMPLE_BYTES);
        long end = from + batch.sizeBytes();
        for (int i = 0; i < batch.sliceCount() && from / SAMPLE_BYTES < end / SAMPLE_BYTES; i++) {
            long to = i == batch.sliceCount() - 1 ? end : Math.min(end, from + batch.sizeBytesOf(i));
            long bytes = (to / SAMPLE_BYTES - from / SAMPLE_BYTES) * SAMPLE_BYTES;
            if (bytes > 0) {
                long app = batch.rowKeyOf(i).name();
                add(AFTER_LAST_MARK, epochOf(batch), app, bytes, alsoTo);
            }
            from = to;
        }
    }

    /** It tells who held the seat. The sums of earlier levels were stored without it. */
    public static int epochOf(BatchOutline batch) {
        return LevelRule.HOLDERS_PAY_FOR_THEIR_OWN.holdsAt(batch.level()) ? batch.epoch() : 0;
    }

    private void add(long mark, long epoch, long payer, long bytes) {
        add(mark, epoch, payer, bytes, (_, _) -> {});
    }

    /** @param onChange hears by how much each payer's total changes */
    private void add(long mark, long epoch, long payer, long bytes, LongLongConsumer onChange) {
        int smallest = -1;
        int ofItsMember = 0;
        for (int at = length - FIELDS; at >= 0 && sums[at + MARK] == mark; at -= FIELDS) {
            if (sums[at + EPOCH] != epoch) {
                break;
            } else if (sums[at + PAYER] == payer) {
                sums[at + BYTES] += bytes;
                onChange.accept(payer, bytes);
                return;
            } else if (RowKey.memberIn(sums[at + PAYER]) == RowKey.memberIn(payer)) {
                ofItsMember++;
                smallest = smallest < 0 || sums[at + BYTES] <= sums[smallest + BYTES] ? at : smallest;
            }
        }
        if (ofItsMember >= MAX_APPS_PER_MARK) {
            if (bytes < sums[smallest + BYTES]) {
                return;
            }
            onChange.accept(sums[smallest + PAYER], -sums[smallest + BYTES]);
            length -= FIELDS;
            System.arraycopy(sums, smallest + FIELDS, sums, smallest, length - smallest);
        }
        onChange.accept(payer, bytes);
        append(mark, epoch, payer, bytes);
    }

    private void append(long mark, long epoch, long payer, long bytes) {
        if (length == sums.length) {
            sums = Arrays.copyOf(sums, 2 * length + FIELDS);
        }
        sums[length + MARK] = mark;
        sums[length + PAYER] = payer;
        sums[length + BYTES] = bytes;
        sums[length + EPOCH] = epoch;
        length += FIELDS;
    }

    /** Each member that has published since the last checkpoint pays for this one in full, so what it pays does not depend on the others. */
    void chargeCheckpoint() {
        for (int at = length - FIELDS; at >= 0 && sums[at + MARK] == AFTER_LAST_MARK; at -= FIELDS) {
            // Only the governance log has sums of 0.
            sums[at + BYTES] += sums[at + BYTES] == 0 ? 0 : CHECKPOINT_BYTES;
        }
    }

    /** Puts all that lies above the previous mark under the new one. */
    void onMark(long previousHeight, long height) {
        int end = length;
        while (length > 0 && sums[length - FIELDS + MARK] > previousHeight) {
            length -= FIELDS;
        }
        for (int at = length; at < end; at += FIELDS) {
            add(height, sums[at + EPOCH], sums[at + PAYER], sums[at + BYTES]);
        }
    }

    /** Puts the sums of a mark that is dropped under the next one. */
    void merge(long droppedHeight, long nextHeight) {
        int end = length;
        while (length > 0 && sums[length - FIELDS + MARK] >= droppedHeight) {
            length -= FIELDS;
        }
        for (int at = length; at < end; at += FIELDS) {
            add(Math.max(nextHeight, sums[at + MARK]), sums[at + EPOCH], sums[at + PAYER], sums[at + BYTES]);
        }
    }

    void trimTo(long height) {
        int gone = 0;
        while (gone < length && sums[gone + MARK] <= height) {
            gone += FIELDS;
        }
        length -= gone;
        System.arraycopy(sums, gone, sums, 0, length);
        sums = gone > 0 && length == 0 ? new long[0] : sums;
    }

    /** @param firstEpochs by member. What is older is left out */
    void addTo(long[] byMember, int sign, int[] firstEpochs) {
        for (int at = 0; at < length; at += FIELDS) {
            int member = (int) sums[at + PAYER];
            byMember[member] += sums[at + EPOCH] >= firstEpochs[member] ? sign * sums[at + BYTES] : 0;
        }
    }

    void forEachApp(int[] firstEpochs, LongLongConsumer appAndBytes) {
        for (int at = 0; at < length; at += FIELDS) {
            if (sums[at + EPOCH] >= firstEpochs[RowKey.memberIn(sums[at + PAYER])]) {
                appAndBytes.accept(sums[at + PAYER], sums[at + BYTES]);
            }
        }
    }

    /** Epochs never fall along a log. */
    boolean hasEpochs() {
        return length > 0 && sums[length - FIELDS + EPOCH] > 0;
    }

    void readEpochs(ByteReader in) {
        for (int at = 0; at < length; at += FIELDS) {
            sums[at + EPOCH] = in.u32();
        }
    }

    void writeEpochs(ByteWriter out) {
        for (int at = 0; at < length; at += FIELDS) {
            out.u32((int) sums[at + EPOCH]);
        }
    }

    /** Reads the last sums, among which the next batch's will be. */
    long prefetch() {
        return length == 0
                ? 0
                : sums[length - 1] + sums[Math.max(0, length - 3 * FIELDS)] + sums[Math.max(0, length - 5 * FIELDS)];
    }

    boolean isEmpty() {
        return length == 0;
    }

    static RetainedBytes read(ByteReader in, ToLongFunction<ByteReader> payer) {
        var retained = new RetainedBytes();
        in.list(MAX_SUMS, sum -> new long[] {sum.i64(), payer.applyAsLong(sum), sum.u64()})
                .forEach(sum -> retained.append(sum[MARK], 0, sum[PAYER], sum[BYTES]));
        return retained;
    }

    void write(ByteWriter out, LongConsumer payer) {
        out.u32(length / FIELDS);
        for (int at = 0; at < length; at += FIELDS) {
            out.i64(sums[at + MARK]);
            payer.accept(sums[at + PAYER]);
            out.i64(sums[at + BYTES]);
        }
    }
}
