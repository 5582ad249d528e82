package org.tallystick.storage.state;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;

/** One of a partition's held batches, which form a list from the newest to the oldest. Mostly there is one. */
final class HeldBatch {
    /** The record may have been written over. Until the batch is archived, the state file has it instead. */
    static final long NOWHERE = -1;

    final Batch batch;
    /** Of its record in the journal. */
    long position;

    @Nullable
    HeldBatch older;

    HeldBatch(Batch batch, long position, @Nullable HeldBatch older) {
        this.batch = batch;
        this.position = position;
        this.older = older;
    }

    /** The first with this height and hash, from {@code from} on. */
    static @Nullable HeldBatch find(@Nullable HeldBatch from, long height, Digest hash) {
        HeldBatch link = from;
        while (link != null
                && !(link.batch.height() == height && link.batch.hash().equals(hash))) {
            link = link.older;
        }
        return link;
    }
}
