package org.tallystick.storage.state;

import org.jspecify.annotations.Nullable;
import org.tallystick.storage.journal.BatchNote;

/** A batch that is in the journal and not yet certified. */
final class HeldBatch {
    /** The record may have been written over. Until the batch is archived, the state file has it instead. */
    static final long NOWHERE = -1;

    final BatchNote note;

    /** Of its record in the journal, or {@link #NOWHERE}. */
    long position;

    /** The partition's next held batch, which is no higher. */
    @Nullable
    HeldBatch lower;

    HeldBatch(BatchNote note, long position, @Nullable HeldBatch lower) {
        this.note = note;
        this.position = position;
        this.lower = lower;
    }

    long height() {
        return note.height();
    }

    boolean isChildOf(HeldBatch other) {
        return height() == other.height() + 1 && note.header().parent().equals(other.note.hash());
    }
}
