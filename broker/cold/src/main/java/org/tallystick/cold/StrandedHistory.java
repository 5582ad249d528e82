package org.tallystick.cold;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallystick.cold.segment.SegmentDirectory;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.storage.Store;

/**
 * What an object store holds beyond a gap, once a {@link BackupUpdate} has led the data folder up to that. The folder cannot take it,
 * but another member may supply the gap, and a recovery must then keep the rest (P1).
 */
public final class StrandedHistory {
    private final Store store;
    private final NodeBucket bucket;
    private final Verifier verifier;

    StrandedHistory(Store store, NodeBucket bucket, Verifier verifier) {
        this.store = store;
        this.bucket = bucket;
        this.verifier = verifier;
    }

    /** The last certificate of each such partition. */
    public List<QuorumProof> ends() throws IOException {
        var ends = new ArrayList<QuorumProof>();
        for (int partition : bucket.partitions()) {
            for (SegmentName name : bucket.namesFrom(partition, store.height(partition) + 1, BackupUpdate.MAX_SEGMENTS)
                    .reversed()) {
                CertifiedRange last = provenBlock(name, name.lastHeight()).orElse(null);
                if (last != null) {
                    ends.add(last.certificate());
                    break;
                }
            }
        }
        return ends;
    }

    /** Proven batches that begin just above that height. */
    public Optional<CertifiedRange> after(int partition, long height) throws IOException {
        for (SegmentName name :
                ColdLog.holding(bucket.namesFrom(partition, height + 1, NodeBucket.MAX_CANDIDATES), height + 1)) {
            CertifiedRange block = provenBlock(name, height + 1).orElse(null);
            if (block != null) {
                return Optional.of(new CertifiedRange(
                        block.batches().stream()
                                .filter(batch -> batch.height() > height)
                                .toList(),
                        block.certificate()));
            }
        }
        return Optional.empty();
    }

    private Optional<CertifiedRange> provenBlock(SegmentName name, long height) throws IOException {
        try {
            SegmentDirectory directory = bucket.directoryOf(name);
            for (SegmentDirectory.Entry block : directory.blocks()) {
                if (block.last().height() >= height) {
                    CertifiedRange range = bucket.bodyOf(name, directory, block);
                    verifier.verify(range);
                    return Optional.of(range)
                            .filter(_ -> !store.localLog().enactedRecovery().givesUp(range.certificate()));
                }
            }
        } catch (MalformedException | InvalidProofException ofNoUse) {
            // Another segment may hold the same heights.
        }
        return Optional.empty();
    }
}
