package org.tallystick.gateway.wire;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * The part of a user's {@link MemoryShare} that holds batches on their way to the exchange. It comes back as they are logged, so
 * whoever finds too little waits for that, in turn. Thread-safe.
 */
public final class BatchMemory {
    private record Waiter(long bytes, CompletableFuture<Boolean> taken) {}

    private final MemoryShare share;
    private final SequencedSet<Waiter> batches = new LinkedHashSet<>();

    /** These come second, or requests would fill the memory that those before them need to be unpacked. */
    private final SequencedSet<Waiter> requests = new LinkedHashSet<>();

    private long heldBytes;

    BatchMemory(MemoryShare share) {
        this.share = share;
    }

    /**
     * Completes with false if the user lacks the memory though no batch holds any. To stop waiting, complete it with false. It may
     * complete on any thread.
     */
    public CompletableFuture<Boolean> take(long bytes) {
        return await(batches, bytes);
    }

    /** Like {@link #take}, for the rest of a request that is yet to be read. */
    CompletableFuture<Boolean> reserve(long bytes) {
        return await(requests, bytes);
    }

    /** For a caller whose earlier batches are held back until it has this one, and so would wait for itself. */
    public synchronized boolean takeOutOfTurn(long bytes) {
        boolean isTaken = share.take(bytes);
        heldBytes += isTaken ? bytes : 0;
        return isTaken;
    }

    public synchronized void give(long bytes) {
        heldBytes -= bytes;
        share.give(bytes);
        serve();
    }

    private synchronized CompletableFuture<Boolean> await(SequencedSet<Waiter> queue, long bytes) {
        var waiter = new Waiter(bytes, new CompletableFuture<>());
        queue.add(waiter);
        serve();
        waiter.taken.thenRun(() -> forget(queue, waiter));
        return waiter.taken;
    }

    private synchronized void forget(SequencedSet<Waiter> queue, Waiter waiter) {
        queue.remove(waiter);
    }

    private void serve() {
        while (!batches.isEmpty() || !requests.isEmpty()) {
            SequencedSet<Waiter> queue = batches.isEmpty() ? requests : batches;
            long bytes = queue.getFirst().bytes;
            boolean isTaken = heldBytes == 0 ? share.takeForOnlyBatch(bytes) : share.takeForBatch(bytes);
            if (!isTaken && heldBytes > 0) {
                return;
            }
            heldBytes += isTaken ? bytes : 0;
            if (!queue.removeFirst().taken.complete(isTaken) && isTaken) {
                heldBytes -= bytes;
                share.give(bytes);
            }
        }
    }
}
