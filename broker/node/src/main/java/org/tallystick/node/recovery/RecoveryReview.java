package org.tallystick.node.recovery;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.tallystick.config.ConfigException;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;

/** The plan that follows from a recovery's folder, as one member's authority sees it before it signs. It needs no node and no network. */
public final class RecoveryReview {
    private final Roster roster;
    private final int signer;
    private final RecoveryFolder folder;
    private final RecoveryPlanner.Outcome outcome;
    private final Map<Integer, String> shortcomings = new TreeMap<>();
    private final Map<Path, String> receiptsLeftOut = new TreeMap<>();
    private final List<Integer> governanceCopies = new ArrayList<>();
    private final boolean hasOtherGroups;

    /**
     * @param rosterWith gives the roster with the groups up to the one named
     * @param receipts the verified certificates of apps' receipts, by their files
     * @throws ConfigException if the signer's own report is missing or wrong
     */
    public RecoveryReview(Path path, IntFunction<Roster> rosterWith, int signer, Map<Path, CertifiedHeader> receipts)
            throws IOException {
        var founding = new RecoveryFolder(path, rosterWith.apply(0));
        NodeReport own = ownReport(founding, signer);
        this.signer = signer;
        try {
            roster = rosterWith.apply(own.group());
        } catch (ConfigException e) {
            throw new ConfigException(
                    "Nothing was signed. " + founding.file(signer, RecoveryFolder.Kind.REPORT)
                            + " says that it is of group " + own.group() + ". " + e.getMessage(),
                    e);
        }
        folder = new RecoveryFolder(path, roster);
        RecoveryFolder.SignedPlan vouched =
                folder.vouchedPlan(own.group(), own.number()).orElse(null);
        Roster then = vouched == null ? roster : RecoveryPlanner.rosterBehind(vouched.bases(), roster, own.group());
        var planner = new RecoveryPlanner(then, own.group(), own.number());
        Map<Integer, String> invalid = folder.addReportsTo(planner);
        hasOtherGroups = roster.groups().size() > 1 || planner.hasOtherGroups();
        var badSupplies = new TreeMap<Integer, String>();
        for (int member : folder.membersWith(RecoveryFolder.Kind.BATCHES)) {
            folder.read(
                            member,
                            RecoveryFolder.Kind.BATCHES,
                            SuppliedRange::read,
                            next -> planner.addSupplied(member, next))
                    .ifPresent(problem -> badSupplies.put(member, " (" + problem + ")"));
        }
        for (int member : folder.membersWith(RecoveryFolder.Kind.GOVERNANCE)) {
            Optional<String> problem = folder.read(
                    member,
                    RecoveryFolder.Kind.GOVERNANCE,
                    SuppliedRange::read,
                    next -> planner.addSupplied(member, next));
            if (problem.isEmpty() && planner.hasReportOf(member)) {
                governanceCopies.add(member);
            }
        }
        receipts.forEach((file, receipt) -> {
            try {
                planner.addReceipt(receipt);
            } catch (InvalidProofException e) {
                receiptsLeftOut.put(file, String.valueOf(e.getMessage()));
            }
        });
        try {
            outcome = planner.plan(folder.plansOfAQuorum());
        } catch (InvalidProofException e) {
            throw new ConfigException("Nothing was signed, because " + e.getMessage() + ".", e);
        }
        // Keys that are retired count for that one plan alone.
        if (vouched != null && then.epoch() < roster.epoch() && !plan().equals(vouched.plan())) {
            throw new ConfigException("Nothing was signed. Node keys have changed since a quorum approved plan "
                    + vouched.plan().fingerprint()
                    + ", so only that can be signed, and these files do not lead to it. Use the folder as it was then,"
                    + " or have all members report again with a higher number.");
        }
        plan().missingIn(roster).forEach(member -> shortcomings.put(member, invalid.getOrDefault(member, "no report")));
        outcome.unsupplied()
                .forEach(member -> shortcomings.put(
                        member, "proves batches that it has not supplied" + badSupplies.getOrDefault(member, "")));
        outcome.unproven()
                .forEach(member -> shortcomings.putIfAbsent(member, "claims batches that only retired keys vouch for"));
        outcome.strayed().forEach(member -> shortcomings.put(member, "holds batches that an earlier recovery gave up"));
    }

    private static NodeReport ownReport(RecoveryFolder folder, int signer) throws IOException {
        var found = new ArrayList<NodeReport.WithSignature>();
        Optional<String> problem =
                folder.membersWith(RecoveryFolder.Kind.REPORT).contains(signer)
                        ? folder.read(signer, RecoveryFolder.Kind.REPORT, NodeReport.WithSignature::read, found::add)
                        : Optional.empty();
        if (found.isEmpty()) {
            throw new ConfigException("Nothing was signed, because "
                    + problem.orElse(folder.file(signer, RecoveryFolder.Kind.REPORT) + " is missing")
                    + ". A member signs only with its own node's report: run `tally recover report` on that node.");
        }
        return found.getFirst().report();
    }

    public RecoveryPlan plan() {
        return outcome.plan();
    }

    /** How many partitions keep at least one batch. */
    public int partitions() {
        return outcome.bases().bases().size();
    }

    /** All of them, where the plan may list only the first. */
    public List<RecoveryPlan.Loss> losses() {
        return outcome.losses();
    }

    /** The members whose nodes are on a branch that an earlier recovery gave up. */
    public Set<Integer> strayed() {
        return outcome.strayed();
    }

    /** By member, why the plan may lack something that it holds. */
    public Map<Integer, String> shortcomings() {
        return Collections.unmodifiableMap(shortcomings);
    }

    /** The members that have reported, and have also supplied a valid copy of the governance log from another group. */
    public List<Integer> governanceCopies() {
        return List.copyOf(governanceCopies);
    }

    /** True if the roster has more than one group, or any report says that one was added. */
    public boolean hasOtherGroups() {
        return hasOtherGroups;
    }

    /** By file, why a receipt shows nothing about this recovery. */
    public Map<Path, String> receiptsLeftOut() {
        return Collections.unmodifiableMap(receiptsLeftOut);
    }

    /** The members whose approvals of this very plan are in the folder. */
    public List<Integer> approvers() throws IOException {
        return folder.approvals(_ -> {}).getOrDefault(plan(), List.of()).stream()
                .map(signed -> signed.approval().member())
                .toList();
    }

    /** Returns the file with the approval. */
    public Path sign(SigningKey authority) throws IOException {
        var approval = ApprovedRecovery.Approval.sign(roster.exchange(), authority, signer, plan());
        return folder.write(
                signer,
                RecoveryFolder.Kind.APPROVAL,
                out -> out.accept(new RecoveryFolder.SignedPlan(plan(), outcome.bases(), approval)));
    }
}
