package org.tallystick.gateway.produce;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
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

    /** A request that arrives this long after a refusal went out has crossed it only on a very slow line. */
    private static final long CROSSING_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** Three waits for a turn outlast the client's pause. So however slow the line is, a batch that it holds comes before a later one's fourth try. */
    private static final int TRIES_THAT_SETTLE = 4;

    /** @param answeredAtNanos completes when the answer to its request goes out, behind those to all earlier ones */
    record Try(int checksum, long arrivedAtNanos, CompletableFuture<Long> answeredAtNanos) {}

    private static final class Place {
        final long firstAtNanos;
        int tries = 1;

        /** Those of its tries that came while batches could be sent. */
        int waits;

        Try last;
        long seenAtNanos;

        /** It is done while the batch is with its client. */
        CompletableFuture<Void> turn = CompletableFuture.completedFuture(null);

        Place(Try first) {
            this.firstAtNanos = first.arrivedAtNanos;
            this.last = first;
        }

        /** How long it had been with its client when that batch first came. It is not positive if it has come back since. */
        long nanosAwayBefore(Place later) {
            return isVacant() ? later.firstAtNanos - last.answeredAtNanos.getNow(later.firstAtNanos) : 0;
        }

        boolean isVacant() {
            return turn.isDone();
        }
    }

    private final Deque<Place> places = new ArrayDeque<>();

    /** Since when batches could have been sent, but for the first place's. */
    private @Nullable Long stuckSinceNanos;

    /** The client is known to try a batch this often. */
    private int mostTries = 1;

    boolean isEmpty() {
        return places.isEmpty();
    }

    /** The batch cannot be sent now, and its client is about to be told so. */
    void onRefused(Try next, long nowNanos) {
        earlierPlaceOf(next).orElseGet(() -> newPlaceFor(next)).seenAtNanos = nowNanos;
        stuckSinceNanos = null;
    }

    /**
     * Completes the turn once no earlier batch is missing. The caller may fail it before that, and the batch then keeps its place. It
     * must do so soon, as the client may have no request to spare for the missing one.
     */
    void await(Try next, long nowNanos, CompletableFuture<Void> turn) {
        Place place = earlierPlaceOf(next).orElseGet(() -> newPlaceFor(next));
        place.seenAtNanos = nowNanos;
        place.turn = turn;
        place.waits++;
        forgetThoseGivenUpBefore(place);
        forgetExpired(nowNanos);
        while (!places.isEmpty() && !places.element().isVacant()) {
            stuckSinceNanos = null;
            places.remove().turn.complete(null);
        }
    }

    /**
     * The client sends no new batch while it holds a refused one that it means to send again. But the new one may have crossed the refusal, so
     * it waits for as many tries as settle that. P8: it does not wait beyond the last that its client is known to make.
     */
    private void forgetThoseGivenUpBefore(Place later) {
        // P8: it has no more than that under way, so it has given some up, and the new one may be about to expire too.
        boolean isGivingUp = later.tries == 1 && places.size() > RecentBatches.IN_FLIGHT;
        int enoughTries = isGivingUp ? 1 : Math.min(mostTries, TRIES_THAT_SETTLE);
        long limitNanos = later.waits >= enoughTries ? CROSSING_NANOS : PATIENCE_NANOS;
        if (places.removeIf(earlier -> earlier.nanosAwayBefore(later) > limitNanos) && later.waits >= enoughTries) {
            places.removeIf(earlier -> earlier.isVacant()
                    && earlier.tries >= enoughTries
                    && earlier.last.arrivedAtNanos - later.firstAtNanos <= 0);
        }
    }

    /** An equal batch that arrived before a refusal is not its retry. */
    private Optional<Place> earlierPlaceOf(Try next) {
        for (Place place : places) {
            if (place.last.checksum == next.checksum
                    && place.isVacant()
                    && next.arrivedAtNanos - place.seenAtNanos > 0) {
                place.last = next;
                place.tries++;
                mostTries = Math.max(mostTries, place.tries);
                return Optional.of(place);
            }
        }
        return Optional.empty();
    }

    private Place newPlaceFor(Try first) {
        if (places.size() >= MAX_PLACES && places.element().isVacant()) {
            places.remove();
        }
        places.add(new Place(first));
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
