package org.tallystick.client.engine.verify;

import java.util.List;
import java.util.function.Predicate;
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
    public long view() {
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

    /** Hands over the records from this offset on, until {@code wantsMore} returns false for one. */
    public void forRecordsFrom(long offset, Predicate<LoggedRecord> wantsMore) {
        for (int batch = 0; batch < batches().size(); batch++) {
            List<Slice> slices = batches().get(batch).slices();
            long firstOffset = batches().get(batch).header().firstOffset();
            for (int slice = 0; slice < slices.size(); slice++) {
                int count = slices.get(slice).header().count();
                if (offset < firstOffset + count) {
                    Records records = slices.get(slice).records();
                    List<byte[]> bytes = records.toList();
                    var tree = new MerkleTree(records.hashes());
                    SliceProof proof = SliceProof.of(range, batch, slice);
                    for (int index = (int) Math.max(0, offset - firstOffset); index < count; index++) {
                        if (!wantsMore.test(new LoggedRecord(bytes.get(index), tree.path(index), proof))) {
                            return;
                        }
                    }
                }
                firstOffset += count;
            }
        }
    }
}
