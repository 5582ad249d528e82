package org.tallystick.ledger.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.roster.AppId;

/** Two IDs that shared a row could move its sequence number backwards (P4), so finding such a pair must be out of reach. */
class RowKeyTest {
    private final PublisherId publisher = new PublisherId(
            new AppId(3, "app", PrivateKeys.generate(new Random(1)).publicKeys()), 7, 1000);

    @Test
    void aKeyHoldsSixteenBytesOfTheHashOfItsWholeId() {
        byte[] hash = Sha256.hash(Sha256.Domain.TREE_LEAF, publisher).encode();

        assertThat(publisher.rowKey().encode()).endsWith(Arrays.copyOf(hash, 16));
    }

    @Test
    void idsWhoseHashesAgreeInTheFirstEightBytesHaveRowsOfTheirOwn() {
        RowKey key = publisher.rowKey();
        var twin = new RowKey(key.name(), key.signer(), key.ending(), key.idHigh(), ~key.idLow());

        var table = new SequenceTable(List.of(new SequenceEntry(key, 0, 5), new SequenceEntry(twin, 0, 1)));

        assertThat(table.nextSequence(key)).isEqualTo(5);
        assertThat(table.nextSequence(twin)).isOne();
        assertThat(table.countOfCredential(key, SequenceTable.NEXT)).isEqualTo(2);
    }
}
