package org.tallystick.node.assembly;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** P9: runs apps' requests for keys one at a time, and gives the members turns. Thread-safe. */
final class KeyQueue {
    static final int MAX_WAITING_PER_MEMBER = 256;

    private final Executor worker;

    /** The member whose turn is next comes first. No queue is empty. */
    private final Map<Integer, Queue<Runnable>> waiting = new LinkedHashMap<>();

    private boolean isRunning;

    KeyQueue(Executor worker) {
        this.worker = worker;
    }

    /** False if too many of that member's are waiting. */
    synchronized boolean offer(int member, Runnable task) {
        Queue<Runnable> own = waiting.computeIfAbsent(member, _ -> new ArrayDeque<>());
        if (own.size() == MAX_WAITING_PER_MEMBER) {
            return false;
        }
        own.add(task);
        if (!isRunning) {
            isRunning = true;
            worker.execute(this::runNext);
        }
        return true;
    }

    private void runNext() {
        Runnable task = takeNext();
        if (task != null) {
            try {
                task.run();
            } finally {
                worker.execute(this::runNext);
            }
        }
    }

    private synchronized @Nullable Runnable takeNext() {
        isRunning = !waiting.isEmpty();
        if (!isRunning) {
            return null;
        }
        int member = waiting.keySet().iterator().next();
        Queue<Runnable> own = Objects.requireNonNull(waiting.remove(member));
        Runnable task = own.remove();
        if (!own.isEmpty()) {
            waiting.put(member, own);
        }
        return task;
    }
}
