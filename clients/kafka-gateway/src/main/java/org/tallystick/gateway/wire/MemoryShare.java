package org.tallystick.gateway.wire;

import java.util.concurrent.atomic.AtomicLong;

/** The memory that one user holds, over all its connections. See {@link UserShares}. Thread-safe. */
public final class MemoryShare {
    private final String user;
    private final AtomicLong freeBytes;
    private final AtomicLong heldBytes = new AtomicLong();
    private final UnpackingAllowance unpacking = new UnpackingAllowance(System::nanoTime);
    private final BatchMemory batches = new BatchMemory(this);

    MemoryShare(String user, AtomicLong freeBytes) {
        this.user = user;
        this.freeBytes = freeBytes;
    }

    public String user() {
        return user;
    }

    /** Returns false, and takes nothing, if the user would then hold more than is free. */
    public boolean take(long bytes) {
        return take(bytes, 1);
    }

    /** For batches on their way to the exchange. It stops short of the limit, so the user can still read when there is no quorum. */
    boolean takeForBatch(long bytes) {
        return take(bytes, 2);
    }

    /** P8: the requests that wait may hold all of the user's share, and give it back only if one batch at a time gets through. */
    boolean takeForOnlyBatch(long bytes) {
        boolean fits = bytes * 3 <= freeBytes.get();
        takeAnyway(fits ? bytes : 0);
        return fits;
    }

    /** For reading ahead. It stops shorter still, so consumers that are behind leave room for the user's producers. */
    public boolean takeSpare(long bytes) {
        return take(bytes, 3);
    }

    private boolean take(long bytes, int timesFree) {
        if (heldBytes.addAndGet(bytes) * timesFree <= freeBytes.addAndGet(-bytes)) {
            return true;
        }
        give(bytes);
        return false;
    }

    /** For what is kept of a request that has been let in. */
    public void takeAnyway(long bytes) {
        give(-bytes);
    }

    public void give(long bytes) {
        heldBytes.addAndGet(-bytes);
        freeBytes.addAndGet(bytes);
    }

    public BatchMemory batches() {
        return batches;
    }

    public UnpackingAllowance unpacking() {
        return unpacking;
    }

    public boolean hasSpare() {
        return heldBytes.get() * 3 <= freeBytes.get();
    }

    /** Says why something was not taken. */
    public String describeLack() {
        return user + " holds its whole share of the gateway's memory, " + (heldBytes.get() >> 20)
                + " MiB. If the exchange is well and this is honest traffic, give the gateway a larger heap.";
    }
}
