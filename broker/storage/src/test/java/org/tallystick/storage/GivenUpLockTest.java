package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;

/** A node has a lock on the second of two batches, and is then offered one on the first. */
class GivenUpLockTest {
    private static final int PARTITION = 9;

    private final BatchSource source = new BatchSource();
    private final Batch first = source.batch(PARTITION, 0, new byte[1]);
    private final Batch second = source.batch(PARTITION, 0, new byte[1]);

    /** No other honest node need have the base. */
    @Test
    void aLockThatTheRecoveryGaveUpGivesWayToItsBase() {
        assertThat(lockAfterARecoveryFrom(first)).isEqualTo(Leaf.of(0, first));
    }

    @Test
    void aLockThatItKeptDoesNot() {
        assertThat(lockAfterARecoveryFrom(second)).isEqualTo(Leaf.of(0, second));
    }

    private Leaf lockAfterARecoveryFrom(Batch base) {
        var bases = new RecoveryBases(1, List.of(RecoveryBases.Base.of(Leaf.of(0, base))));
        var store = new TestStore(1);
        store.run(List.of(
                        List.of(new JournalRecord.Held(first), new JournalRecord.Held(second), lockOn(second)),
                        List.of(new JournalRecord.RecoveryStatus(1, 1, bases), lockOn(first))))
                .close();
        try (Store restarted = store.start()) {
            return Objects.requireNonNull(
                            restarted.recovered().partitions().getLast().lock())
                    .leaf();
        }
    }

    private static JournalRecord lockOn(Batch batch) {
        return new JournalRecord.Adopted(SampleRecords.quorum(Phase.PREPARE, List.of(Leaf.of(0, batch)), new Random(1))
                .proofs()
                .apply(0));
    }
}
