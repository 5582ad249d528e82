package org.tallystick.cold;

import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** What cold history has done since the start, and what has gone wrong. Thread-safe. */
public final class ColdCounters {
    public final LongAdder uploadedBytes = new LongAdder();
    public final LongAdder fetchedBytes = new LongAdder();

    /** Of the segments that were read back, and whose batches may leave the disk. */
    public final LongAdder releasedBytes = new LongAdder();

    public final LongAdder expiredSegments = new LongAdder();

    /** Requests that the store did not carry out. */
    public final LongAdder failures = new LongAdder();

    /** Objects that were found missing or altered. */
    public final LongAdder faults = new LongAdder();

    public final LongAdder auditRounds = new LongAdder();
    public final LongAdder scrubRounds = new LongAdder();

    volatile boolean hasLastRequestFailed;
    volatile boolean hasLastUploadFailed;

    private final Consumer<String> warnings;

    ColdCounters(Consumer<String> warnings) {
        this.warnings = warnings;
    }

    /** A store that is full, or whose keys may only read, still answers most requests. */
    public boolean isFailing() {
        return hasLastRequestFailed || hasLastUploadFailed;
    }

    void onFailure(IOException failure) {
        hasLastRequestFailed = true;
        failures.increment();
        warnings.accept(
                "Cold history is out of order: " + failure.getMessage() + ". Nothing is lost. History stays on the disk"
                        + " until that is full, and then this node refuses publishes. Run `tally doctor`.");
    }

    void onFault(int partition, String what) {
        faults.increment();
        warnings.accept("Cold history is damaged in partition " + partition + ": " + what
                + ". This node writes it anew, from its"
                + " disk or from other members. Check the object store, and that no rule or person deletes from it.");
    }
}
