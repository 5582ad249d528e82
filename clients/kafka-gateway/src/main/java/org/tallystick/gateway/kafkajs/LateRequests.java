package org.tallystick.gateway.kafkajs;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.gateway.claim.Marks;
import org.tallystick.gateway.habits.UnnamedLibrary;

/**
 * P4: finds the requests that may have been held up on a connection which their producer has since left. The retry of such a request
 * may be logged in other partitions already, and its mark be gone.
 *
 * <p>An app has one, which remembers its last requests. Of a producer that had sent before those, or to another gateway, any records may have
 * been taken. The claim's thread does all but {@link #connect}.
 */
public final class LateRequests {
    /** P8: a client that never asks for the partitions on this connection shows by its retries that it still uses it. */
    private static final long SUSPECT_MILLIS = 1000;

    private static final int MAX_REFUSED_LAYOUTS = 64;

    /**
     * @param records a hash of the producer and its records without a key, whatever their partitions and timestamps
     * @param layout a hash of which of them go to which partition
     * @param stampMillis when the client sent the request, if its records tell
     * @param isOfAMarkedProducer whether {@link AskingProducers} has its producer from an earlier request
     */
    record Arrival(
            long producerId,
            long records,
            long layout,
            @Nullable Long stampMillis,
            long atMillis,
            boolean isOfAMarkedProducer) {}

    /**
     * A request that was taken, and its place among all those of the app.
     *
     * @param firstSerial that of its producer's first, or 0 if that is not known
     */
    private record Taken(long serial, @Nullable Long stampMillis, long firstSerial) {}

    /** How things stood when a connection fell under suspicion. */
    private record Suspicion(long serial, long sinceMillis, long listings) {}

    final class Connection {
        /** The client is known to have used this connection after the request with this serial number. */
        private long usedAfter = serial;

        /** Until it is true, the opening of the connection may have been held up too. */
        private boolean isInUse;

        private @Nullable Suspicion suspicion;
        private final Set<Long> refusedLayouts = new HashSet<>();

        /**
         * kafkajs can have two connections, and go back to the older. It then asks for the partitions there after a refusal, which
         * ends the suspicion.
         *
         * @param listings how often the client has asked for partitions on this connection
         */
        boolean mayBeLate(Arrival next, long listings, UnnamedLibrary library) {
            Taken latest = latestByProducer.get(next.producerId);
            boolean remembersAll = latest != null && latest.firstSerial > Math.max(0, serial - Marks.MAX_MARKS);
            boolean mayHaveBeenTaken =
                    takenRecords.contains(next.records) || (next.isOfAMarkedProducer && !remembersAll);
            // P4: a further late try would have other partitions. A client that has heard the refusal and does not ask
            // sends the same. kafkajs always asks.
            boolean mayBeAFurtherTry = mayHaveBeenTaken
                    && (library == UnnamedLibrary.KAFKAJS
                            || (!refusedLayouts.contains(next.layout) && refusedLayouts.size() < MAX_REFUSED_LAYOUTS));
            if (suspicion != null
                    && (listings > suspicion.listings
                            || (next.atMillis - suspicion.sinceMillis > SUSPECT_MILLIS && !mayBeAFurtherTry))) {
                onUsedAfter(suspicion.serial);
                suspicion = null;
                refusedLayouts.clear();
            }
            boolean mayHaveOpenedLate = !isInUse && listings == 0 && mayHaveBeenTaken;
            if (suspicion == null
                    && (mayHaveOpenedLate || (latest != null && hasOvertaken(latest, next.stampMillis)))) {
                suspicion = new Suspicion(serial, next.atMillis, listings);
            }
            if (suspicion != null && mayBeAFurtherTry && refusedLayouts.size() < MAX_REFUSED_LAYOUTS) {
                refusedLayouts.add(next.layout);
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

        void onTaken(Arrival taken) {
            takenRecords.addLast(taken.records);
            if (takenRecords.size() > Marks.MAX_MARKS) {
                takenRecords.removeFirst();
            }
            long next = serial + 1;
            serial = next;
            Taken before = latestByProducer.get(taken.producerId);
            long firstSerial = before != null ? before.firstSerial : taken.isOfAMarkedProducer ? 0 : next;
            latestByProducer.putLast(taken.producerId, new Taken(next, taken.stampMillis, firstSerial));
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

        void onNotLogged(long records) {
            takenRecords.remove(records);
        }

        private void onUsedAfter(long taken) {
            usedAfter = taken;
            isInUse = true;
        }
    }

    private final SequencedMap<Long, Taken> latestByProducer = new LinkedHashMap<>();
    private final SequencedSet<Long> takenRecords = new LinkedHashSet<>();
    private volatile long serial;

    Connection connect() {
        return new Connection();
    }
}
