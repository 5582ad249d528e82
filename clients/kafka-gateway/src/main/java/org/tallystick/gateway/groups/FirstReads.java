package org.tallystick.gateway.groups;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.TableNote;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.groups.Beginnings.Beginning;
import org.tallystick.gateway.groups.GroupCoordinator.Caller;
import org.tallystick.gateway.groups.OffsetMessages.Commit;
import org.tallystick.gateway.groups.OffsetMessages.Resumed;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.ledger.governance.Topic;

/**
 * Stores where groups without an offset begin to read. One that has begun at a partition's end goes on there for as long as it runs. At
 * each rebalance, as when a gateway restarts, it would otherwise begin at the new end, and skip what lies between.
 *
 * <p>No request states a group's {@code auto.offset.reset}. So an end is stored once the group has looked it up, but given only once one of
 * its present members has been seen to begin at an end. Until then they are told of no offset. One that thereupon begins at a later end
 * is served nothing, and its generation is ended.
 *
 * <p>Any thread may call the public methods, and only the coordinator's the others.
 */
public final class FirstReads {
    /** Some clients repeat a refused fetch at once. */
    private static final long WITHHOLD_MILLIS = 250;

    /** A longer time between two ticks shows that the gateway was frozen. */
    static final long LAPSE_MILLIS = 2000;

    /** How long consumers that a lapse has cost their sessions take to join again. */
    private static final long RETURN_MILLIS = 30_000;

    private static final long MAX_RETURN_MILLIS = TimeUnit.MINUTES.toMillis(30);

    private final GatewayApp app;
    private final OffsetStore store;
    private final ScheduledExecutorService thread;
    private final Function<String, ConsumerGroup> groups;
    private final Consumer<String> endGeneration;
    private final Beginnings beginnings = new Beginnings();
    final RunOrigins origins = new RunOrigins();

    /** The groups whose present run is known to begin at the end. */
    private final Set<String> latest = new HashSet<>();

    /** Those of them that have been sent back, and have yet to be assigned again. Python's clients drop their IDs then, and are still known. */
    private final Set<String> sentBack = new HashSet<>();

    private final UnstoredNotes unstored = new UnstoredNotes();

    /** Those that are not yet certified. */
    private final Map<TableNote, Long> owed = new HashMap<>();

    private CompletableFuture<Void> lastTry = CompletableFuture.completedFuture(null);
    private long tickedAtMillis = GroupCoordinator.now();
    private long lapsedAtMillis = tickedAtMillis;
    private long returnsUntilMillis = tickedAtMillis;
    private boolean mayHaveAbandonedRuns = true;

    FirstReads(
            GatewayApp app,
            OffsetStore store,
            Function<String, ConsumerGroup> groups,
            Consumer<String> endGeneration,
            ScheduledExecutorService thread) {
        this.app = app;
        this.store = store;
        this.groups = groups;
        this.endGeneration = endGeneration;
        this.thread = thread;
    }

    /** See {@link OffsetStore#resume}. */
    CompletableFuture<Resumed> resume(String group, List<TopicPartition> partitions, Caller caller) {
        long origin = groups.apply(group).shownState() == ConsumerGroup.State.EMPTY
                ? RunOrigins.NONE
                : origins.of(group).orElse(0);
        return store.resume(group, partitions, caller, origin)
                .thenComposeAsync(
                        resumed -> {
                            unstored.add(new ClientName(caller.host(), caller.clientId()), resumed.unstored());
                            return beginsAtTheEnd(group, resumed)
                                    .thenApplyAsync(
                                            isKnown -> tell(group, partitions, caller, resumed, isKnown), thread);
                        },
                        thread);
    }

    private CompletableFuture<Boolean> beginsAtTheEnd(String group, Resumed resumed) {
        if (latest.contains(group) || resumed.runStarts().isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        List<Long> members = groups.apply(group).hashesOfIds();
        return OffsetStore.forConsumers(
                        Futures.forEach(members, member -> store.has(TableNote.ofMemberFromTheEnd(group, member))))
                .thenApply(each -> each.contains(true));
    }

    /** Until its next rebalance a group has its starts in memory, and is shown only what it has committed. */
    private Resumed tell(
            String name, List<TopicPartition> partitions, Caller caller, Resumed resumed, boolean beginsAtTheEnd) {
        ConsumerGroup group = groups.apply(name);
        int generation = group.generation();
        Map<TopicPartition, GroupConsumer> owners = caller.hasJoined() ? group.ownersOf(partitions) : Map.of();
        if (beginsAtTheEnd && !owners.isEmpty()) {
            latest.add(name);
        }
        var given = new HashMap<>(resumed.runStarts());
        // Nothing lies before 0, so any group may go on there.
        given.entrySet()
                .removeIf(start -> beginnings.wasToldIn(generation, name, start.getKey(), group::has)
                        || !(beginsAtTheEnd
                                || latest.contains(name)
                                || start.getValue().nextOffset() == 0));
        Resumed told = resumed.with(given);
        var unbegun = new HashMap<>(owners);
        unbegun.entrySet()
                .removeIf(its -> told.bookmarks().byPartition().containsKey(its.getKey())
                        || !beginnings.isToBeTold(name, generation, its.getValue().id, its.getKey()));
        if (!caller.hasNamedItsGroup()
                && !caller.software().namesItsGroupOnceItReads()
                && group.mustAskAgain(unbegun.values())) {
            if (app.isSeveralBrokersTo(caller.software())) {
                // That makes it ask for the brokers too, and where it has named its group it is shown only one.
                caller.connection().close().run();
            }
            throw Errors.NOT_COORDINATOR.exception("Ask for the coordinator again, so that it sees where you begin.");
        }
        unbegun.forEach((partition, owner) -> {
            Bookmark earlier = resumed.runStarts().get(partition);
            beginnings.onToldOfNone(
                    name, generation, owner.id, partition, earlier == null ? Beginnings.NONE : earlier.nextOffset());
        });
        return told;
    }

    public void onNamed(ReadingConnection connection) {
        thread.execute(() -> groups.apply(connection.group()).naming.onNamed(connection.number()));
    }

    void onAssigned(String group, int generation) {
        beginnings.onAssigned(group, generation);
        if (generation == groups.apply(group).generation()) {
            sentBack.remove(group);
        }
    }

    /**
     * For a look-up on a connection that has named no group. Each member whose look-up that may be is sent to name its group, and this
     * completes when all have been. It tells whether there was one.
     */
    public CompletableFuture<Boolean> askWhoseItIs(ListOffsetsRequest request) {
        Set<Beginnings.Owner> owners = beginnings.unseenIn(request.topics().stream()
                .flatMap(topic -> topic.partitions().stream()
                        .map(asked -> new TopicPartition(topic.name(), asked.partitionIndex())))
                .collect(Collectors.toSet()));
        return CompletableFuture.completedFuture(owners)
                .thenComposeAsync(
                        all -> Futures.forEach(
                                all, its -> groups.apply(its.group()).sendToNameIt(its.member())),
                        thread)
                .thenApply(areSent -> areSent.contains(true));
    }

    /** Returns that answer, once what it shows is stored, or that has failed and is left to a later try. */
    public CompletableFuture<ListOffsetsResponseData> onLookedUp(
            @Nullable ReadingConnection connection, ListOffsetsRequest request, ListOffsetsResponseData answer) {
        if (connection == null) {
            return CompletableFuture.completedFuture(answer);
        }
        Set<TopicPartition> askedForTheEnd = request.topics().stream()
                .flatMap(topic -> topic.partitions().stream()
                        .filter(asked -> asked.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP)
                        .map(asked -> new TopicPartition(topic.name(), asked.partitionIndex())))
                .collect(Collectors.toSet());
        String group = connection.group();
        var ends = new HashMap<TopicPartition, Long>();
        var begun = new ArrayList<Beginning>();
        answer.topics()
                .forEach(topic -> topic.partitions().forEach(found -> {
                    var partition = new TopicPartition(topic.name(), found.partitionIndex());
                    boolean isTheEnd = askedForTheEnd.contains(partition);
                    if (beginnings.onLookedUp(group, connection.number(), partition, found.offset(), isTheEnd)) {
                        ends.put(partition, found.offset());
                    }
                    if (connection.fetchesElsewhere()) {
                        beginnings
                                .beginAt(group, connection.number(), partition, found.offset())
                                .ifPresent(begun::add);
                    }
                }));
        return note(group, ends, begun)
                .thenCompose(_ -> begun.stream().anyMatch(Beginning::skips)
                        ? withhold()
                        : CompletableFuture.completedFuture(answer));
    }

    /** Serves the fetch, unless it would skip records. The answer waits until what it shows is stored, or that has failed. */
    public CompletableFuture<FetchResponseData> onFetch(
            ClientName client,
            @Nullable ReadingConnection connection,
            FetchRequestData fetch,
            Supplier<CompletableFuture<FetchResponseData>> serve) {
        var begun = new ArrayList<Beginning>();
        var firstStarts = new HashMap<TableNote, Integer>();
        boolean isWithheld = false;
        for (var topic : fetch.topics()) {
            firstStarts.putAll(unstored.take(client, topic.topic()));
            if (connection != null) {
                for (var asked : topic.partitions()) {
                    var partition = new TopicPartition(topic.topic(), asked.partition());
                    beginnings
                            .onFetch(connection.group(), connection.number(), partition, asked.fetchOffset())
                            .ifPresent(begun::add);
                    isWithheld |= beginnings.isWithheld(connection.group(), partition);
                }
            }
        }
        var stored = CompletableFuture.allOf(
                connection == null
                        ? CompletableFuture.completedFuture(null)
                        : note(connection.group(), Map.of(), begun),
                noteFirstStarts(firstStarts));
        return isWithheld ? withhold() : serve.get().thenCombine(stored, (answer, _) -> answer);
    }

    /** Call it before a member's commit is judged, which fails if this ends its generation. */
    void onCommit(String group, Map<TopicPartition, Commit> commits) {
        List<Beginning> begun = commits.entrySet().stream()
                .flatMap(commit -> beginnings
                        .onCommit(group, commit.getKey(), commit.getValue().offset())
                        .stream())
                .toList();
        if (!begun.isEmpty()) {
            onBegun(group, begun);
        }
    }

    private <T> CompletableFuture<T> withhold() {
        var refusal = new CompletableFuture<T>();
        var _ = thread.schedule(
                () -> refusal.completeExceptionally(
                        Errors.NOT_LEADER_OR_FOLLOWER.exception("The group began earlier. Join it again.")),
                WITHHOLD_MILLIS,
                TimeUnit.MILLISECONDS);
        return refusal;
    }

    private CompletableFuture<Void> noteFirstStarts(Map<TableNote, Integer> notes) {
        return notes.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(
                                () -> notes.forEach((note, number) -> owed.put(note, (long) number)), thread)
                        .thenComposeAsync(_ -> storeOwed(), thread);
    }

    private CompletableFuture<Void> note(String group, Map<TopicPartition, Long> ends, List<Beginning> begun) {
        if (ends.isEmpty() && begun.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.runAsync(() -> onBegun(group, begun), thread)
                .thenCompose(_ -> Futures.forEach(
                        ends.entrySet(),
                        end -> app.topic(ReceiptTopics.topicBehind(end.getKey().topic()))
                                .thenAcceptAsync(topic -> oweEnd(group, end.getKey(), end.getValue(), topic), thread)
                                // The topic has been deleted.
                                .exceptionally(_ -> null)))
                .thenComposeAsync(_ -> storeOwed(), thread);
    }

    private void oweEnd(String group, TopicPartition partition, long end, Topic topic) {
        TableNote.ofTopicRead(group, partition.topic()).ifPresent(note -> owed.put(note, 1L));
        owed.merge(store.noteOfRunFrom(group, partition), end + 1, Math::min);
        owed.putIfAbsent(TableNote.ofRun(group, partition.topic()), (long) topic.partitionCount());
    }

    private void onBegun(String group, List<Beginning> begun) {
        var unusedEnds = new ArrayList<TableNote>();
        for (Beginning start : begun) {
            String topic = start.partition().topic();
            if (!start.isAtTheEnd()) {
                TableNote.ofTopicRead(group, topic).ifPresent(note -> owed.put(note, 1L));
                owed.put(TableNote.ofRunFromARecord(group, topic), 1L);
                owed.put(TableNote.ofStartsAtARecord(group, topic), 1L);
                unusedEnds.add(store.noteOfRunFrom(group, start.partition()));
            } else if (start.showsLatest()) {
                latest.add(group);
                owed.put(TableNote.ofMemberFromTheEnd(group, ConsumerTrace.hashOf(start.member())), 1L);
            }
        }
        if (!unusedEnds.isEmpty()) {
            unusedEnds.forEach(owed::remove);
            store.clear(group, unusedEnds);
        }
        if (begun.stream().anyMatch(Beginning::skips)) {
            sentBack.add(group);
            endGeneration.accept(group);
        }
    }

    private CompletableFuture<Void> storeOwed() {
        Map<TableNote, Long> notes = Map.copyOf(owed);
        lastTry = store.store(notes)
                .thenRunAsync(() -> notes.forEach(owed::remove), thread)
                .exceptionally(_ -> null);
        return lastTry;
    }

    /**
     * The last of the group's consumers has gone. If the gateway has failed it since it was heard, it may only have lost its session, and
     * comes back under a new ID.
     */
    void onRunEnded(String group, boolean hasBeenFailed) {
        noteLapse(false);
        beginnings.forget(group);
        if (sentBack.contains(group)) {
            mayHaveAbandonedRuns = true;
            return;
        }
        latest.remove(group);
        if (hasBeenFailed) {
            mayHaveAbandonedRuns = true;
        } else {
            clearStartsOf(group);
        }
    }

    private void clearStartsOf(String group) {
        owed.keySet()
                .removeIf(note ->
                        note.kind() == TableNote.Kind.RUN && note.group().equals(group));
        origins.forget(group);
        store.endRunOf(group);
    }

    /** Call it at a lapse, with the longest time that a consumer may take between two polls. A busy one joins again only at its next. */
    void expectReturnsWithin(long millis) {
        returnsUntilMillis = Math.max(returnsUntilMillis, GroupCoordinator.now() + Math.min(millis, MAX_RETURN_MILLIS));
    }

    /** Call it several times a second. */
    void onTick(boolean isServing) {
        noteLapse(!isServing);
        tickedAtMillis = GroupCoordinator.now();
    }

    private void noteLapse(boolean isKnown) {
        long nowMillis = GroupCoordinator.now();
        if (isKnown || nowMillis - tickedAtMillis > LAPSE_MILLIS) {
            lapsedAtMillis = nowMillis;
            mayHaveAbandonedRuns = true;
        }
    }

    /** Call it now and then, while the claim is valid and no consumer of the last gateway is awaited. */
    void endRunsExceptOf(Set<String> running) {
        if (mayHaveAbandonedRuns
                && GroupCoordinator.now() > Math.max(lapsedAtMillis + RETURN_MILLIS, returnsUntilMillis)) {
            mayHaveAbandonedRuns = false;
            origins.keepOnly(running);
            latest.retainAll(running);
            sentBack.retainAll(running);
            var _ = store.endRunsExceptOf(running)
                    .whenCompleteAsync((_, error) -> mayHaveAbandonedRuns |= error != null, thread);
        }
    }

    /** Call it now and then, while the claim is valid. */
    void tidy() {
        if (!owed.isEmpty() && lastTry.isDone()) {
            var _ = storeOwed();
        }
    }
}
