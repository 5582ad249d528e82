package org.tallystick.client.positions;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PositionWarning;
import org.tallystick.client.model.PositionWarning.Reason;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.GroupPositions.Starts;
import org.tallystick.client.positions.ResumeRules.Cause;
import org.tallystick.client.positions.ResumeRules.Verdict;
import org.tallystick.ledger.governance.TopicLayout;

/** Finds the facts for a native reader's {@link ResumeRules}, tells its application what is in doubt, and locates its starts. It writes nothing. */
final class StartFinder {
    private static final System.Logger LOG = System.getLogger(PositionKeeper.LOGGER);
    private static final String START_EARLIER = " So nothing was read. Start at the earliest"
            + " message or at a time: for `tally subscribe`, with --from-beginning or --since.";
    private static final String SAVE_OR_LISTEN =
            " Nothing was read. To go on, save the right position, or pass a listener for such warnings.";

    private record Doubt(
            Reason reason,
            TopicPartition partition,
            @Nullable Bookmark bookmark) {}

    private final PositionsClient client;
    private final @Nullable Consumer<PositionWarning> onWarning;
    private final Set<Doubt> reported = ConcurrentHashMap.newKeySet();

    /** @param onWarning null if the application does not listen */
    StartFinder(PositionsClient client, @Nullable Consumer<PositionWarning> onWarning) {
        this.client = client;
        this.onWarning = onWarning;
    }

    /** Reports what is in doubt, and finds where {@code otherwise} lies in the partitions that have no position to go on from. */
    CompletableFuture<Starts> prepare(
            GroupPositions positions, TopicLayout topic, List<TopicPartition> partitions, Start otherwise) {
        var causes = new Causes(positions, topic);
        return judge(positions, partitions, otherwise, causes::holds).thenCompose(verdicts -> {
            var unbegun = new ArrayList<>(positions.withoutPosition(partitions));
            unbegun.removeAll(Set.copyOf(those(Cause.ADDED, partitions, verdicts)));
            List<TopicPartition> unfounded = those(Cause.NOT_IN_THE_LOG, partitions, verdicts);
            unbegun.addAll(unfounded);
            // That a topic is a copy holds for all of its partitions.
            return locate(unbegun, those(Cause.COPIED, partitions, verdicts).isEmpty() ? otherwise : Start.earliest())
                    // A message that has arrived since lies before the start that was just found.
                    .thenCompose(located -> causes.foundEmpty.isEmpty()
                            ? CompletableFuture.completedFuture(located)
                            : judge(positions, List.copyOf(causes.foundEmpty), otherwise, causes::holds)
                                    .thenApply(judged -> located))
                    .thenApply(located -> new Starts(
                            located,
                            unfounded.stream()
                                    .collect(Collectors.toMap(
                                            Function.identity(),
                                            partition -> Objects.requireNonNull(positions.in(partition))))));
        });
    }

    /** For positions that it has just written, which another key may have changed since they were prepared. */
    CompletableFuture<?> report(GroupPositions positions, List<TopicPartition> partitions, Start otherwise) {
        return judge(positions, partitions, otherwise, (cause, partition) -> CompletableFuture.completedFuture(false));
    }

    /** It fails if the reader is refused. A line in a log does not tell an application that it may be about to skip messages. */
    private CompletableFuture<Map<TopicPartition, Verdict>> judge(
            GroupPositions positions,
            List<TopicPartition> partitions,
            Start otherwise,
            BiFunction<Cause, TopicPartition, CompletableFuture<Boolean>> otherCauses) {
        var reader = new ResumeRules.Native(
                otherwise == Start.Landmark.END || otherwise == Start.Landmark.LATEST_CHECKPOINT, onWarning != null);
        var verdicts = new ConcurrentHashMap<TopicPartition, Verdict>();
        return positions.warningsAbout(partitions, client).thenCompose(warnings -> {
            Set<TopicPartition> suspect = GroupPositions.partitionsIn(warnings, Reason.REVOKED_KEY);
            return forAll(
                            partitions,
                            partition -> ResumeRules.decide(
                                            reader,
                                            positions.in(partition) != null,
                                            cause -> cause == Cause.REVOKED_KEY || cause == Cause.CLEARED
                                                    ? CompletableFuture.completedFuture(suspect.contains(partition)
                                                            && maySkip(partition, positions))
                                                    : otherCauses.apply(cause, partition))
                                    .thenAccept(verdict -> verdict.ifPresent(found -> verdicts.put(partition, found))))
                    .thenApply(decided -> {
                        refuse(Reason.EXPIRED, partitions, verdicts, START_EARLIER, Cause.EXPIRED);
                        refuse(Reason.NOT_IN_THE_LOG, partitions, verdicts, START_EARLIER, Cause.NOT_IN_THE_LOG);
                        refuse(
                                Reason.REVOKED_KEY,
                                partitions,
                                verdicts,
                                SAVE_OR_LISTEN,
                                Cause.REVOKED_KEY,
                                Cause.CLEARED);
                        reportOnce(
                                new PositionWarning(
                                        Reason.NOT_IN_THE_LOG, those(Cause.NOT_IN_THE_LOG, partitions, verdicts)),
                                positions);
                        warnings.forEach(warning -> reportOnce(warning, positions));
                        refuse(Reason.RECOVERY, partitions, verdicts, START_EARLIER, Cause.RECOVERY);
                        return verdicts;
                    });
        });
    }

    private static boolean maySkip(TopicPartition suspect, GroupPositions positions) {
        Bookmark bookmark = positions.in(suspect);
        return bookmark == null
                ? positions.hasRecentLoss(Reason.REVOKED_KEY, positions.readAtMillis())
                : bookmark.nextOffset() > 0 || bookmark.fromTimeMillis() > 0;
    }

    private static List<TopicPartition> those(
            Cause cause, List<TopicPartition> partitions, Map<TopicPartition, Verdict> verdicts) {
        return partitions.stream()
                .filter(partition -> verdicts.containsKey(partition)
                        && verdicts.get(partition).cause() == cause)
                .toList();
    }

    private static void refuse(
            Reason reason,
            List<TopicPartition> partitions,
            Map<TopicPartition, Verdict> verdicts,
            String advice,
            Cause... causes) {
        List<Verdict> refusals = Stream.of(causes)
                .map(cause -> new Verdict(cause, ResumeRules.Remedy.REFUSE))
                .toList();
        List<TopicPartition> refused = partitions.stream()
                .filter(partition -> verdicts.containsKey(partition) && refusals.contains(verdicts.get(partition)))
                .toList();
        if (!refused.isEmpty()) {
            throw new ClientException(Failure.POSITION_EXPIRED, new PositionWarning(reason, refused) + advice);
        }
    }

    /** Finds out which causes hold in one topic. What concerns all of its partitions, it asks once. */
    private final class Causes {
        private final GroupPositions positions;
        private final TopicLayout topic;
        private final Map<Cause, CompletableFuture<Boolean>> ofTheTopic = new ConcurrentHashMap<>();
        private final Set<TopicPartition> foundEmpty = ConcurrentHashMap.newKeySet();

        Causes(GroupPositions positions, TopicLayout topic) {
            this.positions = positions;
            this.topic = topic;
        }

        CompletableFuture<Boolean> holds(Cause cause, TopicPartition partition) {
            return switch (cause) {
                case ADDED -> CompletableFuture.completedFuture(positions.isAddedSince(topic, partition.partition()));
                // The loss counts for as long as positions last, so that it is also met with in the reader's other
                // topics.
                case EXPIRED ->
                    CompletableFuture.completedFuture(positions.hasLostNativeSaves(positions.readAtMillis()));
                case NOT_IN_THE_LOG ->
                    positions.isBareCommit(partition)
                            ? isNotInTheLog(partition)
                            : CompletableFuture.completedFuture(false);
                case COPIED ->
                    positions.isMoved()
                            ? ofTheTopic.computeIfAbsent(cause, any -> mayBeACopy())
                            : CompletableFuture.completedFuture(false);
                case RECOVERY ->
                    ofTheTopic
                            .computeIfAbsent(cause, any -> GroupPositions.mayBeLostInARecovery(client))
                            .thenCompose(mayBeLost ->
                                    mayBeLost ? hasMessages(partition) : CompletableFuture.completedFuture(false));
                default -> throw new IllegalArgumentException(cause.name());
            };
        }

        private CompletableFuture<Boolean> mayBeACopy() {
            return CopyNotes.mayBeACopy(
                    topic.name(),
                    note -> PositionStore.ofKafkaGroups(client, note.tableIndex())
                            .readPositions()
                            .thenApply(table -> table.numberOf(note) > 0));
        }

        /** Every new reader looks like one whose positions a recovery has lost, so only those are held up that would pass messages. */
        private CompletableFuture<Boolean> hasMessages(TopicPartition partition) {
            return client.spanOfOffsets(partition).thenApply(span -> {
                boolean hasAny = span.possiblyStale() || span.holds(span.start().nextOffset());
                if (!hasAny) {
                    foundEmpty.add(partition);
                }
                return hasAny;
            });
        }

        /** Anything can be committed through the gateway. A reader that waited for such an offset would pass all messages below it. */
        private CompletableFuture<Boolean> isNotInTheLog(TopicPartition partition) {
            long offset = Objects.requireNonNull(positions.in(partition)).nextOffset();
            int recovery = positions.factsOf(partition).recovery();
            return client.spanOfOffsets(partition).thenCompose(span -> {
                boolean isReached = offset <= span.end().nextOffset();
                if (!isReached && span.possiblyStale()) {
                    throw new ClientException(
                            Failure.UNAVAILABLE,
                            "Too few members answered to show that " + partition
                                    + " has reached the group's offset. Check their status, then try again.");
                }
                return isReached && recovery != CommitFacts.UNKNOWN_RECOVERY
                        ? client.keptUpTo(partition, offset, recovery).thenApply(kept -> kept != offset)
                        : CompletableFuture.completedFuture(!isReached);
            });
        }
    }

    private void reportOnce(PositionWarning warning, GroupPositions positions) {
        List<Doubt> news = warning.partitions().stream()
                .map(partition -> new Doubt(warning.reason(), partition, positions.in(partition)))
                .filter(doubt -> !reported.contains(doubt))
                .toList();
        if (!news.isEmpty()) {
            var told = new PositionWarning(
                    warning.reason(), news.stream().map(Doubt::partition).toList());
            if (onWarning != null) {
                onWarning.accept(told);
            } else {
                LOG.log(System.Logger.Level.WARNING, told.toString());
            }
            reported.addAll(news);
        }
    }

    private CompletableFuture<Map<TopicPartition, Bookmark>> locate(List<TopicPartition> partitions, Start start) {
        if (partitions.isEmpty()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        var bookmarks = new ConcurrentHashMap<TopicPartition, Bookmark>();
        if (start instanceof Start.Offset offset) {
            partitions.forEach(partition -> bookmarks.put(partition, new Bookmark(offset.offset(), null, "")));
            return CompletableFuture.completedFuture(bookmarks);
        }
        if (start instanceof Start.Time time) {
            // A time of 0 would be saved as a bare offset, which a loss can leave behind new messages.
            long timeMillis = Math.max(1, time.timeMillis());
            return forAll(
                            partitions,
                            partition -> locate(partition, timeMillis).thenAccept(at -> bookmarks.put(partition, at)))
                    .thenApply(found -> bookmarks);
        }
        // The application's own subscriber must get nothing yet, since another process may store an earlier start.
        PositionsReader probe = client.newSubscriber();
        probe.pauseAll();
        return forAll(partitions, partition -> probe.seek(partition, start))
                .thenCompose(sought -> probe.starts())
                .thenAccept(starts -> starts.forEach(at -> bookmarks.put(at.topicPartition(), Bookmark.at(at, ""))))
                .whenComplete((found, error) -> probe.close())
                .thenApply(found -> bookmarks);
    }

    /** If messages since that time may have expired, nothing shows where it lay. The offset 0 then has the reader told of the gap. */
    private CompletableFuture<Bookmark> locate(TopicPartition partition, long timeMillis) {
        return client.offsetAt(partition, timeMillis)
                .thenCompose(offset -> client.spanOfOffsets(partition)
                        .thenApply(span -> span.start().batch().timeMillis() < timeMillis ? offset : 0))
                .thenApply(offset -> Bookmark.atTime(timeMillis, offset));
    }

    static CompletableFuture<Void> forAll(
            Collection<TopicPartition> partitions, Function<TopicPartition, CompletableFuture<Void>> step) {
        return CompletableFuture.allOf(partitions.stream().map(step).toArray(CompletableFuture<?>[]::new));
    }
}
