package org.tallystick.transport;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The sockets of one port that have not yet proved who they are, by origin. Not thread-safe. */
public final class UnauthenticatedSockets<S> {
    /** So many sockets of an origin where a node is expected outlast all others. It is enough for that node's lanes. */
    private static final int SPARED_SOCKETS = 8;

    private final class Crowd {
        final SourceAddress source;
        final int spared;
        final long number = crowdsMade++;
        final Set<S> oldestFirst = new LinkedHashSet<>();

        Crowd(SourceAddress source, boolean isExpected) {
            this.spared = isExpected ? SPARED_SOCKETS : 0;
            this.source = source;
        }
    }

    private final Map<SourceAddress, Crowd> byOrigin = new HashMap<>();
    private final Map<S, Crowd> bySocket = new HashMap<>();
    private final TreeSet<Crowd> largestFirst =
            new TreeSet<>(Comparator.<Crowd>comparingInt(crowd -> crowd.spared - crowd.oldestFirst.size())
                    .thenComparingLong(crowd -> crowd.number));
    private long crowdsMade;

    public Set<S> all() {
        return bySocket.keySet();
    }

    public void add(SourceAddress source, boolean isExpected, S socket) {
        Crowd crowd = byOrigin.computeIfAbsent(source, any -> new Crowd(source, isExpected));
        largestFirst.remove(crowd);
        crowd.oldestFirst.add(socket);
        largestFirst.add(crowd);
        bySocket.put(socket, crowd);
    }

    /** Returns whether it was here. */
    public boolean remove(S socket) {
        Crowd crowd = bySocket.remove(socket);
        if (crowd == null) {
            return false;
        }
        largestFirst.remove(crowd);
        crowd.oldestFirst.remove(socket);
        if (crowd.oldestFirst.isEmpty()) {
            byOrigin.remove(crowd.source);
        } else {
            largestFirst.add(crowd);
        }
        return true;
    }

    /** Removes and returns the oldest socket of the origin that has the most, not counting those that are spared. */
    public S evict() {
        S oldest = largestFirst.first().oldestFirst.iterator().next();
        remove(oldest);
        return oldest;
    }
}
