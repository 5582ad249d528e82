package org.tallystick.node.recovery;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.StrandedHistory;
import org.tallystick.config.ConfigException;
import org.tallystick.config.Folders;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.Reattestation;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.RollbackMark;
import org.tallystick.storage.FolderCopy;
import org.tallystick.storage.Store;
import org.tallystick.storage.device.StorageException;

/** One run of {@code tally recover supply}. It reads the node's data folder, its cold history and its {@link OldFolder}s, and changes none of the latter. */
final class Supply {
    /** The age up to which a decision counts as new, and the 30 s by which two clocks may differ. */
    private static final long COPY_DELAY_MILLIS = 120_000;

    /** The node's own folder and its cold history count too, and each may be read again with a new index. */
    private static final int MAX_OLD_FOLDERS = RecoveryPlanner.MAX_FOLDERS / 2 - 2;

    /**
     * @param copy null for the node's own folder
     * @param hasCold true if cold history has just been added to it
     * @param branch the last recovery that its logs are known to follow
     */
    private record Source(
            Path path,
            @Nullable FolderCopy copy,
            JournalRecord.RecoveryStatus status,
            boolean isEmpty,
            boolean hasCold,
            int branch) {}

    private interface Reader {
        /** Returns false if it met damage. */
        boolean add(StoppedReplica replica, Store store, @Nullable StrandedHistory inCold) throws IOException;
    }

    /** Logs from before and after a recovery may hold different batches at one height. */
    private record Branch(int partition, int recovery) {}

    private final NodeConfig config;
    private final Seat seat;
    private final RecoveryFolder folder;
    private final StoppedNode node;
    private final Consumer<String> notes;
    private final Reattestation anew;
    private final List<FolderCopy> copies = new ArrayList<>();
    private final List<Path> scratches = new ArrayList<>();

    /** The height that some source has given without damage. */
    private final Map<Branch, Long> wholeUpTo = new HashMap<>();

    private final Map<Branch, Long> damagedUpTo = new HashMap<>();
    private final Map<Integer, DamagedHistoryException> damage = new TreeMap<>();
    private boolean isAFolderUnread;

    Supply(NodeConfig config, RecoveryFolder folder, StoppedNode node, Consumer<String> notes) {
        this.config = config;
        this.seat = config.seat();
        this.folder = folder;
        this.node = node;
        this.notes = notes;
        // Its votes promise nothing, so no journal backs them.
        anew = new Reattestation(seat, new EnvelopeSigner(seat, config.keys().signing(), _ -> {}));
    }

    Path file() throws IOException {
        return folder.file(seat.member(), kind());
    }

    /** The folder may be for a recovery of group 0, of which this node only follows the governance log. */
    private RecoveryFolder.Kind kind() throws IOException {
        boolean isOfAnotherGroup = !seat.ordersGovernance()
                && folder.statedReportOf(seat.member())
                        .filter(own -> own.group() == GroupTree.ROOT)
                        .isPresent();
        return isOfAnotherGroup ? RecoveryFolder.Kind.governanceIn(seat.groupId()) : RecoveryFolder.Kind.BATCHES;
    }

    /** Damage fails the command, so that nobody overlooks it, but only once all that is intact has been written. */
    long write(Collection<ShownReceipt> receipts, List<Path> backups) throws IOException {
        List<OldFolder> oldFolders = OldFolder.allOf(config, backups, notes);
        if (oldFolders.size() > MAX_OLD_FOLDERS) {
            throw new ConfigException("Nothing was done, because one member can supply " + MAX_OLD_FOLDERS
                    + " old folders at most. Leave out backups of which you have newer ones.");
        }
        writeOnce(receipts, oldFolders);
        // What one folder has given can bridge the damage in another.
        for (long bytes = 0; !damage.isEmpty() && !oldFolders.isEmpty() && Files.size(file()) > bytes; ) {
            bytes = Files.size(file());
            writeOnce(receipts, oldFolders);
        }
        anew.ownRequests().stream()
                .map(request -> request.batch().header())
                .map(last -> "Partition ID " + last.partition() + " is intact up to height "
                        + last.height() + ", but needs a new certificate there." + " Before anybody signs, "
                        + (seat.quorum() - 1)
                        + " other members must run `supply` with this node's file in their folder.")
                .distinct()
                .forEach(notes);
        if (!isWhole()) {
            node.noteDamage(damage);
            throw new ConfigException(file() + " is incomplete. It has all but what is named above."
                    + " Send it to every member all the same, and ask them all to supply. Run this again with their files in the"
                    + " folder, since those may bridge the damage. What nobody supplies is lost.");
        }
        return Files.size(file());
    }

    private boolean isWhole() {
        return damage.isEmpty() && !isAFolderUnread;
    }

    private void writeOnce(Collection<ShownReceipt> receipts, List<OldFolder> oldFolders) throws IOException {
        try {
            Source own = node.onDataFolder((store, _) -> prepare(config.dataFolder(), null, store, false));
            if (kind().equals(RecoveryFolder.Kind.BATCHES)) {
                writeBatches(own, receipts, oldFolders);
            } else {
                writeGovernance(own, oldFolders);
            }
        } finally {
            while (!copies.isEmpty()) {
                copies.removeLast().close();
            }
            while (!scratches.isEmpty()) {
                Folders.delete(scratches.removeLast());
            }
        }
    }

    private void writeGovernance(Source own, List<OldFolder> oldFolders) throws IOException {
        int number = folder.statedReportOf(seat.member()).orElseThrow().number();
        var facts = new UnreportedFacts.Collector(List.of());
        // An empty copy shows by itself that its node has forgotten.
        boolean isRestored = !own.isEmpty
                && node.onDataFolder((store, _) ->
                        store.recovered().hasAmnesia() || !new RollbackMark(config, _ -> {}).showsTheLatest(store));
        List<Source> sources = sourcesBeside(own, oldFolders, LeaderSchedule.MAX_RECOVERY + 1);
        waitUntilLostDecisionsAreOld();
        var _ = writeFile(number, facts, parts -> {
            for (Source source : sources) {
                add(source, (replica, store, _) -> {
                    new SetAsideHistory(store, seat, folder).addTo(replica);
                    replica.supplyGovernance(parts::add);
                    count(replica.damage(), store, List.of(), source.branch);
                    if (isRestored || (own.isEmpty && store.height(Catalog.GOVERNANCE_PARTITION) > 0)) {
                        facts.noteForgetting();
                    }
                    return replica.damage().isEmpty();
                });
            }
            // All groups further down share one file, and the one that supplied before may have had more of the log.
            if (seat.groupId() > GroupTree.MAX_CHILDREN) {
                var _ = new SupplyFile(folder, seat.member(), kind()).read(parts::add, _ -> {});
            }
        });
    }

    private void writeBatches(Source own, Collection<ShownReceipt> receipts, List<OldFolder> oldFolders)
            throws IOException {
        int number = numberToSupplyFor(own.status);
        var planner = new RecoveryPlanner(seat.roster(), seat.groupId(), number);
        var reports = new ArrayList<NodeReport>();
        folder.addReportsTo(planner, reports::add).values().forEach(notes);
        if (planner.reporters() < seat.quorum()) {
            throw new ConfigException("Nothing was done. What to supply follows from the reports, and " + folder.path()
                    + " holds " + planner.reporters() + " valid ones for recovery "
                    + number
                    + ". Copy all members' reports there first.");
        }
        for (int member : folder.membersWith(RecoveryFolder.Kind.BATCHES)) {
            new SupplyFile(folder, member, RecoveryFolder.Kind.BATCHES).addRequestsAndVotesTo(anew, seat.size());
        }
        List<Source> sources = sourcesBeside(own, oldFolders, number);
        var facts = new UnreportedFacts.Collector(reports);
        reports.stream().filter(report -> report.member() == seat.member()).forEach(facts::leaveOut);
        Optional<Digest> report = folder.statedReportOf(seat.member())
                .filter(_ -> reports.stream().anyMatch(OwedSupplies::showsFourthLevel))
                .map(NodeReport::digest);
        var _ = writeFile(number, facts, parts -> {
            sources.stream()
                    .flatMap(source -> Stream.ofNullable(source.status.signed()))
                    .forEach(parts::addLastRecovery);
            report.ifPresent(parts::addReport);
            for (Source source : sources) {
                add(source, new Reading(planner, receipts, parts, facts));
            }
        });
    }

    /** The planner follows a member's first branch, so those of later recoveries come first. */
    private List<Source> sourcesBeside(Source own, List<OldFolder> oldFolders, int number) throws IOException {
        var sources = new ArrayList<>(withColdHistory(own));
        for (OldFolder old : oldFolders.stream()
                .sorted(Comparator.comparingInt(OldFolder::number).reversed())
                .toList()) {
            if (!kind().equals(RecoveryFolder.Kind.BATCHES) && isOfGroupZero(old)) {
                notes.accept(old.path() + " is of group 0, and so is no part of this copy.");
            } else if (sources.stream()
                    .map(Supply::enactedIn)
                    .noneMatch(enacted -> enacted < number && old.isDoneWith(enacted))) {
                notes.accept("Reading " + old.path() + " too.");
                prepareACopy(old.path(), true)
                        .or(() -> prepareACopy(old.path(), false))
                        .ifPresentOrElse(sources::add, () -> isAFolderUnread = true);
            } else {
                notes.accept(old.whyItIsLeftOut());
            }
        }
        sources.sort(Comparator.comparingInt(Source::branch).reversed());
        return sources;
    }

    /** One command supplies for group 0 and writes the other groups' copies, with the same backups. */
    private boolean isOfGroupZero(OldFolder old) throws IOException {
        try (var copy = new FolderCopy(old.path(), newScratch(), false)) {
            return copy.group() == GroupTree.ROOT;
        } catch (StorageException namedWhenItIsRead) {
            return false;
        }
    }

    /**
     * A folder that its report has left empty stays so. The store may hold the very branch for which its last one was moved away, and the
     * node could then not enact. So a copy takes cold history in its place.
     */
    private List<Source> withColdHistory(Source own) throws IOException {
        if (!node.hasCold()) {
            return List.of(own);
        }
        FolderCopy copy = own.isEmpty ? copyOf(own.path, true) : null;
        boolean hasCold =
                on(copy, (store, cold) -> node.addColdHistory(store, cold, store.recovered(), this::suppliedAfter));
        Source updated = on(copy, (store, _) -> prepare(own.path, copy, store, hasCold));
        return copy == null ? List.of(updated) : List.of(own, updated);
    }

    private <T> T on(@Nullable FolderCopy copy, StoppedNode.FolderStep<T> step) throws IOException {
        return copy == null ? node.onDataFolder(step) : node.onCopy(copy, step);
    }

    private FolderCopy copyOf(Path path, boolean keepsTheIndex) throws IOException {
        copies.add(new FolderCopy(path, newScratch(), keepsTheIndex));
        return copies.getLast();
    }

    private Path newScratch() throws IOException {
        scratches.add(Files.createTempDirectory("tally-supply"));
        return scratches.getLast();
    }

    private static int enactedIn(Source source) {
        return source.status.enacted().number();
    }

    /** Empty if it cannot be opened. */
    private Optional<Source> prepareACopy(Path path, boolean keepsTheIndex) {
        try {
            FolderCopy copy = copyOf(path, keepsTheIndex);
            return Optional.of(node.onCopy(copy, (store, _) -> prepare(path, copy, store, false)));
        } catch (StorageException | DamagedHistoryException e) {
            noteUnread(path, keepsTheIndex, e);
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void noteUnread(Path path, boolean hasItsIndex, RuntimeException failure) {
        notes.accept(path + " cannot be read" + (hasItsIndex ? "" : " with a new index") + ". "
                + StoppedNode.firstLineOf(failure));
    }

    private Source prepare(Path path, @Nullable FolderCopy copy, Store store, boolean hasCold) throws IOException {
        putBack(store);
        RecoveredState state = store.recovered();
        int branch = kind().equals(RecoveryFolder.Kind.BATCHES)
                ? state.recovery().enacted().number()
                : state.partitions().stream()
                        .filter(stored -> stored.partition() == Catalog.GOVERNANCE_PARTITION)
                        .flatMap(stored -> Stream.ofNullable(stored.lock()))
                        .mapToInt(lock ->
                                (int) LeaderSchedule.recoveryOf(lock.leaf().view()))
                        .findFirst()
                        .orElse(0);
        return new Source(path, copy, state.recovery(), state.partitions().isEmpty(), hasCold, branch);
    }

    private void putBack(Store store) throws IOException {
        new SetAsideHistory(store, seat, folder).putBack(StoppedNode.journalOf(store));
    }

    /** Damage may lie in the index alone. But that may be all that locates the blocks of a damaged file, so only a copy gets a new one (P1). */
    private void add(Source source, Reader reading) throws IOException {
        boolean isSound =
                source.copy == null ? node.onDataFolder(stepOf(source, reading)) : addCopy(source, true, reading);
        if (!isSound) {
            Optional<Source> rebuilt = prepareACopy(source.path, false);
            if (rebuilt.isPresent()) {
                var _ = addCopy(rebuilt.get(), false, reading);
            }
        }
    }

    private StoppedNode.FolderStep<Boolean> stepOf(Source source, Reader reading) {
        return node.asReplica(source.hasCold, (replica, store, _, inCold) -> reading.add(replica, store, inCold));
    }

    private boolean addCopy(Source source, boolean hasItsIndex, Reader reading) throws IOException {
        try {
            return node.onCopy(Objects.requireNonNull(source.copy), stepOf(source, reading));
        } catch (StorageException | DamagedHistoryException e) {
            noteUnread(source.path, hasItsIndex, e);
            isAFolderUnread |= hasItsIndex;
            return false;
        }
    }

    private final class Reading implements Reader {
        private final RecoveryPlanner planner;
        private final Collection<ShownReceipt> receipts;
        private final SupplyFile.Parts parts;
        private final UnreportedFacts.Collector facts;

        Reading(
                RecoveryPlanner planner,
                Collection<ShownReceipt> receipts,
                SupplyFile.Parts parts,
                UnreportedFacts.Collector facts) {
            this.facts = facts;
            this.planner = planner;
            this.receipts = receipts;
            this.parts = parts;
        }

        @Override
        public boolean add(StoppedReplica replica, Store store, @Nullable StrandedHistory inCold) throws IOException {
            var setAside = new SetAsideHistory(store, seat, folder);
            setAside.addTo(replica);
            RecoveryBases enacted = replica.status().enacted();
            StoppedReplica.Spares others = (partition, height) -> setAside.after(partition, height)
                    .or(() -> suppliedAfter(partition, height, enacted))
                    .or(() -> replica.upToDamage(partition, height, anew));
            store.numberedApps().forEach(parts::addApp);
            if (inCold == null) {
                replica.supply(planner, others, parts::add);
            } else {
                inCold.supply(replica, planner, others, parts::add, parts::addBeyondAGap);
            }
            receipts.stream()
                    .flatMap(receipt -> Stream.of(
                            receipt.batch().header(), receipt.checkpoint().header()))
                    .filter(header -> header.group() == seat.groupId())
                    .distinct()
                    .flatMap(header -> replica.headerBeside(header).stream())
                    .forEach(parts::addHeader);
            List<QuorumProof> ends = replica.unreportedEnds(planner);
            ends.forEach(parts::addEnd);
            count(replica.damage(), store, ends, enacted.number());
            boolean isSound = replica.damage().isEmpty();
            // It comes last, since damage below the floor, which this may meet, costs nothing.
            facts.add(replica, replica.ofLostTopics(planner));
            return isSound;
        }
    }

    /** A partition is damaged unless some source has given all of it that any other shows. */
    private void count(Map<Integer, DamagedHistoryException> found, Store store, List<QuorumProof> ends, int recovery) {
        for (int partition : store.localLog().partitions()) {
            (found.containsKey(partition) ? damagedUpTo : wholeUpTo)
                    .merge(new Branch(partition, recovery), store.height(partition), Math::max);
        }
        ends.stream()
                .map(QuorumProof::leaf)
                .filter(end -> found.containsKey(end.partition()))
                .forEach(end -> damagedUpTo.merge(new Branch(end.partition(), recovery), end.height(), Math::max));
        found.forEach(damage::putIfAbsent);
        damage.keySet().removeIf(this::isMended);
    }

    private boolean isMended(int partition) {
        List<Branch> damaged = damagedUpTo.keySet().stream()
                .filter(branch -> branch.partition == partition)
                .toList();
        return !damaged.isEmpty()
                && damaged.stream()
                        .allMatch(branch -> wholeUpTo.getOrDefault(branch, -1L)
                                >= damagedUpTo.getOrDefault(branch, Long.MAX_VALUE));
    }

    private interface Contents {
        void addTo(SupplyFile.Parts parts) throws IOException;
    }

    private Path writeFile(int number, UnreportedFacts.Collector facts, Contents contents) throws IOException {
        return new SupplyFile(folder, seat.member(), kind())
                .write(seat.roster().exchange(), number, config.keys().signing(), parts -> {
                    try {
                        contents.addTo(parts);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                    anew.ownRequests().forEach(parts::addRequest);
                    anew.ownVotes().forEach(parts::addVote);
                    parts.addUnreported(facts.finish(isAFolderUnread));
                    return isWhole();
                });
    }

    /** Batches prove themselves, so the data folder need not be the one that has reported. */
    private int numberToSupplyFor(JournalRecord.RecoveryStatus status) throws IOException {
        int stated = folder.statedReportOf(seat.member())
                .filter(own -> own.group() == seat.groupId())
                .map(NodeReport::number)
                .filter(number -> number > status.enacted().number())
                .orElse(0);
        int number = Math.max(stated, status.isHalted() ? status.reportedFor() : 0);
        if (number == 0) {
            throw new ConfigException(
                    "Nothing was done. Your member's node in the group that is being recovered must run"
                            + " `tally recover report` first, and its report must be in " + folder.path() + ".");
        }
        return number;
    }

    /** Batches from the folder's files that can stand in for damaged ones. */
    private Optional<CertifiedRange> suppliedAfter(int partition, long height) {
        return suppliedAfter(partition, height, RecoveryBases.NONE);
    }

    /** The same, but none of a branch which that recovery gave up. */
    private Optional<CertifiedRange> suppliedAfter(int partition, long height, RecoveryBases enacted) {
        KeptHead kept = enacted.keptOf(partition);
        // What proves a range does not depend on the recovery's number.
        var planner = new RecoveryPlanner(seat.roster(), seat.groupId(), 1);
        var found = new ArrayList<CertifiedRange>();
        RecoveryFolder.PartReader<SuppliedRange> search = next -> {
            if (found.isEmpty()) {
                planner.provenAfter(partition, height, next)
                        .filter(range -> kept == null || !kept.surelyGivesUp(range.certificate()))
                        .ifPresent(found::add);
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
}
