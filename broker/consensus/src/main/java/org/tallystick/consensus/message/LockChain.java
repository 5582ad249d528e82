package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.requireAtMost;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.QuorumProof;

/** Mostly answers a {@link LockQuery}: a lock's proof, and those of the batches up to it that the sender has not certified. */
public record LockChain(QuorumProof proof, List<Batch> batches) implements PeerMessage {
    static final int TYPE = 7;

    public LockChain {
        requireAtMost(Limits.MAX_RANGE_BATCHES, batches);
    }

    public long batchBytes() {
        return batches.stream().mapToLong(Batch::sizeBytes).sum();
    }

    static LockChain readBody(ByteReader in) {
        return new LockChain(QuorumProof.read(in), in.list(Limits.MAX_RANGE_BATCHES, Batch::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(proof).list(batches);
    }
}
