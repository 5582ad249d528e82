package org.tallystick.cold;

import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.tallystick.ledger.log.Limits;

/**
 * An object that only takes up room. A store must take a trim point before anything may expire there, so a full one would otherwise
 * stay full for good (P8). No segment is stored without it. Thread-safe.
 */
final class RoomReserve {
    private static final int MIN_BYTES = 64 * Limits.KIB;

    /** A trim point is a part of some segment, with a table of publishers and a proof. */
    private static final int MAX_BYTES = Limits.MAX_FRAME_BYTES;

    interface Write<T> {
        T make() throws IOException;
    }

    private final NodeBucket bucket;

    /** Segments share it, so that none takes the room while that is given up. */
    private final ReadWriteLock room = new ReentrantReadWriteLock();

    private int knownBytes;

    RoomReserve(NodeBucket bucket) {
        this.bucket = bucket;
    }

    /** Stores a segment of that size, once there is a reserve to match it. */
    <T> T beside(long segmentBytes, Write<T> write) throws IOException {
        room.readLock().lock();
        try {
            growTo(Math.clamp(4 * Long.highestOneBit(segmentBytes), MIN_BYTES, MAX_BYTES));
            return write.make();
        } finally {
            room.readLock().unlock();
        }
    }

    private synchronized void growTo(int bytes) throws IOException {
        if (knownBytes < bytes) {
            if (!bucket.hasReserveOf(bytes)) {
                // Some stores compress.
                byte[] noise = new byte[bytes];
                new SplittableRandom(bytes).nextBytes(noise);
                bucket.putReserve(noise);
            }
            knownBytes = bytes;
        }
    }

    /** If the write fails, it gives up the reserve and tries once more. No store says in a uniform way that it is full. */
    <T> T ifNeedBeFor(Write<T> write) throws IOException {
        try {
            return write.make();
        } catch (IOException mayBeFull) {
            room.writeLock().lock();
            try {
                lookAgain();
                bucket.deleteReserve();
                return write.make();
            } finally {
                room.writeLock().unlock();
            }
        }
    }

    /** For a store that may have lost it. */
    synchronized void lookAgain() {
        knownBytes = 0;
    }
}
