package org.tallystick.client.offline;

import java.util.stream.IntStream;
import java.util.List;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.proof.SignedRecovery;
import org.tallystick.ledger.proof.RecoveryBases;
import org.tallystick.ledger.roster.Roster;

/** Signs bases that a test has made up, under a plan for which every member has reported. */
public final class RecoverySigning {
    private RecoverySigning() {}

    /** @param authorities those of the first members */
    public static SignedRecovery sign(Roster roster, int group, RecoveryBases bases, List<SigningKey> authorities) {
        List<RecoveryPlan.Reporter> reporters = IntStream.range(0, roster.members().size())
                .mapToObj(member -> new RecoveryPlan.Reporter(member, 1, roster.exchange()))
                .toList();
        var plan = new RecoveryPlan(group, bases.number(), reporters, bases.digest(), 0, List.of());
        List<ApprovedRecovery.Approval> approvals = IntStream.range(0, authorities.size())
                .mapToObj(member -> ApprovedRecovery.Approval.sign(roster.exchange(), authorities.get(member), member, plan))
                .toList();
        return new SignedRecovery(new ApprovedRecovery(plan, approvals), bases);
    }
}
