package org.tallystick.client.positions;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.log.Limits;

/**
 * The positions of some of an app's groups, as one {@link PositionStore} holds them. Immutable.
 *
 * <p>A store keeps a publisher ID for good, and Kafka's consumer groups come in any number. So they share {@link #COUNT} tables. A
 * group that is not in use stays in its table until the room is needed.
 */
public final class GroupTable {
    public static final int COUNT = 8;

    public static final GroupTable EMPTY = new GroupTable(Map.of());

    /** What is stored of a table is packed, and then always fits a message. */
    static final int MAX_BYTES = Limits.MIB;

    public static final int MAX_UNPACKED_BYTES = 32 * Limits.MIB;
    static final int MAX_NAME_BYTES = Limits.KIB;

    /** Use is dated by the write before it, which may be a day old. So this is a day more than is promised. */
    private static final long LEAST_IDLE_MILLIS = Duration.ofDays(31).toMillis();

    private static final int MAX_FORMER_KEYS = 32;
    private static final int MAX_SAVES_PER_MILLI = 1000;

    /**
     * @param formerKeys for each position, the other keys that have written the table since the app's present key last saved it
     * @param facts for each position that has any
     * @param bytes the size of the bookmarks
     */
    public record Row(
            long usedAtMillis,
            Bookmarks bookmarks,
            Map<TopicPartition, List<Long>> formerKeys,
            Map<TopicPartition, CommitFacts> facts,
            int bytes) {
        public static final Row NONE = new Row(0, Bookmarks.NONE, Map.of());

        public Row(long usedAtMillis, Bookmarks bookmarks, Map<TopicPartition, List<Long>> formerKeys) {
            this(usedAtMillis, bookmarks, formerKeys, Map.of());
        }

        public Row(
                long usedAtMillis,
                Bookmarks bookmarks,
                Map<TopicPartition, List<Long>> formerKeys,
                Map<TopicPartition, CommitFacts> facts) {
            this(
                    usedAtMillis,
                    bookmarks,
                    Map.copyOf(formerKeys),
                    Map.copyOf(facts),
                    bookmarks.plain().encode().length);
        }

        public List<Long> formerKeysOf(TopicPartition partition) {
            return formerKeys.getOrDefault(partition, List.of());
        }

        public CommitFacts factsOf(TopicPartition partition) {
            return facts.getOrDefault(partition, CommitFacts.NONE);
        }

        /** A row without positions still says that those of the group's native reader are cleared, if it has had one. */
        private boolean saysNothing() {
            return bookmarks.byPartition().isEmpty() && bookmarks.nativeSaves() == 0;
        }
    }

    /**
     * The other keys that have written the table. Each could have cleared any position that it lacks.
     *
     * @param untilMillis when a write by one of them was last found to be the latest
     */
    public record FormerWriters(List<Long> keys, long untilMillis) {
        static final FormerWriters NONE = new FormerWriters(List.of(), 0);

        FormerWriters followedBy(List<Long> laterKeys, long timeMillis) {
            return new FormerWriters(latestOf(keys, laterKeys), timeMillis);
        }
    }

    /** What a {@link TableNote} names. */
    record Note(long storedAtMillis, long number) {}

    final Map<String, Row> rows;
    final Map<String, Note> notes;
    private final long lostAtMillis;
    private final FormerWriters formerWriters;

    public GroupTable(Map<String, Row> rows) {
        this(rows, Map.of(), 0, FormerWriters.NONE);
    }

    /** @param lostAtMillis when positions were last found to have expired, or 0 */
    GroupTable(Map<String, Row> rows, Map<String, Note> notes, long lostAtMillis, FormerWriters formerWriters) {
        this.rows = rows;
        this.notes = notes;
        this.lostAtMillis = lostAtMillis;
        this.formerWriters = formerWriters;
    }

    /** Which of the tables holds a Kafka consumer group. */
    public static int indexOf(String group) {
        return Math.floorMod(MerkleTree.leafHash(out -> out.string(group)).a(), COUNT);
    }

    public Set<String> groups() {
        var groups = new TreeSet<>(rows.keySet());
        groups.removeIf(group -> get(group).byPartition().isEmpty());
        return groups;
    }

    /** The {@link #groups}, and those that read without a commit. */
    public Set<String> groupsWithALag() {
        Set<String> groups = groups();
        topicsRead(TableNote.Kind.TOPIC_READ.prefix).forEach(note -> groups.add(note.group()));
        return groups;
    }

    public Stream<String> topicsReadBy(String group) {
        return topicsRead(TableNote.Kind.TOPIC_READ.prefixOf(group)).map(TableNote::topic);
    }

    /** A group that has never committed counts only while it runs, or every throwaway name would fall behind for good. */
    private Stream<TableNote> topicsRead(String prefix) {
        return notesIn(notes, prefix).stream()
                .flatMap(name -> TableNote.topicReadIn(name).stream())
                .filter(note -> !get(note.group()).byPartition().isEmpty()
                        || numberOf(TableNote.ofRun(note.group(), note.topic())) > 0
                        || numberOf(TableNote.ofRunFromARecord(note.group(), note.topic())) > 0);
    }

    public Bookmarks get(String group) {
        return row(group).bookmarks;
    }

    public CommitFacts factsOf(String group, TopicPartition partition) {
        return row(group).factsOf(partition);
    }

    public Row row(String group) {
        return rows.getOrDefault(group, Row.NONE);
    }

    /** Its number, or 0 if the table does not have it. */
    public long numberOf(TableNote note) {
        Note stored = notes.get(note.rowName());
        return stored == null ? 0 : stored.number;
    }

    /**
     * With those of these notes that it lacks, if it has room for all.
     *
     * @param displaces whether older notes make way
     */
    public GroupTable withNotes(Map<TableNote, ? extends Number> added, long timeMillis, boolean displaces) {
        var next = new TreeMap<>(notes);
        added.forEach((note, number) -> {
            if (!covers(note, number.longValue())) {
                next.put(note.rowName(), new Note(timeMillis, number.longValue()));
            }
        });
        for (TableNote.Kind kind : TableNote.Kind.values()) {
            List<String> ofKind = notesIn(next, kind.prefix);
            if (ofKind.size() > kind.most && !displaces) {
                return this;
            }
            ofKind.stream().skip(kind.most).forEach(next::remove);
        }
        return next.equals(notes) || bytesOf(rows, next) > MAX_BYTES
                ? this
                : new GroupTable(rows, next, lostAtMillis, formerWriters);
    }

    public GroupTable withoutNotesOf(String group, TableNote.Kind... kinds) {
        return withoutNamed(Stream.of(kinds).flatMap(kind -> notesIn(notes, kind.prefixOf(group)).stream()));
    }

    public GroupTable withRunsOnlyOf(Set<String> groups) {
        Set<String> kept = groups.stream().map(TableNote.Kind.RUN::prefixOf).collect(Collectors.toSet());
        return withoutNamed(notesIn(notes, TableNote.Kind.RUN.prefix).stream()
                .filter(name -> kept.stream().noneMatch(name::startsWith)));
    }

    /** Whether storing it would change nothing. A note keeps its number, but for a lower one of a run. */
    public boolean covers(TableNote note, long number) {
        long stored = numberOf(note);
        return stored > 0 && (note.kind() != TableNote.Kind.RUN || stored <= number);
    }

    public GroupTable withoutNotes(Stream<TableNote> dropped) {
        return withoutNamed(dropped.map(TableNote::rowName));
    }

    private GroupTable withoutNamed(Stream<String> names) {
        List<String> found = names.filter(notes::containsKey).toList();
        if (found.isEmpty()) {
            return this;
        }
        var next = new TreeMap<>(notes);
        found.forEach(next::remove);
        return new GroupTable(rows, next, lostAtMillis, formerWriters);
    }

    /** Their names, newest first. */
    private static List<String> notesIn(Map<String, Note> notes, String prefix) {
        return notes.entrySet().stream()
                .filter(note -> note.getKey().startsWith(prefix))
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparingLong(Note::storedAtMillis).reversed()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Also if all its positions have been cleared. */
    boolean hasRowOf(String group) {
        return rows.containsKey(group);
    }

    public boolean hasDoubts() {
        return lostAtMillis > 0 || formerWriters.untilMillis > 0;
    }

    public long lostAtMillis() {
        return lostAtMillis;
    }

    public FormerWriters formerWriters() {
        return formerWriters;
    }

    public GroupTable withLossAt(long timeMillis) {
        return new GroupTable(rows, notes, timeMillis, formerWriters);
    }

    /**
     * Empty if there is no room, even without the groups that have been idle for 30 days. No other group ever makes way. If nothing
     * changes, it is this very table.
     */
    public Optional<GroupTable> with(String group, Row row) {
        Row before = row(group);
        if (row.bookmarks.equals(before.bookmarks)
                && row.formerKeys.equals(before.formerKeys)
                && row.facts.equals(before.facts)) {
            return Optional.of(this);
        }
        var next = new TreeMap<>(rows);
        next.put(group, row);
        next.values().removeIf(Row::saysNothing);
        if ((hasRowOf(group) && row.bytes <= before.bytes) || bytesOf(next, notes) <= MAX_BYTES) {
            return Optional.of(new GroupTable(next, notes, lostAtMillis, formerWriters));
        }
        var fewer = new TreeMap<>(notes);
        for (TableNote.Kind kind : List.of(TableNote.Kind.TOPIC_READ, TableNote.Kind.FIRST_START, TableNote.Kind.RUN)) {
            notesIn(fewer, kind.prefix).forEach(fewer::remove);
            if (bytesOf(next, fewer) <= MAX_BYTES) {
                return Optional.of(new GroupTable(next, fewer, lostAtMillis, formerWriters));
            }
        }
        next.values().removeIf(other -> row.usedAtMillis - other.usedAtMillis > LEAST_IDLE_MILLIS);
        fewer.values().removeIf(note -> row.usedAtMillis - note.storedAtMillis > LEAST_IDLE_MILLIS);
        return bytesOf(next, fewer) <= MAX_BYTES
                ? Optional.of(new GroupTable(next, fewer, row.usedAtMillis, formerWriters))
                : Optional.empty();
    }

    private static long bytesOf(Map<String, Row> rows, Map<String, Note> notes) {
        return rows.entrySet().stream()
                        .mapToLong(row -> bytesOf(row.getKey(), row.getValue().bytes))
                        .sum()
                + notes.keySet().stream()
                        .mapToLong(name -> bytesOf(name, TableChanges.NOTE_BYTES))
                        .sum();
    }

    private static long bytesOf(String name, int valueBytes) {
        return (long) name.getBytes(StandardCharsets.UTF_8).length
                + Short.BYTES
                + Long.BYTES
                + Integer.BYTES
                + valueBytes;
    }

    /** Notes that these groups are in use, though their positions stand still. */
    public GroupTable withUseOf(Set<String> groups, long timeMillis) {
        var next = new TreeMap<>(rows);
        groups.forEach(group -> next.computeIfPresent(
                group, (any, row) -> new Row(timeMillis, row.bookmarks, row.formerKeys, row.facts, row.bytes)));
        return new GroupTable(next, notes, lostAtMillis, formerWriters);
    }

    /**
     * Whoever wrote a table could put anything in it, so these keys count for every position, whatever the table says of that.
     *
     * <p>Nor may its counts of saves leave no room for further ones. None counts as more than one for each microsecond before the
     * write. That bound grows faster than any reader saves, so it never touches what the app goes on to write.
     *
     * @param timeMillis the certified time of the write
     */
    public GroupTable writtenUnder(List<Long> keys, long timeMillis, long nowMillis) {
        if (keys.isEmpty()) {
            return this;
        }
        var next = new TreeMap<>(rows);
        next.replaceAll((group, row) -> {
            var formerKeys = new HashMap<TopicPartition, List<Long>>();
            for (TopicPartition partition : row.bookmarks.byPartition().keySet()) {
                formerKeys.put(partition, latestOf(row.formerKeysOf(partition), keys));
            }
            return new Row(
                    row.usedAtMillis,
                    withAtMost(timeMillis * MAX_SAVES_PER_MILLI, row.bookmarks),
                    formerKeys,
                    row.facts,
                    row.bytes);
        });
        return new GroupTable(
                next, notes, Math.min(lostAtMillis, nowMillis), formerWriters.followedBy(keys, nowMillis));
    }

    /** {@link #writtenUnder} leaves its counts of saves as they are if it is written at this certified time, or later. */
    public long countsHoldFromMillis() {
        return rows.values().stream()
                                .mapToLong(row -> row.bookmarks.nativeSaves())
                                .max()
                                .orElse(0)
                        / MAX_SAVES_PER_MILLI
                + 1;
    }

    private static Bookmarks withAtMost(long maxSaves, Bookmarks bookmarks) {
        long saves = Math.min(bookmarks.nativeSaves(), maxSaves);
        var savedBy = new HashMap<>(bookmarks.savedBy());
        savedBy.replaceAll((partition, save) -> Math.min(save, saves));
        return new Bookmarks(bookmarks.byPartition(), saves, savedBy);
    }

    private static List<Long> latestOf(List<Long> earlierKeys, List<Long> laterKeys) {
        var all = new ArrayList<>(earlierKeys);
        all.removeAll(laterKeys);
        all.addAll(laterKeys);
        return List.copyOf(all.subList(Math.max(0, all.size() - MAX_FORMER_KEYS), all.size()));
    }

    /** Its size depends on what differs, and not on what the tables hold. */
    public byte[] changesSince(GroupTable earlier) {
        return TableChanges.between(earlier, this);
    }

    public GroupTable withChanges(byte[] changes) {
        return TableChanges.applyTo(this, changes);
    }
}
