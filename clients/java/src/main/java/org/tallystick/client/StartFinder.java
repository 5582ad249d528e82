package org.tallystick.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.GroupPositions.Starts;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PositionWarning;
import org.tallystick.client.model.PositionWarning.Reason;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.CommitFacts;
import org.tallystick.client.positions.CopyNotes;
import org.tallystick.ledger.governance.TopicLayout;

/** What a native reader asks the members, and tells its application, before it goes on from a group's positions. It writes nothing. */
final class StartFinder {
    private static final System.Logger LOG = System.getLogger(SavedPositions.class.getName());

    private record Doubt(
            Reason reason,
            TopicPartition partition,
            @Nullable Bookmark bookmark) {}

    private final TallyClient client;
    private final @Nullable Consumer<PositionWarning> onWarning;
    private final Set<Doubt> reported = ConcurrentHashMap.newKeySet();

    /** @param onWarning null if the application does not listen */
    StartFinder(TallyClient client, @Nullable Consumer<PositionWarning> onWarning) {
        this.client = client;
        this.onWarning = onWarning;
    }

    /** Reports what is in doubt, and finds where {@code otherwise} lies in the partitions that have no position to go on from. */
    CompletableFuture<Starts> prepare(
            GroupPositions positions, TopicLayout topic, List<TopicPartition> partitions, Start otherwise) {
        List<TopicPartition> fresh = positions.withoutPosition(partitions).stream()
                .filter(partition -> !positions.isAddedSince(topic, partition.partition()))
                .toList();
        // The loss counts for as long as positions last, so that it is also met with in the reader's other topics.
        if (positions.hasLostNativeSaves(positions.readAtMillis())) {
            requireNoSkip(new PositionWarning(Reason.EXPIRED, fresh), otherwise);
        }
        return notInTheLog(positions, partitions).thenCompose(unfounded -> {
            var warning = new PositionWarning(
                    Reason.NOT_IN_THE_LOG,
                    partitions.stream().filter(unfounded::containsKey).toList());
            requireNoSkip(warning, otherwise);
            reportOnce(warning, positions, otherwise);
            var unbegun = new ArrayList<>(fresh);
            unbegun.addAll(warning.partitions());
            return report(positions, partitions, otherwise)
                    .thenCompose(told -> startIn(topic, positions, fresh, otherwise))
                    .thenCompose(start -> locate(unbegun, start)
                            .thenCompose(located ->
                                    heedRecoveries(fresh, start).thenApply(heeded -> new Starts(located, unfounded))));
        });
    }

    /** MirrorMaker copies no offset for a group that is far behind. */
    private CompletableFuture<Start> startIn(
            TopicLayout topic, GroupPositions positions, List<TopicPartition> fresh, Start otherwise) {
        if (fresh.isEmpty() || !isAtTheEnd(otherwise) || !positions.isMoved()) {
            return CompletableFuture.completedFuture(otherwise);
        }
        return CopyNotes.mayBeACopy(
                        topic.name(),
                        note -> PositionStore.ofKafkaGroups(client, note.tableIndex())
                                .readPositions()
                                .thenApply(table -> table.numberOf(note) > 0))
                .thenApply(isCopy -> isCopy ? Start.earliest() : otherwise);
    }

    /** Every new reader looks like one whose positions a recovery has lost, so this holds up only those that would pass messages. */
    private CompletableFuture<Void> heedRecoveries(List<TopicPartition> fresh, Start otherwise) {
        if (fresh.isEmpty() || !isAtTheEnd(otherwise)) {
            return CompletableFuture.completedFuture(null);
        }
        Set<TopicPartition> withMessages = ConcurrentHashMap.newKeySet();
        return GroupPositions.mayBeLostInARecovery(client)
                .thenCompose(mayBeLost -> forAll(
                        mayBeLost ? fresh : List.of(),
                        partition -> client.spanOfOffsets(partition).thenAccept(span -> {
                            if (span.possiblyStale() || span.holds(span.start().nextOffset())) {
                                withMessages.add(partition);
                            }
                        })))
                .thenRun(() -> requireNoSkip(
                        new PositionWarning(
                                Reason.RECOVERY,
                                fresh.stream().filter(withMessages::contains).toList()),
                        otherwise));
    }

    private static void requireNoSkip(PositionWarning warning, Start otherwise) {
        if (!warning.partitions().isEmpty() && isAtTheEnd(otherwise)) {
            throw new ClientException(
                    Failure.POSITION_EXPIRED,
                    warning + " So nothing was read. Start at the earliest"
                            + " message or at a time: for `tally subscribe`, with --from-beginning or --since.");
        }
    }

    CompletableFuture<Void> report(GroupPositions positions, List<TopicPartition> partitions, Start otherwise) {
        return positions
                .warningsAbout(partitions, client)
                .thenAccept(warnings -> warnings.forEach(warning -> reportOnce(warning, positions, otherwise)));
    }

    private void reportOnce(PositionWarning warning, GroupPositions positions, Start otherwise) {
        List<Doubt> news = warning.partitions().stream()
                .map(partition -> new Doubt(warning.reason(), partition, positions.in(partition)))
                .filter(doubt -> !reported.contains(doubt))
                .toList();
        if (!news.isEmpty()) {
            tell(
                    new PositionWarning(
                            warning.reason(),
                            news.stream().map(Doubt::partition).toList()),
                    positions,
                    otherwise);
            reported.addAll(news);
        }
    }

    /** A line in a log does not tell an application that it may be about to skip messages. */
    private void tell(PositionWarning warning, GroupPositions positions, Start otherwise) {
        if (onWarning != null) {
            onWarning.accept(warning);
        } else if (warning.reason() == Reason.REVOKED_KEY && maySkip(warning.partitions(), positions, otherwise)) {
            throw new ClientException(
                    Failure.POSITION_EXPIRED,
                    warning
                            + " Nothing was read. To go on, save the right position, or pass a listener for such warnings.");
        } else {
            LOG.log(System.Logger.Level.WARNING, warning.toString());
        }
    }

    private static boolean maySkip(List<TopicPartition> doubted, GroupPositions positions, Start otherwise) {
        boolean mayBeCleared = positions.hasRecentLoss(Reason.REVOKED_KEY, positions.readAtMillis());
        return doubted.stream().anyMatch(partition -> {
            Bookmark bookmark = positions.in(partition);
            return bookmark == null
                    ? mayBeCleared && isAtTheEnd(otherwise)
                    : bookmark.nextOffset() > 0 || bookmark.fromTimeMillis() > 0;
        });
    }

    private static boolean isAtTheEnd(Start start) {
        return start == Start.Landmark.END || start == Start.Landmark.LATEST_CHECKPOINT;
    }

    /** Anything can be committed through the gateway. A reader that waited for such an offset would pass all messages below it. */
    private CompletableFuture<Map<TopicPartition, Bookmark>> notInTheLog(
            GroupPositions positions, List<TopicPartition> partitions) {
        var unfounded = new ConcurrentHashMap<TopicPartition, Bookmark>();
        return forAll(partitions.stream().filter(positions::isBareCommit).toList(), partition -> {
                    Bookmark commit = Objects.requireNonNull(positions.in(partition));
                    return isInTheLog(
                                    partition,
                                    commit.nextOffset(),
                                    positions.factsOf(partition).recovery())
                            .thenAccept(isIn -> {
                                if (!isIn) {
                                    unfounded.put(partition, commit);
                                }
                            });
                })
                .thenApply(checked -> unfounded);
    }

    private CompletableFuture<Boolean> isInTheLog(TopicPartition partition, long offset, int recovery) {
        return client.spanOfOffsets(partition).thenCompose(span -> {
            boolean isReached = offset <= span.end().nextOffset();
            if (!isReached && span.possiblyStale()) {
                throw new ClientException(
                        Failure.UNAVAILABLE,
                        "Too few members answered to show that " + partition
                                + " has reached the group's offset. Check their status, then try again.");
            }
            return isReached && recovery != CommitFacts.UNKNOWN_RECOVERY
                    ? client.keptUpTo(partition, offset, recovery).thenApply(kept -> kept == offset)
                    : CompletableFuture.completedFuture(isReached);
        });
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
        Subscriber probe = client.newSubscriber();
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
