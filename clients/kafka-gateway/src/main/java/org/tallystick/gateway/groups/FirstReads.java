package org.tallystick.gateway.groups;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.tallystick.client.TableNote;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.groups.GroupCoordinator.Caller;
import org.tallystick.gateway.groups.OffsetMessages.Resumed;
import org.tallystick.gateway.groups.StartWatch.Beginning;
import org.tallystick.gateway.wire.ClientSoftware;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.ledger.governance.Topic;

/**
 * Stores where groups without an offset begin to read. One that has begun at a partition's end goes on there for as long as it runs. At
 * each rebalance, as when a gateway restarts, it would otherwise begin at the new end, and skip what lies between.
 *
 * <p>Any thread may call the public methods, and only the coordinator's the others.
 */
public final class FirstReads {
    private static final long LOOK_MILLIS = 50;
    private static final long MAX_WAIT_MILLIS = 2 * StartWatch.TURN_MILLIS;

    /** A longer time between two ticks shows that the gateway was frozen. */
    static final long LAPSE_MILLIS = 2000;

    /** How long consumers that a lapse has cost their sessions take to join again. */
    private static final long RETURN_MILLIS = 30_000;

    private static final long MAX_RETURN_MILLIS = TimeUnit.MINUTES.toMillis(30);

    private final GatewayApp app;
    private final OffsetStore store;
    private final ScheduledExecutorService thread;
    private final StartWatch watch = new StartWatch();
    private final UnstoredNotes unstored = new UnstoredNotes();

    /** Those that are not yet certified. */
    private final Map<TableNote, Long> owed = new HashMap<>();

    private CompletableFuture<Void> lastTry = CompletableFuture.completedFuture(null);
    private long tickedAtMillis = GroupCoordinator.now();
    private long lapsedAtMillis = tickedAtMillis;
    private long returnsUntilMillis = tickedAtMillis;
    private boolean mayHaveAbandonedRuns = true;

    FirstReads(GatewayApp app, OffsetStore store, ScheduledExecutorService thread) {
        this.app = app;
        this.store = store;
        this.thread = thread;
    }

    /** See {@link OffsetStore#resume}. Until its next rebalance a group has its starts in memory, and is shown only what it has committed. */
    CompletableFuture<Resumed> resume(String group, int generation, List<TopicPartition> partitions, Caller caller) {
        var client = new ClientName(caller.host(), caller.clientId());
        return store.resume(group, partitions, caller, partition -> watch.hasBegunIn(generation, group, partition))
                .thenCompose(resumed -> {
                    unstored.add(client, resumed.unstored());
                    List<TopicPartition> unbegun = partitions.stream()
                            .filter(partition -> caller.hasJoined()
                                    && !resumed.bookmarks().byPartition().containsKey(partition))
                            .toList();
                    return watchInTurn(group, generation, client, unbegun, GroupCoordinator.now() + MAX_WAIT_MILLIS)
                            .thenApply(_ -> resumed);
                });
    }

    private CompletableFuture<Void> watchInTurn(
            String group, int generation, ClientName client, List<TopicPartition> partitions, long untilMillis) {
        long nowMillis = GroupCoordinator.now();
        synchronized (watch) {
            if (nowMillis >= untilMillis || watch.isTurnOf(group, client, partitions, nowMillis)) {
                watch.onToldOfNone(group, generation, client, partitions, nowMillis);
                return CompletableFuture.completedFuture(null);
            }
        }
        var pause = new CompletableFuture<Void>();
        var _ = thread.schedule(() -> pause.complete(null), LOOK_MILLIS, TimeUnit.MILLISECONDS);
        return pause.thenCompose(_ -> watchInTurn(group, generation, client, partitions, untilMillis));
    }

    /** Returns that answer, once what it shows is stored, or that has failed and is left to a later try. */
    public CompletableFuture<ListOffsetsResponseData> onLookedUp(
            ClientName client, long connection, ListOffsetsRequest request, ListOffsetsResponseData answer) {
        if (!watch.watches(client)) {
            return CompletableFuture.completedFuture(answer);
        }
        Set<TopicPartition> ends = request.topics().stream()
                .flatMap(topic -> topic.partitions().stream()
                        .filter(asked -> asked.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP)
                        .map(asked -> new TopicPartition(topic.name(), asked.partitionIndex())))
                .collect(Collectors.toSet());
        var starts = new ArrayList<Beginning>();
        long nowMillis = GroupCoordinator.now();
        answer.topics()
                .forEach(topic -> topic.partitions().forEach(found -> {
                    var partition = new TopicPartition(topic.name(), found.partitionIndex());
                    if (ends.contains(partition)) {
                        starts.addAll(watch.onEndLookedUp(client, connection, partition, found.offset(), nowMillis));
                    } else {
                        watch.onOtherLookedUp(client, connection, partition, found.offset());
                    }
                }));
        return note(starts, Map.of()).thenApply(_ -> answer);
    }

    /** Completes once what this fetch shows is stored, or that has failed and is left to a later try. */
    public CompletableFuture<Void> onFetch(
            ClientName client, long connection, ClientSoftware software, FetchRequestData fetch) {
        var starts = new ArrayList<Beginning>();
        var firstStarts = new HashMap<TableNote, Integer>();
        if (watch.watches(client) || unstored.hasAnyOf(client)) {
            for (var topic : fetch.topics()) {
                firstStarts.putAll(unstored.take(client, topic.topic()));
                for (var asked : topic.partitions()) {
                    var partition = new TopicPartition(topic.topic(), asked.partition());
                    starts.addAll(
                            software == ClientSoftware.UNNAMED
                                    ? watch.onFetchOnAnyConnection(client, partition, asked.fetchOffset())
                                    : watch.onFetch(client, connection, partition, asked.fetchOffset()));
                }
            }
        }
        return note(starts, firstStarts);
    }

    private CompletableFuture<Void> note(List<Beginning> starts, Map<TableNote, Integer> firstStarts) {
        if (starts.isEmpty() && firstStarts.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return Futures.forEach(
                        starts,
                        start -> app.topic(ReceiptTopics.topicBehind(
                                        start.partition().topic()))
                                .thenAcceptAsync(topic -> owe(start, topic), thread)
                                // The topic has been deleted.
                                .exceptionally(_ -> null))
                .thenComposeAsync(
                        _ -> {
                            firstStarts.forEach((note, number) -> owed.put(note, (long) number));
                            return storeOwed();
                        },
                        thread);
    }

    private void owe(Beginning start, Topic topic) {
        String name = start.partition().topic();
        TopicPartition behind = ReceiptTopics.partitionBehind(start.partition());
        TableNote.ofTopicRead(start.group(), name).ifPresent(note -> owed.put(note, 1L));
        if (!start.mayBeAtTheEnd()) {
            owed.put(TableNote.ofRunFromARecord(start.group(), name), 1L);
            owed.put(TableNote.ofStartsAtARecord(start.group(), name), 1L);
            return;
        }
        owed.put(TableNote.ofRunFrom(start.group(), start.partition()), start.offset() + 1);
        owed.putIfAbsent(TableNote.ofRun(start.group(), name), (long) topic.partitionCount());
        owed.putIfAbsent(
                TableNote.ofRunAt(start.group(), name, topic.groupOf(behind.partition())),
                app.recoveries().heardOf(behind.topic(), behind.partition()) + 1L);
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
        watch.forget(group);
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
            var _ = store.endRunsExceptOf(running)
                    .whenCompleteAsync((_, error) -> mayHaveAbandonedRuns |= error != null, thread);
        }
    }

    /** Call it now and then, while the claim is valid. */
    void tidy() {
        var _ = note(watch.onTime(GroupCoordinator.now()), Map.of());
        if (!owed.isEmpty() && lastTry.isDone()) {
            var _ = storeOwed();
        }
    }
}
