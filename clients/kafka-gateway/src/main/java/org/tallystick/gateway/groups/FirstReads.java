package org.tallystick.gateway.groups;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.TableNote;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.groups.Beginnings.Beginning;
import org.tallystick.gateway.groups.Beginnings.Owner;
import org.tallystick.gateway.groups.GroupCoordinator.Caller;
import org.tallystick.gateway.groups.OffsetMessages.Commit;
import org.tallystick.gateway.groups.OffsetMessages.Resumed;
import org.tallystick.gateway.groups.OffsetMessages.RunStart;
import org.tallystick.gateway.wire.Futures;

/**
 * Stores where groups without an offset begin to read. One that has begun at a partition's end goes on there for as long as it runs. At
 * each rebalance, as when a gateway restarts, it would otherwise begin at the new end, and skip what lies between.
 *
 * <p>No request states a group's {@code auto.offset.reset}, so it goes by two facts about each partition. The first end that a member may have
 * looked up is stored, but that only bounds how far back a member is ever sent. It is given once a member of the present run has {@link
 * Beginnings begun} at an end of that very partition. Until then the owner is told of no offset. If it thereupon begins at a later end, it is
 * served nothing, and its generation is ended.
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

    /** By group, oldest first. They outlast its members. */
    private final SequencedMap<String, NamingRound> namingRounds = new LinkedHashMap<>();

    /** By group, the partitions in which its present run is known to have begun at an end. */
    private final Map<String, Set<TopicPartition>> begunAtAnEnd = new HashMap<>();

    /** The groups that have been sent back, and have yet to be assigned again. Python's clients drop their IDs then, and are still known. */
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
        long origin = isRunning(group) ? origins.of(group).orElse(0) : RunOrigins.NONE;
        return store.resume(group, partitions, caller, origin)
                .thenApplyAsync(
                        resumed -> {
                            unstored.add(new ClientName(caller.host(), caller.clientId()), resumed.unstored());
                            // The run may have ended before its notes were stored.
                            mayHaveAbandonedRuns |= origin != RunOrigins.NONE && !isRunning(group);
                            return tell(group, partitions, caller, resumed);
                        },
                        thread);
    }

    private boolean isRunning(String group) {
        return groups.apply(group).shownState() != ConsumerGroup.State.EMPTY;
    }

    /** Until its next rebalance a group has its starts in memory, and is shown only what it has committed. */
    private Resumed tell(String name, List<TopicPartition> partitions, Caller caller, Resumed resumed) {
        ConsumerGroup group = groups.apply(name);
        int generation = group.generation();
        Map<TopicPartition, GroupConsumer> owners = caller.hasJoined() ? group.ownersOf(partitions) : Map.of();
        Set<Long> members =
                group.hashesOfIds().stream().map(FirstReads::numberOf).collect(Collectors.toSet());
        var given = new HashMap<TopicPartition, Bookmark>();
        resumed.runStarts().forEach((partition, start) -> {
            boolean isKnown = members.contains(start.fetcher())
                    || begunAtAnEnd.getOrDefault(name, Set.of()).contains(partition);
            if (isKnown && owners.containsKey(partition)) {
                begunAtAnEndBy(name).add(partition);
            }
            if ((isKnown || start.skipsNothing()) && !beginnings.wasToldIn(generation, name, partition, group::has)) {
                given.put(partition, start.bookmark());
            }
        });
        Resumed told = resumed.with(given);
        var unbegun = new HashMap<>(owners);
        unbegun.entrySet()
                .removeIf(its -> told.bookmarks().byPartition().containsKey(its.getKey())
                        || !beginnings.isToBeTold(name, generation, its.getValue().id, its.getKey()));
        requireNamed(name, Set.copyOf(unbegun.values()), caller);
        unbegun.forEach((partition, owner) -> {
            RunStart earlier = resumed.runStarts().get(partition);
            long earlierEnd =
                    earlier == null ? Beginnings.NONE : earlier.bookmark().nextOffset();
            begunAtAnEndBy(name).remove(partition);
            beginnings.onToldOfNone(new Owner(name, generation, owner.id, owner.clientId, partition, earlierEnd));
        });
        return told;
    }

    private Set<TopicPartition> begunAtAnEndBy(String group) {
        return begunAtAnEnd.computeIfAbsent(group, _ -> new HashSet<>());
    }

    /** A note's number is above 0. */
    private static long numberOf(long hashOfAMember) {
        return hashOfAMember >>> 2 | 1;
    }

    /** See {@link NamingRound}. A question about the partitions of several members is none of theirs. */
    private void requireNamed(String name, Set<GroupConsumer> owners, Caller caller) {
        GroupConsumer owner = owners.size() == 1 ? owners.iterator().next() : null;
        if (owner == null || caller.hasNamedItsGroup() || !caller.software().bearsARefusal(owner.subscriptions())) {
            return;
        }
        ConsumerGroup group = groups.apply(name);
        NamingRound round = namingRounds.getOrDefault(name, new NamingRound());
        namingRounds.putLast(name, round);
        if (namingRounds.size() > GroupCoordinator.MAX_GROUPS) {
            namingRounds.pollFirstEntry();
        }
        if (round.mustAskAgain(
                owner.id, group.generation(), group::has, caller.software().alwaysGreets(), GroupCoordinator.now())) {
            if (app.isSeveralBrokersTo(caller.software())) {
                // That makes it ask for the brokers too, and where it has named its group it is shown only one.
                caller.connection().close().run();
            }
            throw Errors.NOT_COORDINATOR.exception("Ask for the coordinator again, so that it sees where you begin.");
        }
    }

    public void onNamed(String group, long connection) {
        thread.execute(
                () -> Optional.ofNullable(namingRounds.get(group)).ifPresent(round -> round.onNamed(connection)));
    }

    void onAssigned(String group, int generation) {
        beginnings.onAssigned(group, generation);
        if (generation == groups.apply(group).generation()) {
            sentBack.remove(group);
        }
    }

    /**
     * For a look-up on a connection that has named no group. Each member whose look-up that may be is sent to name its group, and this
     * completes when all have been, or a rebalance has come between. It tells whether there was one.
     */
    public CompletableFuture<Boolean> askWhoseItIs(ReadingConnection connection, ListOffsetsRequest request) {
        return CompletableFuture.completedFuture(beginnings.unseenOn(connection, partitionsIn(request, _ -> true)))
                .thenComposeAsync(
                        owners -> Futures.forEach(
                                owners, its -> groups.apply(its.group()).sendToNameIt(its.member())),
                        thread)
                .thenApply(areSent -> areSent.contains(true));
    }

    private static Set<TopicPartition> partitionsIn(ListOffsetsRequest request, LongPredicate byTimestamp) {
        return request.topics().stream()
                .flatMap(topic -> topic.partitions().stream()
                        .filter(asked -> byTimestamp.test(asked.timestamp()))
                        .map(asked -> new TopicPartition(topic.name(), asked.partitionIndex())))
                .collect(Collectors.toSet());
    }

    /**
     * Returns that answer, once each end at which a member may begin is stored, or that has failed and is left to a later try.
     *
     * @param wasAsked what {@link #askWhoseItIs} has told. If the connection has still named no group, the member would begin unseen. So an
     *     end from which it would skip records is refused, until it has been asked as often as it may be
     */
    public CompletableFuture<ListOffsetsResponseData> onLookedUp(
            ReadingConnection connection,
            boolean wasAsked,
            ListOffsetsRequest request,
            ListOffsetsResponseData answer) {
        Set<TopicPartition> askedForTheEnd = partitionsIn(request, time -> time == ListOffsetsRequest.LATEST_TIMESTAMP);
        var ends = new HashMap<Owner, Long>();
        var atARecord = new ArrayList<Owner>();
        for (var topic : answer.topics()) {
            for (var found : topic.partitions()) {
                var partition = new TopicPartition(topic.name(), found.partitionIndex());
                boolean isTheEnd = askedForTheEnd.contains(partition) && found.offset() >= 0;
                Optional<Owner> seen = beginnings.onLookedUp(connection, partition, found.offset(), isTheEnd);
                if (isTheEnd) {
                    seen.ifPresent(owner -> ends.put(owner, found.offset()));
                } else {
                    seen.ifPresent(atARecord::add);
                }
                if (isTheEnd && wasAsked) {
                    for (Owner unseen : beginnings.unseenOn(connection, List.of(partition))) {
                        if (unseen.wouldSkipFrom(found.offset())) {
                            return withhold();
                        }
                        ends.put(unseen, found.offset());
                    }
                }
            }
        }
        Runnable owe = () -> {
            ends.forEach(this::oweEnd);
            // So the lag of a paused partition counts from its start.
            atARecord.forEach(its -> owed.put(
                    TableNote.ofStartsAtARecord(its.group(), its.partition().topic()), 1L));
        };
        return note(ends.isEmpty() && atARecord.isEmpty(), owe).thenApply(_ -> answer);
    }

    /** Serves the fetch, unless it would skip records. The answer waits until what it shows is stored, or that has failed. */
    public CompletableFuture<FetchResponseData> onFetch(
            ClientName client,
            ReadingConnection connection,
            FetchRequestData fetch,
            Supplier<CompletableFuture<FetchResponseData>> serve) {
        var begun = new ArrayList<Beginning>();
        var firstStarts = new HashMap<TableNote, Integer>();
        boolean isWithheld = false;
        for (var topic : fetch.topics()) {
            firstStarts.putAll(unstored.take(client, topic.topic()));
            for (var asked : topic.partitions()) {
                var partition = new TopicPartition(topic.topic(), asked.partition());
                begun.addAll(beginnings.onFetch(connection, partition, asked.fetchOffset()));
                isWithheld |= beginnings.isWithheld(connection, partition, asked.fetchOffset());
            }
        }
        CompletableFuture<Void> stored = note(begun.isEmpty() && firstStarts.isEmpty(), () -> {
            firstStarts.forEach((note, number) -> owed.put(note, (long) number));
            onBegun(begun);
        });
        return isWithheld ? withhold() : serve.get().thenCombine(stored, (answer, _) -> answer);
    }

    /** Call it before a member's commit is judged, which fails if this ends its generation. */
    void onCommit(String group, Map<TopicPartition, Commit> commits) {
        onBegun(commits.entrySet().stream()
                .flatMap(commit -> beginnings
                        .onCommit(group, commit.getKey(), commit.getValue().offset())
                        .stream())
                .toList());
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

    private CompletableFuture<Void> note(boolean isNothingNew, Runnable owe) {
        return isNothingNew
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(owe, thread).thenComposeAsync(_ -> storeOwed(), thread);
    }

    private void oweEnd(Owner owner, long end) {
        if (isRunning(owner.group())) {
            owed.merge(TableNote.ofRunFrom(owner.group(), store.stored(owner.partition())), end + 1, Math::min);
        }
    }

    private void onBegun(List<Beginning> begun) {
        var unused = new HashMap<String, List<TableNote>>();
        var skipping = new HashSet<String>();
        for (Beginning start : begun) {
            Owner owner = start.owner();
            String group = owner.group();
            if (!isRunning(group)) {
                continue;
            }
            TopicPartition stored = store.stored(owner.partition());
            TableNote.ofTopicRead(group, stored.topic()).ifPresent(note -> owed.put(note, 1L));
            if (start.isAtTheEnd()) {
                oweEnd(owner, start.offset());
                owed.put(TableNote.ofFetcher(group, stored), numberOf(ConsumerTrace.hashOf(owner.member())));
                begunAtAnEndBy(group).add(owner.partition());
            } else {
                unused.computeIfAbsent(group, _ -> new ArrayList<>()).addAll(TableNote.ofRunIn(group, stored));
            }
            if (start.skips()) {
                skipping.add(group);
            }
            groups.apply(group).onSeenToBegin(owner.member());
        }
        unused.forEach((group, notes) -> {
            notes.forEach(owed::remove);
            store.clear(group, notes);
        });
        sentBack.addAll(skipping);
        skipping.forEach(endGeneration);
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
        begunAtAnEnd.remove(group);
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
            begunAtAnEnd.keySet().retainAll(running);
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
