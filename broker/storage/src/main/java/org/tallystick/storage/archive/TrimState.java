package org.tallystick.storage.archive;

/** What the certified checkpoints allow to be dropped. Thread-safe. */
public interface TrimState {
    long startHeight(int partition);

    /** Grows whenever any trim point moves. */
    long trimmedBytes();

    /** The time of the newest checkpoint. The store has no other clock. */
    long newestMillis();
}
