package org.tallystick.cold;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallystick.cold.segment.SegmentDirectory;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.trust.EpochProof;
import org.tallystick.storage.Store;

/**
 * Brings a stopped node's data folder up to its object store, which has deleted what has expired since the folder was backed up, and
 * holds what has been logged since. The folder is then like that of a node which has caught up from a peer, so a recovery needs to know
 * nothing of cold history.
 */
public final class BackupUpdate {
    private static final int REMEMBERED_SIGNATURES = 1024;

    /** 64 TiB of one partition. It ends the listing of a store that makes names up. */
    static final int MAX_SEGMENTS = 1 << 22;

    private final Store store;
    private final Journal journal;
    private final NodeBucket bucket;
    private final Roster roster;
    private final Verifier verifier;
    private final Verifier ofKeysInUse;
    private final boolean ordersGovernance;
    private final Consumer<String> notes;

    BackupUpdate(Store store, Journal journal, NodeBucket bucket, Seat seat, Consumer<String> notes) {
        this.store = store;
        this.journal = journal;
        this.bucket = bucket;
        this.notes = notes;
        roster = seat.roster();
        ordersGovernance = seat.ordersGovernance();
        ofKeysInUse = new Verifier(roster, new ProofCache(REMEMBERED_SIGNATURES));
        // The seal shows that this node once took these proofs. Whether they still convince others is for the plan to
        // say.
        verifier = new Verifier(roster, new ProofCache(REMEMBERED_SIGNATURES)).trustingRetiredKeys();
    }

    /** The latest that the store proves. Under an earlier one, nothing that was logged since the change could be verified (P1). */
    public Roster latestRoster() throws IOException {
        try {
            return EpochProof.extend(
                    roster,
                    bucket.decisions()
                            .filter(stored -> stored.enacted().number()
                                    >= store.localLog().enactedRecovery().number())
                            .map(StoredDecisions::changes)
                            .orElse(List.of()));
        } catch (InvalidProofException ofAnotherBranch) {
            return roster;
        }
    }

    public StrandedHistory stranded() {
        return new StrandedHistory(store, bucket, ofKeysInUse, ordersGovernance);
    }

    /** A crash leaves some partitions done and the others as they were, so it is simply run again. */
    public void dropWhatHasExpired() throws IOException {
        try {
            new GovernanceCopy(store, bucket)
                    .upToLastChangeOf(roster)
                    .forEach(range -> journal.appendAndSync(recordsOf(range)));
        } catch (DamagedHistoryException e) {
            // The command that follows reports it, and may still supply the other partitions.
        }
        for (int partition : store.localLog().partitions()) {
            for (String name : bucket.startsAfter(partition, StartName.ofOwn(store, partition))) {
                SuppliedRange stored = bucket.start(partition, name).orElse(null);
                // Where nothing is missing, an earlier recovery may have undone that trim.
                if (stored != null && fitsTheRoster(stored) && lacksAnyBefore(stored.range())) {
                    beginAt(Objects.requireNonNull(stored.start()), stored.range());
                }
            }
        }
    }

    /** Adds all that the store holds beyond the folder's logs, unless a recovery has given it up (P1). It too is run again after a crash. */
    public void addWhatFollows(JournalRecord.RecoveryStatus status) throws IOException {
        RecoveryBases enacted = bucket.decisions().map(StoredDecisions::enacted).orElse(RecoveryBases.NONE);
        if (enacted.number() > status.enacted().number()) {
            journal.appendAndSync(List.of(
                    new JournalRecord.Amnesia(true),
                    new JournalRecord.RecoveryStatus(
                            status.reportedFor(), status.reportCounter(), enacted, status.governanceLostIn(), null)));
        }
        dropWhatHasExpired();
        if (ordersGovernance) {
            extendGovernance();
        }
        extendTopics();
    }

    private void extendTopics() throws IOException {
        for (int partition : bucket.partitions()) {
            extend(partition);
        }
    }

    /** Leads the governance log across the store's gaps, since the folder takes no segment of a topic that it does not know. */
    public void bridgeGovernance(StoppedReplica.Spares others) throws IOException {
        var copy = new GovernanceCopy(store, bucket);
        long before = store.height(Catalog.GOVERNANCE_PARTITION);
        for (CertifiedRange stranded : ordersGovernance ? copy.stranded(roster.epoch()) : List.<CertifiedRange>of()) {
            copy.bridgeTo(stranded, others).forEach(this::append);
            var _ = append(stranded);
        }
        if (store.height(Catalog.GOVERNANCE_PARTITION) > before) {
            extendTopics();
        }
    }

    private void extendGovernance() throws IOException {
        List<CertifiedRange> stored = new GovernanceCopy(store, bucket).stored();
        if (stored.stream().anyMatch(range -> range.last().epoch() > roster.epoch())) {
            notes.accept(
                    "Cold history is of a later epoch than this node's roster, so not all of it can be used. Unless the members"
                            + " are going back to this epoch on purpose, update the roster and run this command again.");
            return;
        }
        for (CertifiedRange range : stored) {
            var _ = append(range);
        }
    }

    private void extend(int partition) throws IOException {
        List<SegmentName> names = bucket.namesFrom(partition, store.height(partition) + 1, MAX_SEGMENTS);
        // Only the last recovery's segments are sure to be of the branch that the log ended on.
        SegmentName last = names.stream()
                .max(Comparator.comparingInt(SegmentName::recovery).thenComparingLong(SegmentName::lastHeight))
                .orElse(null);
        if (last != null && restsOnRetiredKeys(last)) {
            notes.accept("Cold history has partition ID " + partition + " up to height " + last.lastHeight()
                    + ", but only retired keys vouch for that, so it cannot be used.");
            return;
        }
        if (last != null && last.recovery() > store.localLog().enactedRecovery().number()) {
            notes.accept(
                    "Cold history has partition ID " + partition + " from after recovery " + last.recovery()
                            + ", but does not say what that gave up. If `sign` says that this member holds such batches, see docs/guides/recovery.md.");
        }
        appendSegments(partition, names);
        for (String name : bucket.startsAfter(partition, StartName.ofOwn(store, partition))) {
            SuppliedRange stored = bucket.start(partition, name).orElse(null);
            if (stored != null
                    && stored.range().first().height() > store.height(partition)
                    && fitsTheRoster(stored)
                    && isOfAKnownTopic(stored.range())
                    && (last != null || !restsOnRetiredKeys(stored.range()))) {
                journal.appendAndSync(List.of(new JournalRecord.Amnesia(true)));
                beginAt(Objects.requireNonNull(stored.start()), stored.range());
                appendSegments(partition, names);
            }
        }
        if (last != null && last.lastHeight() > store.height(partition)) {
            passAnExpiredGap(partition, names);
        }
        if (last != null
                && last.lastHeight() > store.height(partition)
                && last.recovery() >= store.localLog().enactedRecovery().number()) {
            notes.accept(
                    "Cold history has partition ID " + partition + " up to height " + last.lastHeight()
                            + ", but leads only to height " + store.height(partition)
                            + ". Have every member run `tally recover supply`, and run it again with their files in the folder, before anybody signs.");
        }
    }

    /** A trim point is stored only once an hour, but the segments beyond a gap may prove a later one. */
    private void passAnExpiredGap(int partition, List<SegmentName> names) throws IOException {
        SuppliedRange first = new StrandedAnchors(store, bucket, ofKeysInUse, partition)
                .trimPoint()
                .orElse(null);
        if (first != null && fitsTheRoster(first) && isOfAKnownTopic(first.range())) {
            journal.appendAndSync(List.of(new JournalRecord.Amnesia(true)));
            beginAt(Objects.requireNonNull(first.start()), first.range());
            appendSegments(partition, names);
        }
    }

    /** Whether the log would end in a batch that no plan can keep. */
    private boolean restsOnRetiredKeys(SegmentName last) throws IOException {
        try {
            SegmentDirectory directory = bucket.directoryOf(last);
            return restsOnRetiredKeys(
                    bucket.bodyOf(last, directory, directory.blocks().getLast()));
        } catch (MalformedException damaged) {
            return false;
        }
    }

    private boolean restsOnRetiredKeys(CertifiedRange range) {
        try {
            ofKeysInUse.verify(range);
            return false;
        } catch (InvalidProofException e) {
            return e.isOutdated();
        }
    }

    /** @param names by their last heights */
    private void appendSegments(int partition, List<SegmentName> names) throws IOException {
        int passed = 0;
        for (long reached = -1; reached < store.height(partition); ) {
            reached = store.height(partition);
            while (passed < names.size() && names.get(passed).lastHeight() <= reached) {
                passed++;
            }
            List<SegmentName> near = names.subList(passed, Math.min(names.size(), passed + NodeBucket.MAX_CANDIDATES));
            for (SegmentName name : ColdLog.holding(near, reached + 1)) {
                if (store.height(partition) == reached) {
                    appendSegment(name);
                }
            }
        }
    }

    private void appendSegment(SegmentName name) throws IOException {
        int partition = name.partition();
        long before = store.height(partition);
        try {
            SegmentDirectory directory = bucket.directoryOf(name);
            for (SegmentDirectory.Entry block : directory.blocks()) {
                if (block.last().height() > store.height(partition) && !append(bucket.bodyOf(name, directory, block))) {
                    break;
                }
            }
        } catch (MalformedException damaged) {
            // Another segment may hold the same heights.
        }
        // The store may hold more than the disk can. These have just been read from it and verified.
        if (store.isShortOfSpace()) {
            store.localLog().release(partition, before, store.height(partition));
            var _ = store.diskSpace(ColdHistory.LONGEST_REST_MILLIS);
        }
    }

    /** Returns false unless the range leads the log on. One that does shows that the folder has forgotten votes (P7). */
    private boolean append(CertifiedRange range) {
        ChainHead head = store.localLog().head(range.partition());
        List<Batch> fresh = SuppliedRange.continuing(head, range.batches());
        if (fresh.isEmpty()
                || store.localLog().enactedRecovery().givesUp(range.certificate())
                || !isOfAKnownTopic(range)
                || !fitsTheRoster(new SuppliedRange(null, range))) {
            return false;
        }
        var records = new ArrayList<JournalRecord>(List.of(new JournalRecord.Amnesia(true)));
        records.addAll(recordsOf(new CertifiedRange(fresh, range.certificate())));
        journal.appendAndSync(records);
        return true;
    }

    /** A folder with batches of a topic whose creation is lost could enact no plan. */
    private boolean isOfAKnownTopic(CertifiedRange range) {
        return !ordersGovernance
                || store.height(range.partition()) > 0
                || range.first().header().governanceHeight() <= store.height(Catalog.GOVERNANCE_PARTITION);
    }

    /** Members may have gone back to an earlier one. */
    private boolean fitsTheRoster(SuppliedRange stored) {
        try {
            if (stored.start() != null) {
                verifier.verify(stored.start());
            }
            verifier.verify(stored.range());
            return true;
        } catch (InvalidProofException e) {
            return false;
        }
    }

    /** The stored batches are used only if the folder ends before them. */
    private void beginAt(LogStart start, CertifiedRange stored) throws IOException {
        int partition = stored.partition();
        ChainHead trimPoint = start.snapshot().head();
        long head = store.height(partition);
        var records = new ArrayList<JournalRecord>();
        if (trimPoint.height() < head) {
            if (batchAt(partition, trimPoint.height() + 1)
                    .filter(start::isFollowedBy)
                    .isPresent()) {
                records.add(new JournalRecord.Skipped(start));
            }
        } else if (store.localLog().enactedRecovery().givesUp(stored.certificate())) {
            return;
        } else if (trimPoint.height() > head) {
            records.add(new JournalRecord.Skipped(start));
            records.addAll(recordsOf(stored));
        } else if (batchAt(partition, head)
                .filter(own -> own.hasHash(trimPoint.hash()))
                .isPresent()) {
            records.addAll(recordsOf(stored));
            records.add(new JournalRecord.Skipped(start));
        }
        journal.appendAndSync(records);
    }

    private static List<JournalRecord> recordsOf(CertifiedRange range) {
        var records = new ArrayList<JournalRecord>();
        range.batches().forEach(batch -> records.add(new JournalRecord.Held(batch)));
        records.add(new JournalRecord.Adopted(range.certificate().bare()));
        return records;
    }

    private boolean lacksAnyBefore(CertifiedRange range) throws IOException {
        int partition = range.partition();
        long end = Math.min(range.first().height() - 1, store.height(partition));
        for (long reached = store.startHeight(partition); reached < end; ) {
            Optional<CertifiedRange> next = readUnlessMissing(partition, reached);
            if (next.isEmpty()) {
                return true;
            }
            reached = next.get().last().height();
        }
        return false;
    }

    private Optional<Batch> batchAt(int partition, long height) throws IOException {
        return readUnlessMissing(partition, height - 1).map(CertifiedRange::first);
    }

    private Optional<CertifiedRange> readUnlessMissing(int partition, long afterHeight) throws IOException {
        try {
            return store.read(partition, afterHeight, 1);
        } catch (DamagedHistoryException e) {
            if (e.isOutage()) {
                throw new IOException(e.getMessage(), e);
            }
            return Optional.empty();
        }
    }
}
