package org.tallystick.storage.state;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Batch;
import org.tallystick.storage.journal.Extent;

/** @param extent null once its record may have been written over; until it is archived, the state file has it instead */
record HeldBatch(Batch batch, @Nullable Extent extent) {}
