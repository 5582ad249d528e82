package org.tallystick.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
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
    private final AtomicLong usedBytes = new AtomicLong();

    /** Set before a waiter looks for room, and read after room is made, so that one of the two sees the other. */
    private volatile boolean isAwaited;

    private @Nullable CompletableFuture<Void> room;

    SendBuffer(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    boolean isFull() {
        return usedBytes.get() >= limitBytes;
    }

    /** Returns false if the wait ends, or is interrupted, before there is room. */
    boolean take(int bytes, Duration wait) {
        return tryTake(bytes) || awaitAndTake(bytes, TimeUnit.NANOSECONDS.convert(wait));
    }

    void takeAnyway(long bytes) {
        usedBytes.addAndGet(bytes);
    }

    private boolean tryTake(int bytes) {
        for (long used; (used = usedBytes.get()) < limitBytes; ) {
            if (usedBytes.compareAndSet(used, used + bytes)) {
                return true;
            }
        }
        return false;
    }

    private boolean awaitAndTake(int bytes, long nanos) {
        lock.lock();
        try {
            for (long leftNanos = nanos; ; leftNanos = hasRoom.awaitNanos(leftNanos)) {
                isAwaited = true;
                if (tryTake(bytes)) {
                    return true;
                }
                if (leftNanos <= 0) {
                    return false;
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        } finally {
            lock.unlock();
        }
    }

    void release(int bytes) {
        if (usedBytes.addAndGet(-bytes) < limitBytes && isAwaited) {
            announceRoom();
        }
    }

    private void announceRoom() {
        CompletableFuture<Void> waiting;
        lock.lock();
        try {
            isAwaited = false;
            hasRoom.signalAll();
            waiting = room;
            room = null;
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
            isAwaited = true;
            if (!isFull()) {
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
