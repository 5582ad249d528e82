package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.catchup.HistoryServer;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;

/** History files are lost with the index, and a reader meets the hole near its end. No scrub runs. */
class HoleWithoutAnIndexTest {
    private static final int PARTITION = 9;
    private static final int END_OF_HOLE = 150;

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void itIsMendedFromItsBeginningInAFewRounds(int firstLost) throws IOException {
        List<List<JournalRecord>> script = new BatchSource().messages(PARTITION, 200);
        var peer = new HistoryServer(new TestStore(2).run(script), SampleRecords.SEAT::roster, _ -> {});
        var own = new TestStore(1);
        own.run(script).close();
        var files = new TreeSet<String>();
        try (Store whole = own.start()) {
            for (int height = firstLost; height <= END_OF_HOLE; height++) {
                files.add(whole.locate(PARTITION, height).orElseThrow().file());
            }
        }
        files.forEach(own.disk::delete);
        own.index.clear();
        Store store = own.start();

        assertThatThrownBy(() -> store.read(PARTITION, END_OF_HOLE - 1, 1)).isInstanceOf(DamagedHistoryException.class);
        for (int round = 0; round < 3 && !store.damage().isEmpty(); round++) {
            HistoryReply reply = peer.answer(new HistoryQuery(Purpose.REPAIR, 1, store.damage()));
            reply.ranges().forEach(range -> store.repair(range, null));
        }

        assertThat(store.damage()).isEmpty();
        ModelStore.of(script).assertHistory(store, own.random);
    }
}
