package org.tallystick.ledger.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.roster.AppId;

class SequenceTableTest {
    private static final PublicKeys KEYS = PrivateKeys.generate(new Random(1)).publicKeys();

    private final List<SequenceEntry> entries = IntStream.range(0, 300)
            .mapToObj(i -> new SequenceEntry(id(i % 3 * 2, i), 1, 1 + i))
            .toList();

    private static PublisherId id(int member, int instance) {
        return new PublisherId(new AppId(member, "app-" + instance % 5, KEYS), instance, instance % 2 * 1000L);
    }

    @Test
    void theRootDependsOnTheRowsAloneAndNotOnHowTheyCame() {
        var shuffled = new ArrayList<>(entries);
        Collections.shuffle(shuffled, new Random(2));
        var grown = new SequenceTable(List.of(), 1);
        for (SequenceEntry entry : shuffled) {
            int row = grown.findOrAdd(entry.key());
            grown.set(row, SequenceTable.SESSION, entry.session());
            grown.set(row, SequenceTable.NEXT, entry.nextSequence());
            grown.root();
        }
        grown.set(grown.findOrAdd(id(6, 0).rowKey()), SequenceTable.FIRST_EXTRA, 9);

        assertThat(grown.root()).isEqualTo(new SequenceTable(entries).root());
        assertThat(grown.size()).isEqualTo(300);
        assertThat(grown.root()).isNotEqualTo(new SequenceTable(entries.subList(1, 300)).root());
    }

    @Test
    void aChangeMakesOnlyItsOwnMembersRowsBeHashedAgain() {
        var table = new SequenceTable(entries);
        RowKey key = entries.get(1).key();
        List<Digest> before = table.prove(key).hashes();

        table.set(table.find(key), SequenceTable.NEXT, 77);
        List<Digest> after = table.prove(key).hashes();

        assertThat(after.get(2))
                .isNotEqualTo(before.get(2))
                .isSameAs(table.prove(key).hashes().get(2));
        assertThat(after.get(0)).isSameAs(before.get(0));
        assertThat(after.get(4)).isSameAs(before.get(4));
    }

    @Test
    void aProofCannotHideARow() {
        var table = new SequenceTable(entries);
        var snapshot = new Snapshot(
                ChainHead.genesis(Accumulator.EMPTY_ROOT, 1), 0, Accumulator.EMPTY_ROOT, 300, table.root());
        MemberRows rows = table.prove(id(4, 2).rowKey());

        assertThat(rows.areAllOf(4, snapshot)).isTrue();
        assertThat(rows.entryOf(id(4, 2))).contains(entries.get(2));
        assertThat(rows.entryOf(id(4, 3))).isEmpty();
        assertThat(table.prove(id(1, 0).rowKey()).areAllOf(1, snapshot)).isTrue();
        assertThat(table.prove(id(6, 0).rowKey()).areAllOf(6, snapshot)).isTrue();

        assertThat(rows.areAllOf(2, snapshot)).isFalse();
        assertThat(new MemberRows(rows.hashes(), rows.entries().subList(1, 100)).areAllOf(4, snapshot))
                .isFalse();
        assertThat(new MemberRows(rows.hashes(), List.of()).areAllOf(4, snapshot))
                .isFalse();
        assertThat(new MemberRows(rows.hashes().subList(0, 3), List.of()).areAllOf(4, snapshot))
                .isFalse();
    }
}
