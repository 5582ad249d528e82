package org.tallystick.storage.archive;

import java.util.List;
import java.util.Optional;
import org.tallystick.ledger.log.PublisherId;

/** What the certified checkpoints allow to be dropped. Thread-safe. */
public interface TrimPoints {
    long startHeight(int partition);

    /** A partition's publishers in the order of their rows. Empty unless its last jump is this one, which fixes the order. */
    Optional<List<PublisherId>> publishersSince(int partition, long skippedTo);

    /** Grows whenever any trim point moves. */
    long trimmedBytes();

    /** The time of the newest checkpoint. The store has no other clock. */
    long newestMillis();
}
