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
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.ScarceHistory;
import org.tallystick.config.ConfigException;
import org.tallystick.consensus.durable.HeightSpan;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;

/** The plan that follows from a recovery's folder, as one member's authority sees it before it signs. It needs no node and no network. */
public final class RecoveryReview {
    private final Roster roster;
    private final int signer;
    private final RecoveryFolder folder;
    private final RecoveryPlanner.Outcome outcome;
    private final List<ScarceHistory> scarce;
    private final Map<Integer, String> shortcomings = new TreeMap<>();
    private final Map<Path, String> receiptsLeftOut = new TreeMap<>();
    private final Map<Path, String> receiptsInDoubt = new TreeMap<>();

    /** By group and member, the height of each copy of the governance log that counts. */
    private final Map<Integer, Map<Integer, Long>> governanceCopies = new TreeMap<>();

    private final List<String> copiesNotCounted = new ArrayList<>();
    private final Map<Integer, String> badSupplies = new TreeMap<>();

    /** The members whose supplies are just as their nodes signed them, and those of them that can supply no more of what the plan lacks. */
    private final Set<Integer> suppliers = new TreeSet<>();

    private final Set<Integer> damaged = new TreeSet<>();

    /** The other members with a supply. Nothing shows what that has lost on its way, since no report need claim it (P1). */
    private final Set<Integer> unsound = new TreeSet<>();

    /** The reports that may be from empty folders, by member, until a supply is found that was made for them. */
    private final Map<Integer, Digest> owingASupply = new TreeMap<>();

    private final Map<Integer, UnreportedFacts> unreported = new TreeMap<>();

    /** By group, the members whose copies of the governance log are from folders that were neither restored nor emptied. */
    private final Map<Integer, Set<Integer>> remembering = new TreeMap<>();

    private final RecoveryPlanner planner;
    private final ReceiptWitnesses witnesses;
    private final @Nullable RecoveryPlan approved;
    private final int children;

    /**
     * @param rosterWith gives the roster with the groups up to the one named
     * @param receipts by their files
     * @param earlier the signer's own copies of the folders of enacted recoveries, which it trusts
     * @param infersEarlier whether the supplied logs may stand in for an earlier recovery that nothing proves
     * @throws ConfigException if the signer's own report is missing or wrong
     */
    public RecoveryReview(
            Path path,
            IntFunction<Roster> rosterWith,
            int signer,
            Map<Path, ShownReceipt> receipts,
            List<Path> earlier,
            boolean infersEarlier)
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
        planner = new RecoveryPlanner(then, own.group(), own.number());
        if (vouched != null) {
            planner.addApproved(vouched.bases());
        } else if (infersEarlier) {
            planner.inferEarlier();
        }
        for (Path kept : earlier) {
            planner.addApproved(enactedFrom(kept, own));
        }
        witnesses = new ReceiptWitnesses(planner);
        var holes = new ScarceHistory.Finder();
        var reports = new ArrayList<NodeReport>();
        Map<Integer, String> invalid = folder.addReportsTo(planner, report -> {
            holes.add(report);
            reports.add(report);
            if (OwedSupplies.isOwedFor(report)) {
                owingASupply.put(report.member(), report.digest());
            }
        });
        receipts.forEach((file, receipt) -> addReceipt(file, receipt, own.group()));
        addSupplies(own, then);
        // One member's word is enough, since it only makes the authorities ask for those groups' copies.
        children = Stream.concat(
                        reports.stream().map(NodeReport::children),
                        unreported.values().stream().map(UnreportedFacts::children))
                .reduce(GroupTree.childrenOfRoot(roster.groups().size()), Math::max);
        addGovernanceCopies(own.number(), rosterWith);
        if (own.group() == GroupTree.ROOT) {
            planner.addNamedGovernance(OtherGroups.governanceNamedBeside(path, rosterWith));
        }
        try {
            outcome = outcomeOf(vouched);
        } catch (InvalidProofException e) {
            throw new ConfigException("Nothing was signed, because " + e.getMessage() + ".", e);
        }
        scarce = holes.below(planner::floorHeight, then.group(own.group()));
        approved = vouched != null && outcome.plan().keepsTheSameAs(vouched.plan()) ? vouched.plan() : null;
        // Keys that are retired count for that one plan alone.
        if (vouched != null && then.epoch() < roster.epoch() && approved == null) {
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
        damaged.retainAll(outcome.unsupplied());
        if (approved == null) {
            List<Digest> hashes = plan().reporters().stream()
                    .map(RecoveryPlan.Reporter::report)
                    .toList();
            unsound.stream()
                    .filter(member -> !owingASupply.containsKey(member))
                    .forEach(member -> shortcomings.putIfAbsent(
                            member,
                            "has a supply that is cut short, damaged or not for this recovery"
                                    + badSupplies.getOrDefault(member, "")));
            unreported.forEach((member, facts) -> judge(member, facts, hashes));
        }
        receipts.forEach((file, receipt) -> judge(file, receipt.batch().header()));
    }

    /** A plan from before level 5 followed each member's supply by itself, and must come out the same to be signed again. */
    private RecoveryPlanner.Outcome outcomeOf(RecoveryFolder.@Nullable SignedPlan vouched)
            throws IOException, InvalidProofException {
        Set<RecoveryPlan> ofAQuorum = folder.plansOfAQuorum().keySet();
        if (vouched != null) {
            try {
                RecoveryPlanner.Outcome unjoined = planner.plan(ofAQuorum);
                if (unjoined.plan().keepsTheSameAs(vouched.plan())) {
                    return unjoined;
                }
            } catch (InvalidProofException untilAllIsJoined) {
                // The plan below is refused for the same reason, unless the joined batches remove it.
            }
        }
        var _ = SupplyFile.offerRanges(folder, planner::join);
        return planner.plan(ofAQuorum);
    }

    /** No report shows what such a folder holds, so the plan does without any of it only if its member is named (P1). */
    private void judge(int member, UnreportedFacts facts, List<Digest> reports) {
        if (outcome.beyondInFolders().contains(member) && !facts.reports().equals(reports)) {
            shortcomings.putIfAbsent(member, "has supplied before the reports changed, and holds more");
        } else if (facts.hasAnUnreadFolder() || outcome.unprovenInFolders().contains(member)) {
            String problem = facts.hasAnUnreadFolder()
                    ? "has an old folder that it could not read"
                    : "has an old folder with batches that only retired keys vouch for";
            if (shortcomings.putIfAbsent(member, problem) == null) {
                damaged.add(member);
            }
        }
    }

    private RecoveryBases enactedFrom(Path kept, NodeReport own) throws IOException {
        Map<RecoveryPlan, RecoveryBases> plans = new RecoveryFolder(kept, roster).plansOfAQuorum();
        plans.keySet().removeIf(plan -> plan.group() != own.group() || plan.number() >= own.number());
        if (plans.size() != 1) {
            throw new ConfigException(
                    "Nothing was signed, because " + kept + " is not the folder of an earlier recovery of group "
                            + own.group() + ", with the approvals of a quorum.");
        }
        return plans.values().iterator().next();
    }

    private void addReceipt(Path file, ShownReceipt receipt, int group) {
        String rest = "";
        try {
            if (group == GroupTree.ROOT && receipt.isConclusive()) {
                witnesses.addReceipt(receipt.checkpoint());
                planner.addNamedGovernance(receipt.batch().chain().getLast().governanceHeight());
                rest = ". Only what it shows of the governance log counts";
            }
            witnesses.addReceipt(receipt.batch());
        } catch (InvalidProofException e) {
            receiptsLeftOut.put(file, e.getMessage() + rest);
        }
    }

    /** Below the base it takes an honest node's word that a receipt is of the kept log: the signer's own, or one of f + 1. */
    private void judge(Path file, BatchHeader receipt) {
        if (receiptsLeftOut.containsKey(file)
                || receipt.height() >= outcome.bases().of(receipt.partition()).height()) {
            return;
        }
        var holders = new TreeSet<>(witnesses.suppliersOf(receipt));
        holders.retainAll(suppliers);
        if (witnesses.isContradicted(receipt)) {
            receiptsInDoubt.put(file, "another batch has been certified at its height, and one of the two is lost");
        } else if (!holders.contains(signer)
                && holders.size() <= roster.group(0).maxFaulty()) {
            receiptsInDoubt.put(
                    file,
                    "it lies below the end of its log, and too few members have shown what they hold there."
                            + " `tally recover supply` shows that, if the receipt is in its folder");
        }
    }

    private Optional<String> addSupplied(int member, SupplyFile file) throws IOException {
        return file.read(
                next -> {
                    planner.addSupplied(member, next);
                    witnesses.addSupplied(member, next.range());
                },
                header -> witnesses.addSupplied(member, header));
    }

    private void addSupplies(NodeReport own, Roster then) throws IOException {
        for (int member : folder.membersWith(RecoveryFolder.Kind.BATCHES)) {
            var file = new SupplyFile(folder, member, RecoveryFolder.Kind.BATCHES);
            file.lastRecoveries().forEach(planner::addEarlier);
            addUnreported(member, file, own, then);
        }
        for (int member : folder.membersWith(RecoveryFolder.Kind.BATCHES)) {
            var file = new SupplyFile(folder, member, RecoveryFolder.Kind.BATCHES);
            Optional<String> problem = addSupplied(member, file);
            problem.ifPresent(text -> badSupplies.put(member, " (" + text + ")"));
            addEnds(member, file);
            if (problem.isEmpty() && file.isSignedFor(own.number(), then, own.group())) {
                suppliers.add(member);
                Digest report = owingASupply.get(member);
                if (report != null && file.report().orElse(report).equals(report)) {
                    owingASupply.remove(member);
                }
                if (!file.isWhole()) {
                    damaged.add(member);
                    badSupplies.put(member, " (its history is damaged)");
                }
            } else if (planner.hasReportOf(member)) {
                unsound.add(member);
            }
        }
    }

    /** Like a report, they count only as the member's node has signed them, since a false lock is laid at its door. */
    private void addUnreported(int member, SupplyFile file, NodeReport own, Roster then) throws IOException {
        UnreportedFacts facts = file.unreported().orElse(null);
        if (facts == null
                || !planner.hasReportOf(member)
                || file.read(_ -> {}, _ -> {}).isPresent()
                || !file.isSignedFor(own.number(), then, own.group())) {
            return;
        }
        unreported.put(member, facts);
        try {
            for (NodeReport.Claim claim : facts.claims()) {
                planner.addUnreported(member, claim);
            }
            for (PlacementProof placement : facts.placements()) {
                planner.addPlacement(placement);
            }
        } catch (InvalidProofException e) {
            shortcomings.put(member, "has a supply that is not valid: " + e.getMessage());
        }
    }

    private void addEnds(int member, SupplyFile file) throws IOException {
        try {
            for (QuorumProof end : file.ends()) {
                planner.addEnd(end);
            }
        } catch (InvalidProofException e) {
            badSupplies.putIfAbsent(member, " (" + e.getMessage() + ")");
        }
    }

    /** Any copy's batches are used. But one counts only as its node signed it, or a liar could cut the honest ones short (P1). */
    private void addGovernanceCopies(int number, IntFunction<Roster> rosterWith) throws IOException {
        for (int group = 1; group <= GroupTree.MAX_CHILDREN + 1; group++) {
            RecoveryFolder.Kind kind = RecoveryFolder.Kind.governanceIn(group);
            for (int member : folder.membersWith(kind)) {
                var copy = new SupplyFile(folder, member, kind);
                Optional<String> problem = addSupplied(member, copy);
                problem.ifPresent(copiesNotCounted::add);
                if (problem.isPresent() || group > GroupTree.MAX_CHILDREN) {
                    continue;
                }
                String objection = planner.hasReportOf(member)
                        ? objectionTo(copy, number, group, rosterWith)
                        : "its member has no valid report";
                if (objection == null) {
                    governanceCopies
                            .computeIfAbsent(group, _ -> new TreeMap<>())
                            .put(member, copy.lastHeight());
                    if (copy.lastHeight() > 0
                            && !copy.unreported().orElse(UnreportedFacts.NONE).hasForgotten()) {
                        remembering.computeIfAbsent(group, _ -> new TreeSet<>()).add(member);
                    }
                } else {
                    copiesNotCounted.add(
                            folder.file(member, kind).getFileName() + " does not count, because " + objection);
                }
            }
        }
    }

    private static @Nullable String objectionTo(
            SupplyFile copy, int number, int group, IntFunction<Roster> rosterWith) {
        try {
            if (!copy.isSignedFor(number, rosterWith.apply(group), group)) {
                return "it is not signed for this recovery with the node key that this roster lists. It may have been cut short";
            }
        } catch (ConfigException e) {
            return "its group is unknown (" + e.getMessage() + ")";
        }
        return copy.isWhole() ? null : "its node's history is damaged";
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

    /** Further proofs of a loss do not change a plan that {@link #isApproved}, so that it can be signed again. */
    public RecoveryPlan plan() {
        return approved != null ? approved : outcome.plan();
    }

    /** True if a quorum has signed it already, and an honest member among them. */
    public boolean isApproved() {
        return approved != null;
    }

    /** True if the plan keeps all that the member's node can supply, although it has a shortcoming. */
    public boolean mayNameItself(int member) {
        return damaged.contains(member);
    }

    /** How many partitions keep at least one batch. */
    public int partitions() {
        return outcome.bases().bases().size();
    }

    /** All of them, where the plan may list only the first. */
    public List<RecoveryPlan.Loss> losses() {
        return outcome.losses();
    }

    /** A line for each span of heights that the plan keeps, although too few reporters can serve it. */
    public List<String> scarceHistory() {
        return scarce.stream().map(this::describe).toList();
    }

    private String describe(ScarceHistory history) {
        HeightSpan span = history.heights();
        String what = "heights " + span.firstHeight() + " to " + span.lastHeight();
        String where = " in partition ID " + span.partition();
        return history.holders().isEmpty()
                ? "LOSS  no reporter can read " + what + ", unless an object store or a backup brings them back,"
                        + where
                : "Only the word of "
                        + history.holders().stream().map(roster::memberName).toList() + " shows that " + what + where
                        + " are not lost.";
    }

    /** Those in which the plan gives batches up, or keeps some that no reporter can read. */
    public long partitionsWithALoss() {
        return Stream.concat(
                        losses().stream().map(RecoveryPlan.Loss::partition),
                        scarce.stream()
                                .filter(history -> history.holders().isEmpty())
                                .map(history -> history.heights().partition()))
                .distinct()
                .count();
    }

    /** The members whose logs have a hole that would keep its partition halted. */
    public List<Integer> withHaltingHoles() {
        return scarce.stream()
                .filter(ScarceHistory::halts)
                .flatMap(history -> history.lacking().stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** The members that may have reported from empty folders, and have not supplied. */
    public List<Integer> emptiedWithoutASupply() {
        return List.copyOf(owingASupply.keySet());
    }

    /** The members whose nodes are on a branch that an earlier recovery gave up. */
    public Set<Integer> strayed() {
        return outcome.strayed();
    }

    /** The numbers of the earlier recoveries that are neither proven nor inferred. The plan could pass off their losses as kept. */
    public Set<Long> unknown() {
        return outcome.unknown();
    }

    /** The numbers of the earlier recoveries that the plan does not state as they were signed. */
    public Set<Long> unsettled() {
        return outcome.unsettled();
    }

    /** By member, why the plan may lack something that it holds. */
    public Map<Integer, String> shortcomings() {
        return Collections.unmodifiableMap(shortcomings);
    }

    /** By member, the heights of the whole and signed copies of the governance log from that child of group 0. */
    public Map<Integer, Long> governanceCopiesFrom(int group) {
        return Collections.unmodifiableMap(governanceCopies.getOrDefault(group, Map.of()));
    }

    /**
     * The reporters whose copies from that child of group 0 are still needed. Of f + 1 nodes that remember one is honest. With fewer, any
     * member's folder may be the only one that holds a decision (P1).
     */
    public List<Integer> owingACopyFrom(int group) {
        return remembering.getOrDefault(group, Set.of()).size()
                        > roster.group(0).maxFaulty()
                ? List.of()
                : plan().reporters().stream()
                        .map(RecoveryPlan.Reporter::member)
                        .filter(member -> !governanceCopiesFrom(group).containsKey(member))
                        .toList();
    }

    /** What is wrong with each of the other copies. */
    public List<String> copiesNotCounted() {
        return List.copyOf(copiesNotCounted);
    }

    /** By file, why a receipt's message may be lost although the kept log is longer. */
    public Map<Path, String> receiptsInDoubt() {
        return Collections.unmodifiableMap(receiptsInDoubt);
    }

    /** How many groups follow group 0 directly, by the roster or by any report. */
    public int children() {
        return children;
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
