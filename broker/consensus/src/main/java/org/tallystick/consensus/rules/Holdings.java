package org.tallystick.consensus.rules;

import java.util.List;
import java.util.function.ObjIntConsumer;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.RetainedBytes;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;

/** How many bytes the replica holds for each member. It only counts them. The limits are among the heuristics. */
public final class Holdings {
    /** What a batch costs in memory beyond its own size. */
    public static final int OVERHEAD_BYTES = 1024;

    /** For a batch that a quorum has committed. */
    public static final int NOBODY = -1;

    private final long[] uncertifiedBytes;
    private final long[] retainedBytes;
    private final ObjIntConsumer<Batch> onAbandoned;

    public Holdings(int members, ObjIntConsumer<Batch> onAbandoned) {
        this.onAbandoned = onAbandoned;
        uncertifiedBytes = new long[members];
        retainedBytes = new long[members];
    }

    /** Of the batches that are held on this member's word. */
    public long uncertifiedBytes(int member) {
        return uncertifiedBytes[member];
    }

    /** Of what this member's apps have in the certified logs, above the trim points. */
    public long retainedBytes(int member) {
        return retainedBytes[member];
    }

    public void charge(int member, Batch batch) {
        if (member != NOBODY) {
            uncertifiedBytes[member] += batch.sizeBytes() + OVERHEAD_BYTES;
        }
    }

    public void release(int member, Batch batch) {
        if (member != NOBODY) {
            uncertifiedBytes[member] -= batch.sizeBytes() + OVERHEAD_BYTES;
        }
    }

    public void abandon(int member, Batch batch) {
        if (member != NOBODY) {
            release(member, batch);
            onAbandoned.accept(batch, member);
        }
    }

    public void charge(LogSummary partition) {
        partition.addRetainedTo(retainedBytes, 1);
    }

    public void release(LogSummary partition) {
        partition.addRetainedTo(retainedBytes, -1);
    }

    /** Adds a certified batch to its partition's summary, and follows what that does to the sums. */
    public void add(LogSummary partition, Batch batch) {
        if (batch.checkpoint() != null) {
            release(partition);
            partition.add(batch);
            charge(partition);
            return;
        }
        long tableBytes = partition.tableBytesPerSlice(batch);
        partition.add(batch);
        List<Slice> slices = batch.slices();
        for (int i = 0; i < slices.size(); i++) {
            retainedBytes[slices.get(i).header().publisher().app().member()] +=
                    RetainedBytes.costOf(slices.get(i)) + tableBytes;
        }
    }
}
