package org.tallystick.consensus.durable;

import java.util.Arrays;
import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;

/**
 * How much of what a partition still holds was published by each member's apps. A partition is trimmed only to one of its
 * {@link TrimPoints}, so one sum for each member between two marks is exact.
 */
public final class RetainedBytes implements Encodable {
    /** Each slice also stands for its part of a batch's header. */
    private static final int SLICE_OVERHEAD_BYTES = 128;

    /** About the size of a checkpoint. Those who bring one about pay for it, or a tiny message a minute would be almost free. */
    static final int CHECKPOINT_BYTES = 512;

    private static final int MAX_SUMS = 1 << 21;
    private static final long AFTER_LAST_MARK = Long.MAX_VALUE;

    // A sum's fields: the height of the mark that covers it, the member, and the bytes.
    private static final int MARK = 0;
    private static final int MEMBER = 1;
    private static final int BYTES = 2;
    private static final int FIELDS = 3;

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
        if (slice.header().partition() == Catalog.GOVERNANCE_PARTITION) {
            return 0;
        }
        // An ID's first slice makes a row, and it may take two checkpoints to remove that: see RowRemoval.
        long removalBytes = slice.header().firstSequence() == 0 ? 2 * CHECKPOINT_BYTES : 0;
        return removalBytes + slice.sizeBytes() + SLICE_OVERHEAD_BYTES;
    }

    void add(Batch batch, long tableBytesPerSlice) {
        List<Slice> slices = batch.slices();
        for (int i = 0; i < slices.size(); i++) {
            add(
                    AFTER_LAST_MARK,
                    slices.get(i).header().publisher().app().member(),
                    costOf(slices.get(i)) + tableBytesPerSlice);
        }
    }

    private void add(long mark, long member, long bytes) {
        for (int at = length - FIELDS; at >= 0 && sums[at + MARK] == mark; at -= FIELDS) {
            if (sums[at + MEMBER] == member) {
                sums[at + BYTES] += bytes;
                return;
            }
        }
        if (length == sums.length) {
            sums = Arrays.copyOf(sums, 2 * length + FIELDS);
        }
        sums[length + MARK] = mark;
        sums[length + MEMBER] = member;
        sums[length + BYTES] = bytes;
        length += FIELDS;
    }

    /**
     * Puts all that lies above the previous mark under the new one. Each member that has published since the last checkpoint pays
     * for this one in full, so what it pays does not depend on the others.
     */
    void onMark(long previousHeight, long height) {
        for (int at = length - FIELDS; at >= 0 && sums[at + MARK] == AFTER_LAST_MARK; at -= FIELDS) {
            // Only the governance log has sums of 0.
            sums[at + BYTES] += sums[at + BYTES] == 0 ? 0 : CHECKPOINT_BYTES;
        }
        int end = length;
        while (length > 0 && sums[length - FIELDS + MARK] > previousHeight) {
            length -= FIELDS;
        }
        for (int at = length; at < end; at += FIELDS) {
            add(height, sums[at + MEMBER], sums[at + BYTES]);
        }
    }

    /** Puts the sums of a mark that is dropped under the next one. */
    void merge(long droppedHeight, long nextHeight) {
        int end = length;
        while (length > 0 && sums[length - FIELDS + MARK] >= droppedHeight) {
            length -= FIELDS;
        }
        for (int at = length; at < end; at += FIELDS) {
            add(Math.max(nextHeight, sums[at + MARK]), sums[at + MEMBER], sums[at + BYTES]);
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

    void addTo(long[] byMember, int sign) {
        for (int at = 0; at < length; at += FIELDS) {
            byMember[(int) sums[at + MEMBER]] += sign * sums[at + BYTES];
        }
    }

    static RetainedBytes read(ByteReader in) {
        var retained = new RetainedBytes();
        in.list(MAX_SUMS, sum -> new long[] {sum.i64(), sum.u8(), sum.u64()})
                .forEach(sum -> retained.add(sum[MARK], sum[MEMBER], sum[BYTES]));
        return retained;
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(length / FIELDS);
        for (int at = 0; at < length; at += FIELDS) {
            out.i64(sums[at + MARK]).u8((int) sums[at + MEMBER]).i64(sums[at + BYTES]);
        }
    }
}
