package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.consensus.rules.Sequences;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Snapshot;

/** Most certificates do not visit their rows. Two plain tables, one for the tip and one for the certified log, must agree all the same. */
class CertifiedRowsTest {
    private static final Records RECORD = Records.of(List.of(new byte[1]));

    private final MemoryGroup group = new MemoryGroup(4);
    private final ChainHead genesis = ChainHead.genesis(group.roster.exchange(), 0);
    private final Sequences sequences = new Sequences(new Catalog(group.roster), 0, List.of(), RowRemoval.NONE);
    private final SequenceTable certified = new SequenceTable(List.of());
    private final ArrayDeque<Batch> backed = new ArrayDeque<>();
    private SequenceTable tip = new SequenceTable(List.of());

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 24})
    void whateverIsBackedCertifiedRemovedRenewedOrGivenUp(int publishers) {
        var random = new Random(publishers);
        // Each two of them share a row.
        List<PublisherId> ids = IntStream.range(0, publishers)
                .mapToObj(i -> new PublisherId(group.publisher(0).app(), PublisherId.INSTANCES + i / 2, 1000 + i))
                .toList();
        for (int step = 0; step < 20_000; step++) {
            int choice = random.nextInt(100);
            if (choice < 3) {
                sequences.giveUpBacked();
                backed.clear();
                tip = new SequenceTable(certified.entries());
            } else if (choice < 55 && !backed.isEmpty()) {
                sequences.certify(backed.getFirst());
                certified.add(backed.removeFirst());
            } else {
                backed.add(choice < 97 ? records(ids, random) : removal(random));
                sequences.back(backed.getLast());
                tip.add(backed.getLast());
            }
            assertThat(sequences.tableAtTip().root()).isEqualTo(tip.root());
            for (PublisherId id : ids) {
                assertThat(sequences.certified(id.rowKey())).isEqualTo(stateIn(certified, id.rowKey()));
                assertThat(sequences.atTip(id.rowKey())).isEqualTo(stateIn(tip, id.rowKey()));
            }
        }
    }

    private Batch records(List<PublisherId> ids, Random random) {
        var trial = new SequenceTable(tip.entries());
        var slices = new ArrayList<Slice>();
        for (int left = 1 + random.nextInt(3); left > 0; left--) {
            int index = random.nextInt(ids.size());
            // Mostly the ID that has the row goes on.
            boolean isOthers = trial.find(ids.get(index).rowKey()) == SequenceTable.NONE && random.nextInt(10) > 0;
            PublisherId id = ids.get(isOthers ? Math.min(index ^ 1, ids.size() - 1) : index);
            SequenceState state = stateIn(trial, id.rowKey());
            var header =
                    new SliceHeader(id, 0, state.session() + random.nextInt(2), state.nextSequence(), 1, RECORD.root());
            trial.add(header);
            slices.add(new Slice(header, group.unsigned(), RECORD));
        }
        return Batch.after(genesis, 0, 0, 0, 0, slices);
    }

    private Batch removal(Random random) {
        var places = new BitSet();
        IntStream.range(0, tip.size()).filter(_ -> random.nextInt(3) == 0).forEach(places::set);
        Snapshot empty = Snapshot.empty(genesis);
        return Batch.checkpointAfter(
                genesis, 0, 0, 0, 0, new Checkpoint(empty, empty, Retention.FOREVER, RowRemoval.NONE.with(places)));
    }

    private static SequenceState stateIn(SequenceTable table, RowKey key) {
        int row = table.find(key);
        return row == SequenceTable.NONE
                ? SequenceState.NEW
                : new SequenceState(table.get(row, SequenceTable.SESSION), table.get(row, SequenceTable.NEXT));
    }
}
