package org.tallystick.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Counts the bytes of a publisher's unacknowledged messages. It takes a message whenever it is below its limit, so "there
 * is room" holds for a message of any size, and it overshoots by at most one. Thread-safe.
 */
final class SendBuffer {
    private final long limitBytes;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition hasRoom = lock.newCondition();
    private long usedBytes;
    private @Nullable CompletableFuture<Void> room;

    SendBuffer(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    boolean isFull() {
        lock.lock();
        try {
            return usedBytes >= limitBytes;
        } finally {
            lock.unlock();
        }
    }

    /** Returns false if the wait ends, or is interrupted, before there is room. */
    boolean take(int bytes, Duration wait) {
        lock.lock();
        try {
            for (long leftNanos = TimeUnit.NANOSECONDS.convert(wait); usedBytes >= limitBytes; ) {
                if (leftNanos <= 0) {
                    return false;
                }
                leftNanos = hasRoom.awaitNanos(leftNanos);
            }
            usedBytes += bytes;
            return true;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        } finally {
            lock.unlock();
        }
    }

    void release(int bytes) {
        CompletableFuture<Void> waiting = null;
        lock.lock();
        try {
            usedBytes -= bytes;
            if (usedBytes < limitBytes) {
                hasRoom.signalAll();
                waiting = room;
                room = null;
            }
        } finally {
            lock.unlock();
        }
        if (waiting != null) {
            waiting.complete(null);
        }
    }

    CompletableFuture<Void> whenRoom() {
        lock.lock();
        try {
            if (usedBytes < limitBytes) {
                return CompletableFuture.completedFuture(null);
            }
            if (room == null) {
                room = new CompletableFuture<>();
            }
            return room.copy();
        } finally {
            lock.unlock();
        }
    }
}
