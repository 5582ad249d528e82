package org.tallystick.gateway.kafkajs;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.tallystick.gateway.claim.Marks;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Records;

/**
 * P4: the kafkajs producers whose records some gateway has lately taken, each in one of the {@link Marks}. A gateway that does not remember all
 * those records takes none on a new connection before the client has asked for the partitions there. See {@link LateRequests}.
 *
 * <p>P8: a producer is marked only once it has shown that it asks where it sends. Another library that looks like kafkajs might never do so.
 */
final class AskingProducers {
    private final MovedRetries.Store store;
    private final long renewalMillis;

    /** @param idle a mark is kept for this long */
    AskingProducers(MovedRetries.Store store, Duration idle) {
        this.store = store;
        this.renewalMillis = idle.toMillis() / 3;
    }

    boolean has(long producerId) {
        return store.mark(markOf(producerId)) != null;
    }

    /** Completes once its request may be sent. */
    CompletableFuture<Void> onTaken(long producerId, boolean hasAskedThere, long nowMillis) {
        long key = markOf(producerId);
        byte[] mark = store.mark(key);
        boolean isDue = mark == null ? hasAskedThere : Math.abs(nowMillis - new ByteReader(mark).i64()) > renewalMillis;
        return isDue
                ? store.setMarkIfPossible(key, new ByteWriter().i64(nowMillis).toArray())
                : CompletableFuture.completedFuture(null);
    }

    private static long markOf(long producerId) {
        return Records.hashOf(new ByteWriter().string("asks").i64(producerId).toArray())
                .a();
    }
}
