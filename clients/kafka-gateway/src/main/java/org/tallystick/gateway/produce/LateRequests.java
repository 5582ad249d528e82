package org.tallystick.gateway.produce;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.gateway.claim.Marks;

/**
 * P4: finds the requests that may have been held up on a connection which their producer has since left. The retry of such a request
 * may be logged in other partitions already, and its mark be gone.
 *
 * <p>An app has one. It need not outlive the gateway, as no connection does. The claim's thread does all but {@link #connect}.
 */
final class LateRequests {
    /** P8: a client that never asks for the partitions on this connection shows by its retries that it still uses it. */
    private static final long SUSPECT_MILLIS = 1000;

    /** A request that was taken, and its place among all those of the app. */
    private record Taken(long serial, @Nullable Long stampMillis) {}

    /** How things stood when a connection fell under suspicion. */
    private record Suspicion(long serial, long sinceMillis, long listings) {}

    final class Connection {
        /** The client is known to have used this connection after the request with this serial number. */
        private long usedAfter = serial;

        /** Until it is true, the opening of the connection may have been held up too. */
        private boolean isInUse;

        private @Nullable Suspicion suspicion;

        /**
         * kafkajs can have two connections, and go back to the older. It then asks for the partitions there after a refusal, which
         * ends the suspicion.
         *
         * @param stampMillis when the client sent the request, if its records tell
         * @param listings how often the client has asked for partitions on this connection
         */
        boolean mayBeLate(long producerId, @Nullable Long stampMillis, long arrivedAtMillis, long listings) {
            if (suspicion != null
                    && (listings > suspicion.listings || arrivedAtMillis - suspicion.sinceMillis > SUSPECT_MILLIS)) {
                onUsedAfter(suspicion.serial);
                suspicion = null;
            }
            Taken latest = latestByProducer.get(producerId);
            if (suspicion == null && latest != null && hasOvertaken(latest, stampMillis)) {
                suspicion = new Suspicion(serial, arrivedAtMillis, listings);
            }
            return suspicion != null;
        }

        private boolean hasOvertaken(Taken latest, @Nullable Long stampMillis) {
            return latest.serial > usedAfter
                    || (!isInUse
                            && stampMillis != null
                            && latest.stampMillis != null
                            && stampMillis < latest.stampMillis);
        }

        void onTaken(long producerId, @Nullable Long stampMillis) {
            long next = serial + 1;
            serial = next;
            latestByProducer.putLast(producerId, new Taken(next, stampMillis));
            if (latestByProducer.size() > Marks.MAX_MARKS) {
                latestByProducer.pollFirstEntry();
            }
            // A connection that is under suspicion must not take its own request for another's once that ends.
            if (suspicion == null) {
                onUsedAfter(next);
            } else {
                suspicion = new Suspicion(next, suspicion.sinceMillis, suspicion.listings);
            }
        }

        private void onUsedAfter(long taken) {
            usedAfter = taken;
            isInUse = true;
        }
    }

    private final SequencedMap<Long, Taken> latestByProducer = new LinkedHashMap<>();
    private volatile long serial;

    Connection connect() {
        return new Connection();
    }
}
