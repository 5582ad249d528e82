package org.tallystick.storage.index;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.storage.journal.Extent;

/** A partition's state as a checkpoint holds it. Held batches stay in the journal; the lock's proof is copied. */
record PartitionImage(
        int partition,
        long view,
        long askedView,
        @Nullable ChainHead certified,
        @Nullable Leaf prepared,
        @Nullable Leaf committed,
        @Nullable LockProof lock,
        List<Extent> held)
        implements Encodable {

    static PartitionImage read(ByteReader in) {
        return new PartitionImage(
                in.u32(),
                in.i64(),
                in.i64(),
                in.optional(ChainHead::read),
                in.optional(Leaf::read),
                in.optional(Leaf::read),
                in.optional(_ -> LockProof.of(QuorumProof.read(in))),
                in.list(Integer.MAX_VALUE, Extent::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(partition)
                .i64(view)
                .i64(askedView)
                .optional(certified)
                .optional(prepared)
                .optional(committed);
        out.optional(lock == null ? null : lock.cut()).list(held);
    }
}
