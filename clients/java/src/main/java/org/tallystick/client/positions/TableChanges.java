package org.tallystick.client.positions;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.GroupTable.FormerWriters;
import org.tallystick.client.positions.GroupTable.Note;
import org.tallystick.client.positions.GroupTable.Row;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.roster.Names;

/**
 * The bytes that lead from one {@link GroupTable} to another. They have rows only, and libraries and gateways of format level 3 share them.
 * So a note lies there as a row without positions, and a commit's facts as the first two of its former keys. No other class knows that.
 */
final class TableChanges {
    static final int NOTE_BYTES = asRow(new Note(0, 1)).bytes();

    /** What comes before a commit's facts. Nobody can find a key with such a hash. Only level 4 has marks. */
    private static final long UNMARKED = 1;

    private static final long MARKED = 2;

    private static final Comparator<TopicPartition> ORDER =
            Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition);

    private TableChanges() {}

    static byte[] between(GroupTable earlier, GroupTable later) {
        var changed = new TreeSet<String>();
        for (GroupTable table : List.of(earlier, later)) {
            changed.addAll(table.rows.keySet());
            changed.addAll(table.notes.keySet());
        }
        changed.removeIf(name -> Objects.equals(later.rows.get(name), earlier.rows.get(name))
                && Objects.equals(later.notes.get(name), earlier.notes.get(name)));
        FormerWriters writers = later.formerWriters();
        List<Long> newWriters = writers.equals(earlier.formerWriters()) ? List.of() : writers.keys();
        var out = new ByteWriter().i64(later.lostAtMillis()).u8(newWriters.size());
        newWriters.forEach(out::i64);
        if (!newWriters.isEmpty()) {
            out.i64(writers.untilMillis());
        }
        out.u32(changed.size());
        for (String name : changed) {
            Row row = storedIn(later, name);
            out.string(name).bool(row != null);
            if (row != null) {
                write(Objects.requireNonNullElse(storedIn(earlier, name), Row.NONE), row, out);
            }
        }
        return out.toArray();
    }

    static GroupTable applyTo(GroupTable table, byte[] changes) {
        return ByteReader.decode(changes, in -> {
            long lostAt = in.u64();
            List<Long> keys = in.repeat(in.u8(), ByteReader::i64);
            FormerWriters writers = keys.isEmpty()
                    ? table.formerWriters()
                    : table.formerWriters().followedBy(keys, in.u64());
            var rows = new TreeMap<>(table.rows);
            var notes = new TreeMap<>(table.notes);
            for (int count = in.u32(); count > 0; count--) {
                String name = in.string(GroupTable.MAX_NAME_BYTES);
                rows.remove(name);
                notes.remove(name);
                if (in.bool()) {
                    Row row = read(table.row(name), in);
                    if (TableNote.isName(name) && row.bookmarks().byPartition().isEmpty()) {
                        notes.put(
                                name,
                                new Note(row.usedAtMillis(), row.bookmarks().nativeSaves()));
                    } else {
                        rows.put(name, row);
                    }
                }
            }
            return new GroupTable(rows, notes, lostAt, writers);
        });
    }

    private static @Nullable Row storedIn(GroupTable table, String name) {
        Note note = table.notes.get(name);
        return note == null || table.hasRowOf(name) ? table.rows.get(name) : asRow(note);
    }

    private static Row asRow(Note note) {
        return new Row(note.storedAtMillis(), new Bookmarks(Map.of(), note.number()), Map.of());
    }

    private static boolean agree(Row one, Row other, TopicPartition in) {
        return Objects.equals(
                        one.bookmarks().byPartition().get(in),
                        other.bookmarks().byPartition().get(in))
                && Objects.equals(
                        one.bookmarks().savedBy().get(in),
                        other.bookmarks().savedBy().get(in))
                && one.formerKeysOf(in).equals(other.formerKeysOf(in))
                && one.factsOf(in).equals(other.factsOf(in));
    }

    private static void write(Row earlier, Row row, ByteWriter out) {
        Bookmarks bookmarks = row.bookmarks();
        var changed = new HashMap<>(bookmarks.byPartition());
        changed.keySet().removeIf(partition -> agree(earlier, row, partition));
        var savedBy = new HashMap<>(bookmarks.savedBy());
        savedBy.keySet().retainAll(changed.keySet());
        out.i64(row.usedAtMillis()).bytes(new Bookmarks(changed, bookmarks.nativeSaves(), savedBy).encode());
        changed.keySet().stream().sorted(ORDER).forEach(partition -> {
            CommitFacts facts = row.factsOf(partition);
            var words = new ArrayList<Long>();
            if (!facts.equals(CommitFacts.NONE)) {
                words.add(facts.isMarked() ? MARKED : UNMARKED);
                words.add(((long) facts.recovery() << Integer.SIZE) | facts.firstPartitionCount());
            }
            words.addAll(row.formerKeysOf(partition));
            out.u8(words.size());
            words.forEach(out::i64);
        });
        List<TopicPartition> cleared = earlier.bookmarks().byPartition().keySet().stream()
                .filter(partition -> !bookmarks.byPartition().containsKey(partition))
                .sorted(ORDER)
                .toList();
        out.u32(cleared.size());
        cleared.forEach(partition -> out.string(partition.topic()).u32(partition.partition()));
    }

    private static Row read(Row earlier, ByteReader in) {
        long usedAt = in.u64();
        Bookmarks changed = Bookmarks.decode(in.bytes(GroupTable.MAX_UNPACKED_BYTES));
        var all = new HashMap<>(earlier.bookmarks().byPartition());
        var savedBy = new HashMap<>(earlier.bookmarks().savedBy());
        var keys = new HashMap<>(earlier.formerKeys());
        var facts = new HashMap<>(earlier.facts());
        all.putAll(changed.byPartition());
        savedBy.keySet().removeAll(changed.byPartition().keySet());
        savedBy.putAll(changed.savedBy());
        changed.byPartition().keySet().stream().sorted(ORDER).forEach(partition -> {
            List<Long> words = in.repeat(in.u8(), ByteReader::i64);
            boolean hasFacts = words.size() >= 2 && (words.get(0) == UNMARKED || words.get(0) == MARKED);
            keys.put(partition, hasFacts ? List.copyOf(words.subList(2, words.size())) : words);
            facts.put(partition, hasFacts ? factsIn(words.get(1), words.get(0) == MARKED) : CommitFacts.NONE);
        });
        in.list(GroupTable.MAX_BYTES, one -> new TopicPartition(one.string(Names.MAX_LENGTH), one.u32()))
                .forEach(all::remove);
        savedBy.keySet().retainAll(all.keySet());
        keys.entrySet().removeIf(entry -> entry.getValue().isEmpty() || !all.containsKey(entry.getKey()));
        facts.entrySet()
                .removeIf(entry -> entry.getValue().equals(CommitFacts.NONE) || !all.containsKey(entry.getKey()));
        return new Row(usedAt, new Bookmarks(all, changed.nativeSaves(), savedBy), keys, facts);
    }

    /** Up to level 3, the bit above the count said that the consumer had named a leader epoch. It is dropped. */
    private static CommitFacts factsIn(long word, boolean isMarked) {
        return new CommitFacts((int) (word >> Integer.SIZE), (int) word & Integer.MAX_VALUE, isMarked);
    }
}
