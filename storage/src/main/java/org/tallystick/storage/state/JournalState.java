package org.tallystick.storage.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.storage.journal.Extent;
import org.tallystick.storage.journal.Frame;
import org.tallystick.storage.journal.FrameHeader;

/** The sum of the frames applied so far. Callers hold its monitor, except to read the volatile fields and a log's bounds. */
final class JournalState {
    final PublisherNumbers publishers = new PublisherNumbers();
    final Map<Integer, PartitionState> partitions = new ConcurrentHashMap<>();
    final Catalog catalog;
    volatile long newestCheckpointMillis;

    /** Counts from this start. */
    volatile long trimmedBytes;

    private final Digest exchange;
    private final int blockBytes;
    private final Map<Integer, Signed<Statement.Progress>> witnessed = new TreeMap<>();
    private final List<Batch> governance = new ArrayList<>();
    private FrameHeader lastFrame;
    private long counter;
    private boolean hasAmnesia;

    JournalState(Roster roster, int blockBytes, StateImage image) {
        this.exchange = roster.exchange();
        this.blockBytes = blockBytes;
        catalog = new Catalog(roster);
        lastFrame = image.lastFrame();
        counter = image.header.counter();
        hasAmnesia = image.header.hasAmnesia();
        newestCheckpointMillis = image.header.newestCheckpointMillis();
        image.header.witnessed().forEach(progress -> witnessed.put(progress.signer(), progress));
        image.publishers.forEach(publishers::assign);
        image.governance.forEach(this::govern);
        image.partitions.forEach(partition -> partitions.put(partition.partition(), new PartitionState(partition)));
    }

    FrameHeader lastFrame() {
        return lastFrame;
    }

    ChainHead genesis(int partition) {
        return ChainHead.genesis(exchange, partition);
    }

    void apply(Frame frame) {
        for (int i = 0; i < frame.records().size(); i++) {
            switch (frame.records().get(i)) {
                case JournalRecord.Held(Batch batch) ->
                    partition(batch.partition()).hold(batch, frame.extentOf(i));
                case JournalRecord.Prepared(Leaf leaf) -> partition(leaf.partition()).prepared = leaf;
                case JournalRecord.Committed(Leaf leaf) -> partition(leaf.partition()).committed = leaf;
                case JournalRecord.Proven(Quorum quorum, BitSet indexes) -> prove(quorum, indexes, frame.extentOf(i));
                case JournalRecord.Adopted(QuorumProof proof) ->
                    prove(proof.phase(), LockProof.of(proof), frame.extentOf(i));
                case JournalRecord.Skipped(LogStart start) -> skip(start);
                case JournalRecord.View view -> {
                    PartitionState partition = partition(view.partition());
                    partition.view = view.view();
                    partition.askedView = view.askedView();
                }
                case JournalRecord.Counter(long value) -> counter = value;
                case JournalRecord.Witnessed(var progress) -> witnessed.put(progress.signer(), progress);
                case JournalRecord.Amnesia(boolean isPresent) -> hasAmnesia = isPresent;
            }
        }
        lastFrame = frame.header();
    }

    private void prove(Quorum quorum, BitSet indexes, Extent record) {
        for (int next = indexes.nextSetBit(0); next >= 0; next = indexes.nextSetBit(next + 1)) {
            int index = next;
            prove(
                    quorum.phase(),
                    new LockProof(quorum.bundle().leaves().get(index), () -> quorum.proofOf(index)),
                    record);
        }
    }

    private void prove(Phase phase, LockProof proof, Extent record) {
        int id = proof.leaf().partition();
        PartitionState partition = partition(id);
        partition.offerLock(proof);
        List<HeldBatch> chain = phase == Phase.ATTEST ? partition.chainTo(proof.leaf()) : List.of();
        if (chain.isEmpty()) {
            return;
        }
        Snapshot startBefore = partition.log.summary().start();
        partition.log.append(chain, proof, record, catalog.retentionOf(id), publishers, blockBytes);
        partition.dropSettled();
        for (HeldBatch link : chain) {
            if (link.batch().checkpoint() != null) {
                newestCheckpointMillis =
                        Math.max(newestCheckpointMillis, link.batch().header().timeMillis());
            }
            if (id == Catalog.GOVERNANCE_PARTITION) {
                govern(link.batch());
            }
        }
        noteTrim(startBefore, partition);
    }

    private void skip(LogStart start) {
        int id = start.snapshot().head().partition();
        PartitionState partition = partition(id);
        if (start.snapshot().height() > partition.height() && id != Catalog.GOVERNANCE_PARTITION) {
            Snapshot startBefore = partition.log.summary().start();
            partition.log.skipTo(start, publishers);
            partition.dropSettled();
            noteTrim(startBefore, partition);
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the holder of the monitor writes.
    private void noteTrim(Snapshot startBefore, PartitionState partition) {
        long bytes = partition.log.summary().start().totalBytes() - startBefore.totalBytes();
        if (bytes > 0) {
            trimmedBytes += bytes;
        }
    }

    private void govern(Batch batch) {
        governance.add(batch);
        catalog.apply(batch);
    }

    private PartitionState partition(int id) {
        PartitionState known = partitions.get(id);
        if (known == null) {
            known = new PartitionState(PartitionImage.empty(genesis(id)));
            partitions.put(id, known);
        }
        return known;
    }

    /** It is quick: tables are shared until they next change, and the encoding is left for later, outside the lock. */
    StateImage takeImage(BiConsumer<GrowingBlock, Retention> toArchive) {
        var images = new ArrayList<PartitionImage>(partitions.size());
        new TreeMap<>(partitions)
                .forEach((id, partition) ->
                        images.add(partition.takeImage(block -> toArchive.accept(block, catalog.retentionOf(id)))));
        var header = new StateImage.Header(
                lastFrame, counter, hasAmnesia, newestCheckpointMillis, List.copyOf(witnessed.values()));
        return new StateImage(header, publishers.all(), List.copyOf(governance), images);
    }

    RecoveredState recovered() {
        return new RecoveredState(
                counter,
                hasAmnesia,
                List.copyOf(witnessed.values()),
                List.copyOf(governance),
                new TreeMap<>(partitions)
                        .values().stream()
                                .map(partition -> partition.recovered(publishers))
                                .toList());
    }
}
