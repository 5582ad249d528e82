package org.tallystick.node.recovery;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.BackupUpdate;
import org.tallystick.cold.ColdStore;
import org.tallystick.cold.StrandedHistory;
import org.tallystick.config.ConfigException;
import org.tallystick.config.RosterFile;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.consensus.durable.HeightSpan;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.Reattestation;
import org.tallystick.consensus.recovery.RecoveryImport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.RecoveryRefusedException;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.FirstStart;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.ReportMark;
import org.tallystick.node.RollbackMark;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.Store;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.journal.AppNumbers;

/** The steps of a recovery that a node's operator takes, while the node is stopped. Each throws {@link ConfigException} if refused. */
public final class NodeRecovery {
    private interface Step<T> {
        T takeOn(StoppedReplica replica, Store store, RecoveredState state, @Nullable StrandedHistory inCold)
                throws IOException;
    }

    private interface FolderStep<T> {
        T takeOn(Store store, @Nullable ColdStore cold) throws IOException;
    }

    /** @param isExcused false if the recovery does not hold this disk's report, so that it excuses no forgotten vote */
    public record Enacted(RecoveryPlan plan, boolean isExcused) {}

    /** @param partitions how many hold any batch */
    public record Reported(Digest hash, int partitions, int epoch) {}

    /** The age up to which a decision counts as new, and the 30 s by which two clocks may differ. */
    private static final long COPY_DELAY_MILLIS = 120_000;

    private static final String WAIT_FOR_THE_STORE =
            " No file was written. Run this command again once cold history can be read."
                    + " Only if the store is lost for good, take \"cold\" out of the configuration for this command.";

    private final NodeConfig config;
    private final Seat seat;
    private final RecoveryFolder folder;
    private final Consumer<String> notes;

    public NodeRecovery(NodeConfig config, Path folder, Consumer<String> notes) {
        this.config = config;
        this.seat = config.seat();
        this.folder = new RecoveryFolder(folder, seat.roster());
        this.notes = notes;
    }

    public Roster roster() {
        return seat.roster();
    }

    public Path reportFile() {
        return folder.file(seat.member(), RecoveryFolder.Kind.REPORT);
    }

    public Path batchesFile() throws IOException {
        return folder.file(
                seat.member(),
                isOfAnotherGroup() ? RecoveryFolder.Kind.governanceIn(seat.groupId()) : RecoveryFolder.Kind.BATCHES);
    }

    /** True if the folder is for a recovery of group 0, and this node only follows the governance log. */
    private boolean isOfAnotherGroup() throws IOException {
        return !seat.ordersGovernance()
                && folder.statedReportOf(seat.member())
                        .filter(own -> own.group() == GroupTree.ROOT)
                        .isPresent();
    }

    /** Halts the node and writes its report. The recovery excuses a restore before this, and no later one. */
    public Reported report(int number) throws IOException {
        Optional<Integer> groupOfEarlier = folder.statedReportOf(seat.member()).map(NodeReport::group);
        if (groupOfEarlier.orElse(seat.groupId()) != seat.groupId()) {
            throw new ConfigException("Nothing was done, because " + reportFile() + " is a report for group "
                    + groupOfEarlier.orElseThrow() + ", which this would replace. Choose another folder for group "
                    + seat.groupId() + ", or report for both at once in a new one.");
        }
        boolean hasCold = onDataFolder((store, cold) -> {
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
            new SetAsideHistory(store, seat, folder).putBack(journalOf(store));
            return addColdHistory(store, cold, state, (_, _) -> Optional.empty());
        });
        return onStoppedNode(hasCold, (replica, store, state, _) -> {
            List<Integer> cutOff = new SetAsideHistory(store, seat, folder).addTo(replica);
            NodeReport made = replica.report(number, config.keys().signing(), System.currentTimeMillis())
                    .report();
            NodeReport.WithSignature signed = (hasCold && state.hasAmnesia()
                            ? OwedSupplies.restingOnColdHistory(made)
                            : made)
                    .signedBy(config.keys().signing(), seat.roster().exchange());
            new ReportMark(config).set(number);
            folder.write(seat.member(), RecoveryFolder.Kind.REPORT, out -> out.accept(signed));
            noteHoles(signed.report());
            requireNoDamage(
                    replica,
                    "This node's history is damaged, so " + reportFile() + " claims only what is intact.",
                    "Then send the report to every member all the same, and run `tally recover supply` when `sign` asks for it.");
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

    /**
     * Writes the certified batches that too few of the folder's reports reach, and what the log holds at the heights of these receipts.
     * Returns the size of the file.
     */
    public long supply(Collection<ShownReceipt> receipts) throws IOException {
        boolean hasCold = onDataFolder((store, cold) -> {
            new SetAsideHistory(store, seat, folder).putBack(journalOf(store));
            return addColdHistory(store, cold, store.recovered(), this::suppliedAfter);
        });
        return onStoppedNode(hasCold, (replica, store, _, inCold) -> {
            var setAside = new SetAsideHistory(store, seat, folder);
            setAside.addTo(replica);
            var anew = new Reattestation(
                    seat, new EnvelopeSigner(seat, config.keys().signing(), journalOf(store)));
            StoppedReplica.Spares others = (partition, height) -> setAside.after(partition, height)
                    .or(() -> suppliedAfter(partition, height))
                    .or(() -> replica.upToDamage(partition, height, anew));
            if (isOfAnotherGroup()) {
                waitUntilLostDecisionsAreOld();
                int number = folder.statedReportOf(seat.member()).orElseThrow().number();
                return writeSupply(
                        replica,
                        null,
                        List.of(),
                        RecoveryFolder.Kind.governanceIn(seat.groupId()),
                        number,
                        (out, _) -> replica.supplyGovernance(out),
                        List.of(),
                        List.of(),
                        anew);
            }
            int number = numberToSupplyFor(replica.status());
            if (number == 0) {
                throw new ConfigException(
                        "Nothing was done. Your member's node in the group that is being recovered must run"
                                + " `tally recover report` first, and its report must be in " + folder.path() + ".");
            }
            var planner = new RecoveryPlanner(seat.roster(), seat.groupId(), number);
            var reports = new ArrayList<NodeReport>();
            folder.addReportsTo(planner, reports::add).values().forEach(notes);
            if (planner.reporters() < seat.quorum()) {
                throw new ConfigException(
                        "Nothing was done. What to supply follows from the reports, and " + folder.path()
                                + " holds " + planner.reporters() + " valid ones for recovery "
                                + number
                                + ". Copy all members' reports there first.");
            }
            for (int member : folder.membersWith(RecoveryFolder.Kind.BATCHES)) {
                new SupplyFile(folder, member, RecoveryFolder.Kind.BATCHES).addRequestsAndVotesTo(anew, seat.size());
            }
            List<CertifiedHeader> besideReceipts = receipts.stream()
                    .flatMap(receipt -> Stream.of(
                            receipt.batch().header(), receipt.checkpoint().header()))
                    .filter(header -> header.group() == seat.groupId())
                    .distinct()
                    .flatMap(header -> replica.headerBeside(header).stream())
                    .toList();
            return writeSupply(
                    replica,
                    reports.stream().anyMatch(OwedSupplies::showsFourthLevel)
                            ? folder.statedReportOf(seat.member())
                                    .map(NodeReport::digest)
                                    .orElse(null)
                            : null,
                    store.numberedApps(),
                    RecoveryFolder.Kind.BATCHES,
                    number,
                    (out, beyondGaps) -> {
                        if (inCold == null) {
                            replica.supply(planner, others, out);
                        } else {
                            inCold.supply(replica, planner, others, out, beyondGaps);
                        }
                    },
                    besideReceipts,
                    replica.unreportedEnds(planner),
                    anew);
        });
    }

    /**
     * The member may have reported from another data folder, because this one is damaged. Batches prove themselves, so this one need not
     * be halted to supply them. Returns 0 if no recovery is under way.
     */
    private int numberToSupplyFor(JournalRecord.RecoveryStatus status) throws IOException {
        int stated = folder.statedReportOf(seat.member())
                .filter(own -> own.group() == seat.groupId())
                .map(NodeReport::number)
                .filter(number -> number > status.enacted().number())
                .orElse(0);
        return Math.max(stated, status.isHalted() ? status.reportedFor() : 0);
    }

    private long writeSupply(
            StoppedReplica replica,
            @Nullable Digest ownReport,
            List<AppNumbers.App> apps,
            RecoveryFolder.Kind kind,
            int number,
            BiConsumer<Consumer<SuppliedRange>, Consumer<SuppliedRange>> ranges,
            List<CertifiedHeader> headers,
            List<QuorumProof> ends,
            Reattestation anew)
            throws IOException {
        Path file = new SupplyFile(folder, seat.member(), kind)
                .write(
                        seat.roster().exchange(),
                        number,
                        config.keys().signing(),
                        kind.equals(RecoveryFolder.Kind.BATCHES)
                                ? replica.status().signed()
                                : null,
                        ownReport,
                        apps,
                        (out, beyondGaps) -> {
                            ranges.accept(out, beyondGaps);
                            return replica.damage().isEmpty();
                        },
                        headers,
                        ends,
                        anew);
        anew.ownRequests().stream()
                .map(request -> request.batch().header())
                .forEach(last -> notes.accept("Partition ID " + last.partition() + " is intact up to height "
                        + last.height() + ", but needs a new certificate there." + " Before anybody signs, "
                        + (seat.quorum() - 1)
                        + " other members must run `supply` with this node's file in their folder."));
        requireNoDamage(
                replica,
                file + " is incomplete. It has all but the partitions named above, and those up to their damage.",
                "Then send the file to every member all the same, and ask them all to supply. Run this again with their files in the"
                        + " folder, since those may bridge the damage. What nobody supplies is lost.");
        return Files.size(file);
    }

    /** Batches from the folder's files that can stand in for damaged ones. */
    private Optional<CertifiedRange> suppliedAfter(int partition, long height) {
        // What proves a range does not depend on the recovery's number.
        var planner = new RecoveryPlanner(seat.roster(), seat.groupId(), 1);
        var found = new ArrayList<CertifiedRange>();
        RecoveryFolder.PartReader<SuppliedRange> search = next -> {
            if (found.isEmpty()) {
                planner.provenAfter(partition, height, next).ifPresent(found::add);
            }
        };
        try {
            for (int member : folder.membersWith(RecoveryFolder.Kind.BATCHES)) {
                var _ = new SupplyFile(folder, member, RecoveryFolder.Kind.BATCHES).read(search, search, _ -> {});
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return found.stream().findFirst();
    }

    /** Damage fails the command, so that nobody overlooks it, but only once all that is intact has been written. */
    private void requireNoDamage(StoppedReplica replica, String outcome, String nextSteps) {
        replica.damage()
                .forEach((partition, damage) -> notes.accept(
                        "Partition ID " + partition + " is used only up to its damage. " + firstLineOf(damage)));
        if (!replica.damage().isEmpty()) {
            throw new ConfigException(outcome + indexAdvice() + " " + nextSteps);
        }
    }

    /** The index may be all that still locates the blocks of a damaged history file, so it is rebuilt only in a copy (P1). */
    private String indexAdvice() {
        return " The damage may lie only in the index. To see, move " + config.dataFolder()
                + " aside, keep any file that this has written, and run this again on a copy without index/."
                + " Never delete the original's index, since intact messages may be lost with it."
                + " If the copy fails too, put the original and that file back.";
    }

    /** The other lines are advice for a running node. */
    private static String firstLineOf(DamagedHistoryException damage) {
        String line = String.valueOf(damage.getMessage()).lines().findFirst().orElse("");
        return line.endsWith(".") ? line : line + ".";
    }

    /**
     * A running node takes a decision on one member's word for up to 90 s after it was made. If it could do so after its copy, a liar
     * could give it one that the plan then loses (P8).
     */
    private void waitUntilLostDecisionsAreOld() throws IOException {
        long waitMillis = Math.clamp(
                folder.timeOfReport(seat.member())
                        .map(reported -> reported + COPY_DELAY_MILLIS - System.currentTimeMillis())
                        .orElse(COPY_DELAY_MILLIS),
                0,
                COPY_DELAY_MILLIS);
        if (waitMillis > 0) {
            notes.accept("Waiting " + Math.ceilDiv(waitMillis, 1000)
                    + " s, until your member's report is two minutes old. Leave this node stopped meanwhile.");
            try {
                Thread.sleep(waitMillis);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new ConfigException("Nothing was done, because the wait was interrupted.", e);
            }
        }
    }

    public Enacted enact() throws IOException {
        SignedRecovery signed = folder.approved();
        dropWhatHasExpired();
        return onStoppedNode(false, (replica, _, _, _) -> {
            RecoveryPlan plan = signed.approved().plan();
            // Also if this folder cannot enact it, since the remedy for that is to start with an empty one.
            if (plan.group() == seat.groupId() && signed.objectionToEnactingIn(seat.roster(), seat.groupId()) == null) {
                new ReportMark(config).clearUpTo(plan.number(), notes);
            }
            RecoveryImport into = replica.enact(signed.approved(), signed.bases());
            var supplies = new ArrayList<>(List.of(RecoveryFolder.Kind.BATCHES));
            supplies.addAll(RecoveryFolder.Kind.ofGovernance());
            var problems = new LinkedHashSet<String>();
            for (RecoveryImport.Pass pass : into.passes()) {
                for (RecoveryFolder.Kind kind : supplies) {
                    for (int member : folder.membersWith(kind)) {
                        new SupplyFile(folder, member, kind)
                                .read(pass::addSupplied, _ -> {})
                                .ifPresent(problems::add);
                    }
                }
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

    /** @param hasCold true if cold history has just been added to the folder */
    private <T> T onStoppedNode(boolean hasCold, Step<T> step) throws IOException {
        return onDataFolder((store, cold) -> {
            RecoveredState state = store.recovered();
            var replica = new StoppedReplica(seat, state, journalOf(store), store);
            if (!hasCold || cold == null) {
                return step.takeOn(replica, store, state, null);
            }
            StrandedHistory stranded =
                    cold.updateOf(store, journalOf(store), seat, notes).stranded();
            stranded.addTo(replica);
            return step.takeOn(replica, store, state, stranded);
        });
    }

    /** Returns false if there is none to be read. A folder that is neither restored nor empty holds all that its store does. */
    private boolean addColdHistory(
            Store store, @Nullable ColdStore cold, RecoveredState state, StoppedReplica.Spares others) {
        try {
            if (cold != null) {
                BackupUpdate update = cold.updateOf(store, journalOf(store), seat, notes);
                requireRoster(update.latestRoster());
                update.addWhatFollows(state.recovery());
                update.bridgeGovernance(others);
            }
            return cold != null;
        } catch (IOException e) {
            if (state.hasAmnesia() || state.partitions().isEmpty()) {
                throw new ConfigException(
                        "Cold history cannot be read (" + e.getMessage()
                                + "), and may hold messages that this restored or"
                                + " empty data folder lacks." + WAIT_FOR_THE_STORE,
                        e);
            }
            noteOutage(e);
            return false;
        }
    }

    /** With no node running, the store may be all that still knows a change of the roster. Every member needs it in order to sign. */
    private void requireRoster(Roster stored) throws IOException {
        if (stored.epoch() > seat.roster().epoch()) {
            Path file = Files.createDirectories(folder.path()).resolve("roster-of-epoch-" + stored.epoch() + ".json");
            RosterFile own = RosterFile.readDraft(config.rosterFile());
            new RosterFile(own.roster().mergedWith(stored), own.signatures()).write(file);
            throw new ConfigException(
                    "Nothing was done. This node's roster is of epoch "
                            + seat.roster().epoch()
                            + ", and its cold history proves a later one, which is now in " + file
                            + ". Every member puts that in place of its own and its nodes' roster files. Then run this command again.");
        }
    }

    /** The plan is signed by now, so the folder takes nothing that would lead beyond it. */
    private void dropWhatHasExpired() throws IOException {
        if (config.cold() != null) {
            var _ = onDataFolder((store, cold) -> {
                try {
                    Objects.requireNonNull(cold)
                            .updateOf(store, journalOf(store), seat, notes)
                            .dropWhatHasExpired();
                } catch (IOException e) {
                    noteOutage(e);
                }
                return true;
            });
        }
    }

    private void noteOutage(IOException outage) {
        notes.accept("Cold history cannot be read (" + outage.getMessage()
                + "). If this data folder is from a backup, run this command again once it can, before you go on.");
    }

    private static Journal journalOf(Store store) {
        return records -> {
            store.awaitRoom();
            store.appendAndSync(records);
        };
    }

    private <T> T onDataFolder(FolderStep<T> step) throws IOException {
        new FirstStart(config).admit();
        boolean isFolderNew = !Files.exists(config.dataFolder());
        ColdStore cold = config.cold() == null ? null : config.cold().open();
        try (cold;
                Store store = DataFolder.open(config.dataFolder(), seat, notes)) {
            if (cold != null) {
                cold.serveRecoveryOf(store, seat);
            }
            if (isFolderNew) {
                config.closeDataFolderToOthers(notes);
            }
            config.keepRosterInDataFolder();
            return step.takeOn(store, cold);
        } catch (StorageException | RecoveryRefusedException e) {
            throw new ConfigException(String.valueOf(e.getMessage()), e);
        } catch (DamagedHistoryException e) {
            if (e.isOutage()) {
                throw new ConfigException(firstLineOf(e) + WAIT_FOR_THE_STORE, e);
            }
            throw new ConfigException(
                    "This node's history is damaged: " + firstLineOf(e) + indexAdvice()
                            + " Then, if the node has not reported yet, start it and let it repair that from its peers."
                            + " Failing that, move its data folder aside, keep it, and report from an empty one."
                            + " Then, before anybody signs, run `tally recover supply` with the old folder in place,"
                            + " or all that only this node holds is lost."
                            + " See \"A damaged data folder\" in docs/guides/recovery.md.",
                    e);
        }
    }
}
