package org.tallystick.storage.state;

import org.tallystick.ledger.log.Batch;

/**
 * A batch that is in the journal and not yet certified.
 *
 * @param position of its record in the journal, or {@link #NOWHERE}
 */
record HeldBatch(Batch batch, long position) {
    /** The record may have been written over. Until the batch is archived, the state file has it instead. */
    static final long NOWHERE = -1;

    long height() {
        return batch.height();
    }
}
