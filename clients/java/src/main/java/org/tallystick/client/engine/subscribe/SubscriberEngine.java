package org.tallystick.client.engine.subscribe;

import static org.tallystick.client.engine.time.ClientTimings.PATIENCE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.RETRY_MICROS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.metadata.KeyWatch;
import org.tallystick.client.engine.metadata.TopicDirectory;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Routes;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.Cursor;
import org.tallystick.client.engine.verify.Inquiry;
import org.tallystick.client.engine.verify.LostPosition;
import org.tallystick.client.engine.verify.MessageIterator;
import org.tallystick.client.engine.verify.ProvenCheckpoint;
import org.tallystick.client.engine.verify.ProvenHead;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;

/** One reader of any number of partitions. The handler gets verified messages only, in order within each partition. */
public final class SubscriberEngine {
    /** One of some messages, a gap, and the error that follows the partition's last message. */
    private record Item(
            Assignment assignment,
            @Nullable MessageIterator messages,
            @Nullable Gap gap,
            @Nullable ClientException error,
            long cameAtMicros) {}

    /** A topic that is read as a whole, as far as its partitions have been opened, and where a further one starts. */
    private record Followed(TopicLayout topic, Function<TopicPartition, Start> startOf) {}

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Routes routes;
    private final TopicDirectory topics;
    private final ForkReporter forks;
    private final Function<Position, CompletableFuture<Position>> withLastMessages;
    final BiFunction<Position, LostPosition, CompletableFuture<Position>> keptPlaceOf;
    private final MessageHandler handler;
    private final List<Fetcher> fetchers = new ArrayList<>(1);
    private final NavigableMap<TopicPartition, Assignment> assignments = new TreeMap<>(PartitionScope.ORDER);
    private final Map<String, TopicLayout> openedTopics = new HashMap<>(2);
    private final Map<String, Followed> followed = new HashMap<>(2);
    private final Consumer<TopicLayout> onLayout = this::onLayout;

    /** By topic, the last call to {@link #subscribe}, while it waits for a quorum. */
    private final Map<String, Object> subscribing = new HashMap<>(0);

    /** For each seek to a partition that may have been added lately, what ends it. */
    private final Map<TopicPartition, Runnable> awaitingPartition = new LinkedHashMap<>(0);

    private final Set<TopicPartition> paused = new HashSet<>();
    private final Set<String> topicsBeingConfirmed = new HashSet<>(0);

    /** Calls that wait for their topic to be found, so that they take effect in the order in which they were made. */
    private final Map<String, List<Consumer<TopicLayout>>> awaitingTopic = new HashMap<>();

    private final Map<Long, CompletableFuture<Void>> unfinished = new LinkedHashMap<>(2);
    private final ArrayDeque<Item> backlog = new ArrayDeque<>();
    private final Scheduler.DeferredTask drain;
    private final Consumer<SubscriberEngine> onClosed;
    private Predicate<TopicPartition> isBeingStopped = partition -> false;
    private boolean isPaused;
    private boolean isClosed;

    /** The next message of the backlog's first item, while its key is being fetched and until it is handed over. */
    private @Nullable Message held;

    private boolean awaitsKey;

    public SubscriberEngine(
            Scheduler scheduler,
            TrustedRoster trusted,
            Routes routes,
            TopicDirectory topics,
            ForkReporter forks,
            Function<Position, CompletableFuture<Position>> withLastMessages,
            BiFunction<Position, LostPosition, CompletableFuture<Position>> keptPlaceOf,
            MessageHandler handler,
            Consumer<SubscriberEngine> onClosed) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.routes = routes;
        this.topics = topics;
        this.forks = forks;
        this.withLastMessages = withLastMessages;
        this.keptPlaceOf = keptPlaceOf;
        this.handler = handler;
        this.drain = scheduler.deferred(this::drain);
        this.onClosed = onClosed;
        topics.growth.add(onLayout);
    }

    /**
     * Reads every partition of a topic. The future completes once the start is fixed. A partition that is added later is read from
     * its beginning, or from the same time.
     */
    public CompletableFuture<Void> subscribe(String topic, Start start) {
        return start(topic, found -> {
            CompletableFuture<Void> fixed = openFrom(found, 0, start);
            if (start != Start.Landmark.END && start != Start.Landmark.LATEST_CHECKPOINT) {
                follow(
                        found,
                        added -> start instanceof Start.Time time ? Start.time(time.timeMillis()) : Start.beginning());
                return fixed;
            }
            // A member that hid an earlier growth would otherwise have its partitions' history passed off as news.
            var whole = new CompletableFuture<TopicLayout>();
            Object call = new Object();
            followed.remove(topic);
            subscribing.put(topic, call);
            fixed.thenRun(() -> topics.growth.confirm(found, whole::complete));
            return whole.thenCompose(all -> {
                if (!subscribing.remove(topic, call) || !isReading(topic)) {
                    return CompletableFuture.completedFuture(null);
                }
                CompletableFuture<Void> rest = openFrom(all, found.partitionCount(), start);
                follow(all, added -> Start.beginning());
                return rest;
            });
        });
    }

    /** Partitions that were not known at first keep any start that the application has given them meanwhile. */
    private CompletableFuture<Void> openFrom(TopicLayout topic, int firstIndex, Start start) {
        return CompletableFuture.allOf(IntStream.range(firstIndex, topic.partitionCount())
                .filter(index -> firstIndex == 0 || !isSought(topic, index))
                .mapToObj(index -> open(topic, index, start, RecoveryCheck::start))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Opens each partition that the topic has beyond this layout, now or later, for as long as any of the topic is read. */
    public void follow(TopicLayout topic, Function<TopicPartition, Start> startOf) {
        subscribing.remove(topic.name());
        followed.put(topic.name(), new Followed(topic, startOf));
        openWhatIsNew(topics.grown(topic));
    }

    private void onLayout(TopicLayout latest) {
        openedTopics.computeIfPresent(
                latest.name(), (name, opened) -> opened.firstPartition() == latest.firstPartition() ? latest : opened);
        openWhatIsNew(latest);
    }

    /** A partition that a recovery has lost ends with an error, and is not exchanged for a later one of its index behind the application's back. */
    private void openWhatIsNew(TopicLayout latest) {
        Followed before = followed.get(latest.name());
        if (before == null
                || before.topic.firstPartition() != latest.firstPartition()
                || before.topic.startsWith(latest)
                || !isReading(latest.name())) {
            return;
        }
        followed.put(latest.name(), new Followed(latest, before.startOf));
        for (int index = 0; index < latest.partitionCount(); index++) {
            if (before.topic.indexOf(latest.partitionId(index)) < 0 && !isSought(latest, index)) {
                open(
                                latest,
                                index,
                                before.startOf.apply(new TopicPartition(latest.name(), index)),
                                RecoveryCheck::start)
                        .whenComplete((done, error) -> {
                            if (error instanceof ClientException diverged) {
                                scheduler.later(() -> handler.onError(diverged));
                            }
                        });
            }
        }
    }

    public boolean isReading(String topic) {
        return !isClosed && !PartitionScope.of(topic).in(assignments).isEmpty();
    }

    private boolean isSought(TopicLayout topic, int index) {
        var name = new TopicPartition(topic.name(), index);
        return awaitingPartition.containsKey(name) || assignments.containsKey(name);
    }

    /** Reads one partition from here, whether or not it was being read. Nothing from before reaches the handler. */
    public CompletableFuture<Void> seek(TopicPartition partition, Start start) {
        int index = partition.partition();
        return start(partition.topic(), found -> {
            if (index < found.partitionCount()) {
                return open(found, index, start, RecoveryCheck::start);
            }
            retire(partition);
            var fixed = new CompletableFuture<Void>();
            BooleanSupplier cancel = topics.growth.awaitPartitionWithoutDeadline(
                    partition.topic(),
                    index,
                    grown -> {
                        awaitingPartition.remove(partition);
                        open(grown, index, start, RecoveryCheck::start)
                                .handle((done, error) ->
                                        error == null ? fixed.complete(null) : fixed.completeExceptionally(error));
                    },
                    error -> {
                        awaitingPartition.remove(partition);
                        fixed.completeExceptionally(error);
                    });
            awaitingPartition.put(partition, () -> {
                if (cancel.getAsBoolean()) {
                    fixed.complete(null);
                }
            });
            return fixed;
        });
    }

    private CompletableFuture<Void> start(String name, Function<TopicLayout, CompletableFuture<Void>> open) {
        if (isClosed) {
            return CompletableFuture.failedFuture(ClientException.closed());
        }
        var result = new CompletableFuture<Void>();
        long id = routes.nextId();
        unfinished.put(id, result);
        result.whenComplete((done, error) -> unfinished.remove(id));
        Consumer<ClientException> onError = error -> scheduler.later(() -> {
            if (result.completeExceptionally(error)) {
                handler.onError(error);
            }
        });
        withTopic(
                name,
                onError,
                topic -> open.apply(topics.grown(topic)).whenComplete((fixed, error) -> {
                    if (error instanceof ClientException refusal) {
                        onError.accept(refusal);
                    } else if (error != null) {
                        result.completeExceptionally(error);
                    } else {
                        scheduler.complete(result, null);
                    }
                }));
        return result;
    }

    private void withTopic(String name, Consumer<ClientException> onError, Consumer<TopicLayout> action) {
        // A seek must end at once what is being read, so a topic that this subscriber has found is not looked up again.
        TopicLayout opened = openedTopics.get(name);
        TopicLayout known = opened != null && !topics.isLost(opened) ? opened : topics.knownToBeKept(name);
        if (known != null && !awaitingTopic.containsKey(name)) {
            action.accept(known);
            return;
        }
        awaitingTopic.computeIfAbsent(name, ignored -> new ArrayList<>()).add(action);
        topics.findKept(
                name,
                Scheduler.NEVER,
                topic -> {
                    List<Consumer<TopicLayout>> actions = awaitingTopic.remove(name);
                    if (actions != null) {
                        actions.forEach(waiting -> waiting.accept(topic));
                    }
                },
                error -> {
                    // Each call has a look-up of its own, and a later one may yet find the topic.
                    List<Consumer<TopicLayout>> actions = awaitingTopic.get(name);
                    if (actions != null && actions.remove(action)) {
                        awaitingTopic.remove(name, List.<Consumer<TopicLayout>>of());
                        onError.accept(error);
                    }
                });
    }

    /** It fails only for a position that cannot be in that partition. */
    private CompletableFuture<Void> open(
            TopicLayout topic, int index, Start start, BiConsumer<RecoveryCheck, Assignment> begin) {
        var name = new TopicPartition(topic.name(), index);
        int partition = topic.partitionId(index);
        Assignment previous = assignments.get(name);
        retire(name);
        openedTopics.put(topic.name(), topic);
        Fetcher fetcher = fetcherWithRoomIn(topic.groupOf(index));
        Cursor cursor;
        try {
            cursor = new Cursor(trusted, name, partition, start, fetcher.recoveryCheck.known);
        } catch (ClientException diverged) {
            return CompletableFuture.failedFuture(diverged);
        }
        var assignment = new Assignment(topic, cursor, fetcher, start);
        assignments.put(name, assignment);
        fetcher.partitionCount++;
        if (previous != null
                && start instanceof Position
                && start.equals(previous.resumeAt)
                && previous.unconfirmed.exist()) {
            assignment.unconfirmed = previous.unconfirmed;
            assignment.unconfirmed.onReopened(trusted.roster().epoch());
            cursor.distrustPosition();
        }
        if (topics.isUnconfirmed(topic)) {
            assignment.isTopicUnconfirmed = true;
            confirmTopic(topic.name());
        }
        if (!topicsBeingConfirmed.isEmpty()) {
            stopRivalsOf(assignment);
        }
        if (assignment.isStopped) {
            return CompletableFuture.completedFuture(null);
        }
        var fixed = new CompletableFuture<Void>();
        if (assignment.cursor.needsLandmark()) {
            findLandmark(assignment, fixed);
        } else {
            activate(assignment, begin);
            fixed.complete(null);
        }
        return fixed;
    }

    private Fetcher fetcherWithRoomIn(int group) {
        for (Fetcher fetcher : fetchers) {
            if (fetcher.route.group == group && fetcher.hasRoom()) {
                return fetcher;
            }
        }
        var further = new Fetcher(scheduler, trusted, routes.takeForReading(group), forks, this);
        fetchers.add(further);
        return further;
    }

    /** Goes back to what the application was last given, and has that proved again. */
    void reopen(Assignment assignment) {
        open(assignment.topic, assignment.cursor.name.partition(), assignment.resumeAt, RecoveryCheck::resume);
        Objects.requireNonNull(assignments.get(assignment.cursor.name)).firstCursor = assignment.firstCursor;
    }

    /** A forged topic may claim another's partition IDs, and must not displace that. */
    private void stopRivalsOf(Assignment opened) {
        for (Assignment other : List.copyOf(assignments.values())) {
            if (!other.equals(opened)
                    && !other.isStopped
                    && !opened.isStopped
                    && other.cursor.partition == opened.cursor.partition
                    && (opened.isTopicUnconfirmed || other.isTopicUnconfirmed)) {
                Assignment loser = opened.isTopicUnconfirmed ? opened : other;
                openedTopics.remove(loser.topic.name(), loser.topic);
                stop(loser, contradicted(loser.topic.name()));
            }
        }
    }

    private static ClientException contradicted(String topic) {
        return new ClientException(
                Failure.BAD_DATA,
                "The topic '" + topic + "' was found while too few members answered, and"
                        + " another proof contradicts that one. Discard its messages that were marked as possibly stale, and subscribe again.");
    }

    /** P10: looks for the topic until a confirmed log shows whether it is the one that is being read. */
    private void confirmTopic(String name) {
        if (!topicsBeingConfirmed.add(name)) {
            return;
        }
        topics.find(
                name,
                routes.requestDeadline(),
                found -> judgeTopic(name, contradicted(name)),
                error -> judgeTopic(name, error));
    }

    private void judgeTopic(String name, ClientException ifUnconfirmed) {
        topicsBeingConfirmed.remove(name);
        List<Assignment> unconfirmed = PartitionScope.of(name).in(assignments).values().stream()
                .filter(one -> one.isTopicUnconfirmed && !one.isRetired && !one.isStopped)
                .sorted(Comparator.comparingInt(one -> one.cursor.partition))
                .toList();
        for (Assignment assignment : unconfirmed) {
            if (!topics.isUnconfirmed(assignment.topic)) {
                assignment.isTopicUnconfirmed = false;
                if (assignment.awaitsTopic) {
                    assignment.awaitsTopic = false;
                    readAgain(assignment, Assignment.NO_OFFSET);
                }
            } else if (ifUnconfirmed.failure() == Failure.UNAVAILABLE) {
                confirmTopic(name);
            } else {
                openedTopics.remove(name, assignment.topic);
                stop(assignment, ifUnconfirmed);
            }
        }
    }

    /**
     * It asks until a quorum has answered. On fewer members' word, a liar could pass the whole history off as news. Only the earliest
     * message is found on any one member's (P5), because a trim point that is too old merely brings a gap.
     */
    private void findLandmark(Assignment assignment, CompletableFuture<Void> fixed) {
        var end = new ProvenHead(trusted, assignment.cursor.partition);
        var checkpoint = new ProvenCheckpoint(trusted, assignment.cursor.partition, null);
        boolean isEnd = assignment.resumeAt == Start.Landmark.END;
        Inquiry inquiry = isEnd ? end : checkpoint;
        var heard = new BitSet();
        QuorumQuery.AnswerCheck check = (member, answer) -> {
            if (answer instanceof ToClient.Failed failed && failed.problem() == QueryError.FORBIDDEN) {
                stopIfForbidden(assignment);
            }
            heard.set(member, inquiry.accept(answer));
            return heard.get(member);
        };
        boolean isEarliest = assignment.resumeAt == Start.Landmark.EARLIEST;
        IntConsumer whenDone = answers -> {
            ClientException voided = assignment.fetcher.route.voided();
            if (assignment.isRetired || assignment.isForbidden) {
                fixed.complete(null);
            } else if (voided != null) {
                stop(assignment, voided);
                fixed.complete(null);
            } else if (answers >= trusted.members.quorum()
                    || ((isEarliest || trusted.members.isHomeOnly()) && !heard.isEmpty())) {
                Position origin = assignment.cursor.startAtLandmark(end, checkpoint);
                assignment.resumeAt = origin;
                activate(assignment, RecoveryCheck::start);
                if (isEnd ? end.isCheckpoint() : !isEarliest && origin.batch().height() > 0) {
                    findLastMessages(assignment, origin, () -> fixed.complete(null));
                } else {
                    fixed.complete(null);
                }

            } else {
                scheduler.alarm(() -> findLandmark(assignment, fixed)).setIn(scheduler.jittered(RETRY_MICROS));
            }
        };
        if (isEarliest) {
            QuorumQuery.run(assignment.fetcher.route, inquiry, check, whenDone);
        } else {
            QuorumQuery.runPatiently(assignment.fetcher.route, inquiry, check, whenDone);
        }
    }

    /** For a cursor that has begun at a checkpoint. It reads on meanwhile. */
    void findLastMessages(Assignment assignment, Position checkpoint, Runnable whenDone) {
        withLastMessages.apply(checkpoint).thenAccept(found -> {
            assignment.cursor.onLastMessages(found);
            if (checkpoint.equals(assignment.resumeAt)) {
                assignment.resumeAt = found;
            }
            whenDone.run();
        });
    }

    private void activate(Assignment assignment, BiConsumer<RecoveryCheck, Assignment> begin) {
        assignment.isPaused = paused.contains(assignment.cursor.name);
        begin.accept(assignment.fetcher.recoveryCheck, assignment);
    }

    /** Where each partition that was sought to a position or a landmark began. */
    public List<Position> starts() {
        return startsOf(assignments.values());
    }

    public List<Position> starts(PartitionScope scope) {
        return startsOf(scope.in(assignments).values());
    }

    private static List<Position> startsOf(Collection<Assignment> some) {
        return some.stream()
                .map(assignment -> assignment.firstCursor.origin())
                .filter(Objects::nonNull)
                .toList();
    }

    public void unsubscribe(TopicPartition partition) {
        List<Consumer<TopicLayout>> earlier = awaitingTopic.get(partition.topic());
        if (earlier != null) {
            earlier.add(topic -> leave(partition));
        }
        leave(partition);
    }

    /** Ends all its partitions that are being read. */
    public void leave(String topic) {
        List.copyOf(PartitionScope.of(topic).in(assignments).keySet()).forEach(this::leave);
    }

    private void leave(TopicPartition partition) {
        retire(partition);
        if (!isReading(partition.topic())) {
            followed.remove(partition.topic());
            subscribing.remove(partition.topic());
        }
    }

    private void retire(TopicPartition name) {
        Runnable endSeek = awaitingPartition.remove(name);
        if (endSeek != null) {
            endSeek.run();
        }
        Assignment assignment = assignments.remove(name);
        if (assignment != null) {
            assignment.isRetired = true;
            assignment.fetcher.partitionCount--;
            assignment.fetcher.remove(assignment);
        }
    }

    /**
     * For a caller whose calls wait in a queue before they get here. The hand-over halts at a partition for which this is true, until the
     * next call that pauses or resumes anything. So such a call must follow whenever the answer changes.
     */
    public void haltWhile(Predicate<TopicPartition> isBeingStopped) {
        this.isBeingStopped = isBeingStopped;
    }

    /** Drops what has been fetched but not handed over, so a paused partition holds no memory and holds up no other. */
    public void pause(TopicPartition partition) {
        drain.request();
        paused.add(partition);
        Assignment assignment = assignments.get(partition);
        if (assignment != null) {
            if (assignment.divergence != null && !assignment.isPaused) {
                assignment.fetcher.recoveryCheck.pauseWait(assignment.divergence);
            }
            assignment.isPaused = true;
            assignment.fetcher.remove(assignment);
        }
    }

    public void resume(TopicPartition partition) {
        drain.request();
        Assignment assignment = assignments.get(partition);
        if (!paused.remove(partition) || assignment == null || !assignment.isPaused) {
            return;
        }
        if (assignment.cursor.needsLandmark()) {
            assignment.isPaused = false;
        } else if (assignment.divergence != null
                && !assignment.isStopped
                && !assignment.hasDropped
                && !assignment.isSetAside) {
            assignment.isPaused = false;
            assignment.fetcher.recoveryCheck.resumeWait(assignment, assignment.divergence);
        } else {
            reopen(assignment);
        }
    }

    /** True if a partition that is not paused is not being served: it has stopped, it waits for something, or no member has taken it on. */
    public boolean isHeldUp() {
        return awaitsKey
                || !awaitingTopic.isEmpty()
                || !subscribing.isEmpty()
                || !paused.containsAll(awaitingPartition.keySet())
                || assignments.values().stream()
                        .anyMatch(one -> one.isActive()
                                ? !one.fetcher.isServed(one)
                                : one.isSetAside && !paused.contains(one.cursor.name));
    }

    /** Like {@link #isHeldUp}, but also true if the members have batches that have yet to arrive. */
    public CompletableFuture<Boolean> isHeldUpOrBehind() {
        return isHeldUp()
                ? CompletableFuture.completedFuture(true)
                : BacklogCheck.mayBeBehind(fetchers).thenApply(isBehind -> isBehind || isHeldUp());
    }

    /** Stays connected, hands over nothing, and lets the member's credit run out. */
    public void pauseAll() {
        isPaused = true;
    }

    public void resumeAll() {
        drain.request();
        if (isPaused) {
            isPaused = false;
            fetchers.forEach(Fetcher::onResumed);
        }
    }

    boolean isPaused() {
        return isPaused || awaitsKey;
    }

    void enqueue(Assignment assignment, MessageIterator messages) {
        backlog.add(new Item(assignment, messages, null, null, scheduler.now()));
        drain.request();
    }

    void enqueue(Assignment assignment, Gap gap) {
        backlog.add(new Item(assignment, null, gap, null, scheduler.now()));
        drain.request();
    }

    void stopIfForbidden(Assignment assignment) {
        topics.denials.check(assignment.cursor.partition, Right.READ, null, assignment, error -> {
            if (!assignment.isRetired && !assignment.isForbidden) {
                assignment.isForbidden = true;
                stop(assignment, error);
            }
        });
    }

    /** Call it when members do not know the partition. It stops only if a quorum shows that a recovery has lost its topic. */
    void stopIfTopicIsLost(Assignment assignment) {
        topics.denials.checkNotLost(assignment.cursor.partition, assignment, error -> {
            if (!assignment.isRetired && !assignment.isStopped) {
                stop(
                        assignment,
                        error.failure() == Failure.NO_SUCH_TOPIC ? assignment.cursor.lostWithItsTopic() : error);
            }
        });
    }

    /** Stops a partition. The application hears why after the messages that were verified before. */
    void stop(Assignment assignment, ClientException error) {
        if (assignment.awaitsTopic) {
            // The error of a partition that is set aside would be dropped.
            assignment.awaitsTopic = false;
            assignment.isSetAside = false;
            assignment.isPaused = paused.contains(assignment.cursor.name);
        }
        assignment.isStopped = true;
        assignment.fetcher.remove(assignment);
        tell(assignment, error);
    }

    void tell(Assignment assignment, ClientException error) {
        backlog.add(new Item(assignment, null, null, error, scheduler.now()));
        drain.request();
    }

    private void drain() {
        try {
            handOver();
        } finally {
            // Whatever the handler has thrown, the rest must not wait for another delivery.
            if (nextToHandOver() != null) {
                drain.request();
            }
        }
    }

    private @Nullable Item nextToHandOver() {
        Item item = isPaused() ? null : backlog.peek();
        return item != null && item.assignment.isActive() && isBeingStopped.test(item.assignment.cursor.name)
                ? null
                : item;
    }

    private void handOver() {
        ClientException lastError = null;
        for (Item item; (item = nextToHandOver()) != null; ) {
            Message message = item.messages != null && item.assignment.isActive()
                    ? (held != null ? held : item.messages.next())
                    : null;
            held = null;
            if (message != null && item.assignment.topic.isEncrypted()) {
                handOverSealed(item, message);
                continue;
            }
            if (message != null) {
                item.assignment.resumeAt = message.positionAfter();
                handler.onMessage(message);
                continue;
            }
            backlog.remove();
            if (!item.assignment.isActive()) {
                item.assignment.hasDropped = true;
                continue;
            }
            if (item.gap != null) {
                item.assignment.resumeAt = item.gap.resumeAt();
                handler.onGap(item.gap);
            } else if (item.error != null && !item.error.equals(lastError)) {
                lastError = item.error;
                handler.onError(item.error);
            }
        }
    }

    /** Nothing of an encrypted topic reaches the handler as a message unless it has been opened. */
    private void handOverSealed(Item item, Message message) {
        Assignment assignment = item.assignment;
        KeyWatch watch = assignment.confirmedKeys;
        if (watch == null) {
            watch = topics.keysOf(assignment.topic);
            assignment.confirmedKeys = watch.isConfirmed() ? watch : null;
        }
        byte[] plain;
        try {
            SealedRecord record = message.sealedRecord();
            if (!watch.isSettled(record, item.cameAtMicros) && message.offset() != assignment.settledOffset) {
                held = message;
                awaitKey(assignment, watch, record, message.offset());
                return;
            }
            var origin = new RecordOrigin(assignment.cursor.partition, message.publisher(), message.sequence());
            plain = record.open(watch.keys().messageKey(record, origin), origin);
        } catch (MalformedException e) {
            if (assignment.isTopicUnconfirmed) {
                awaitTopic(assignment);
                return;
            }
            assignment.resumeAt = message.positionAfter();
            handler.onUnreadable(
                    new ClientException(message.openedAs(new byte[0]), Objects.requireNonNull(e.getMessage())));
            return;
        }
        assignment.resumeAt = message.positionAfter();
        handler.onMessage(message.openedAs(plain));
    }

    /**
     * All partitions wait for a moment. P5: a made-up key's ID takes a quorum to rule out, so after that moment the one partition is
     * set aside like a paused one, and read again when the answer is there.
     */
    private void awaitKey(Assignment assignment, KeyWatch watch, SealedRecord record, long offset) {
        awaitsKey = true;
        Scheduler.Alarm setAside = scheduler.alarm(() -> {
            assignment.isSetAside = true;
            assignment.isPaused = true;
            assignment.fetcher.remove(assignment);
            goOnAfterKey();
        });
        setAside.setIn(PATIENCE_MICROS);
        watch.awaitKey(record, assignment.fetcher.route.group, Scheduler.NEVER, () -> !assignment.isRetired, error -> {
            if (assignment.isSetAside) {
                readAgain(assignment, error == null ? offset : Assignment.NO_OFFSET);
                return;
            }
            setAside.cancel();
            if (error != null && assignment.isActive()) {
                held = null;
                assignment.hasDropped = true;
                backlog.removeIf(item -> item.assignment.equals(assignment));
                stop(assignment, error);
            }
            goOnAfterKey();
        });
    }

    /**
     * A forged log may name a wrong key, or call a plain topic encrypted. So a record that it does not open is not passed over, but
     * read again once the topic is confirmed.
     */
    private void awaitTopic(Assignment assignment) {
        backlog.removeIf(item -> item.assignment.equals(assignment) && item.error == null);
        assignment.hasDropped = true;
        if (!assignment.isStopped) {
            assignment.awaitsTopic = true;
            assignment.isSetAside = true;
            assignment.isPaused = true;
            assignment.fetcher.remove(assignment);
        }
    }

    private void goOnAfterKey() {
        awaitsKey = false;
        drain.request();
        if (!isPaused) {
            fetchers.forEach(Fetcher::onResumed);
        }
    }

    private void readAgain(Assignment assignment, long settledOffset) {
        TopicPartition name = assignment.cursor.name;
        assignment.isSetAside = false;
        if (!assignment.isRetired && !paused.contains(name)) {
            reopen(assignment);
            Objects.requireNonNull(assignments.get(name)).settledOffset = settledOffset;
        }
    }

    public void close() {
        isClosed = true;
        assignments.values().forEach(assignment -> assignment.isRetired = true);
        awaitingTopic.clear();
        topics.growth.remove(onLayout);
        backlog.clear();
        for (Fetcher fetcher : fetchers) {
            fetcher.close();
            routes.giveBack(fetcher.route);
        }
        fetchers.clear();
        unfinished.values().forEach(result -> scheduler.fail(result, ClientException.closed()));
        List.copyOf(awaitingPartition.keySet()).forEach(this::retire);
        onClosed.accept(this);
    }
}
