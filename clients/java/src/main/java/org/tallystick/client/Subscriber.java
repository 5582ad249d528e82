package org.tallystick.client;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.subscribe.PartitionScope;
import org.tallystick.client.engine.subscribe.SubscriberEngine;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.LoneLease;
import org.tallystick.ledger.governance.TopicLayout;

/** Reads verified messages from any number of partitions. Thread-safe, but poll from one thread to keep the order. */
public final class Subscriber implements AutoCloseable {
    private final TallyClient client;
    private final EngineDriver driver;
    private final @Nullable MessageHandler handler;
    private final List<LoneLease> leases = new CopyOnWriteArrayList<>();
    private final PollBuffer buffer = new PollBuffer(this::updateFlow, this::lacksItsLease);
    private final Runnable closer = buffer::close;
    /** By topic and partition. */
    private final Map<String, Map<Integer, Position>> positions = new ConcurrentHashMap<>();

    /** Counts the seeks that the engine has not seen yet. What it hands over meanwhile is from the old place. */
    private final Map<PartitionScope, Integer> seeking = new ConcurrentHashMap<>(0);

    /** Made on the client's thread, and used only there. */
    private @Nullable SubscriberEngine engine;

    // These change at once, while the engine hears of it only after the inputs of other threads.
    private final Set<TopicPartition> paused = ConcurrentHashMap.newKeySet(0);
    private final Set<String> stoppedTopics = ConcurrentHashMap.newKeySet(0);
    private volatile boolean isPaused;
    private volatile boolean isClosed;

    Subscriber(TallyClient client, EngineDriver driver, @Nullable MessageHandler handler) {
        this.client = client;
        this.driver = driver;
        this.handler = handler;
        client.whenClosed(closer);
        driver.submit(() -> {
            engine = driver.engine.newSubscriber(new Receiver());
            engine.haltWhile(partition ->
                    isClosed || takesNothing() || paused.contains(partition) || lacksItsLease(partition.topic()));
        });
    }

    private SubscriberEngine engine() {
        return Objects.requireNonNull(engine);
    }

    /**
     * Reads every partition of a topic. The future completes once the start is fixed. A partition that is added later is read from
     * its beginning, or from the same time.
     */
    public CompletableFuture<Void> subscribe(String topic, Start start) {
        Objects.requireNonNull(topic, "The topic is null");
        if (start instanceof Position) {
            throw new IllegalArgumentException("A position belongs to one partition: seek that partition instead");
        }
        stoppedTopics.remove(topic);
        return move(PartitionScope.of(topic), () -> engine().subscribe(topic, start));
    }

    /** Reads one partition from here, whether or not it was being read. */
    public CompletableFuture<Void> seek(TopicPartition partition, Start start) {
        if (start instanceof Position position && !position.topicPartition().equals(partition)) {
            throw new IllegalArgumentException(
                    "The position is in " + position.topicPartition() + ", not " + partition);
        }
        stoppedTopics.remove(partition.topic());
        return move(PartitionScope.of(partition), () -> engine().seek(partition, start));
    }

    /** Also reads each partition that the topic has beyond these, now or later. */
    CompletableFuture<Void> follow(TopicLayout topic, Function<TopicPartition, Start> startOf) {
        return client.call(() -> {
            engine().follow(topic, startOf);
            return CompletableFuture.completedFuture(null);
        });
    }

    /** Goes on from a saved position. */
    public CompletableFuture<Void> seek(Position position) {
        return seek(position.topicPartition(), position);
    }

    public void unsubscribe(TopicPartition partition) {
        stoppedTopics.remove(partition.topic());
        move(PartitionScope.of(partition), () -> {
            engine().unsubscribe(partition);
            return CompletableFuture.completedFuture(null);
        });
    }

    CompletableFuture<Boolean> isReading(String topic) {
        return client.call(() -> CompletableFuture.completedFuture(engine().isReading(topic)));
    }

    /** The application gets the error in place of all that it has yet to take of the topic. */
    void stopReading(String topic, ClientException why) {
        stoppedTopics.add(topic);
        move(PartitionScope.of(topic), () -> {
            engine().leave(topic);
            new Receiver().onError(why);
            return CompletableFuture.completedFuture(null);
        });
    }

    /** From now on it hands over nothing of that topic, or behind that, unless a lease on it is valid. */
    void readOnlyUnder(LoneLease lease) {
        leases.add(lease);
    }

    void readWithout(LoneLease lease) {
        if (leases.remove(lease)) {
            onLeaseChanged();
        }
    }

    void onLeaseChanged() {
        buffer.lookAgain();
        updateFlow();
    }

    private boolean lacksItsLease(String topic) {
        boolean needsOne = false;
        for (LoneLease lease : leases) {
            if (lease.isFor(topic) && lease.isValid()) {
                return false;
            }
            needsOne |= lease.isFor(topic);
        }
        return needsOne;
    }

    boolean isClosed() {
        return isClosed;
    }

    private CompletableFuture<Void> move(PartitionScope scope, Supplier<CompletableFuture<Void>> input) {
        synchronized (seeking) {
            seeking.merge(scope, 1, Integer::sum);
            buffer.discard(scope);
            if (scope.first() < scope.last()) {
                positions.remove(scope.topic());
            } else if (positions.containsKey(scope.topic())) {
                positionsIn(scope.topic()).remove(scope.first());
            }
        }
        return client.call(() -> {
            seeking.computeIfPresent(scope, (same, count) -> count > 1 ? count - 1 : null);
            return input.get().thenRun(() -> noteStarts(scope));
        });
    }

    /** Where the engine has fixed a start, the application has a position before its first message. */
    private void noteStarts(PartitionScope scope) {
        for (Position start : engine().starts(scope)) {
            if (!isSeeking(start.topicPartition())) {
                positionsIn(scope.topic()).putIfAbsent(start.topicPartition().partition(), start);
            }
        }
    }

    private Map<Integer, Position> positionsIn(String topic) {
        return positions.computeIfAbsent(topic, first -> new ConcurrentHashMap<>());
    }

    private void advanceTo(Position position) {
        TopicPartition partition = position.topicPartition();
        positionsIn(partition.topic()).put(partition.partition(), position);
    }

    /** Where each partition that was sought to a position, or to its end, began, however far it has been read since. */
    CompletableFuture<List<Position>> starts() {
        return client.call(() -> CompletableFuture.completedFuture(engine().starts()));
    }

    private boolean isSeeking(TopicPartition partition) {
        return !seeking.isEmpty()
                && (seeking.containsKey(PartitionScope.of(partition))
                        || seeking.containsKey(PartitionScope.of(partition.topic())));
    }

    /**
     * Waits for messages.
     *
     * @throws ClientException for a {@link Gap} or an unreadable message, after which polling goes on, or with the error that stopped a partition.
     *     Either comes after the messages before it
     */
    public List<Message> poll(Duration wait) {
        if (handler != null) {
            throw new IllegalStateException("This subscriber's messages go to its handler");
        }
        try {
            List<Message> messages = buffer.poll(client.mayBlock() ? wait : Duration.ZERO);
            messages.forEach(message -> advanceTo(message.positionAfter()));
            return messages;
        } catch (ClientException e) {
            e.gap().ifPresent(gap -> advanceTo(gap.resumeAt()));
            e.unreadable().ifPresent(message -> advanceTo(message.positionAfter()));
            throw e;
        }
    }

    /** After the last message handed to the application. Empty if there was none, and the start was an offset. */
    public Optional<Position> position(TopicPartition partition) {
        return Optional.ofNullable(positions.get(partition.topic())).map(all -> all.get(partition.partition()));
    }

    /**
     * Tells whether silence may mean something other than that no message has come. It is true once a partition has stopped with an
     * error, while no member serves one, while its reader lacks its lease, while the members have more of one than has arrived, and while one waits to learn whether it has diverged. Paused partitions do not count.
     */
    public CompletableFuture<Boolean> isHeldUp() {
        return client.call(() -> engine().isHeldUpOrBehind()
                .thenApply(isBehind -> isBehind
                        || !stoppedTopics.isEmpty()
                        || leases.stream()
                                .map(LoneLease::topic)
                                .anyMatch(topic -> lacksItsLease(topic) && engine().isReading(topic))));
    }

    public void pause(TopicPartition partition) {
        buffer.pause(partition);
        paused.add(partition);
        updateFlow(partition);
    }

    public void resume(TopicPartition partition) {
        buffer.resume(partition);
        paused.remove(partition);
        updateFlow(partition);
    }

    private void updateFlow(TopicPartition partition) {
        driver.submit(() -> {
            if (paused.contains(partition)) {
                engine().pause(partition);
            } else {
                engine().resume(partition);
            }
        });
    }

    /** Stays connected, and takes nothing. */
    public void pauseAll() {
        setPaused(true);
    }

    public void resumeAll() {
        setPaused(false);
    }

    private void setPaused(boolean paused) {
        isPaused = paused;
        buffer.setPaused(paused);
        updateFlow();
    }

    private boolean takesNothing() {
        return isPaused || buffer.isFull();
    }

    private void updateFlow() {
        driver.submit(() -> {
            if (takesNothing()) {
                engine().pauseAll();
            } else {
                engine().resumeAll();
            }
        });
    }

    @Override
    public void close() {
        isClosed = true;
        buffer.close();
        client.forget(closer);
        driver.submit(() -> engine().close());
    }

    private final class Receiver implements MessageHandler {
        @Override
        public void onMessage(Message message) {
            pass(new PollBuffer.Item(message, null), message.positionAfter());
        }

        @Override
        public void onUnreadable(ClientException error) {
            Message message = error.unreadable().orElseThrow();
            pass(new PollBuffer.Item(message, null, error), message.positionAfter());
        }

        @Override
        public void onGap(Gap gap) {
            pass(new PollBuffer.Item(null, gap), gap.resumeAt());
        }

        private void pass(PollBuffer.Item item, Position after) {
            synchronized (seeking) {
                if (isSeeking(after.topicPartition())) {
                    return;
                }
                if (handler == null) {
                    buffer.add(item);
                    return;
                }
                advanceTo(after);
            }
            GuardedListener.guard(
                    () -> {
                        if (item.error() != null) {
                            handler.onUnreadable(item.error());
                        } else if (item.message() != null) {
                            handler.onMessage(item.message());
                        } else {
                            handler.onGap(Objects.requireNonNull(item.gap()));
                        }
                    },
                    () -> "The handler failed before offset " + after.nextOffset() + " of " + after.topicPartition()
                            + ". Reading goes on.");
        }

        @Override
        public void onError(ClientException error) {
            if (handler == null) {
                buffer.add(error);
            } else {
                GuardedListener.guard(
                        () -> handler.onError(error), () -> "The handler failed on this error: " + error.getMessage());
            }
        }
    }
}
