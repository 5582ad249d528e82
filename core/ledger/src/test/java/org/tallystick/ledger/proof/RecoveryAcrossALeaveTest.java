package org.tallystick.ledger.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.governance.RecoveryWitnesses;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** Six members plan a recovery, and then the last two leave. Member 0 lies. */
class RecoveryAcrossALeaveTest extends ScriptedRosters {
    private final Roster six = grownTo(6);
    private final Roster five = link(six, SeatChange.leaving(3, 5)).extend(six);
    private final Roster four = link(five, SeatChange.leaving(4, 4)).extend(five);
    private final RecoveryBases bases = new RecoveryBases(1, List.of(), List.of(), 0, six.keyEpoch(0));

    RecoveryAcrossALeaveTest() throws InvalidProofException {}

    /** Members 0, 3, 4 and 5 may have enacted another. */
    @Test
    void aDroppedPlanThatALeaversKeyCompletesIsNotTakenOnOneMembersWord() {
        SignedRecovery dropped = signedBy(0, 1, 2, 5);
        var witnesses = new RecoveryWitnesses(0, 4);

        witnesses.add(0, dropped, dropped.signersInUse(four, 0), four);
        assertThat(witnesses.provenAfter(0, four)).isNull();

        witnesses.add(1, dropped, dropped.signersInUse(four, 0), four);
        assertThat(witnesses.provenAfter(0, four)).isEqualTo(dropped);
    }

    @Test
    void norIsItEnacted() {
        assertThat(signedBy(0, 1, 2, 5).objectionToEnactingIn(four, 0))
                .contains("4 members", "have left the exchange", "in place of " + four.lastNameOf(5));
        assertThat(signedBy(0, 1, 2, 3).objectionToEnactingIn(four, 0)).isNull();
    }

    private SignedRecovery signedBy(int... members) {
        List<RecoveryPlan.Reporter> reporters = six.seats()
                .mapToObj(seat -> new RecoveryPlan.Reporter(seat, 1, six.exchange()))
                .toList();
        var plan = new RecoveryPlan(0, 1, reporters, bases.digest(), 0, List.of());
        return new SignedRecovery(
                new ApprovedRecovery(
                        plan,
                        IntStream.of(members)
                                .mapToObj(seat -> ApprovedRecovery.Approval.sign(
                                        six.exchange(), authorities.get(seat), seat, plan))
                                .toList()),
                bases);
    }
}
