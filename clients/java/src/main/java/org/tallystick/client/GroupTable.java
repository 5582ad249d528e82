package org.tallystick.client;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;

/**
 * What some of an app's Kafka consumer groups have committed, as the value of one {@link Register}. The app's gateway writes
 * it, and {@link SavedPositions} reads it too.
 *
 * <p>A register keeps a publisher ID for good, and groups come in any number. So they share {@link #COUNT} registers, and a
 * group's row is dropped 30 days after its last commit.
 */
public final class GroupTable implements Encodable {
    public static final int COUNT = 8;

    /** A message's value may have no more. */
    private static final int MAX_BYTES = Limits.MIB;

    /** A write learns its certified time too late to hold it, so the next write fills that in. */
    private static final long TIME_OF_THIS_WRITE = 0;

    private record Row(long committedAtMillis, byte[] bookmarks) {
        void write(String group, ByteWriter out) {
            out.string(group).i64(committedAtMillis).bytes(bookmarks);
        }

        int bytes(String group) {
            var out = new ByteWriter();
            write(group, out);
            return out.size();
        }
    }

    private final Map<String, Row> rows = new TreeMap<>();
    private int bytes = Integer.BYTES;

    private GroupTable() {}

    /** Which of the tables holds the group. */
    public static int indexOf(String group) {
        return Math.floorMod(MerkleTree.leafHash(out -> out.string(group)).a(), COUNT);
    }

    public static String registerName(int index) {
        return "groups/" + index;
    }

    /** @param value null if the register has none */
    public static GroupTable decode(byte @Nullable [] value) {
        var table = new GroupTable();
        if (value != null) {
            ByteReader.decode(
                            value,
                            in -> in.list(
                                    MAX_BYTES,
                                    row -> Map.entry(row.string(Limits.KIB), new Row(row.u64(), row.bytes(MAX_BYTES)))))
                    .forEach(row -> table.rows.put(row.getKey(), row.getValue()));
            table.bytes = value.length;
        }
        return table;
    }

    /** What the next write starts from. Rows expire by certified time, so a gateway with a wrong clock drops none early. */
    public static GroupTable following(Register.Version last) {
        GroupTable table = decode(last.value());
        table.rows.replaceAll((group, row) ->
                row.committedAtMillis == TIME_OF_THIS_WRITE ? new Row(last.timeMillis(), row.bookmarks) : row);
        table.rows.values().removeIf(row -> last.timeMillis() - row.committedAtMillis > Retention.DEFAULT.millis());
        table.bytes = table.encode().length;
        return table;
    }

    public Set<String> groups() {
        return Set.copyOf(rows.keySet());
    }

    public Bookmarks get(String group) {
        Row row = rows.get(group);
        return row == null ? Bookmarks.NONE : Bookmarks.decode(row.bookmarks);
    }

    /** Returns false, and changes nothing, if the table has no room for them. No other group ever makes way. */
    public boolean put(String group, Bookmarks bookmarks) {
        var row = new Row(TIME_OF_THIS_WRITE, bookmarks.plain().encode());
        Row before = rows.get(group);
        int growth = row.bytes(group) - (before == null ? 0 : before.bytes(group));
        if (growth > MAX_BYTES - bytes) {
            return false;
        }
        rows.put(group, row);
        bytes += growth;
        return true;
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(rows.size());
        rows.forEach((group, row) -> row.write(group, out));
    }
}
