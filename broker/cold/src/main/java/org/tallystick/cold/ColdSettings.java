package org.tallystick.cold;

import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;

/**
 * How a node uses its object store. None of it is part of a format, or has to agree with other members.
 *
 * @param keepMillis how long batches stay on the disk, if it has the room
 * @param uploadMillis about how long they wait for their segment to fill
 * @param auditMillis how long one round of listing, for expired objects and for missing ones, takes
 * @param cacheBytes of the heap, for what was read last
 * @param unpackers how many readers may compute at once. Many more wait for the store, and they must not take the machine
 */
public record ColdSettings(
        long keepMillis, long uploadMillis, int segmentBytes, long auditMillis, long cacheBytes, int unpackers) {
    public static final ColdSettings DEFAULT =
            new ColdSettings(6 * 3_600_000, 300_000, 16 * Limits.MIB, 3_600_000, 96L * Limits.MIB, 2);

    /** An object costs as much as many bytes do. So a segment that is under this part of a full one waits longer. */
    private static final int TINY_PARTS = 64;

    /** A day, by default. */
    private static final int TINY_WAITS = 288;

    private static final int HURRY = 10;

    /** A block is fetched and hashed whole, and costs a certificate and the table of publishers. */
    int blockBytes() {
        return Math.min(512 * Limits.KIB, segmentBytes / 4);
    }

    /** Partitions wait for different times, so that they do not all upload in the same second. */
    long waitMillis(int partition, long waitingBytes, boolean isShortOfSpace) {
        long usual = waitingBytes < segmentBytes / TINY_PARTS
                ? TINY_WAITS * uploadMillis
                : isShortOfSpace ? hurriedMillis() : uploadMillis;
        return usual - usual * Math.floorMod(partition * 633L, 1024) / 2048;
    }

    long hurriedMillis() {
        return uploadMillis / HURRY;
    }

    boolean takes(Retention retention) {
        return retention.millis() > keepMillis;
    }
}
