package org.tallystick.cold.objects;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Whatever a store or its library does, each call ends within a deadline, with an answer or an {@link IOException}. A hung mount or a
 * blocked write cannot be aborted, so calls run on threads of their own, which are left behind. A put or a delete that is left
 * behind may still take effect, so no later one of its key begins before it has ended. Thread-safe.
 */
public final class GuardedObjects implements ObjectStore {
    public static final Duration DEADLINE = Duration.ofMinutes(2);

    /** Well above the threads that a node has for its store. With so many left behind, further calls fail at once. */
    static final int MAX_CALLS = 128;

    /** By store and key. It is for the whole process, since a change that hangs can outlast its store. */
    private static final Map<String, CountDownLatch> CHANGES_UNDER_WAY = new ConcurrentHashMap<>();

    private interface Change {
        void make() throws IOException;
    }

    private final ObjectStore store;
    private final Duration deadline;
    private final Set<FutureTask<?>> awaited = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = new ThreadPoolExecutor(
            0,
            MAX_CALLS,
            10,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("cold-call-", 0).factory());

    public GuardedObjects(ObjectStore store, Duration deadline) {
        this.store = store;
        this.deadline = deadline;
    }

    @Override
    public void put(String key, byte[] bytes) throws IOException {
        change(key, () -> store.put(key, bytes));
    }

    @Override
    public Optional<byte[]> get(String key, int from, int length) throws IOException {
        return call(() -> store.get(key, from, length));
    }

    @Override
    public List<String> list(String folder, String after, int limit) throws IOException {
        // The copy refuses an entry without a key.
        return call(() -> List.copyOf(store.list(folder, after, limit)));
    }

    @Override
    public List<String> folders(String folder, int limit) throws IOException {
        return call(() -> List.copyOf(store.folders(folder, limit)));
    }

    @Override
    public void delete(String key) throws IOException {
        change(key, () -> store.delete(key));
    }

    private void change(String key, Change change) throws IOException {
        String object = store + " " + key;
        var _ = call(() -> {
            var ended = new CountDownLatch(1);
            try {
                for (CountDownLatch earlier; (earlier = CHANGES_UNDER_WAY.putIfAbsent(object, ended)) != null; ) {
                    earlier.await();
                }
                // Its caller may have given up before it had its turn, and a later change may have taken that turn.
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                }
                change.make();
                return key;
            } finally {
                CHANGES_UNDER_WAY.remove(object, ended);
                ended.countDown();
            }
        });
    }

    private <T> T call(Callable<T> call) throws IOException {
        var task = new FutureTask<>(call);
        awaited.add(task);
        try {
            threads.execute(task);
            return task.get(deadline.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException failure
                    ? failure
                    : new IOException("The " + store + " failed: " + e.getCause(), e);
        } catch (TimeoutException | CancellationException | RejectedExecutionException e) {
            throw unanswered(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw unanswered(e);
        } finally {
            task.cancel(true);
            awaited.remove(task);
        }
    }

    private IOException unanswered(Exception cause) {
        var failure = new InterruptedIOException("The " + store + " has not answered in time");
        failure.initCause(cause);
        return failure;
    }

    /** Every call that waits fails at once. */
    @Override
    public synchronized void close() {
        if (!threads.isShutdown()) {
            threads.shutdown();
            awaited.forEach(task -> task.cancel(true));
            store.close();
        }
    }

    @Override
    public String toString() {
        return store.toString();
    }
}
