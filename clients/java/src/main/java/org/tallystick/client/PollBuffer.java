package org.tallystick.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.subscribe.PartitionScope;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.Limits;

/** Verified messages that wait for {@link Subscriber#poll}. Thread-safe. */
final class PollBuffer {
    private static final int FULL_BYTES = 4 * Limits.MIB;
    private static final int MESSAGE_OVERHEAD_BYTES = 256;
    private static final int MAX_POLL_MESSAGES = 500;

    /** A message, a gap or an error. An unreadable message is both a message and an error. */
    record Item(
            @Nullable Message message,
            @Nullable Gap gap,
            @Nullable ClientException error) {
        Item(@Nullable Message message, @Nullable Gap gap) {
            this(message, gap, null);
        }

        boolean isStop() {
            return error != null && message == null;
        }

        TopicPartition topicPartition() {
            return message != null
                    ? message.topicPartition()
                    : Objects.requireNonNull(gap).topicPartition();
        }
    }

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition hasNews = lock.newCondition();
    private final Runnable onFullnessChanged;
    private final Predicate<String> isHeldBack;
    private final Deque<Item> items = new ArrayDeque<>();

    /** What had arrived for a partition when it was paused. It does not count towards being full. */
    private final NavigableMap<TopicPartition, List<Item>> setAside = new TreeMap<>(PartitionScope.ORDER);
    /** Includes every partition of which an item waits, so that a seek or a pause in any other need not look at those. */
    private final NavigableSet<TopicPartition> mayWait = new TreeSet<>(PartitionScope.ORDER);

    private long bytes;
    private volatile boolean isFull;
    private boolean isPaused;
    private boolean isClosed;

    /** @param isHeldBack of a topic. Call {@link #lookAgain} when that is no longer so */
    PollBuffer(Runnable onFullnessChanged, Predicate<String> isHeldBack) {
        this.isHeldBack = isHeldBack;
        this.onFullnessChanged = onFullnessChanged;
    }

    boolean isFull() {
        return isFull;
    }

    void add(Item item) {
        change(() -> {
            List<Item> aside = setAside.get(item.topicPartition());
            if (aside != null) {
                aside.add(item);
            } else {
                enqueue(item);
            }
        });
    }

    /**
     * None is dropped, or an application could wait for ever on a partition that has stopped. Errors fill the buffer as messages do,
     * and there is at most one for each call that the application has made and each partition that it has sought.
     */
    void add(ClientException error) {
        change(() -> enqueue(new Item(null, null, error)));
    }

    void discard(PartitionScope scope) {
        change(() -> {
            remove(scope);
            scope.in(setAside).values().forEach(List::clear);
        });
    }

    void pause(TopicPartition partition) {
        change(() -> setAside.computeIfAbsent(partition, ignored -> remove(PartitionScope.of(partition))));
    }

    void resume(TopicPartition partition) {
        change(() -> Objects.requireNonNullElse(setAside.remove(partition), List.<Item>of())
                .forEach(this::enqueue));
    }

    void setPaused(boolean paused) {
        change(() -> isPaused = paused);
    }

    void lookAgain() {
        change(() -> {});
    }

    void close() {
        change(() -> isClosed = true);
    }

    /** Returns nothing if the wait ends or is interrupted. */
    List<Message> poll(Duration wait) {
        var taken = new ArrayList<Message>();
        change(() -> {
            awaitNews(TimeUnit.NANOSECONDS.convert(wait));
            if (isClosed) {
                throw ClientException.closed();
            }
            int unpackedBytes = 0;
            while (hasNext() && taken.size() < MAX_POLL_MESSAGES && unpackedBytes < FULL_BYTES) {
                Item next = items.element();
                if ((next.message == null || next.error != null) && !taken.isEmpty()) {
                    break;
                }
                bytes -= costOf(items.remove());
                if (next.error != null) {
                    throw next.error;
                }
                if (next.gap != null) {
                    throw new ClientException(next.gap);
                }
                taken.add(next.message);
                unpackedBytes += Objects.requireNonNull(next.message).unpackedBytes();
            }
        });
        return taken;
    }

    private boolean hasNext() {
        Item next = items.peek();
        return next != null
                && (next.isStop()
                        || !(isPaused || isHeldBack.test(next.topicPartition().topic())));
    }

    private void awaitNews(long nanos) {
        try {
            for (long left = nanos; left > 0 && !isClosed && !hasNext(); ) {
                left = hasNews.awaitNanos(left);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void enqueue(Item item) {
        Item last = items.peekLast();
        if (last == null) {
            mayWait.clear();
        }
        if (!item.isStop()
                && (last == null || last.isStop() || !last.topicPartition().equals(item.topicPartition()))) {
            mayWait.add(item.topicPartition());
        }
        items.add(item);
        bytes += costOf(item);
    }

    private List<Item> remove(PartitionScope scope) {
        var removed = new ArrayList<Item>();
        if (!scope.in(mayWait).isEmpty()) {
            scope.in(mayWait).clear();
            items.removeIf(item -> !item.isStop() && scope.holds(item.topicPartition()) && removed.add(item));
        }
        removed.forEach(item -> bytes -= costOf(item));
        return removed;
    }

    private static int costOf(Item item) {
        return (item.message == null ? 0 : item.message.heldBytes()) + MESSAGE_OVERHEAD_BYTES;
    }

    private void change(Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            boolean wasFull = isFull;
            boolean isFullNow = bytes >= (wasFull ? FULL_BYTES / 2 : FULL_BYTES);
            isFull = isFullNow;
            hasNews.signalAll();
            lock.unlock();
            if (wasFull != isFullNow) {
                onFullnessChanged.run();
            }
        }
    }
}
