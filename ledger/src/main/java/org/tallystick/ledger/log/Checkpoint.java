package org.tallystick.ledger.log;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;

/**
 * What a batch holds in place of slices. It takes a height but no offset.
 *
 * @param here the log up to the batch before this one
 * @param start the trim point: batches up to its height may be dropped. It is genesis, or some checkpoint's {@code here}
 * @param retention the topic's, at the batch's governance height. A replica can thus take the batch before it has that height.
 * @param placementsRoot of the tree of all {@code placements} at the batch's governance height. Only the governance log's checkpoints state any
 */
public record Checkpoint(
        Snapshot here, Snapshot start, Retention retention, int placements, Digest placementsRoot, RowRemoval removal)
        implements Encodable {
    /** One that states no placements. */
    public Checkpoint(Snapshot here, Snapshot start, Retention retention, RowRemoval removal) {
        this(here, start, retention, 0, Accumulator.EMPTY_ROOT, removal);
    }

    /** One that also removes no row. */
    public Checkpoint(Snapshot here, Snapshot start, Retention retention) {
        this(here, start, retention, RowRemoval.NONE);
    }

    /** The same, stating a tree of placements. */
    public Checkpoint stating(int count, Digest root) {
        return new Checkpoint(here, start, retention, count, root, removal);
    }

    /** Stands in the batch's header where the root of its slices would. */
    public Digest hash() {
        return Sha256.hash(Sha256.Domain.CHECKPOINT, this);
    }

    public static Checkpoint read(ByteReader in) {
        return new Checkpoint(
                Snapshot.read(in),
                Snapshot.read(in),
                Retention.read(in),
                in.u32(),
                Digest.read(in),
                RowRemoval.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(here)
                .put(start)
                .put(retention)
                .u32(placements)
                .put(placementsRoot)
                .put(removal);
    }
}
