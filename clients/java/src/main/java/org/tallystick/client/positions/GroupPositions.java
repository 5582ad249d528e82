package org.tallystick.client.positions;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.KafkaOffsets;
import org.tallystick.client.model.PositionWarning;
import org.tallystick.client.model.PositionWarning.Reason;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.PositionStore.StoredTable;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * Where one group stands. Its Kafka consumers commit to a table that only the gateway writes, and its native reader saves to one of its
 * own, so that neither can starve the other. In each partition, the one that wrote last counts.
 */
public final class GroupPositions {
    /** A native reader's table has one row, and its register's name says whose. */
    private static final String READER = "";

    private static final Bookmark BEGINNING = new Bookmark(0, null, "");

    /**
     * Where a reader would begin, by the positions that it has read before it writes.
     *
     * @param unfounded the positions among those that cannot be gone on from
     */
    record Starts(Map<TopicPartition, Bookmark> located, Map<TopicPartition, Bookmark> unfounded) {}

    private final String group;
    private final GroupTable committed;
    private final GroupTable saved;
    private final Bookmarks bookmarks;
    private final long readAtMillis;
    private final Map<String, Integer> firstPartitionCounts = new ConcurrentHashMap<>();

    /**
     * @param committed from {@link PositionStore#ofKafkaGroups}
     * @param saved from {@link PositionStore#ofReader}
     */
    public GroupPositions(String group, GroupTable committed, GroupTable saved) {
        this(group, committed, saved, 0);
    }

    /** Unlike those of bare tables, these know their {@link #readAtMillis}. */
    public GroupPositions(String group, StoredTable committed, StoredTable saved) {
        this(
                group,
                committed.table(),
                saved.table(),
                Stream.of(committed, saved)
                        .filter(stored -> stored.table().hasDoubts())
                        .mapToLong(StoredTable::seenAtMillis)
                        .max()
                        .orElse(0));
    }

    GroupPositions(String group, GroupTable committed, GroupTable saved, long readAtMillis) {
        this.readAtMillis = readAtMillis;
        this.group = group;
        this.committed = committed;
        this.saved = saved;
        this.bookmarks = committed.get(group).unlessFollowedBy(saved.get(READER));
        committed
                .row(group)
                .facts()
                .forEach((partition, facts) ->
                        firstPartitionCounts.merge(partition.topic(), facts.firstPartitionCount(), Math::max));
        firstPartitionCounts.values().removeIf(count -> count == 0);
    }

    /**
     * For tables that were read side by side. A reader that has copied a commit no longer marks its earlier saves, so a table from before
     * that commit would overrule them. Commits overrule the reader's table only if they were read after it.
     */
    public CompletableFuture<GroupPositions> withFreshCommits(Supplier<CompletableFuture<GroupTable>> readCommits) {
        return isWithANativeReader()
                        && !bookmarks.byPartition().equals(saved.get(READER).byPartition())
                ? readCommits.get().thenApply(fresh -> new GroupPositions(group, fresh, saved, readAtMillis))
                : CompletableFuture.completedFuture(this);
    }

    GroupPositions withSaved(StoredTable written) {
        return new GroupPositions(group, committed, written.table(), written.timeMillis());
    }

    static GroupTable tableOfReader(GroupTable.Row row) {
        return new GroupTable(Map.of(READER, row));
    }

    /** A date that the members had reached, by which to judge the age of a loss. */
    public long readAtMillis() {
        return readAtMillis;
    }

    public Bookmarks bookmarks() {
        return bookmarks.plain();
    }

    @Nullable
    public Bookmark in(TopicPartition partition) {
        return bookmarks.byPartition().get(partition);
    }

    /** Once a reader has resumed, only a partition that is added later has no position. */
    Start startIn(TopicPartition partition) {
        return bookmarks.byPartition().getOrDefault(partition, BEGINNING).startIn(partition);
    }

    /** The number of the last native save in that partition, or 0 if a commit has followed it. */
    long saveThatSet(TopicPartition partition) {
        return bookmarks.savedBy().getOrDefault(partition, 0L);
    }

    /** Whether the position is an offset that came through the gateway, with nothing to show that the log holds it. */
    boolean isBareCommit(TopicPartition partition) {
        Bookmark bookmark = in(partition);
        return bookmark != null
                && bookmark.nextOffset() > 0
                && bookmark.startIn(partition) instanceof Start.Offset
                && bookmark.equals(committed.get(group).byPartition().get(partition));
    }

    /** The recovery is known only if the position is the one that was committed. */
    public CommitFacts factsOf(TopicPartition partition) {
        GroupTable.Row row = committed.row(group);
        boolean isCommitted =
                Objects.equals(in(partition), row.bookmarks().byPartition().get(partition));
        CommitFacts stored = isCommitted ? row.factsOf(partition) : CommitFacts.NONE;
        return new CommitFacts(stored.recovery(), firstPartitionCountOf(partition.topic()), stored.isMarked());
    }

    /** The table's note may make way, so each commit takes the count along. */
    private int firstPartitionCountOf(String topic) {
        return firstPartitionCounts.computeIfAbsent(
                topic, any -> (int) committed.numberOf(TableNote.ofFirstStart(group, topic)));
    }

    /** See {@link GroupTable#numberOf}. */
    public long numberOf(TableNote note) {
        return committed.numberOf(note);
    }

    /** Whether the gateway has seen MirrorMaker move it from another cluster. */
    public boolean isMoved() {
        return committed.numberOf(TableNote.ofMovedGroup(group)) > 0;
    }

    /** The last recovery before the position was reached, or {@link CommitFacts#UNKNOWN_RECOVERY}. */
    public long recoveryOf(TopicPartition partition) {
        Bookmark bookmark = in(partition);
        return bookmark != null && bookmark.batch() != null
                ? LeaderSchedule.recoveryOf(bookmark.view())
                : factsOf(partition).recovery();
    }

    /** Whether it is the lowest of several that the app's keys had at format level 1. The group may be far beyond it. */
    public boolean isLowestOfSeveral(TopicPartition partition) {
        return formerKeysOf(partition).contains(FirstLevelChoice.LOWEST_OF_SEVERAL);
    }

    /** How many saves its native readers have made. */
    public long nativeSaves() {
        return saved.get(READER).nativeSaves();
    }

    /** Whether a native reader has saved since the last commit. */
    public boolean isWithANativeReader() {
        return nativeSaves() > committed.get(group).nativeSaves();
    }

    /**
     * The gateway's table after a commit, or that very table if it changes nothing. Empty if the table has no room.
     *
     * @param changes an empty one clears its partition
     * @param timeMillis a certified time, so that a gateway with a wrong clock drops no group early
     */
    public Optional<GroupTable> afterCommit(Map<TopicPartition, Optional<Bookmark>> changes, long timeMillis) {
        return afterCommit(changes, partition -> CommitFacts.NONE, timeMillis);
    }

    /** The same, with what is known of each changed partition. */
    public Optional<GroupTable> afterCommit(
            Map<TopicPartition, Optional<Bookmark>> changes,
            Function<TopicPartition, CommitFacts> facts,
            long timeMillis) {
        var all = new Bookmarks(after(changes), bookmarks.nativeSaves());
        return committed.with(
                group,
                rowOf(
                        all,
                        changes.keySet(),
                        timeMillis,
                        partition -> changes.containsKey(partition) ? facts.apply(partition) : factsOf(partition)));
    }

    /**
     * The native reader's table with which the gateway fences that reader before a commit. It shows the commit already, or a subscriber of
     * a group would take it for a peer's write, and could save before the commit is stored. It counts as no save, so the commit prevails.
     */
    public GroupTable fenceFor(Map<TopicPartition, Optional<Bookmark>> changes) {
        Map<TopicPartition, Bookmark> after = after(changes);
        var savedBy = new HashMap<>(bookmarks.savedBy());
        changes.keySet().forEach(partition -> savedBy.put(partition, bookmarks.nativeSaves()));
        savedBy.keySet().retainAll(after.keySet());
        return saved.with(READER, rowOf(new Bookmarks(after, bookmarks.nativeSaves(), savedBy), changes.keySet(), 0))
                .orElse(saved);
    }

    private Map<TopicPartition, Bookmark> after(Map<TopicPartition, Optional<Bookmark>> changes) {
        var after = new HashMap<>(bookmarks.byPartition());
        changes.forEach((partition, bookmark) -> after.compute(partition, (any, before) -> bookmark.orElse(null)));
        return after;
    }

    /**
     * The native reader's table with a position in each of these partitions. Empty if it has no room. The starts are judged here, by the
     * table that the write replaces: another process may have begun the group since they were located, and before the topic grew.
     */
    Optional<GroupTable> afterResume(TopicLayout topic, Collection<TopicPartition> partitions, Starts starts) {
        var first = new HashMap<TopicPartition, Bookmark>();
        for (TopicPartition partition : withoutPosition(partitions)) {
            boolean isAdded = isAddedSince(topic, partition.partition());
            first.put(partition, isAdded ? BEGINNING : starts.located.getOrDefault(partition, BEGINNING));
        }
        var replaced = new HashMap<>(starts.unfounded);
        replaced.entrySet().removeIf(unfounded -> !unfounded.getValue().equals(in(unfounded.getKey())));
        replaced.replaceAll((partition, unfounded) -> starts.located.getOrDefault(partition, BEGINNING));
        return afterSave(first, replaced);
    }

    /**
     * The native reader's table after a save. Empty if it has no room.
     *
     * @param starts count only where there is no position
     */
    Optional<GroupTable> afterSave(Map<TopicPartition, Bookmark> starts, Map<TopicPartition, Bookmark> newer) {
        Bookmarks all = withTheirSaves()
                .with(starts)
                .with(bookmarks.byPartition())
                .asNextNativeSave()
                .withSaved(newer);
        return saved.with(READER, rowOf(all, newer.keySet(), 0));
    }

    /**
     * A commit copies the positions that it leaves alone, but not which saves set them. A peer that has read the commits before that one
     * needs those, or it would let its older copies stand.
     */
    private Bookmarks withTheirSaves() {
        Bookmarks own = saved.get(READER);
        var savedBy = new HashMap<>(own.savedBy());
        savedBy.keySet()
                .removeIf(partition -> in(partition) == null
                        || !Objects.equals(in(partition), own.byPartition().get(partition)));
        savedBy.putAll(bookmarks.savedBy());
        return new Bookmarks(bookmarks.byPartition(), bookmarks.nativeSaves(), savedBy);
    }

    private GroupTable.Row rowOf(Bookmarks all, Set<TopicPartition> ownNow, long timeMillis) {
        return rowOf(all, ownNow, timeMillis, partition -> CommitFacts.NONE);
    }

    private GroupTable.Row rowOf(
            Bookmarks all, Set<TopicPartition> ownNow, long timeMillis, Function<TopicPartition, CommitFacts> facts) {
        var formerKeys = new HashMap<TopicPartition, List<Long>>();
        var known = new HashMap<TopicPartition, CommitFacts>();
        for (TopicPartition partition : all.byPartition().keySet()) {
            known.put(partition, facts.apply(partition));
            formerKeys.put(
                    partition,
                    ownNow.contains(partition) || in(partition) == null ? List.of() : formerKeysOf(partition));
        }
        formerKeys.values().removeIf(List::isEmpty);
        known.values().removeIf(CommitFacts.NONE::equals);
        return new GroupTable.Row(timeMillis, all, formerKeys, known);
    }

    /** If both tables have the position, the app's present key need only have saved it in one. */
    private List<Long> formerKeysOf(TopicPartition partition) {
        Bookmark bookmark = bookmarks.byPartition().get(partition);
        if (bookmark == null) {
            return Stream.concat(committed.formerWriters().keys().stream(), saved.formerWriters().keys().stream())
                    .toList();
        }
        List<Long> keys = null;
        for (GroupTable.Row row : List.of(committed.row(group), saved.row(READER))) {
            List<Long> its = row.formerKeysOf(partition);
            if (bookmark.equals(row.bookmarks().byPartition().get(partition)) && (keys == null || its.isEmpty())) {
                keys = its;
            }
        }
        return keys == null ? List.of() : keys;
    }

    /**
     * True if the group has no position in this partition, but has one in a partition that the topic had before it. It must then start at
     * offset 0, or it would skip what was published between the growth and its next start. It is false if the group is known to have
     * begun after the growth. For a group that {@link #isMoved}, every partition counts whose offset has not been copied.
     */
    public boolean isAddedSince(TopicLayout topic, int index) {
        return isAddedSince(topic.name(), topic, index);
    }

    /** The same for positions under another name, such as those in the gateway's topic of receipts. */
    public boolean isAddedSince(String name, TopicLayout topic, int index) {
        IntPredicate hasPosition = at -> bookmarks.byPartition().containsKey(new TopicPartition(name, at));
        return !hasPosition.test(index)
                && index >= firstPartitionCountOf(name)
                && IntStream.range(
                                0,
                                isMoved()
                                        ? topic.partitionCount()
                                        : topic.placementOf(index).firstIndex())
                        .anyMatch(hasPosition);
    }

    /** The topics that its Kafka consumers have begun to read, with or without a commit. */
    Stream<String> topicsRead() {
        return committed.topicsReadBy(group);
    }

    /** Where its Kafka consumers read from in a partition without a position. An end from which none has fetched only bounds that. */
    OptionalLong uncommittedStartIn(TopicPartition partition) {
        long noted = numberOf(TableNote.ofRunFrom(group, partition));
        boolean hasBegunThere = noted > 0 && numberOf(TableNote.ofFetcher(group, partition)) > 0;
        if (!hasBegunThere && numberOf(TableNote.ofStartsAtARecord(group, partition.topic())) > 0) {
            return OptionalLong.of(0);
        }
        return noted > 0 ? OptionalLong.of(KafkaOffsets.inTheLog(noted - 1)) : OptionalLong.empty();
    }

    List<TopicPartition> withoutPosition(Collection<TopicPartition> partitions) {
        return partitions.stream()
                .filter(partition -> !bookmarks.byPartition().containsKey(partition))
                .toList();
    }

    /**
     * Whether positions may lately have been lost for this reason. A group that has lost all of its own looks like a new one, so this
     * holds only for as long as positions last. After that, new groups can start at the end again.
     */
    public boolean hasRecentLoss(Reason reason, long nowMillis) {
        return Stream.of(committed, saved)
                .mapToLong(table -> switch (reason) {
                    case EXPIRED -> table.lostAtMillis();
                    case REVOKED_KEY -> table.formerWriters().untilMillis();
                    case NOT_IN_THE_LOG, RECOVERY -> 0;
                })
                .anyMatch(foundMillis -> isRecent(foundMillis, nowMillis));
    }

    /** Whether a recovery may lately have lost positions that the client's app had saved or committed. */
    public static CompletableFuture<Boolean> mayBeLostInARecovery(PositionsClient client) {
        return client.history().recoveries.mayHaveLostWrites();
    }

    /** A number that rises with each recovery which may have lost such positions. It is 0 before the first. */
    public static CompletableFuture<Long> recoveriesOfRegisters(PositionsClient client) {
        return client.history().recoveries.count();
    }

    /** Unlike a loss in the gateway's table, that is certainly this group's. */
    boolean hasLostNativeSaves(long nowMillis) {
        return isRecent(saved.lostAtMillis(), nowMillis);
    }

    private static boolean isRecent(long foundMillis, long nowMillis) {
        return foundMillis > 0 && foundMillis > nowMillis - Retention.DEFAULT.millis();
    }

    public static Set<TopicPartition> partitionsIn(List<PositionWarning> warnings, Reason reason) {
        return warnings.stream()
                .filter(warning -> warning.reason() == reason)
                .flatMap(warning -> warning.partitions().stream())
                .collect(Collectors.toSet());
    }

    /** What is to be told to whoever goes on in these partitions. It asks the members only if other keys have had a hand in them. */
    public CompletableFuture<List<PositionWarning>> warningsAbout(
            Collection<TopicPartition> partitions, PositionsClient client) {
        Set<Long> keys = partitions.stream()
                .flatMap(partition -> formerKeysOf(partition).stream())
                .collect(Collectors.toSet());
        return FormerKeys.suspicionAmong(keys, client).thenApply(isSuspect -> {
            var warnings = new ArrayList<PositionWarning>();
            if (committed.lostAtMillis() > 0 || saved.lostAtMillis() > 0) {
                warnings.add(new PositionWarning(Reason.EXPIRED, withoutPosition(partitions)));
            }
            warnings.add(new PositionWarning(
                    Reason.REVOKED_KEY,
                    partitions.stream()
                            .filter(partition -> isSuspect.test(formerKeysOf(partition)))
                            .toList()));
            warnings.removeIf(warning -> warning.partitions().isEmpty());
            return warnings;
        });
    }
}
