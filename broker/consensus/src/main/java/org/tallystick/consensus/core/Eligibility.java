package org.tallystick.consensus.core;

import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.roster.Seat;

/** What decides whether the replica may speak, as far as that is the same in all its partitions. */
final class Eligibility {
    private boolean isDiskVouchedFor;
    private long sharedGovernanceHeight;
    private boolean mayLackGovernance;
    private JournalRecord.RecoveryStatus recovery;

    Eligibility(Seat seat, JournalRecord.RecoveryStatus recovery) {
        this.sharedGovernanceHeight = seat.ordersGovernance() ? Long.MAX_VALUE : 0;
        this.recovery = recovery;
    }

    /** False until enough peers have said that this disk is not an old one (P7). See {@link Amnesia}. */
    boolean isDiskVouchedFor() {
        return isDiskVouchedFor;
    }

    void onDiskVouchedFor() {
        isDiskVouchedFor = true;
    }

    /** The replica says nothing in a partition that was created above this height. See {@link GovernanceFollower}. */
    long sharedGovernanceHeight() {
        return sharedGovernanceHeight;
    }

    void onGovernanceShared(long height) {
        sharedGovernanceHeight = height;
    }

    /** In a following group: true while a partition that is new to this replica may be one that it once voted in. */
    boolean mayLackGovernance() {
        return mayLackGovernance;
    }

    void setMayLackGovernance(boolean mayLack) {
        mayLackGovernance = mayLack;
    }

    /** See {@link Recoveries}. */
    JournalRecord.RecoveryStatus recovery() {
        return recovery;
    }

    void onGovernanceLostIn(long number) {
        recovery = recovery.withGovernanceLostIn(number);
    }

    void onEnacted(SignedRecovery later) {
        recovery = recovery.withEnacted(later);
    }
}
