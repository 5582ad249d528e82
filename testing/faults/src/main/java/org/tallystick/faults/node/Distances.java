package org.tallystick.faults.node;

import java.util.List;

/**
 * How far one member's site is from the others.
 *
 * @param rttMillis empty if all are in one place
 */
record Distances(int member, List<Double> rttMillis) {
    /** Half of the round trip, which is the mean of the two sites' numbers. */
    long oneWayNanos(int site) {
        return site == member || rttMillis.isEmpty()
                ? 0
                : Math.round((rttMillis.get(member) + rttMillis.get(site)) / 4 * 1e6);
    }
}
