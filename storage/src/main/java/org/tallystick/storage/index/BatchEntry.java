package org.tallystick.storage.index;

import org.jspecify.annotations.Nullable;
import org.tallystick.storage.journal.Extent;
import org.tallystick.storage.journal.RecordCodec;

/**
 * Where a certified batch lies.
 *
 * @param certificate the record that certifies it, or null if only a descendant's does
 */
record BatchEntry(long height, Extent batch, @Nullable Extent certificate) {
    int batchBytes() {
        return batch.length() - RecordCodec.HELD_OVERHEAD_BYTES;
    }
}
