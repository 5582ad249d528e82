package org.tallystick.storage.archive;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.codec.VarLongs;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.SequenceTable;

/**
 * What a partition's log added up to just before a block. Every search is a binary search over these, and the state at
 * any height is one block's batches away, so there is no index entry for a single batch, publisher or subtree.
 *
 * @param skippedTo the height of the partition's last jump to a trim point or a resume point
 * @param lastCheckpointMillis the time of the last checkpoint, or 0 if there has been none since that jump
 * @param rows the sequence table in its byte form, since most readers of a block do not need it
 */
@SuppressWarnings("ArrayRecordComponent")
public record BlockStart(ChainHead parent, long skippedTo, Accumulator history, long lastCheckpointMillis, byte[] rows)
        implements Encodable {
    public BlockStart {
        MalformedException.require(history.size() == parent.height(), "a block's start contradicts itself");
    }

    public BlockStart(
            ChainHead parent, long skippedTo, Accumulator history, long lastCheckpointMillis, SequenceTable sequences) {
        this(parent, skippedTo, history, lastCheckpointMillis, sequences.encode());
    }

    public SequenceTable sequences() {
        return new SequenceTable(ByteReader.decode(rows, SequenceTable::readEntries));
    }

    /** The same state, in a log whose last jump was to that height. */
    public BlockStart afterJumpTo(long height) {
        return new BlockStart(parent, height, history, lastCheckpointMillis, rows);
    }

    /** The state after these batches, which must follow the parent. */
    public BlockStart after(List<Batch> batches) {
        Accumulator tree = history.copy();
        SequenceTable table = sequences();
        long checkpointMillis = lastCheckpointMillis;
        for (Batch batch : batches) {
            tree.append(batch.hash(), _ -> {});
            table.add(batch);
            checkpointMillis = batch.checkpoint() == null
                    ? checkpointMillis
                    : batch.header().timeMillis();
        }
        return new BlockStart(
                batches.isEmpty() ? parent : batches.getLast().head(), skippedTo, tree, checkpointMillis, table);
    }

    public static BlockStart read(ByteReader in) {
        return new BlockStart(
                ChainHead.read(in),
                VarLongs.read(in),
                Accumulator.read(in),
                VarLongs.read(in),
                in.bytes(Limits.MAX_FRAME_BYTES));
    }

    @Override
    public void write(ByteWriter out) {
        VarLongs.write(out.put(parent), skippedTo);
        VarLongs.write(out.put(history), lastCheckpointMillis);
        out.bytes(rows);
    }
}
