package org.tallystick.gateway.groups;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.KafkaOffsets;
import org.tallystick.client.model.PositionWarning;
import org.tallystick.client.model.PositionWarning.Reason;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.CommitFacts;
import org.tallystick.client.positions.GroupPositions;
import org.tallystick.client.positions.ResumeRules;
import org.tallystick.client.positions.ResumeRules.Cause;
import org.tallystick.client.positions.ResumeRules.Verdict;
import org.tallystick.client.positions.TableNote;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.LastRecoveries;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.groups.GroupCoordinator.Caller;
import org.tallystick.gateway.groups.OffsetMessages.Resumed;
import org.tallystick.gateway.groups.OffsetMessages.RunStart;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.roster.Names;

/** Finds the facts for the {@link ResumeRules} of a Kafka group, and gives its verdicts as offsets. Make one for each request. */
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
    private static final CompletableFuture<Boolean> NO = CompletableFuture.completedFuture(false);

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
    private final Map<TopicPartition, RunStart> runStarts = new ConcurrentHashMap<>();

    private final Map<TableNote, Integer> firstStarts = new ConcurrentHashMap<>();
    private final Set<TableNote> outdated = ConcurrentHashMap.newKeySet();
    private final Map<TopicPartition, Long> keptUpTo = new ConcurrentHashMap<>();
    private final Set<TopicPartition> unbegun = ConcurrentHashMap.newKeySet();
    private Set<TopicPartition> expired = Set.of();
    private Set<TopicPartition> suspect = Set.of();

    /** Whether the group has run through a recovery that may have lost offsets. Empty if there has been none. */
    private @Nullable CompletableFuture<Optional<Boolean>> isOlderThanALoss;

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
        return decide(new ResumeRules.Kafka(false), partitions, partitions, origin)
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
        Set<TopicPartition> others = ConcurrentHashMap.newKeySet();
        return Futures.forEach(
                        topics,
                        name -> unlessUnreadable(app.topic(ReceiptTopics.topicBehind(name))
                                .thenApply(topic -> others.addAll(IntStream.range(0, topic.partitionCount())
                                        .mapToObj(index -> new TopicPartition(name, index))
                                        .filter(partition -> positions.in(partition) == null)
                                        .toList()))))
                .thenCompose(_ -> decide(
                        new ResumeRules.Kafka(true),
                        Stream.concat(
                                        others.stream(),
                                        all.byPartition().keySet().stream().filter(saved.byPartition()::containsKey))
                                .toList(),
                        others,
                        origin))
                .thenApply(_ -> all.with(starts))
                .thenCompose(found -> shown(found, found.byPartition().keySet()));
    }

    /** What is to be noted where {@link #resolve} has found the group to be new. */
    Map<TableNote, Integer> firstStarts() {
        return firstStarts;
    }

    /** Whether that one of the {@link #firstStarts} is to replace the number that the table has. */
    boolean isOutdated(TableNote note) {
        return outdated.contains(note);
    }

    private CompletableFuture<?> decide(
            ResumeRules.Kafka reader,
            List<TopicPartition> partitions,
            Collection<TopicPartition> warnedOf,
            long origin) {
        return positions
                .warningsAbout(warnedOf, app.forPositions())
                .thenCompose(warnings -> {
                    warnings.forEach(warning -> LOG.warn("The group {} of {}: {}", group, app.name(), warning));
                    expired = GroupPositions.partitionsIn(warnings, Reason.EXPIRED);
                    suspect = GroupPositions.partitionsIn(warnings, Reason.REVOKED_KEY);
                    return Futures.forEach(
                            partitions,
                            asked -> ResumeRules.decide(
                                            reader, positions.in(asked) != null, cause -> holds(cause, asked, origin))
                                    .thenCompose(verdict -> verdict.map(found -> unlessUnreadable(
                                                    carryOut(found, asked).thenApply(_ -> true)))
                                            .orElse(NO)));
                })
                .thenRun(this::logARecovery);
    }

    private CompletableFuture<Boolean> holds(Cause cause, TopicPartition asked, long origin) {
        return switch (cause) {
            case REVOKED_KEY ->
                suspect.contains(asked)
                        ? unlessUnreadable(startOf(asked).thenApply(start -> offsetIn(asked) != start))
                        : NO;
            case NOT_IN_THE_LOG -> isLost(asked);
            case LONG_OUTDATED ->
                isALowerBound(asked)
                        ? unlessUnreadable(startOf(asked).thenApply(start -> offsetIn(asked) < start))
                        : NO;
            case ADDED -> isAdded(asked, origin != RunOrigins.NONE && caller.hasJoined());
            case EXPIRED -> CompletableFuture.completedFuture(expired.contains(asked) && isRecent(Reason.EXPIRED));
            case CLEARED -> CompletableFuture.completedFuture(suspect.contains(asked) && isRecent(Reason.REVOKED_KEY));
            case COPIED -> positions.isMoved() ? unlessUnreadable(isCopy.apply(asked.topic())) : NO;
            case RUNNING -> CompletableFuture.completedFuture(begunAt(asked) >= 0);
            case RECOVERY -> hasRunThroughALoss(asked, origin);
        };
    }

    private CompletableFuture<?> carryOut(Verdict verdict, TopicPartition asked) {
        Cause cause = verdict.cause();
        return switch (verdict.remedy()) {
            case REFUSE -> CompletableFuture.failedFuture(refusalOf(asked));
            case GO_TO_THE_KNOWN_PLACE -> cause == Cause.RUNNING ? goOnFromItsBeginning(asked) : setBack(asked);
            case GO_TO_THE_START ->
                (cause == Cause.ADDED || cause == Cause.RECOVERY ? startUnlessDown(asked) : startOf(asked))
                        .thenAccept(start -> giveTheStart(cause, asked, start));
            case NONE, BEGIN_ANEW -> throw new IllegalArgumentException(verdict.toString());
        };
    }

    private void giveTheStart(Cause cause, TopicPartition asked, long start) {
        if (cause == Cause.LONG_OUTDATED) {
            LOG.warn(
                    "The group {} of {} has no exact offset in {}, as it began at the beginning or at a time, or had several keys. The records from {} up to {} have"
                            + " expired, and it goes on there. Check that the app has processed them.",
                    group,
                    app.name(),
                    asked,
                    offsetIn(asked),
                    start);
        }
        String note = switch (cause) {
            case ADDED -> ADDED_NOTE;
            case COPIED -> MOVED_NOTE;
            case RECOVERY -> RECOVERED_NOTE;
            default -> NOTE;
        };
        starts.put(asked, new Bookmark(start, null, note));
    }

    private long offsetIn(TopicPartition asked) {
        return Objects.requireNonNull(positions.in(asked)).nextOffset();
    }

    private boolean isRecent(Reason reason) {
        return positions.hasRecentLoss(reason, positions.readAtMillis());
    }

    /** A native reader saves 0 for a start at the beginning or at a time. Only a commit of 0 has its recovery stored. */
    private boolean isALowerBound(TopicPartition asked) {
        return positions.isLowestOfSeveral(asked)
                || (offsetIn(asked) == 0
                        && (Objects.requireNonNull(positions.in(asked)).fromTimeMillis() > 0
                                || positions.factsOf(asked).recovery() == CommitFacts.UNKNOWN_RECOVERY));
    }

    /** Only a group that has run through the recovery is known not to be new. */
    private synchronized CompletableFuture<Boolean> hasRunThroughALoss(TopicPartition asked, long origin) {
        if (origin == RunOrigins.NONE
                || !Names.isValid(ReceiptTopics.partitionBehind(asked).topic())) {
            return NO;
        }
        unbegun.add(asked);
        if (isOlderThanALoss == null) {
            isOlderThanALoss = GroupPositions.mayBeLostInARecovery(app.forPositions())
                    .thenCompose(mayBeLost -> mayBeLost
                            ? GroupPositions.recoveriesOfRegisters(app.forPositions())
                                    .thenApply(present -> Optional.of(origin < present))
                            : CompletableFuture.completedFuture(Optional.empty()));
        }
        return isOlderThanALoss.thenApply(isOlder -> isOlder.orElse(false));
    }

    private synchronized void logARecovery() {
        if (isOlderThanALoss != null && caller.hasJoined()) {
            isOlderThanALoss
                    .join()
                    .ifPresent(isOlder -> LOG.warn(
                            "The group {} of {} {}. {}",
                            group,
                            app.name(),
                            isOlder ? "is given the start" : "is taken for new, and begins where its own setting says",
                            new PositionWarning(Reason.RECOVERY, List.copyOf(unbegun))));
        }
    }

    /** See {@link FirstReads}. */
    private long begunAt(TopicPartition asked) {
        return positions.numberOf(TableNote.ofRunFrom(group, asked)) - 1;
    }

    private CompletableFuture<Void> goOnFromItsBeginning(TopicPartition asked) {
        long begunAt = begunAt(asked);
        long fetcher = positions.numberOf(TableNote.ofFetcher(group, asked));
        return startUnlessDown(asked)
                .thenCompose(start -> (KafkaOffsets.inTheLog(begunAt) < start
                                ? app.numbers().start(ReceiptTopics.partitionBehind(asked))
                                : CompletableFuture.completedFuture(begunAt))
                        .thenAccept(offset -> runStarts.put(
                                asked,
                                new RunStart(
                                        new Bookmark(offset, null, RUN_NOTE),
                                        fetcher,
                                        KafkaOffsets.inTheLog(begunAt) <= start))));
    }

    /** After a loss, new records take the log's offsets of those that the group had read. */
    private CompletableFuture<Boolean> isLost(TopicPartition asked) {
        long recovery = positions.recoveryOf(asked);
        if (recovery == CommitFacts.UNKNOWN_RECOVERY) {
            return NO;
        }
        TopicPartition partition = ReceiptTopics.partitionBehind(asked);
        return unlessUnreadable(recoveries
                .of(partition)
                .thenCompose(last -> recoveries.keptUpTo(partition, offsetIn(asked), recovery, last.number()))
                .thenApply(kept -> {
                    keptUpTo.put(asked, kept);
                    return kept < offsetIn(asked);
                }));
    }

    private CompletableFuture<Boolean> setBack(TopicPartition asked) {
        long kept = Objects.requireNonNull(keptUpTo.get(asked));
        LOG.warn(
                "The group {} of {} had come to offset {} in {}, but a recovery has lost the records from {} on. It goes on there.",
                group,
                app.name(),
                offsetIn(asked),
                asked,
                kept);
        starts.put(asked, new Bookmark(kept, null, LOST_NOTE));
        return NO;
    }

    /** With {@code auto.offset.reset=latest}, a consumer would skip what came to a new partition before it heard of that. */
    private CompletableFuture<Boolean> isAdded(TopicPartition asked, boolean isForAMember) {
        if (!Names.isValid(Objects.requireNonNull(ReceiptTopics.topicBehind(asked.topic())))) {
            return NO;
        }
        return unlessUnreadable(partitionOf(asked)
                .thenCompose(partition -> app.topic(partition.topic()))
                .thenApply(topic -> {
                    TableNote run = TableNote.ofRun(group, asked.topic());
                    long countOfRun = positions.numberOf(run);
                    if (!begunTopics.contains(asked.topic())) {
                        TableNote first = TableNote.ofFirstStart(group, asked.topic());
                        firstStarts.merge(first, topic.partitionCount(), Math::max);
                        if (isForAMember && countOfRun == 0) {
                            // Whoever asked before this run has left no offset, so the group is as new as the run.
                            firstStarts.merge(run, topic.partitionCount(), Math::max);
                            outdated.add(first);
                        }
                    }
                    return positions.isAddedSince(asked.topic(), topic, asked.partition())
                            || (countOfRun > 0 && asked.partition() >= countOfRun);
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

    private static CompletableFuture<Boolean> unlessUnreadable(CompletableFuture<Boolean> step) {
        return step.exceptionallyCompose(
                error -> OffsetMessages.isUnreadable(error) ? NO : CompletableFuture.failedFuture(error));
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
    private GroupAuthorizationException refusalOf(TopicPartition partition) {
        String reason = ("The group %s of %s is refused its offset %d in %s, which a revoked key may have moved."
                        + " Stop its consumers and commit the right one:"
                        + " `kafka-consumer-groups --reset-offsets --to-current --execute` confirms it as it is.")
                .formatted(group, app.name(), offsetIn(partition), partition);
        LOG.warn(reason);
        return new GroupAuthorizationException(reason);
    }
}
