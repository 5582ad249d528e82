package org.tallystick.serving;

import java.util.Comparator;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The connections of one member's apps that wait for credits. Half of the bytes go to the oldest slices, so a busy publisher is never
 * starved. The other half go to connections that had nothing under way, which cannot have caused the wait.
 */
final class AdmissionLine {
    record Place(long sinceMicros, long ticket, AdmissionQueue queue) {}

    private static final Comparator<Place> OLDEST_FIRST =
            Comparator.comparingLong(Place::sinceMicros).thenComparingLong(Place::ticket);

    private final TreeSet<Place> all = new TreeSet<>(OLDEST_FIRST);
    private final TreeSet<Place> quiet = new TreeSet<>(OLDEST_FIRST);
    private long tickets;

    /** What has gone ahead of older slices, less what those have had since. */
    private long aheadBytes;

    private boolean hasJumped;

    boolean isEmpty() {
        return all.isEmpty();
    }

    boolean hasAnySince(long latestMicros) {
        return hasAnySince(all, latestMicros);
    }

    private static boolean hasAnySince(SortedSet<Place> places, long latestMicros) {
        return !places.isEmpty() && places.first().sinceMicros <= latestMicros;
    }

    long longestWaitMicros(long nowMicros) {
        return all.isEmpty() ? 0 : nowMicros - all.first().sinceMicros;
    }

    void join(AdmissionQueue queue) {
        var place = new Place(queue.next().atMicros(), tickets++, queue);
        queue.place = place;
        all.add(place);
        if (queue.heldBytes == 0) {
            quiet.add(place);
        }
    }

    void leave(AdmissionQueue queue) {
        if (queue.place != null) {
            all.remove(queue.place);
            quiet.remove(queue.place);
            queue.place = null;
        }
    }

    /** Of those that have waited since then. The connection leaves the line. Call {@link #onAdmitted} if its slice then goes in. */
    AdmissionQueue takeNext(long latestMicros) {
        hasJumped = aheadBytes <= 0 && hasAnySince(quiet, latestMicros);
        AdmissionQueue queue = (hasJumped ? quiet : all).first().queue;
        leave(queue);
        return queue;
    }

    void onAdmitted(int costBytes) {
        aheadBytes = quiet.isEmpty() ? 0 : aheadBytes + (hasJumped ? costBytes : -costBytes);
    }
}
