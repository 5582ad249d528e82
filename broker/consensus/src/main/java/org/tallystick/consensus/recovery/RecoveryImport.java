package org.tallystick.consensus.recovery;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Seat;

/**
 * Enacts a recovery on a stopped node. Take it through its {@link #passes}, and finish. It stores what leads from the
 * node's own log to the bases, and nothing else. A node that is below a floor can take nothing there, and catches up once it runs.
 *
 * <p>A crash before the end leaves the node halted, with some more proven batches. The enactment is then simply run again.
 */
public final class RecoveryImport {
    private static final int SYNC_BYTES = 4 * Limits.MIB;

    /** One reading of the recovery's files. Give it all supplied batches, again while that gets it further, and then all claims. */
    public interface Pass {
        /** Returns true if they were of use. */
        boolean addSupplied(SuppliedRange next) throws InvalidProofException;

        void addLock(NodeReport.Claim claim) throws InvalidProofException;

        default void addLocks(NodeReport report) throws InvalidProofException {
            for (NodeReport.Claim claim : report.claims()) {
                addLock(claim);
            }
        }
    }

    private final Seat seat;
    private final RecoveryBases bases;
    private final Map<Integer, ChainHead> heads;
    private final Journal journal;
    private final List<JournalRecord> lastRecords;
    private final Verifier verifier;
    private final Set<Integer> locked = new HashSet<>();
    private final List<JournalRecord> baseLocks = new ArrayList<>();
    private List<JournalRecord> waiting = new ArrayList<>();
    private long waitingBytes;

    RecoveryImport(
            Seat seat,
            RecoveryBases bases,
            Map<Integer, ChainHead> heads,
            Journal journal,
            List<JournalRecord> lastRecords) {
        this.seat = seat;
        this.bases = bases;
        this.heads = heads;
        this.journal = journal;
        this.lastRecords = lastRecords;
        verifier = RecoveryPlanner.verifierFor(seat.roster(), seat.groupId());
    }

    /** The files may not fit in memory, so there are two passes: to find what leads to the bases, and to store that. */
    public List<Pass> passes() {
        var ancestors = new BaseAncestors(bases);
        return List.of(ancestors, new Pass() {
            private @Nullable Set<Digest> wanted;

            @Override
            public boolean addSupplied(SuppliedRange next) throws InvalidProofException {
                wanted = wanted == null ? ancestors.hashes() : wanted;
                return wanted.contains(next.range().last().hash()) && storeSupplied(next);
            }

            @Override
            public void addLock(NodeReport.Claim claim) throws InvalidProofException {
                storeLock(claim);
            }
        });
    }

    private boolean storeSupplied(SuppliedRange next) throws InvalidProofException {
        CertifiedRange range = next.range();
        ChainHead head = headOf(range.partition());
        List<Batch> fresh = next.after(head);
        if (fresh.isEmpty() || !next.isProven(verifier, seat.groupId())) {
            return false;
        }
        QuorumProof certificate = verifier.withoutNeedlessAnchor(range);
        if (bases.givesUp(certificate) || isFromAfterThePlan(certificate)) {
            return false;
        }
        LogStart start = next.jumpFrom(head);
        if (start != null) {
            waiting.add(new JournalRecord.Skipped(start));
        }
        store(fresh, range.certificate());
        return true;
    }

    /**
     * No base needs such a certificate. It is left to the running replica, which does not start a view below its base on the word of
     * retired keys (P1). An anchor's view is never below that of the certificate which rests on it.
     */
    private boolean isFromAfterThePlan(QuorumProof certificate) {
        return LeaderSchedule.recoveryOf(certificate.anchorLeaf().view()) >= bases.number();
    }

    /** Takes the lock if it is a base. It proves itself, so it does not matter whose claim it is. */
    private void storeLock(NodeReport.Claim claim) throws InvalidProofException {
        LockChain lock = claim.lock();
        if (lock != null
                && !locked.contains(claim.partition())
                && bases.of(claim.partition()).leaf().equals(lock.proof().leaf())
                && claim.verify(verifier, seat.groupId()).lock() != null) {
            List<Batch> fresh = SuppliedRange.continuing(headOf(claim.partition()), lock.batches());
            if (!fresh.isEmpty()) {
                locked.add(claim.partition());
                store(fresh, lock.proof());
            }
        }
    }

    private ChainHead headOf(int partition) {
        return heads.getOrDefault(partition, ChainHead.genesis(seat.roster().exchange(), partition));
    }

    private void store(List<Batch> batches, QuorumProof proof) {
        for (Batch batch : batches) {
            waiting.add(new JournalRecord.Held(batch));
            waitingBytes += batch.sizeBytes();
        }
        waiting.add(new JournalRecord.Adopted(proof.bare()));
        if (proof.phase() == Phase.ATTEST) {
            heads.put(proof.leaf().partition(), batches.getLast().head());
        } else {
            baseLocks.add(new JournalRecord.Adopted(proof.bare()));
        }
        if (waitingBytes >= SYNC_BYTES) {
            sync();
        }
    }

    private void sync() {
        journal.appendAndSync(waiting);
        waiting = new ArrayList<>();
        waitingBytes = 0;
    }

    /** Returns true if the node may vote as soon as it holds the bases, and false if the recovery excuses nothing that it forgot. */
    public boolean finish() {
        waiting.addAll(lastRecords);
        // The store keeps a higher lock until it knows that the recovery gave that up, so it is offered the bases
        // again.
        waiting.addAll(baseLocks);
        sync();
        return lastRecords.contains(new JournalRecord.Amnesia(false));
    }
}
