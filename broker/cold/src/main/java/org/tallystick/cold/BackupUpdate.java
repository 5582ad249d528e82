package org.tallystick.cold;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.storage.Store;

/**
 * Brings a stopped node's data folder up to its object store, which has deleted what has expired since the folder was backed up. The
 * folder is then like that of a node which has jumped to a trim point, so a recovery needs to know nothing of cold history.
 */
final class BackupUpdate {
    private static final int REMEMBERED_SIGNATURES = 1024;

    private final Store store;
    private final Journal journal;
    private final NodeBucket bucket;
    private final Roster roster;
    private final Verifier verifier;

    BackupUpdate(Store store, Journal journal, NodeBucket bucket, Roster roster) {
        this.store = store;
        this.journal = journal;
        this.bucket = bucket;
        this.roster = roster;
        // The seal shows that this node once took these proofs. Whether they still convince others is for the plan to
        // say.
        verifier = new Verifier(roster, new ProofCache(REMEMBERED_SIGNATURES)).trustingRetiredKeys();
    }

    /** A crash leaves some partitions done and the others as they were, so it is simply run again. */
    void run() throws IOException {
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

    /** Members may have gone back to an earlier one. */
    private boolean fitsTheRoster(SuppliedRange stored) {
        try {
            verifier.verify(Objects.requireNonNull(stored.start()));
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
            // An outage is not listed as damage.
            if (store.damage().stream().noneMatch(place -> place.partition() == partition)) {
                throw new IOException(e.getMessage(), e);
            }
            return Optional.empty();
        }
    }
}
