package org.tallystick.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.Limits;

/** Verified messages that wait for {@link Subscriber#poll}. Thread-safe. */
final class Inbox {
    private static final int FULL_BYTES = 4 * Limits.MIB;
    private static final int MESSAGE_OVERHEAD_BYTES = 256;
    private static final int MAX_POLL_MESSAGES = 500;
    private static final int MAX_ERRORS = 64;

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition hasNews = lock.newCondition();
    private final Runnable onFullnessChanged;
    private final Deque<Message> messages = new ArrayDeque<>();
    private final Deque<ClientException> errors = new ArrayDeque<>();

    /** What had arrived for a partition when it was paused. It does not count towards being full. */
    private final Map<TopicPartition, List<Message>> setAside = new HashMap<>();

    private long bytes;
    private volatile boolean isFull;
    private boolean isPaused;
    private boolean isClosed;

    Inbox(Runnable onFullnessChanged) {
        this.onFullnessChanged = onFullnessChanged;
    }

    boolean isFull() {
        return isFull;
    }

    void add(Message message) {
        change(() -> {
            List<Message> aside = setAside.get(message.topicPartition());
            if (aside != null) {
                aside.add(message);
            } else {
                enqueue(message);
            }
        });
    }

    void add(ClientException error) {
        change(() -> {
            if (errors.size() < MAX_ERRORS) {
                errors.add(error);
            }
        });
    }

    void discard(Predicate<TopicPartition> partitions) {
        change(() -> {
            remove(partitions);
            setAside.forEach((partition, aside) -> {
                if (partitions.test(partition)) {
                    aside.clear();
                }
            });
        });
    }

    void pause(TopicPartition partition) {
        change(() -> setAside.computeIfAbsent(partition, ignored -> remove(partition::equals)));
    }

    void resume(TopicPartition partition) {
        change(() -> Objects.requireNonNullElse(setAside.remove(partition), List.<Message>of())
                .forEach(this::enqueue));
    }

    void setPaused(boolean paused) {
        change(() -> isPaused = paused);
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
                throw TallyClient.closedError();
            }
            if (messages.isEmpty() && !errors.isEmpty()) {
                throw errors.remove();
            }
            while (!isPaused && !messages.isEmpty() && taken.size() < MAX_POLL_MESSAGES) {
                bytes -= costOf(messages.element());
                taken.add(messages.remove());
            }
        });
        return taken;
    }

    private void awaitNews(long nanos) {
        try {
            for (long left = nanos; left > 0 && !isClosed && (messages.isEmpty() ? errors.isEmpty() : isPaused); ) {
                left = hasNews.awaitNanos(left);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void enqueue(Message message) {
        messages.add(message);
        bytes += costOf(message);
    }

    private List<Message> remove(Predicate<TopicPartition> partitions) {
        var removed = new ArrayList<Message>();
        messages.removeIf(message -> partitions.test(message.topicPartition()) && removed.add(message));
        removed.forEach(message -> bytes -= costOf(message));
        return removed;
    }

    private static int costOf(Message message) {
        return message.record().length + MESSAGE_OVERHEAD_BYTES;
    }

    private void change(Runnable action) {
        boolean hasFlipped;
        lock.lock();
        try {
            action.run();
            boolean wasFull = isFull;
            isFull = bytes >= (wasFull ? FULL_BYTES / 2 : FULL_BYTES);
            hasFlipped = wasFull != isFull;
            hasNews.signalAll();
        } finally {
            lock.unlock();
        }
        if (hasFlipped) {
            onFullnessChanged.run();
        }
    }
}
