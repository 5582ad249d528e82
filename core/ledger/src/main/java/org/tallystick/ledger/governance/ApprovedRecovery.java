package org.tallystick.ledger.governance;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Roster;

/**
 * A recovery with its authorities' signatures. Nodes enact it offline, because their log can decide nothing. Afterwards it is
 * put in the governance log, where it changes nothing and tells everyone what was done and what was lost.
 */
public record ApprovedRecovery(RecoveryPlan plan, List<Approval> approvals) implements Encodable {
    static final int TYPE = 8;

    /** Every peer's survey carries the same approvals. */
    private static final SignatureCache CHECKED = new SignatureCache(1024);

    public record Approval(int member, Signature signature) implements Encodable {
        public static Approval sign(Digest exchange, SigningKey authority, int member, RecoveryPlan plan) {
            return new Approval(member, authority.sign(SignaturePurpose.RECOVERY.message(exchange, plan)));
        }

        /** A signer's own node must have reported, so that a quorum of approvals means that a quorum has stopped voting. */
        public boolean isValidFor(RecoveryPlan plan, Roster roster) {
            return member < roster.members().size()
                    && isBy(roster.members().get(member).authority(), plan, roster);
        }

        /** The same, under any authority key that its seat has had. */
        public boolean wasEverValidFor(RecoveryPlan plan, Roster roster) {
            return member < roster.members().size()
                    && roster.seatHistory().authoritiesOf(member).stream().anyMatch(key -> isBy(key, plan, roster));
        }

        private boolean isBy(VerifyingKey authority, RecoveryPlan plan, Roster roster) {
            return plan.reporter(member).isPresent()
                    && CHECKED.verifies(
                            authority, SignaturePurpose.RECOVERY.message(roster.exchange(), plan), signature);
        }

        public static Approval read(ByteReader in) {
            return new Approval(in.u8(), Signature.read(in));
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(member).put(signature);
        }
    }

    public ApprovedRecovery {
        approvals = List.copyOf(approvals);
        require(
                approvals.stream().map(Approval::member).distinct().count() == approvals.size(),
                "a member approves a recovery twice");
    }

    /** Why it does not count under this roster, or null if it does. */
    public @Nullable String objectionIn(Roster roster) {
        if (plan.group() >= roster.groups().size()) {
            return "there is no group " + plan.group();
        }
        return objectionIn(roster, roster.generation().quorum());
    }

    @Nullable
    String objectionIn(Roster roster, int quorum) {
        return approvals.size() >= quorum && approvals.stream().allMatch(approval -> approval.isValidFor(plan, roster))
                ? null
                : "a recovery takes the present authority keys of " + quorum + " members whose nodes have reported";
    }

    /** The latest epoch of this roster under which it counts. Keys may be retired before anybody has put it in the log. */
    public OptionalInt signedIn(Roster roster) {
        if (!namesAQuorumOf(roster)) {
            return OptionalInt.empty();
        }
        Map<Integer, Approval> byMember =
                approvals.stream().collect(Collectors.toMap(Approval::member, approval -> approval));
        return roster
                .seatHistory()
                .epochsSignedBy(
                        byMember.keySet().stream(),
                        (member, key) ->
                                Objects.requireNonNull(byMember.get(member)).isBy(key, plan, roster))
                .stream()
                .filter(epoch -> approvals.size()
                        >= roster.seatHistory().generationIn(epoch).quorum())
                .max();
    }

    /** All that can be told without checking a signature. */
    boolean namesAQuorumOf(Roster roster) {
        return plan.group() < roster.groups().size()
                && roster.seatHistory().generations().stream()
                        .skip(roster.firstGenerationOf(plan.group()).number())
                        .anyMatch(generation -> approvals.size() >= generation.quorum())
                && approvals.stream()
                        .allMatch(approval -> approval.member < roster.members().size()
                                && plan.reporter(approval.member).isPresent());
    }

    /** Why the governance log would not list it, or null if it would. */
    public @Nullable String objectionToListingIn(Roster roster) {
        return signedIn(roster).isPresent() ? null : objectionIn(roster);
    }

    public static ApprovedRecovery read(ByteReader in) {
        require(in.u8() == TYPE, "unknown governance command");
        return new ApprovedRecovery(RecoveryPlan.read(in), in.list(Group.MAX_SIZE, Approval::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(plan).list(approvals);
    }
}
