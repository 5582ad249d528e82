package org.tallystick.cold;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallystick.cold.segment.SegmentDirectory;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.storage.Store;
import org.tallystick.storage.history.HeightSet;

/**
 * What an object store holds beyond a gap, once a {@link BackupUpdate} has led the data folder up to that. The folder cannot take it,
 * but another member may supply the gap, and a recovery must then keep the rest (P1).
 */
public final class StrandedHistory {
    private final Store store;
    private final NodeBucket bucket;
    private final Verifier verifier;
    private final boolean ordersGovernance;
    private final Map<Integer, StrandedAnchors> anchors = new HashMap<>();

    StrandedHistory(Store store, NodeBucket bucket, Verifier verifier, boolean ordersGovernance) {
        this.ordersGovernance = ordersGovernance;
        this.store = store;
        this.bucket = bucket;
        this.verifier = verifier;
    }

    /** Lets the replica report and supply what is stranded. */
    public void addTo(StoppedReplica replica) throws IOException {
        for (QuorumProof end : ends()) {
            replica.addStranded(end, resumesBehindEveryGap(end.leaf()));
        }
        governance().forEach(range -> replica.addStranded(range.certificate(), true));
    }

    /** A running node passes a gap that no peer can fill only by its resume point (P8). */
    private boolean resumesBehindEveryGap(Leaf end) throws IOException {
        int partition = end.partition();
        long resumesAfter = bucket.resumePoint(partition)
                .map(point -> point.head().height())
                .orElse(0L);
        var named = new HeightSet();
        namesBeyondTheFolder(partition).forEach(name -> named.add(name.afterHeight(), name.lastHeight()));
        return resumesAfter > store.height(partition) && named.endOfRunAfter(resumesAfter) >= end.height();
    }

    /**
     * Supplies each log from the folder, the store and the others' batches together.
     *
     * @param beyondGaps takes what a gap has cut off. Another member may need it to prove the batches of that gap
     */
    public void supply(
            StoppedReplica replica,
            RecoveryPlanner reports,
            StoppedReplica.Spares others,
            Consumer<SuppliedRange> out,
            Consumer<SuppliedRange> beyondGaps) {
        replica.supply(
                reports,
                (partition, height) -> asking(() -> after(partition, height)).or(() -> others.after(partition, height)),
                next -> out.accept(new SuppliedRange(next.start(), anchored(next.range(), others))));
        asking(this::governance).forEach(range -> beyondGaps.accept(new SuppliedRange(null, range)));
        for (int partition : replica.damage().keySet()) {
            for (SegmentName name : asking(() -> namesBeyondTheFolder(partition))) {
                asking(() -> blocksOf(name))
                        .forEach(block -> beyondGaps.accept(new SuppliedRange(null, anchored(block, others))));
            }
        }
    }

    private List<CertifiedRange> governance() throws IOException {
        return ordersGovernance
                ? new GovernanceCopy(store, bucket)
                        .stranded(verifier.roster().epoch()).stream()
                                .filter(this::isProven)
                                .toList()
                : List.of();
    }

    private static <T> T asking(NodeBucket.Request<T> request) {
        try {
            return request.make();
        } catch (IOException e) {
            throw DamagedHistoryException.outage("Cold history cannot be read: " + e.getMessage(), e);
        }
    }

    private List<SegmentName> namesBeyondTheFolder(int partition) throws IOException {
        return bucket.namesFrom(partition, store.height(partition) + 1, BackupUpdate.MAX_SEGMENTS);
    }

    /** The last certificate of each such partition. */
    private List<QuorumProof> ends() throws IOException {
        var ends = new ArrayList<QuorumProof>();
        for (int partition : bucket.partitions()) {
            for (SegmentName name : namesBeyondTheFolder(partition).reversed()) {
                CertifiedRange last =
                        lastSoundBlockOf(name).filter(this::isProven).orElse(null);
                if (last != null) {
                    ends.add(last.certificate());
                    break;
                }
            }
        }
        return ends;
    }

    private Optional<CertifiedRange> lastSoundBlockOf(SegmentName name) throws IOException {
        for (SegmentDirectory.Entry entry : entriesOf(name).reversed()) {
            Optional<CertifiedRange> block = blockOf(name, entry.last().height());
            if (block.isPresent()) {
                return block.filter(_ -> entry.last().height() > store.height(name.partition()));
            }
        }
        return Optional.empty();
    }

    /** Batches that begin just above that height. They may need an {@linkplain #anchored anchor}. */
    private Optional<CertifiedRange> after(int partition, long height) throws IOException {
        for (SegmentName name :
                ColdLog.holding(bucket.namesFrom(partition, height + 1, NodeBucket.MAX_CANDIDATES), height + 1)) {
            CertifiedRange block = blockOf(name, height + 1).orElse(null);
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

    private List<CertifiedRange> blocksOf(SegmentName name) throws IOException {
        var blocks = new ArrayList<CertifiedRange>();
        for (SegmentDirectory.Entry entry : entriesOf(name)) {
            blockOf(name, entry.last().height()).ifPresent(blocks::add);
        }
        return blocks;
    }

    private List<SegmentDirectory.Entry> entriesOf(SegmentName name) throws IOException {
        try {
            return bucket.directoryOf(name).blocks();
        } catch (MalformedException anotherGap) {
            return List.of();
        }
    }

    /** The range with a proof by keys in use, unless that takes batches which neither this node nor those others have. */
    private CertifiedRange anchored(CertifiedRange range, StoppedReplica.Spares others) {
        if (range.first().epoch() == verifier.roster().epoch() || isProven(range)) {
            return range;
        }
        StrandedAnchors ofPartition = anchors.computeIfAbsent(
                range.partition(), partition -> asking(() -> new StrandedAnchors(store, bucket, verifier, partition)));
        return asking(() -> ofPartition.at(range.last().height(), others))
                .map(anchor -> new CertifiedRange(
                        range.batches(), range.certificate().bare().with(anchor)))
                .filter(this::isProven)
                .orElse(range);
    }

    private boolean isProven(CertifiedRange range) {
        try {
            verifier.verify(range);
            return true;
        } catch (InvalidProofException e) {
            return false;
        }
    }

    private Optional<CertifiedRange> blockOf(SegmentName name, long height) throws IOException {
        try {
            SegmentDirectory directory = bucket.directoryOf(name);
            for (SegmentDirectory.Entry block : directory.blocks()) {
                if (block.last().height() >= height) {
                    CertifiedRange range = bucket.bodyOf(name, directory, block);
                    verifier.trustingRetiredKeys().verify(range);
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
