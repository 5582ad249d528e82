package org.tallystick.storage.state;

import java.util.Arrays;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.storage.archive.BlockStart;
import org.tallystick.storage.journal.VarLongs;

/** Where one partition's publishers stand, a row for each in the order of their first slices. */
final class SequenceTable implements Encodable {
    private static final int PUBLISHER = 0;
    private static final int SESSION = 1;
    private static final int NEXT_SEQUENCE = 2;
    private static final int LAST_HEIGHT = 3;
    private static final int FIELDS = 4;

    private long[] fields = new long[0];
    private int rows;

    /** Open addressing by publisher's number. A slot holds a row plus one, and at least half are empty. */
    private int[] slots = new int[2];

    int rows() {
        return rows;
    }

    /** -1 if the publisher has none. */
    int rowOf(int publisher) {
        return slots[slotOf(publisher)] - 1;
    }

    int publisherAt(int row) {
        return (int) fields[row * FIELDS + PUBLISHER];
    }

    SequenceState stateAt(int row) {
        return new SequenceState(fields[row * FIELDS + SESSION], fields[row * FIELDS + NEXT_SEQUENCE]);
    }

    long lastHeightAt(int row) {
        return fields[row * FIELDS + LAST_HEIGHT];
    }

    void put(int publisher, long session, long nextSequence, long lastHeight) {
        int row = rowOf(publisher);
        int at = (row < 0 ? addRow(publisher) : row) * FIELDS;
        fields[at + SESSION] = session;
        fields[at + NEXT_SEQUENCE] = nextSequence;
        fields[at + LAST_HEIGHT] = lastHeight;
    }

    BlockStart blockStart(ChainHead parent, long skippedTo, Accumulator history) {
        return new BlockStart(parent, skippedTo, history, column(SESSION), column(NEXT_SEQUENCE));
    }

    private long[] column(int field) {
        long[] column = new long[rows];
        for (int row = 0; row < rows; row++) {
            column[row] = fields[row * FIELDS + field];
        }
        return column;
    }

    private int addRow(int publisher) {
        if (rows * FIELDS == fields.length) {
            fields = Arrays.copyOf(fields, (rows + rows / 4 + 2) * FIELDS);
        }
        fields[rows++ * FIELDS + PUBLISHER] = publisher;
        boolean isCrowded = 2 * rows > slots.length;
        if (isCrowded) {
            slots = new int[2 * slots.length];
        }
        for (int row = isCrowded ? 0 : rows - 1; row < rows; row++) {
            slots[slotOf(publisherAt(row))] = row + 1;
        }
        return rows - 1;
    }

    private int slotOf(int publisher) {
        int mask = slots.length - 1;
        int slot = Integer.reverse(publisher * 0x9E3779B9) & mask;
        while (slots[slot] != 0 && publisherAt(slots[slot] - 1) != publisher) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    static SequenceTable read(ByteReader in, int publishers) {
        long[] fields = VarLongs.readAll(in);
        var table = new SequenceTable();
        for (int at = 0; at + FIELDS <= fields.length; at += FIELDS) {
            long publisher = fields[at + PUBLISHER];
            MalformedException.require(publisher >= 0 && publisher < publishers, "a row names an unknown publisher");
            table.put((int) publisher, fields[at + SESSION], fields[at + NEXT_SEQUENCE], fields[at + LAST_HEIGHT]);
        }
        return table;
    }

    @Override
    public void write(ByteWriter out) {
        VarLongs.writeAll(out, fields, rows * FIELDS);
    }
}
