package org.tallystick.client.engine.verify;

import java.util.List;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SliceProof;

/** Linked batches whose certificate has been checked. */
public final class VerifiedRange {
    private final CertifiedRange range;
    private final long view;

    VerifiedRange(CertifiedRange range, long view) {
        this.range = range;
        this.view = view;
    }

    public List<Batch> batches() {
        return range.batches();
    }

    QuorumProof certificate() {
        return range.certificate();
    }

    /** That of its certificate, or of the anchor on which that rests. */
    long view() {
        return view;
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
