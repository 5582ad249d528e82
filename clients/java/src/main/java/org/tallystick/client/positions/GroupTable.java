package org.tallystick.client.positions;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Names;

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
    private static final Comparator<TopicPartition> ORDER =
            Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition);

    /**
     * @param formerKeys for each position, the other keys that have written the table since the app's present key last saved it
     * @param bytes the size of the bookmarks
     */
    public record Row(long usedAtMillis, Bookmarks bookmarks, Map<TopicPartition, List<Long>> formerKeys, int bytes) {
        public static final Row NONE = new Row(0, Bookmarks.NONE, Map.of());

        public Row(long usedAtMillis, Bookmarks bookmarks, Map<TopicPartition, List<Long>> formerKeys) {
            this(
                    usedAtMillis,
                    bookmarks,
                    Map.copyOf(formerKeys),
                    bookmarks.plain().encode().length);
        }

        public List<Long> formerKeysOf(TopicPartition partition) {
            return formerKeys.getOrDefault(partition, List.of());
        }

        /** A row without positions still says that those of the group's native reader are cleared, if it has had one. */
        private boolean saysNothing() {
            return bookmarks.byPartition().isEmpty() && bookmarks.nativeSaves() == 0;
        }

        private boolean agreesWith(Row other, TopicPartition in) {
            return Objects.equals(
                            bookmarks.byPartition().get(in),
                            other.bookmarks.byPartition().get(in))
                    && Objects.equals(
                            bookmarks.savedBy().get(in),
                            other.bookmarks.savedBy().get(in))
                    && formerKeysOf(in).equals(other.formerKeysOf(in));
        }

        private void writeChangesSince(Row earlier, ByteWriter out) {
            var changed = new HashMap<>(bookmarks.byPartition());
            changed.keySet().removeIf(partition -> agreesWith(earlier, partition));
            var savedBy = new HashMap<>(bookmarks.savedBy());
            savedBy.keySet().retainAll(changed.keySet());
            out.i64(usedAtMillis).bytes(new Bookmarks(changed, bookmarks.nativeSaves(), savedBy).encode());
            changed.keySet().stream().sorted(ORDER).map(this::formerKeysOf).forEach(keys -> {
                out.u8(keys.size());
                keys.forEach(out::i64);
            });
            List<TopicPartition> cleared = earlier.bookmarks.byPartition().keySet().stream()
                    .filter(partition -> !bookmarks.byPartition().containsKey(partition))
                    .sorted(ORDER)
                    .toList();
            out.u32(cleared.size());
            cleared.forEach(partition -> out.string(partition.topic()).u32(partition.partition()));
        }

        private Row withChanges(ByteReader in) {
            long usedAt = in.u64();
            Bookmarks changed = Bookmarks.decode(in.bytes(MAX_UNPACKED_BYTES));
            var all = new HashMap<>(bookmarks.byPartition());
            var savedBy = new HashMap<>(bookmarks.savedBy());
            var keys = new HashMap<>(formerKeys);
            all.putAll(changed.byPartition());
            savedBy.keySet().removeAll(changed.byPartition().keySet());
            savedBy.putAll(changed.savedBy());
            changed.byPartition().keySet().stream()
                    .sorted(ORDER)
                    .forEach(partition -> keys.put(partition, in.repeat(in.u8(), ByteReader::i64)));
            in.list(MAX_BYTES, one -> new TopicPartition(one.string(Names.MAX_LENGTH), one.u32()))
                    .forEach(all::remove);
            savedBy.keySet().retainAll(all.keySet());
            keys.entrySet().removeIf(entry -> entry.getValue().isEmpty() || !all.containsKey(entry.getKey()));
            return new Row(usedAt, new Bookmarks(all, changed.nativeSaves(), savedBy), keys);
        }
    }

    /**
     * The other keys that have written the table. Each could have cleared any position that it lacks.
     *
     * @param untilMillis when a write by one of them was last found to be the latest
     */
    public record FormerWriters(List<Long> keys, long untilMillis) {
        static final FormerWriters NONE = new FormerWriters(List.of(), 0);

        private FormerWriters followedBy(List<Long> laterKeys, long timeMillis) {
            return new FormerWriters(latestOf(keys, laterKeys), timeMillis);
        }
    }

    private final Map<String, Row> rows;
    private final long lostAtMillis;
    private final FormerWriters formerWriters;

    public GroupTable(Map<String, Row> rows) {
        this(rows, 0, FormerWriters.NONE);
    }

    /** @param lostAtMillis when positions were last found to have expired, or 0 */
    private GroupTable(Map<String, Row> rows, long lostAtMillis, FormerWriters formerWriters) {
        this.rows = rows;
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
        return notesIn(rows, prefix).stream()
                .flatMap(name -> TableNote.topicReadIn(name).stream())
                .filter(note -> !get(note.group()).byPartition().isEmpty()
                        || numberOf(TableNote.ofRun(note.group(), note.topic())) > 0
                        || numberOf(TableNote.ofRunFromARecord(note.group(), note.topic())) > 0);
    }

    public Bookmarks get(String group) {
        return row(group).bookmarks;
    }

    public CommitFacts factsOf(String group, TopicPartition partition) {
        return CommitFacts.in(row(group).formerKeysOf(partition));
    }

    public Row row(String group) {
        return rows.getOrDefault(group, Row.NONE);
    }

    /** Its number, or 0 if the table does not have it. */
    public long numberOf(TableNote note) {
        return get(note.rowName()).nativeSaves();
    }

    /**
     * With those of these notes that it lacks, if it has room for all.
     *
     * @param displaces whether older notes make way
     */
    public GroupTable withNotes(Map<TableNote, ? extends Number> notes, long timeMillis, boolean displaces) {
        var next = new TreeMap<>(rows);
        notes.forEach((note, number) -> {
            if (!covers(note, number.longValue())) {
                next.put(note.rowName(), new Row(timeMillis, new Bookmarks(Map.of(), number.longValue()), Map.of()));
            }
        });
        for (TableNote.Kind kind : TableNote.Kind.values()) {
            List<String> ofKind = notesIn(next, kind.prefix);
            if (ofKind.size() > kind.most && !displaces) {
                return this;
            }
            ofKind.stream().skip(kind.most).forEach(next::remove);
        }
        return next.equals(rows) || bytesOf(next) > MAX_BYTES
                ? this
                : new GroupTable(next, lostAtMillis, formerWriters);
    }

    public GroupTable withoutNotesOf(String group, TableNote.Kind... kinds) {
        return withoutRows(Stream.of(kinds).flatMap(kind -> notesIn(rows, kind.prefixOf(group)).stream()));
    }

    public GroupTable withRunsOnlyOf(Set<String> groups) {
        Set<String> kept = groups.stream().map(TableNote.Kind.RUN::prefixOf).collect(Collectors.toSet());
        return withoutRows(notesIn(rows, TableNote.Kind.RUN.prefix).stream()
                .filter(name -> kept.stream().noneMatch(name::startsWith)));
    }

    /** Whether storing it would change nothing. A note keeps its number, but for a lower one of a run. */
    public boolean covers(TableNote note, long number) {
        long stored = numberOf(note);
        return stored > 0 && (note.kind() != TableNote.Kind.RUN || stored <= number);
    }

    public GroupTable withoutNotes(Stream<TableNote> notes) {
        return withoutRows(notes.map(TableNote::rowName));
    }

    private GroupTable withoutRows(Stream<String> names) {
        List<String> found = names.filter(rows::containsKey).toList();
        if (found.isEmpty()) {
            return this;
        }
        var next = new TreeMap<>(rows);
        found.forEach(next::remove);
        return new GroupTable(next, lostAtMillis, formerWriters);
    }

    /** The names of their rows, newest first. */
    private static List<String> notesIn(Map<String, Row> rows, String prefix) {
        return rows.entrySet().stream()
                .filter(row -> row.getKey().startsWith(prefix)
                        && row.getValue().bookmarks.byPartition().isEmpty())
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparingLong(Row::usedAtMillis).reversed()))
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
        return new GroupTable(rows, timeMillis, formerWriters);
    }

    /**
     * Empty if there is no room, even without the groups that have been idle for 30 days. No other group ever makes way. If nothing
     * changes, it is this very table.
     */
    public Optional<GroupTable> with(String group, Row row) {
        Row before = row(group);
        if (row.bookmarks.equals(before.bookmarks) && row.formerKeys.equals(before.formerKeys)) {
            return Optional.of(this);
        }
        var next = new TreeMap<>(rows);
        next.put(group, row);
        next.values().removeIf(Row::saysNothing);
        if ((hasRowOf(group) && row.bytes <= before.bytes) || bytesOf(next) <= MAX_BYTES) {
            return Optional.of(new GroupTable(next, lostAtMillis, formerWriters));
        }
        for (TableNote.Kind kind : List.of(TableNote.Kind.TOPIC_READ, TableNote.Kind.FIRST_START, TableNote.Kind.RUN)) {
            notesIn(next, kind.prefix).forEach(next::remove);
            if (bytesOf(next) <= MAX_BYTES) {
                return Optional.of(new GroupTable(next, lostAtMillis, formerWriters));
            }
        }
        next.values().removeIf(other -> row.usedAtMillis - other.usedAtMillis > LEAST_IDLE_MILLIS);
        return bytesOf(next) <= MAX_BYTES
                ? Optional.of(new GroupTable(next, row.usedAtMillis, formerWriters))
                : Optional.empty();
    }

    private static long bytesOf(Map<String, Row> rows) {
        long bytes = 0;
        for (Map.Entry<String, Row> row : rows.entrySet()) {
            bytes += row.getKey().getBytes(StandardCharsets.UTF_8).length
                    + Short.BYTES
                    + Long.BYTES
                    + Integer.BYTES
                    + row.getValue().bytes;
        }
        return bytes;
    }

    /** Notes that these groups are in use, though their positions stand still. */
    public GroupTable withUseOf(Set<String> groups, long timeMillis) {
        var next = new TreeMap<>(rows);
        groups.forEach(group -> next.computeIfPresent(
                group, (any, row) -> new Row(timeMillis, row.bookmarks, row.formerKeys, row.bytes)));
        return new GroupTable(next, lostAtMillis, formerWriters);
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
                    row.bytes);
        });
        return new GroupTable(next, Math.min(lostAtMillis, nowMillis), formerWriters.followedBy(keys, nowMillis));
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
        var changed = new TreeSet<>(rows.keySet());
        changed.addAll(earlier.rows.keySet());
        changed.removeIf(group -> Objects.equals(rows.get(group), earlier.rows.get(group)));
        List<Long> newWriters = formerWriters.equals(earlier.formerWriters) ? List.of() : formerWriters.keys;
        var out = new ByteWriter().i64(lostAtMillis).u8(newWriters.size());
        newWriters.forEach(out::i64);
        if (!newWriters.isEmpty()) {
            out.i64(formerWriters.untilMillis);
        }
        out.u32(changed.size());
        for (String group : changed) {
            out.string(group).bool(hasRowOf(group));
            if (hasRowOf(group)) {
                row(group).writeChangesSince(earlier.row(group), out);
            }
        }
        return out.toArray();
    }

    public GroupTable withChanges(byte[] changes) {
        return ByteReader.decode(changes, in -> {
            long lostAt = in.u64();
            List<Long> keys = in.repeat(in.u8(), ByteReader::i64);
            FormerWriters writers = keys.isEmpty() ? formerWriters : formerWriters.followedBy(keys, in.u64());
            var next = new TreeMap<>(rows);
            for (int count = in.u32(); count > 0; count--) {
                String group = in.string(MAX_NAME_BYTES);
                if (in.bool()) {
                    next.put(group, row(group).withChanges(in));
                } else {
                    next.remove(group);
                }
            }
            return new GroupTable(next, lostAt, writers);
        });
    }
}
