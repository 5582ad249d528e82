package org.tallystick.client.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;

/** One reader of any number of partitions. The handler gets verified messages only, in order within each partition. */
public final class SubscriberEngine {
    private static final long RESURVEY_MICROS = Scheduler.SECONDS;

    /** One of some messages, a gap, and the error that follows the partition's last message. */
    private record Item(
            Cursor cursor,
            @Nullable MessageIterator messages,
            @Nullable Gap gap,
            @Nullable ClientException error) {}

    private final ClientContext clientContext;
    private final Routes routes;
    private final TopicDirectory topicDirectory;
    private final MessageHandler handler;
    private final Map<Integer, Fetcher> feedsByGroup = new TreeMap<>();
    private final Map<TopicPartition, Cursor> cursors = new HashMap<>();
    private final Set<TopicPartition> paused = new HashSet<>();

    /** Calls that wait for their topic to be found, so that they take effect in the order in which they were made. */
    private final Map<String, List<Consumer<Topic>>> awaitingTopic = new HashMap<>();

    private final Map<Long, CompletableFuture<Void>> unfinished = new LinkedHashMap<>(2);
    private final ArrayDeque<Item> backlog = new ArrayDeque<>();
    private final Scheduler.DeferredTask drain;
    private final Runnable closer = this::close;
    private boolean isPaused;
    private boolean isClosed;

    SubscriberEngine(
            ClientContext clientContext, Routes routes, TopicDirectory topicDirectory, MessageHandler handler) {
        this.clientContext = clientContext;
        this.routes = routes;
        this.topicDirectory = topicDirectory;
        this.handler = handler;
        this.drain = clientContext.scheduler.deferred(this::drain);
        this.isClosed = clientContext.isClosed;
        clientContext.closers.add(closer);
    }

    /** Reads every partition of a topic. The future completes once the start is fixed. */
    public CompletableFuture<Void> subscribe(String topic, Start start) {
        if (start instanceof Position) {
            throw new IllegalArgumentException("A position belongs to one partition: seek that partition instead");
        }
        return start(topic, found -> IntStream.range(0, found.partitionCount()), start);
    }

    /** Reads one partition from here, whether or not it was being read. Nothing from before reaches the handler. */
    public CompletableFuture<Void> seek(TopicPartition partition, Start start) {
        if (start instanceof Position position && !position.topicPartition().equals(partition)) {
            throw new IllegalArgumentException(
                    "The position is in " + position.topicPartition() + ", not " + partition);
        }
        return start(partition.topic(), found -> IntStream.of(partition.partition()), start);
    }

    private CompletableFuture<Void> start(String name, Function<Topic, IntStream> indexes, Start start) {
        if (isClosed) {
            return CompletableFuture.failedFuture(ClientContext.closed());
        }
        var result = new CompletableFuture<Void>();
        long id = clientContext.nextId();
        unfinished.put(id, result);
        result.whenComplete((done, error) -> unfinished.remove(id));
        Consumer<ClientException> onError = error -> clientContext.scheduler.later(() -> {
            if (result.completeExceptionally(error)) {
                handler.onError(error);
            }
        });
        withTopic(name, onError, topic -> {
            var starts = new ArrayList<CompletableFuture<Void>>();
            try {
                indexes.apply(topic).forEach(index -> starts.add(open(topic, index, start)));
            } catch (ClientException error) {
                onError.accept(error);
                return;
            }
            CompletableFuture.allOf(starts.toArray(CompletableFuture<?>[]::new))
                    .thenRun(() -> clientContext.complete(result, null));
        });
        return result;
    }

    private void withTopic(String name, Consumer<ClientException> onError, Consumer<Topic> action) {
        Topic known = topicDirectory.known(name);
        if (known != null && !awaitingTopic.containsKey(name)) {
            action.accept(known);
            return;
        }
        awaitingTopic.computeIfAbsent(name, ignored -> new ArrayList<>()).add(action);
        topicDirectory.find(
                name,
                ClientEngine.NEVER,
                topic -> {
                    List<Consumer<Topic>> actions = awaitingTopic.remove(name);
                    if (actions != null) {
                        actions.forEach(waiting -> waiting.accept(topic));
                    }
                },
                error -> {
                    awaitingTopic.remove(name);
                    onError.accept(error);
                });
    }

    private CompletableFuture<Void> open(Topic topic, int index, Start start) {
        if (index >= topic.partitionCount()) {
            throw TopicDirectory.noSuchPartition(topic, index);
        }
        var name = new TopicPartition(topic.name(), index);
        int partition = topic.partitionId(index);
        retire(name);
        if (start instanceof Position position && !couldBeIn(partition, position.batch())) {
            throw Cursor.diverged(position);
        }
        Fetcher fetcher = feedsByGroup.computeIfAbsent(
                topic.groupOf(index), group -> new Fetcher(clientContext, routes.takeForReading(group), this));
        var cursor = new Cursor(clientContext, fetcher, name, partition, start);
        cursors.put(name, cursor);
        var fixed = new CompletableFuture<Void>();
        if (cursor.needsLandmark()) {
            findLandmark(cursor, fixed);
        } else {
            activate(cursor, fixed);
        }
        return fixed;
    }

    private boolean couldBeIn(int partition, ChainHead pinned) {
        return pinned.height() > 0
                ? pinned.partition() == partition
                : pinned.equals(ChainHead.genesis(clientContext.roster.exchange(), partition));
    }

    /** A start that is too early only gives the application some older messages, so any answers will do if few come. */
    private void findLandmark(Cursor cursor, CompletableFuture<Void> fixed) {
        var end = new ProvenHead(clientContext, cursor.partition);
        var checkpoint = new ProvenCheckpoint(clientContext, cursor.partition, null);
        boolean isEnd = cursor.resumeAt == Start.Landmark.END;
        QuorumQuery.Inquiry inquiry = isEnd ? end : checkpoint;
        QuorumQuery.AnswerCheck answerCheck = (member, answer) -> {
            if (answer instanceof ToClient.Failed failed && failed.problem() == QueryError.FORBIDDEN) {
                stopIfForbidden(cursor);
            }
            return inquiry.accept(member, answer);
        };
        QuorumQuery.run(
                clientContext,
                cursor.fetcher.route,
                inquiry::question,
                answerCheck,
                clientContext.quorum(),
                answers -> {
                    if (cursor.isRetired || cursor.isForbidden) {
                        fixed.complete(null);
                    } else if (answers > 0) {
                        if (isEnd) {
                            cursor.startAtLandmark(end.head(), end.recovery(), end.kept());
                        } else {
                            cursor.startAtLandmark(checkpoint.head(), checkpoint.recovery(), checkpoint.kept());
                        }
                        activate(cursor, fixed);
                    } else {
                        clientContext
                                .scheduler
                                .alarm(() -> findLandmark(cursor, fixed))
                                .setIn(clientContext.jittered(RESURVEY_MICROS));
                    }
                });
    }

    private void activate(Cursor cursor, CompletableFuture<Void> fixed) {
        cursor.isPaused = paused.contains(cursor.name);
        if (!cursor.isPaused) {
            cursor.fetcher.add(cursor);
        }
        fixed.complete(null);
    }

    /** Where each partition that was sought to a position, or to its end, began. */
    public List<Position> starts() {
        return cursors.values().stream()
                .map(cursor -> cursor.origin)
                .filter(Objects::nonNull)
                .toList();
    }

    public void unsubscribe(TopicPartition partition) {
        List<Consumer<Topic>> earlier = awaitingTopic.get(partition.topic());
        if (earlier != null) {
            earlier.add(topic -> retire(partition));
        }
        retire(partition);
    }

    private void retire(TopicPartition name) {
        Cursor cursor = cursors.remove(name);
        if (cursor != null) {
            cursor.isRetired = true;
            cursor.fetcher.remove(cursor);
        }
    }

    /** Drops what has been fetched but not handed over, so a paused partition holds no memory and holds up no other. */
    public void pause(TopicPartition partition) {
        paused.add(partition);
        Cursor cursor = cursors.get(partition);
        if (cursor != null) {
            cursor.isPaused = true;
            cursor.fetcher.remove(cursor);
        }
    }

    public void resume(TopicPartition partition) {
        Cursor cursor = cursors.get(partition);
        if (!paused.remove(partition) || cursor == null || !cursor.isPaused) {
            return;
        }
        if (cursor.needsLandmark()) {
            cursor.isPaused = false;
        } else {
            open(
                    Objects.requireNonNull(topicDirectory.known(partition.topic())),
                    partition.partition(),
                    cursor.resumeAt);
        }
    }

    /** Stays connected, hands over nothing, and lets the member's credit run out. */
    public void pauseAll() {
        isPaused = true;
    }

    public void resumeAll() {
        if (isPaused) {
            isPaused = false;
            drain.request();
            feedsByGroup.values().forEach(Fetcher::onResumed);
        }
    }

    boolean isPaused() {
        return isPaused;
    }

    void enqueue(Cursor cursor, MessageIterator messages) {
        backlog.add(new Item(cursor, messages, null, null));
        drain.request();
    }

    void enqueue(Cursor cursor, Gap gap) {
        backlog.add(new Item(cursor, null, gap, null));
        drain.request();
    }

    /** Stops a partition. The application hears why after the messages that were verified before. */
    void stopIfForbidden(Cursor cursor) {
        topicDirectory.denialChecker.check(cursor.partition, Right.READ, cursor, error -> {
            if (!cursor.isRetired && !cursor.isForbidden) {
                cursor.isForbidden = true;
                stop(cursor, error);
            }
        });
    }

    void stop(Cursor cursor, ClientException error) {
        cursor.fetcher.remove(cursor);
        backlog.add(new Item(cursor, null, null, error));
        drain.request();
    }

    private void drain() {
        ClientException lastError = null;
        for (Item item; !isPaused && (item = backlog.peek()) != null; ) {
            Message message = item.messages != null && item.cursor.isActive() ? item.messages.next() : null;
            if (message != null) {
                item.cursor.resumeAt = message.positionAfter();
                handler.onMessage(message);
                continue;
            }
            backlog.remove();
            if (!item.cursor.isActive()) {
                continue;
            }
            if (item.gap != null) {
                item.cursor.resumeAt = item.gap.resumeAt();
                handler.onGap(item.gap);
            } else if (item.error != null && !item.error.equals(lastError)) {
                lastError = item.error;
                handler.onError(item.error);
            }
        }
    }

    public void close() {
        isClosed = true;
        cursors.values().forEach(cursor -> cursor.isRetired = true);
        awaitingTopic.clear();
        backlog.clear();
        for (Fetcher fetcher : feedsByGroup.values()) {
            fetcher.close();
            routes.giveBack(fetcher.route);
        }
        feedsByGroup.clear();
        unfinished.values().forEach(result -> clientContext.fail(result, ClientContext.closed()));
        clientContext.closers.remove(closer);
    }
}
