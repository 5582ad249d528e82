package org.tallystick.ledger.governance;

import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.Roster;

/** A recovery's bases with the authorities' signatures. Nothing less makes a node or a client follow a recovery: see {@link RecoveryWitnesses}. */
public record SignedRecovery(ApprovedRecovery approved, RecoveryBases bases) implements Encodable {
    /**
     * How many of its signatures are by authority keys that are still in use, or 0 if it proves no recovery of that group.
     *
     * <p>A quorum must have signed. Retired keys may all have leaked, so more than f of the keys must be in use, as in a certificate.
     * One of those is honest, and signs only a plan that it has worked out from the reports of a quorum that has halted.
     */
    public int signersInUse(Roster roster, int group) {
        int inUse = (int) approved.approvals().stream()
                .filter(approval -> approval.isValidFor(approved.plan(), roster))
                .count();
        // Retired keys are many, so they are tried only for a plan that an honest member has signed (P9).
        return inUse > roster.group(group).maxFaulty() && wasSignedByAQuorum(roster, group) ? inUse : 0;
    }

    /** With keys of any epoch, and by the quorum of the members among whom it was planned. */
    public boolean wasSignedByAQuorum(Roster roster, int group) {
        RecoveryPlan plan = approved.plan();
        Generation planners = roster.generationOfKeys(group, bases.keyEpoch());
        return plan.group() == group
                && plan.number() == bases.number()
                && approved.approvals().stream()
                                .filter(approval -> planners.hasSeat(approval.member()))
                                .count()
                        >= planners.quorum()
                && bases.digest().equals(plan.bases())
                && approved.approvals().stream().allMatch(approval -> approval.wasEverValidFor(plan, roster));
    }

    /**
     * With so many signatures by keys in use, no other plan has its number. Members that have left since could complete a dropped plan
     * that only the present, smaller quorum has signed.
     */
    public int quorumWithoutRival(Roster roster, int group) {
        return Math.max(
                roster.generation().quorum(),
                roster.generationOfKeys(group, bases.keyEpoch()).quorum());
    }

    /**
     * How many present authorities it takes to enact a plan with these bases. A member may come or leave before every reporter has done
     * so. The smaller quorum of the last two generations shares an honest member with any plan of those, and no older one does.
     */
    public static int quorumToEnact(RecoveryBases bases, Roster roster, int group) {
        Generation planners = roster.generationOfKeys(group, bases.keyEpoch());
        int last = Math.max(planners.number(), roster.generation().number() - 1);
        int recent = Math.min(
                roster.seatHistory().generations().get(last).quorum(),
                roster.generation().quorum());
        return planners.number() == last ? recent : Math.max(recent, planners.quorum());
    }

    /** Why a stopped node with this roster may not enact it, or null if it may. */
    public @Nullable String objectionToEnactingIn(Roster roster, int group) {
        if (bases.keyEpoch() > roster.epoch()) {
            return "the recovery was planned after the change that began epoch " + bases.keyEpoch();
        }
        // A leaver's approval does not count here. But without it, nobody could be shown that the planners' quorum has
        // signed.
        var ofMembers = new ApprovedRecovery(
                approved.plan(),
                approved.approvals().stream()
                        .filter(approval -> !roster.hasLeft(approval.member()))
                        .toList());
        String objection = ofMembers.objectionIn(roster, quorumToEnact(bases, roster, group));
        String leavers = approved.approvals().stream()
                .filter(approval -> roster.hasLeft(approval.member()))
                .map(approval -> roster.lastNameOf(approval.member()))
                .collect(Collectors.joining(", "));
        if (objection != null && !leavers.isEmpty()) {
            return objection
                    + ". Signers that have left the exchange since do not count, so other reporters must sign in place of "
                    + leavers;
        }
        return objection != null || wasSignedByAQuorum(roster, group)
                ? objection
                : "a recovery takes the approval of "
                        + roster.generationOfKeys(group, bases.keyEpoch()).quorum()
                        + " of the members that have planned it, those that have left since included";
    }

    /** False does not show a lie. Its sender's roster may be older than this one, or its signers may have to sign again. */
    public boolean isProvenIn(Roster roster, int group) {
        return signersInUse(roster, group) > 0;
    }

    public static SignedRecovery read(ByteReader in) {
        return new SignedRecovery(ApprovedRecovery.read(in), RecoveryBases.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(approved).put(bases);
    }
}
