package org.tallystick.storage.state;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.LogStart;

/**
 * The part of a partition's log that can be read.
 *
 * @param start the trim point
 * @param skippedTo the height of the last jump, to a peer's trim point or to a resume point, or 0
 * @param checkpointHeight of the latest checkpoint among its batches, or 0
 * @param peersCheckpoint proves the trim point in its place after a jump, until the log has caught up with it, or has outlived it
 */
public record LogBounds(
        ChainHead start,
        ChainHead head,
        long skippedTo,
        long checkpointHeight,
        @Nullable CertifiedCheckpoint peersCheckpoint)
        implements Encodable {
    static LogBounds empty(ChainHead genesis) {
        return new LogBounds(genesis, genesis, 0, 0, null);
    }

    static LogBounds at(LogStart jump) {
        ChainHead start = jump.snapshot().head();
        return new LogBounds(start, start, start.height(), 0, jump.trim());
    }

    public boolean holds(long height) {
        return height > start.height() && height <= head.height();
    }

    LogBounds after(Batch batch) {
        Checkpoint checkpoint = batch.checkpoint();
        // Times never fall along a chain. So a lower checkpoint with a later time shows that a recovery has lost the
        // peer's.
        boolean isOlderThanKnown = peersCheckpoint != null
                && batch.height() < peersCheckpoint.batch().header().height()
                && batch.header().timeMillis()
                        <= peersCheckpoint.batch().header().timeMillis();
        return checkpoint == null || isOlderThanKnown || checkpoint.start().height() < start.height()
                ? new LogBounds(
                        start,
                        batch.head(),
                        skippedTo,
                        checkpoint == null ? checkpointHeight : batch.height(),
                        peersCheckpoint)
                : new LogBounds(checkpoint.start().head(), batch.head(), skippedTo, batch.height(), null);
    }

    static LogBounds read(ByteReader in) {
        return new LogBounds(
                ChainHead.read(in), ChainHead.read(in), in.u64(), in.u64(), in.optional(CertifiedCheckpoint::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(start).put(head).i64(skippedTo).i64(checkpointHeight).optional(peersCheckpoint);
    }
}
