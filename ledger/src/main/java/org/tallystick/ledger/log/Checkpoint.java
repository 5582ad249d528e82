package org.tallystick.ledger.log;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;

/**
 * What a batch holds in place of slices. It takes a height but no offset.
 *
 * @param here the log up to the batch before this one
 * @param start the trim point: batches up to its height may be dropped. It is genesis, or some checkpoint's {@code here}
 * @param retention the topic's, at the batch's governance height. A replica can thus take the batch before it has that height.
 */
public record Checkpoint(Snapshot here, Snapshot start, Retention retention, RowRemoval removal) implements Encodable {
    /** One that removes no row. */
    public Checkpoint(Snapshot here, Snapshot start, Retention retention) {
        this(here, start, retention, RowRemoval.NONE);
    }

    /** Stands in the batch's header where the root of its slices would. */
    public Digest hash() {
        return Sha256.hash(Sha256.Domain.CHECKPOINT, this);
    }

    public static Checkpoint read(ByteReader in) {
        return new Checkpoint(Snapshot.read(in), Snapshot.read(in), Retention.read(in), RowRemoval.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(here).put(start).put(retention).put(removal);
    }
}
