package org.tallystick.consensus.durable;

import java.util.Arrays;
import org.tallystick.ledger.codec.BigEndian;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Snapshot;

/**
 * A partition's trim point, and its <i>marks</i>: the checkpoints that may become it, oldest first. Every record before a mark was written by about
 * its time. They lie in one array that is written over: as objects they would be much of what each collection has to copy.
 */
final class TrimPoints implements Encodable {
    private static final int MAX_MARKS = 1 << 16;
    private static final int LONGEST_STEP_AT = Long.BYTES + Snapshot.BYTES;
    private static final int MARK_BYTES = LONGEST_STEP_AT + Long.BYTES;
    private static final int SPARE_MARKS = 4;

    // Where some of a snapshot's fields lie in its byte form.
    private static final int HEIGHT_AT = 4;
    private static final int NEXT_OFFSET_AT = 12;
    private static final int TOTAL_BYTES_AT = 68;

    /** The trim point's snapshot, and then each mark's time, snapshot and longest step. */
    private byte[] bytes;

    private int count;

    TrimPoints(Snapshot start) {
        this(start.encode(), 0);
    }

    private TrimPoints(byte[] bytes, int count) {
        this.bytes = bytes;
        this.count = count;
    }

    TrimPoints copy() {
        return new TrimPoints(Arrays.copyOf(bytes, placeOf(count)), count);
    }

    private static int placeOf(int mark) {
        return Snapshot.BYTES + mark * MARK_BYTES;
    }

    Snapshot start() {
        return Snapshot.read(new ByteReader(bytes, 0, Snapshot.BYTES));
    }

    long startOffset() {
        return BigEndian.getLong(bytes, NEXT_OFFSET_AT);
    }

    int partition() {
        return BigEndian.getInt(bytes, 0);
    }

    int count() {
        return count;
    }

    long timeMillis(int mark) {
        return BigEndian.getLong(bytes, placeOf(mark));
    }

    long height(int mark) {
        return BigEndian.getLong(bytes, placeOf(mark) + Long.BYTES + HEIGHT_AT);
    }

    /** That of the trim point, if there is no mark. */
    long lastHeight() {
        return count == 0 ? BigEndian.getLong(bytes, HEIGHT_AT) : height(count - 1);
    }

    long totalBytes(int mark) {
        return BigEndian.getLong(bytes, placeOf(mark) + Long.BYTES + TOTAL_BYTES_AT);
    }

    Snapshot snapshot(int mark) {
        return Snapshot.read(new ByteReader(bytes, placeOf(mark) + Long.BYTES, Snapshot.BYTES));
    }

    void add(long timeMillis, Snapshot snapshot) {
        if (bytes.length < placeOf(count + 1)) {
            bytes = Arrays.copyOf(bytes, placeOf(2 * count + SPARE_MARKS));
        }
        setAge(count, new Ageing.Age(timeMillis, 0));
        put(snapshot, placeOf(count++) + Long.BYTES);
    }

    private long longestStepMillis(int mark) {
        return BigEndian.getLong(bytes, placeOf(mark) + LONGEST_STEP_AT);
    }

    private Ageing.Age age(int mark) {
        return new Ageing.Age(timeMillis(mark), longestStepMillis(mark));
    }

    private void setAge(int mark, Ageing.Age age) {
        BigEndian.putLong(bytes, placeOf(mark), age.markMillis());
        BigEndian.putLong(bytes, placeOf(mark) + LONGEST_STEP_AT, age.longestStepMillis());
    }

    /** The mark's time once it has been put off by what does not count of that gap. */
    long timeMillisAfter(int mark, Ageing gap) {
        return gap.after(age(mark)).markMillis();
    }

    void pass(Ageing gap) {
        for (int mark = 0; mark < count; mark++) {
            setAge(mark, gap.after(age(mark)));
        }
    }

    /** The oldest mark has seen every step that any has. Level 1 knew none. */
    boolean hasSteps() {
        return count > 0 && longestStepMillis(0) > 0;
    }

    void readSteps(ByteReader in) {
        for (int mark = 0; mark < count; mark++) {
            setAge(mark, new Ageing.Age(timeMillis(mark), in.u64()));
        }
    }

    void writeSteps(ByteWriter out) {
        for (int mark = 0; mark < count; mark++) {
            out.i64(longestStepMillis(mark));
        }
    }

    void remove(int mark) {
        count--;
        System.arraycopy(bytes, placeOf(mark + 1), bytes, placeOf(mark), (count - mark) * MARK_BYTES);
    }

    /** Moves the trim point up to this one, unless it is there already, and drops the marks that it has reached. */
    void trimTo(Snapshot start) {
        if (start.height() > BigEndian.getLong(bytes, HEIGHT_AT)) {
            put(start, 0);
        }
        int reached = 0;
        while (reached < count && height(reached) <= BigEndian.getLong(bytes, HEIGHT_AT)) {
            reached++;
        }
        if (reached > 0) {
            count -= reached;
            System.arraycopy(bytes, placeOf(reached), bytes, placeOf(0), count * MARK_BYTES);
            // A deleted topic's partitions are hosted for good, so they must end up small.
            bytes = count == 0 ? Arrays.copyOf(bytes, placeOf(0)) : bytes;
        }
    }

    private void put(Snapshot snapshot, int at) {
        System.arraycopy(new ByteWriter(Snapshot.BYTES).put(snapshot).array(), 0, bytes, at, Snapshot.BYTES);
    }

    static TrimPoints read(ByteReader in) {
        record Mark(long timeMillis, Snapshot snapshot) {}
        var all = in.list(MAX_MARKS, _ -> new Mark(in.u64(), Snapshot.read(in)));
        var trimPoints = new TrimPoints(Snapshot.read(in));
        all.forEach(mark -> trimPoints.add(mark.timeMillis(), mark.snapshot()));
        return trimPoints;
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(count);
        for (int mark = 0; mark < count; mark++) {
            out.raw(bytes, placeOf(mark), LONGEST_STEP_AT);
        }
        out.raw(bytes, 0, Snapshot.BYTES);
    }
}
