package org.tallystick.storage.history;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A set of heights that mostly lie in a few runs. A run is given by the height before it and its last. Thread-safe. */
public final class HeightSet {
    private final TreeMap<Long, Long> lastByAfter = new TreeMap<>();

    public synchronized void add(long after, long last) {
        if (last <= after) {
            return;
        }
        Map.Entry<Long, Long> below = lastByAfter.floorEntry(after);
        long from = below != null && below.getValue() >= after ? below.getKey() : after;
        long to = endOfRunAfter(last);
        lastByAfter.subMap(from, true, to, true).clear();
        lastByAfter.put(from, to);
    }

    public synchronized void remove(long after, long last) {
        long end = endOfRunAfter(last);
        Map.Entry<Long, Long> below = lastByAfter.lowerEntry(after);
        if (below != null && below.getValue() > after) {
            lastByAfter.put(below.getKey(), after);
        }
        lastByAfter.subMap(after, last).clear();
        if (end > last) {
            lastByAfter.put(last, end);
        }
    }

    public synchronized boolean isEmpty() {
        return lastByAfter.isEmpty();
    }

    /** How far the set goes on from that height without a gap. It is the height itself if the next is missing. */
    public synchronized long endOfRunAfter(long height) {
        Map.Entry<Long, Long> run = lastByAfter.floorEntry(height);
        return run == null ? height : Math.max(height, run.getValue());
    }

    /** The last height of the gap that follows this one, or {@link Long#MAX_VALUE} if it has no end. */
    public synchronized long endOfGapAfter(long height) {
        return Objects.requireNonNullElse(lastByAfter.higherKey(height), Long.MAX_VALUE);
    }
}
