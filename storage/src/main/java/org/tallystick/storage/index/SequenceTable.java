package org.tallystick.storage.index;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.storage.device.KeyValueStore;

/** Where one partition's publishers stood at the last checkpoint. It is saved in pages, and only those that changed. */
final class SequenceTable {
    private static final int PAGE_ROWS = 64;

    private final List<Row> rows = new ArrayList<>();
    private final Map<Integer, Integer> rowOfPublisher = new HashMap<>();
    private final BitSet changedPages = new BitSet();

    record Row(int publisher, long session, long nextSequence) implements Encodable {
        static Row read(ByteReader in) {
            return new Row(in.u32(), in.u64(), in.i64());
        }

        @Override
        public void write(ByteWriter out) {
            out.u32(publisher).i64(session).i64(nextSequence);
        }
    }

    record Page(int partition, List<Row> rows) implements Encodable {
        static Page read(ByteReader in) {
            return new Page(in.u32(), in.list(PAGE_ROWS, Row::read));
        }

        @Override
        public void write(ByteWriter out) {
            out.u32(partition).list(rows);
        }
    }

    void put(int publisher, long session, long nextSequence) {
        var row = new Row(publisher, session, nextSequence);
        int index = rowOfPublisher.computeIfAbsent(publisher, _ -> rows.size());
        if (index == rows.size()) {
            rows.add(row);
        } else {
            rows.set(index, row);
        }
        changedPages.set(index / PAGE_ROWS);
    }

    /** Pages must be loaded in order. */
    void load(Page page) {
        page.rows().forEach(row -> put(row.publisher(), row.session(), row.nextSequence()));
        changedPages.clear();
    }

    void saveChanges(int partition, List<KeyValueStore.Entry> entries) {
        for (int page = changedPages.nextSetBit(0); page >= 0; page = changedPages.nextSetBit(page + 1)) {
            List<Row> onPage = rows.subList(page * PAGE_ROWS, Math.min(rows.size(), (page + 1) * PAGE_ROWS));
            entries.add(Tables.entry(Table.SEQUENCE_TABLES.key(partition).u32(page), new Page(partition, onPage)));
        }
        changedPages.clear();
    }

    Map<PublisherId, SequenceState> toMap(PublisherNumbers publishers) {
        Map<PublisherId, SequenceState> states = LinkedHashMap.newLinkedHashMap(rows.size());
        rows.forEach(row ->
                states.put(publishers.named(row.publisher()), new SequenceState(row.session(), row.nextSequence())));
        return states;
    }
}
