package org.tallystick.simulator.invariant;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.World;

/** A commit from before a recovery may give way to the certified head, in that recovery's views. Any other change of it is a loss. */
class SyncedStateTest {
    private static final int PARTITION = 1;
    private static final long FIRST_VIEW = LeaderSchedule.firstViewOf(1, 7);
    private static final Leaf EMPTY_LOG = new Leaf(PARTITION, 0, 0, new Digest(0, 0, 0, 0));
    private static final Leaf COMMIT = new Leaf(PARTITION, 0, 2, new Digest(0, 0, 0, 2));

    private final MessageRecord messageRecord = new MessageRecord(new World(1, null));

    @Test
    void theCertifiedHeadMayTakeItsPlace() {
        assertThat(state(0, 0, COMMIT).firstLossIn(state(FIRST_VIEW, 0, EMPTY_LOG)))
                .isEmpty();
    }

    @Test
    void butNothingBelowThatHead() {
        assertThat(state(0, 1, COMMIT).firstLossIn(state(FIRST_VIEW, 1, EMPTY_LOG)))
                .isPresent();
    }

    @Test
    void andNotBeforeTheNodeHasEnteredTheRecoverysViews() {
        assertThat(state(0, 0, COMMIT).firstLossIn(state(0, 0, EMPTY_LOG))).isPresent();
    }

    @Test
    void theBatchOfALockThatLeadsToTheBaseMustBeKept() {
        assertThat(releasesWhatIsNeeded(0)).isTrue();
    }

    @Test
    void unlessTheRecoveryDoubtsThatLocksHeight() {
        assertThat(releasesWhatIsNeeded(1)).isFalse();
    }

    /** The replica is locked on the first of two batches, and lets go of it after a recovery whose base is the second. */
    private boolean releasesWhatIsNeeded(int doubted) {
        Batch first = checkpointAfter(ChainHead.genesis(new Digest(0, 0, 0, 1), PARTITION));
        Batch second = checkpointAfter(first.head());
        messageRecord.add(second);
        var state = new SyncedState(messageRecord, RecoveredState.EMPTY);
        state.apply(new JournalRecord.Held(first));
        state.partition(PARTITION).lock = Leaf.of(0, first);
        var base = new RecoveryBases.Base(PARTITION, 0, 2, second.hash(), doubted);
        state.apply(new JournalRecord.RecoveryStatus(1, 0, new RecoveryBases(1, List.of(base))));
        state.apply(new JournalRecord.Released(PARTITION, first.hash()));
        return state.firstReleasedThatIsNeeded().isPresent();
    }

    private static Batch checkpointAfter(ChainHead parent) {
        var here = new Snapshot(parent, 0, parent.hash(), 0, parent.hash());
        return Batch.checkpointAfter(parent, 0, 0, 0, 0, new Checkpoint(here, here, Retention.FOREVER));
    }

    private SyncedState state(long view, long certifiedHeight, Leaf committed) {
        var state = new SyncedState(messageRecord, RecoveredState.EMPTY);
        state.apply(
                new JournalRecord.RecoveryStatus(1, 0, new RecoveryBases(1, List.of(RecoveryBases.Base.of(COMMIT)))));
        state.apply(new JournalRecord.View(PARTITION, view, view));
        state.apply(new JournalRecord.Committed(committed));
        state.partition(PARTITION).certifiedHeight = certifiedHeight;
        return state;
    }
}
