package org.tallystick.node.recovery;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallystick.config.ConfigException;
import org.tallystick.consensus.durable.HeightSpan;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryImport;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.ReportMark;
import org.tallystick.node.RollbackMark;

/** The steps of a recovery that a node's operator takes, while the node is stopped. Each throws {@link ConfigException} if refused. */
public final class NodeRecovery {
    /** @param isExcused false if the recovery does not hold this disk's report, so that it excuses no forgotten vote */
    public record Enacted(RecoveryPlan plan, boolean isExcused) {}

    /** @param partitions how many hold any batch */
    public record Reported(Digest hash, int partitions, int epoch) {}

    private final NodeConfig config;
    private final Seat seat;
    private final RecoveryFolder folder;
    private final Consumer<String> notes;
    private final StoppedNode node;

    public NodeRecovery(NodeConfig config, Path folder, Consumer<String> notes) {
        this(config, folder, true, notes);
    }

    /** @param usesCold false if its object store is to be left out */
    public NodeRecovery(NodeConfig config, Path folder, boolean usesCold, Consumer<String> notes) {
        this.config = config;
        this.seat = config.seat();
        this.folder = new RecoveryFolder(folder, seat.roster());
        this.notes = notes;
        this.node = new StoppedNode(config, this.folder, usesCold, notes);
    }

    public Roster roster() {
        return seat.roster();
    }

    public Path reportFile() {
        return folder.file(seat.member(), RecoveryFolder.Kind.REPORT);
    }

    public Path batchesFile() throws IOException {
        return new Supply(config, folder, node, notes).file();
    }

    /** Halts the node and writes its report. The recovery excuses a restore before this, and no later one. */
    public Reported report(int number) throws IOException {
        Optional<Integer> groupOfEarlier = folder.statedReportOf(seat.member()).map(NodeReport::group);
        if (groupOfEarlier.orElse(seat.groupId()) != seat.groupId()) {
            throw new ConfigException("Nothing was done, because " + reportFile() + " is a report for group "
                    + groupOfEarlier.orElseThrow() + ", which this would replace. Choose another folder for group "
                    + seat.groupId() + ", or report for both at once in a new one.");
        }
        boolean hasCold = node.onDataFolder((store, cold) -> {
            var mark = new RollbackMark(config, _ -> {});
            RecoveredState stored = store.recovered();
            JournalRecord.RecoveryStatus status = stored.recovery();
            // This may be a copy of the folder that has reported. Neither has voted since, so neither becomes an old
            // one.
            boolean isRepeated = status.isHalted() && status.reportedFor() == number && mark.showsTheLatest(store);
            RecoveredState state = isRepeated ? stored : mark.settle(store, stored);
            if (status.reportedFor() != number
                    && (state.hasAmnesia() || state.partitions().isEmpty())) {
                requireNoSupplyForAnEarlierReport(number);
            }
            new SetAsideHistory(store, seat, folder).putBack(StoppedNode.journalOf(store));
            return node.addColdHistory(store, cold, state, (_, _) -> Optional.empty());
        });
        return node.onReplica(hasCold, (replica, store, state, _) -> {
            List<Integer> cutOff = new SetAsideHistory(store, seat, folder).addTo(replica);
            NodeReport made = replica.report(number, config.keys().signing(), System.currentTimeMillis())
                    .report();
            boolean hasAnOldFolder = OldFolder.allOf(config, List.of(), notes).stream()
                    .anyMatch(old -> !old.isDoneWith(made.enacted().number()));
            NodeReport.WithSignature signed = (hasAnOldFolder || (hasCold && state.hasAmnesia())
                            ? OwedSupplies.needingASupply(made)
                            : made)
                    .signedBy(config.keys().signing(), seat.roster().exchange());
            new ReportMark(config).set(number);
            folder.write(seat.member(), RecoveryFolder.Kind.REPORT, out -> out.accept(signed));
            noteHoles(signed.report());
            if (!replica.damage().isEmpty()) {
                node.noteDamage(replica.damage());
                throw new ConfigException(
                        "This node's history is damaged, so " + reportFile() + " claims only what is intact."
                                + " Send it to every member all the same. Once all reports are there, run `tally recover supply`, which may get further.");
            }
            if (!cutOff.isEmpty()) {
                throw new ConfigException(
                        "This node's journal was damaged, and holds later batches behind a gap in the partitions with the IDs "
                                + cutOff + ". Send " + reportFile()
                                + " to every member all the same. Before anybody signs, have every member"
                                + " run `tally recover supply`, and run it again with their files in the folder.");
            }
            return new Reported(
                    signed.report().digest(),
                    signed.report().claims().size(),
                    seat.roster().epoch());
        });
    }

    /** P1: that supply leaves out what the earlier report claimed, and the signers would take it for the one that this report owes. */
    private void requireNoSupplyForAnEarlierReport(int number) throws IOException {
        var own = new SupplyFile(folder, seat.member(), RecoveryFolder.Kind.BATCHES);
        var _ = own.read(_ -> {}, _ -> {});
        if (own.isSignedFor(number, seat.roster(), seat.groupId())
                && own.report().isEmpty()) {
            throw new ConfigException("No report was written. Your member has already supplied for recovery " + number
                    + ", and the signers could not tell that supply from one for a report from this folder. They might"
                    + " then give up, unseen, what the earlier folder holds. Have all members report again with a"
                    + " higher number and a new folder.");
        }
    }

    private void noteHoles(NodeReport report) {
        long partitions =
                report.holes().stream().map(HeightSpan::partition).distinct().count();
        if (partitions > 0) {
            notes.accept("The report says that this node cannot read some of its older history. Partitions concerned: "
                    + partitions + ". If its object store can be brought back, do that, and report again.");
        }
    }

    public long supply(Collection<ShownReceipt> receipts) throws IOException {
        return supply(receipts, List.of());
    }

    /**
     * Writes the certified batches that too few of the folder's reports reach, and what the logs hold at the heights of these receipts.
     * Returns the size of the file.
     *
     * @param backups data folders to read beside the node's own and its {@link OldFolder}s
     */
    public long supply(Collection<ShownReceipt> receipts, List<Path> backups) throws IOException {
        return new Supply(config, folder, node, notes).write(receipts, backups);
    }

    private void addSuppliedLocks(RecoveryImport.Pass pass, Collection<String> problems) throws IOException {
        for (int member : folder.membersWith(RecoveryFolder.Kind.BATCHES)) {
            Optional<UnreportedFacts> facts = new SupplyFile(folder, member, RecoveryFolder.Kind.BATCHES).unreported();
            try {
                for (NodeReport.Claim claim : facts.map(UnreportedFacts::claims).orElse(List.of())) {
                    pass.addLock(claim);
                }
            } catch (InvalidProofException e) {
                problems.add(folder.file(member, RecoveryFolder.Kind.BATCHES).getFileName() + " is not valid: "
                        + e.getMessage());
            }
        }
    }

    public Enacted enact() throws IOException {
        SignedRecovery signed = folder.approved();
        node.dropWhatHasExpired();
        return node.onReplica(false, (replica, _, _, _) -> {
            RecoveryPlan plan = signed.approved().plan();
            // Also if this folder cannot enact it, since the remedy for that is to start with an empty one.
            if (plan.group() == seat.groupId() && signed.objectionToEnactingIn(seat.roster(), seat.groupId()) == null) {
                new ReportMark(config).clearUpTo(plan.number(), notes);
            }
            RecoveryImport into = replica.enact(signed.approved(), signed.bases());
            var problems = new LinkedHashSet<String>();
            for (RecoveryImport.Pass pass : into.passes()) {
                problems.addAll(SupplyFile.offerRanges(folder, pass::addSupplied));
                addSuppliedLocks(pass, problems);
                for (int member : folder.membersWith(RecoveryFolder.Kind.REPORT)) {
                    folder.read(
                                    member,
                                    RecoveryFolder.Kind.REPORT,
                                    NodeReport.WithSignature::read,
                                    file -> pass.addLocks(file.report()))
                            .ifPresent(problems::add);
                }
            }
            problems.forEach(notes);
            return new Enacted(plan, into.finish() && new RollbackMark(config, _ -> {}).showsTheLatestFolder());
        });
    }
}
