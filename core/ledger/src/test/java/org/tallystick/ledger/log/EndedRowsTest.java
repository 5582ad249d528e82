package org.tallystick.ledger.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.ledger.crypto.Digest;

/** Two governance logs have other batches at height 5. */
class EndedRowsTest {
    private static final Digest LOST = new Digest(1, 0, 0, 0);
    private static final Digest KEPT = new Digest(2, 0, 0, 0);
    private static final EndedRows.Decisions BEFORE = (height, hash) -> hash.equals(LOST);
    private static final EndedRows.Decisions AFTER = (height, hash) -> hash.equals(KEPT);

    private final RowKey desk = new RowKey(1, 0, -1, 0, 0);
    private final RowKey gateway = new RowKey(2, 0, -1, 0, 0);
    private final EndedRows ended = new EndedRows(0, 5, LOST, EndedRows.credentialOf(desk), 0);

    @Test
    void onlyALostDecisionBarsACredentialAndOnlyItsOwnMembers() {
        assertThat(ended.bars(desk, BEFORE)).isFalse();
        assertThat(ended.bars(desk, AFTER)).isTrue();
        assertThat(ended.bars(gateway, AFTER)).isFalse();
        assertThat(ended.bars(new RowKey(1L << 56 | 1, 0, -1, 0, 0), AFTER)).isFalse();
    }

    @Test
    void aDecisionAfterTheLossNeitherLiftsTheBarNorWidensIt() {
        EndedRows later = ended.followedBy(new EndedRows(0, 5, KEPT, EndedRows.credentialOf(gateway), 0), AFTER);

        assertThat(later.bars(desk, AFTER)).isTrue();
        assertThat(later.bars(gateway, AFTER)).isFalse();
    }
}
