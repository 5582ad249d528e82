package org.tallystick.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.roster.LeaderSchedule;

/** OPS-1401. Recovery 1 has kept 5 batches of a partition, and more were logged in its views. Recovery 2 keeps 13. */
class KeptHeightsTest {
    private static final int PARTITION = 1;
    private static final long AFTER_THE_FIRST = LeaderSchedule.firstViewOf(1, 7);

    private final RecoveryBases first = new RecoveryBases(1, baseAt(0, 5));

    @Test
    void noneOfThoseIsKeptIfThePlanGoesBackToTheOlderBranch() {
        var kept = new KeptHeights(new RecoveryBases(2, baseAt(0, 13)), List.of(first));

        assertThat(kept.of(PARTITION, AFTER_THE_FIRST)).isEqualTo(5);
        assertThat(kept.of(PARTITION, 0)).isEqualTo(13);
    }

    @Test
    void otherwiseTheOlderBranchStaysLost() {
        var kept = new KeptHeights(new RecoveryBases(2, baseAt(AFTER_THE_FIRST, 13), List.of(first)), List.of(first));

        assertThat(kept.of(PARTITION, AFTER_THE_FIRST)).isEqualTo(13);
        assertThat(kept.of(PARTITION, 0)).isEqualTo(5);
    }

    private static List<RecoveryBases.Base> baseAt(long view, long height) {
        return List.of(new RecoveryBases.Base(PARTITION, view, height, new Digest(0, 0, view, height)));
    }
}
