package org.tallystick.storage.archive;

/** What the certified checkpoints allow to be dropped. Thread-safe. */
public interface TrimState {
    long startHeight(int partition);

    /** Grows whenever more may be dropped. */
    long trimmedBytes();

    /** The time of the newest checkpoint. The store has no other clock. */
    long newestMillis();

    /** False once the batches at these heights are all trimmed, or safe in cold history. */
    default boolean isNeeded(int partition, long firstHeight, long lastHeight) {
        return lastHeight > startHeight(partition);
    }

    /** For so long after a file's newest batch, more of its blocks are likely to become safe in cold history. */
    default long coolingMillis() {
        return 0;
    }
}
