package org.tallystick.client.engine.verify;

import java.util.List;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.roster.LeaderSchedule;

/** Linked batches whose certificate has been checked. */
public final class VerifiedRange {
    private final CertifiedRange range;

    VerifiedRange(CertifiedRange range) {
        this.range = range;
    }

    public List<Batch> batches() {
        return range.batches();
    }

    /** The number of the last recovery before its certificate was made, or 0. */
    long recovery() {
        return LeaderSchedule.recoveryOf(range.certificate().leaf().view());
    }

    public boolean firstBatchHolds(long offset) {
        BatchHeader first = range.first().header();
        return first.firstOffset() <= offset && offset < first.nextOffset();
    }

    /** Call only if {@link #firstBatchHolds} the offset. */
    public LoggedRecord recordAt(long offset) {
        List<Slice> slices = range.first().slices();
        int index = (int) (offset - range.first().header().firstOffset());
        int slice = 0;
        while (index >= slices.get(slice).header().count()) {
            index -= slices.get(slice++).header().count();
        }
        Records records = slices.get(slice).records();
        return new LoggedRecord(
                records.toList().get(index),
                new MerkleTree(records.hashes()).path(index),
                SliceProof.of(range, 0, slice));
    }
}
