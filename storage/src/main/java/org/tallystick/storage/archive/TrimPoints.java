package org.tallystick.storage.archive;

/** What the certified checkpoints allow to be dropped. Thread-safe. */
public interface TrimPoints {
    long startHeight(int partition);

    /** The time of the newest checkpoint. The store has no other clock. */
    long newestMillis();
}
