package org.tallystick.gateway.produce;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * P2: the order in which one connection's refused batches for one partition first came.
 *
 * <p>Without idempotence, Kafka's Java client sends refused batches again in reverse. But its first tries are in order, and it never
 * changes a batch that it has sent. So a batch is known by a checksum of its records, and gets its turn after those that came before it.
 *
 * <p>The producers' thread does all.
 */
final class RetryOrder {
    /** A client has five under way by default. Any before those have expired. */
    private static final int MAX_PLACES = 64;

    /** P8: the client does not say when a batch expires. By default it tries again within a second. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final class Place {
        final int checksum;
        long seenAtNanos;

        /** It is done while the batch is with its client. */
        CompletableFuture<Void> turn = CompletableFuture.completedFuture(null);

        Place(int checksum) {
            this.checksum = checksum;
        }

        boolean isVacant() {
            return turn.isDone();
        }
    }

    private final Deque<Place> places = new ArrayDeque<>();

    /** Since when batches could have been sent, but for the first place's. */
    private @Nullable Long stuckSinceNanos;

    boolean isEmpty() {
        return places.isEmpty();
    }

    /** The batch cannot be sent now, and its client is about to be told so. */
    void onRefused(int checksum, long arrivedAtNanos, long nowNanos) {
        placeOf(checksum, arrivedAtNanos).seenAtNanos = nowNanos;
        stuckSinceNanos = null;
    }

    /**
     * Completes the turn once no earlier batch is missing. The caller may fail it before that, and the batch then keeps its place. It
     * must do so soon, as the client may have no request to spare for the missing one.
     */
    void await(int checksum, long arrivedAtNanos, long nowNanos, CompletableFuture<Void> turn) {
        Place place = placeOf(checksum, arrivedAtNanos);
        place.seenAtNanos = nowNanos;
        place.turn = turn;
        forgetExpired(nowNanos);
        while (!places.isEmpty() && !places.element().isVacant()) {
            stuckSinceNanos = null;
            places.remove().turn.complete(null);
        }
    }

    /** An equal batch that arrived before a refusal is not its retry. */
    private Place placeOf(int checksum, long arrivedAtNanos) {
        for (Place place : places) {
            if (place.checksum == checksum && place.isVacant() && arrivedAtNanos - place.seenAtNanos > 0) {
                return place;
            }
        }
        if (places.size() >= MAX_PLACES && places.element().isVacant()) {
            places.remove();
        }
        places.add(new Place(checksum));
        return places.getLast();
    }

    /** After a long outage each batch may expire just after it was seen, so in the end that counts for nothing. */
    private void forgetExpired(long nowNanos) {
        long sinceNanos = stuckSinceNanos == null ? nowNanos : stuckSinceNanos;
        stuckSinceNanos = sinceNanos;
        long stuckNanos = nowNanos - sinceNanos;
        places.removeIf(place ->
                place.isVacant() && stuckNanos > (place.seenAtNanos - sinceNanos < 0 ? 1 : 2) * PATIENCE_NANOS);
    }
}
