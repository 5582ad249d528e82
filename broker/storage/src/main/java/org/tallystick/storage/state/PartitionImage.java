package org.tallystick.storage.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;

/** A partition as a state file holds it. It needs nothing from the journal, so held batches are there in full. */
record PartitionImage(
        long view,
        long askedView,
        @Nullable Leaf prepared,
        @Nullable Leaf committed,
        @Nullable LockProof lock,
        List<Batch> held,
        LogState.Image log)
        implements Encodable {
    static PartitionImage empty(ChainHead genesis) {
        return new PartitionImage(0, 0, null, null, null, List.of(), LogState.Image.empty(genesis));
    }

    int partition() {
        return log.bounds().head().partition();
    }

    static PartitionImage read(ByteReader in) {
        return new PartitionImage(
                in.i64(),
                in.i64(),
                in.optional(Leaf::read),
                in.optional(Leaf::read),
                in.optional(_ -> new LockProof(QuorumProof.read(in))),
                in.list(Integer.MAX_VALUE, Batch::read),
                LogState.Image.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(view).i64(askedView).optional(prepared).optional(committed);
        out.optional(lock).list(held).put(log);
    }
}
