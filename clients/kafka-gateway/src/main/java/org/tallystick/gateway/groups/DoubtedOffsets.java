package org.tallystick.gateway.groups;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.GroupPositions;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.KafkaOffsets;
import org.tallystick.client.model.PositionWarning;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.CommitFacts;
import org.tallystick.client.positions.TableNote;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.LastRecoveries;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.groups.GroupCoordinator.Caller;
import org.tallystick.gateway.groups.OffsetMessages.Resumed;
import org.tallystick.gateway.habits.MirrorMakerIds;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.roster.Names;

/**
 * Turns a {@link PositionWarning}, for which Kafka's protocol has no room, into an answer that skips nothing.
 *
 * <p>An offset that a revoked key may have moved is refused until somebody commits another, or the same again. Where an offset may have
 * been lost, the consumer is given the partition's start. It is not refused there, because a new group looks just the same.
 */
final class DoubtedOffsets {
    private static final Logger LOG = LoggerFactory.getLogger(DoubtedOffsets.class);
    private static final String NOTE = "Not committed. The group may have lost its offset, so this is the start.";
    private static final String LOST_NOTE =
            "Not committed. A recovery has lost the records from here to the committed offset.";
    private static final String MOVED_NOTE = "Not committed. MirrorMaker has copied no offset, so this is the start.";
    private static final String RUN_NOTE = "Not committed. The group's running consumers began here.";
    private static final String RECOVERED_NOTE =
            "Not committed. A recovery may have lost the group's offset, so this is the start.";
    private static final String ADDED_NOTE =
            "Not committed. The partition was added to the topic, so this is the start.";

    private final GatewayApp app;
    private final LastRecoveries recoveries;
    private final Function<String, CompletableFuture<Boolean>> isCopy;
    private final String group;
    private final GroupPositions positions;
    private final Caller caller;
    private final Bookmarks saved;
    private final Set<String> begunTopics;
    private final Map<TopicPartition, Bookmark> starts = new ConcurrentHashMap<>();

    /** These are in Kafka's offsets already. */
    private final Map<TopicPartition, Bookmark> runStarts = new ConcurrentHashMap<>();

    private final Map<TableNote, Integer> firstStarts = new ConcurrentHashMap<>();

    DoubtedOffsets(
            GatewayApp app,
            Function<String, CompletableFuture<Boolean>> isCopy,
            String group,
            GroupPositions positions,
            Caller caller) {
        this.caller = caller;
        this.recoveries = app.recoveries();
        this.isCopy = isCopy;
        this.app = app;
        this.group = group;
        this.positions = positions;
        this.saved = positions.bookmarks();
        this.begunTopics =
                saved.byPartition().keySet().stream().map(TopicPartition::topic).collect(Collectors.toSet());
    }

    /** Where a consumer goes on in these partitions. */
    CompletableFuture<Resumed> resolve(List<TopicPartition> partitions, long origin) {
        return findStarts(partitions, origin)
                .thenCompose(_ -> Futures.forEach(partitions, this::startIfLongOutdated))
                .thenCompose(_ -> Futures.forEach(partitions, this::setBackIfLost))
                .thenCompose(_ -> shown(saved.with(starts), partitions));
    }

    private CompletableFuture<Resumed> shown(Bookmarks all, Collection<TopicPartition> partitions) {
        return new CommittedOffsets(app)
                .shown(all, partitions, positions)
                .thenApply(kafkas -> new Resumed(kafkas, runStarts, Map.of()));
    }

    /** For tools, which would otherwise count the lag from a lost offset, and take the end where a consumer is given the start. */
    CompletableFuture<Resumed> resolveAll(Bookmarks all, long origin) {
        Set<String> topics =
                all.byPartition().keySet().stream().map(TopicPartition::topic).collect(Collectors.toSet());
        Set<TopicPartition> unbegun = ConcurrentHashMap.newKeySet();
        return Futures.forEach(
                        topics,
                        name -> unlessUnreadable(app.topic(ReceiptTopics.topicBehind(name))
                                .thenAccept(topic -> IntStream.range(0, topic.partitionCount())
                                        .mapToObj(index -> new TopicPartition(name, index))
                                        .filter(partition -> !hasOffset(partition))
                                        .forEach(unbegun::add))))
                .thenCompose(_ -> findStarts(List.copyOf(unbegun), origin))
                .thenCombine(
                        Futures.forEach(all.byPartition().keySet(), this::setBackIfLost), (_, _) -> all.with(starts))
                .thenCompose(found -> shown(found, found.byPartition().keySet()));
    }

    private CompletableFuture<?> findStarts(List<TopicPartition> partitions, long origin) {
        return positions
                .warningsAbout(partitions, app.client())
                .thenCompose(warnings -> Futures.forEach(warnings, this::heed))
                .thenCompose(_ -> Futures.forEach(partitions, this::startIfAdded))
                .thenCompose(_ -> Futures.forEach(positions.isMoved() ? partitions : List.of(), this::startIfCopied))
                .thenCompose(_ -> Futures.forEach(partitions, this::goOnIfRunning))
                .thenCompose(_ -> startIfRecovered(partitions, origin));
    }

    /** What is to be noted where {@link #resolve} has found the group to be new. */
    Map<TableNote, Integer> firstStarts() {
        return firstStarts;
    }

    /** See {@link MirrorMakerIds}. */
    private CompletableFuture<Void> startIfCopied(TopicPartition asked) {
        if (hasOffset(asked)) {
            return CompletableFuture.completedFuture(null);
        }
        return unlessUnreadable(isCopy.apply(asked.topic())
                .thenCompose(isCopied -> isCopied
                        ? startOf(asked).thenAccept(start -> starts.put(asked, new Bookmark(start, null, MOVED_NOTE)))
                        : CompletableFuture.completedFuture(null)));
    }

    /** Only a group that has run through the recovery is known not to be new. */
    private CompletableFuture<?> startIfRecovered(List<TopicPartition> partitions, long origin) {
        List<TopicPartition> unbegun = partitions.stream()
                .filter(asked -> !hasOffset(asked)
                        && !runStarts.containsKey(asked)
                        && Names.isValid(ReceiptTopics.partitionBehind(asked).topic()))
                .toList();
        if (unbegun.isEmpty() || origin == RunOrigins.NONE) {
            return CompletableFuture.completedFuture(null);
        }
        return GroupPositions.mayBeLostInARecovery(app.client())
                .thenCompose(mayBeLost -> mayBeLost
                        ? GroupPositions.recoveriesOfRegisters(app.client())
                                .thenCompose(present -> startIfOlder(origin < present, unbegun))
                        : CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<List<Void>> startIfOlder(boolean isOlder, List<TopicPartition> unbegun) {
        if (caller.hasJoined()) {
            LOG.warn(
                    "The group {} of {} {}. {}",
                    group,
                    app.name(),
                    isOlder ? "is given the start" : "is taken for new, and begins where its own setting says",
                    new PositionWarning(PositionWarning.Reason.RECOVERY, unbegun));
        }
        return Futures.forEach(
                isOlder ? unbegun : List.of(),
                asked -> unlessUnreadable(startUnlessDown(asked)
                        .thenAccept(start -> starts.put(asked, new Bookmark(start, null, RECOVERED_NOTE)))));
    }

    private boolean hasOffset(TopicPartition asked) {
        return saved.byPartition().containsKey(asked) || starts.containsKey(asked);
    }

    /** See {@link FirstReads}. */
    private CompletableFuture<Void> goOnIfRunning(TopicPartition asked) {
        if (hasOffset(asked)) {
            return CompletableFuture.completedFuture(null);
        }
        long begunAt = positions.numberOf(TableNote.ofRunFrom(group, asked)) - 1;
        if (begunAt < 0) {
            return CompletableFuture.completedFuture(null);
        }
        return unlessUnreadable(startUnlessDown(asked)
                .thenCompose(start -> KafkaOffsets.inTheLog(begunAt) < start
                        ? app.numbers().start(ReceiptTopics.partitionBehind(asked))
                        : CompletableFuture.completedFuture(begunAt))
                .thenAccept(offset -> runStarts.put(asked, new Bookmark(offset, null, RUN_NOTE))));
    }

    /** After a loss, new records take the log's offsets of those that the group had read. */
    private CompletableFuture<Void> setBackIfLost(TopicPartition asked) {
        Bookmark stored = saved.byPartition().get(asked);
        long recovery = positions.recoveryOf(asked);
        if (stored == null || recovery == CommitFacts.UNKNOWN_RECOVERY) {
            return CompletableFuture.completedFuture(null);
        }
        TopicPartition partition = ReceiptTopics.partitionBehind(asked);
        return unlessUnreadable(recoveries
                .of(partition)
                .thenCompose(last -> recoveries.keptUpTo(partition, stored.nextOffset(), recovery, last.number()))
                .thenAccept(kept -> setBack(asked, stored.nextOffset(), kept)));
    }

    private void setBack(TopicPartition asked, long committed, long kept) {
        if (kept < committed) {
            LOG.warn(
                    "The group {} of {} had come to offset {} in {}, but a recovery has lost the records from {} on. It goes on there.",
                    group,
                    app.name(),
                    committed,
                    asked,
                    kept);
            starts.put(asked, new Bookmark(kept, null, LOST_NOTE));
        }
    }

    /** An expired offset would send the consumer to the end, past a backlog that waits beyond the group's true offset. */
    private CompletableFuture<Void> startIfLongOutdated(TopicPartition asked) {
        Bookmark lowest = saved.byPartition().get(asked);
        if (lowest == null
                || !(positions.isLowestOfSeveral(asked) || (lowest.fromTimeMillis() > 0 && lowest.nextOffset() == 0))) {
            return CompletableFuture.completedFuture(null);
        }
        return unlessUnreadable(startOf(asked).thenAccept(start -> {
            if (lowest.nextOffset() < start) {
                LOG.warn(
                        "The group {} of {} has no exact offset in {}, as it began at a time or had several keys. The records from {} up to {} have"
                                + " expired, and it goes on there. Check that the app has processed them.",
                        group,
                        app.name(),
                        asked,
                        lowest.nextOffset(),
                        start);
                starts.put(asked, new Bookmark(start, null, NOTE));
            }
        }));
    }

    /** With {@code auto.offset.reset=latest}, a consumer would skip what came to a new partition before it heard of that. */
    private CompletableFuture<Void> startIfAdded(TopicPartition asked) {
        if (saved.byPartition().containsKey(asked)
                || !Names.isValid(Objects.requireNonNull(ReceiptTopics.topicBehind(asked.topic())))) {
            return CompletableFuture.completedFuture(null);
        }
        return unlessUnreadable(partitionOf(asked)
                .thenCompose(partition -> app.topic(partition.topic()))
                .thenCompose(topic -> {
                    if (!begunTopics.contains(asked.topic())) {
                        firstStarts.put(TableNote.ofFirstStart(group, asked.topic()), topic.partitionCount());
                    }
                    long countOfRun = positions.numberOf(TableNote.ofRun(group, asked.topic()));
                    return positions.isAddedSince(asked.topic(), topic, asked.partition())
                                    || (countOfRun > 0 && asked.partition() >= countOfRun)
                            ? startUnlessDown(asked)
                                    .thenAccept(start -> starts.put(asked, new Bookmark(start, null, ADDED_NOTE)))
                            : CompletableFuture.completedFuture(null);
                }));
    }

    /** It is 0 while the partition's nodes are down, and cannot say what has expired. */
    private CompletableFuture<Long> startUnlessDown(TopicPartition asked) {
        return recoveries
                .of(ReceiptTopics.partitionBehind(asked))
                .thenCompose(last -> last.isConfirmed()
                        ? startOf(asked)
                        : startOf(asked)
                                .exceptionally(_ -> 0L)
                                .completeOnTimeout(0L, LastRecoveries.PATIENCE_MILLIS, TimeUnit.MILLISECONDS));
    }

    private static CompletableFuture<Void> unlessUnreadable(CompletableFuture<Void> step) {
        return step.exceptionallyCompose(error -> OffsetMessages.isUnreadable(error)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<List<Void>> heed(PositionWarning warning) {
        LOG.warn("The group {} of {}: {}", group, app.name(), warning);
        boolean isRecent = positions.hasRecentLoss(warning.reason(), positions.readAtMillis());
        return Futures.forEach(warning.partitions(), partition -> {
            Bookmark doubted = saved.byPartition().get(partition);
            if (doubted == null && !isRecent) {
                return CompletableFuture.completedFuture(null);
            }
            return unlessUnreadable(startOf(partition).thenAccept(start -> {
                if (doubted == null) {
                    starts.put(partition, new Bookmark(start, null, NOTE));
                } else if (doubted.nextOffset() != start) {
                    throw refusalOf(partition, doubted);
                }
            }));
        });
    }

    private CompletableFuture<TopicPartition> partitionOf(TopicPartition asked) {
        return Futures.attempt(
                () -> app.partition(ReceiptTopics.topicBehind(asked.topic()), asked.partition(), Right.READ));
    }

    private CompletableFuture<Long> startOf(TopicPartition asked) {
        return partitionOf(asked)
                .thenCompose(app.client()::spanOfOffsets)
                .thenApply(span -> span.start().nextOffset());
    }

    /** Kafka's clients pass this error on to the app. None of them retries it, or takes it for the lack of an offset. */
    private GroupAuthorizationException refusalOf(TopicPartition partition, Bookmark doubted) {
        String reason = ("The group %s of %s is refused its offset %d in %s, which a revoked key may have moved."
                        + " Stop its consumers and commit the right one:"
                        + " `kafka-consumer-groups --reset-offsets --to-current --execute` confirms it as it is.")
                .formatted(group, app.name(), doubted.nextOffset(), partition);
        LOG.warn(reason);
        return new GroupAuthorizationException(reason);
    }
}
