package org.tallystick.storage.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.consensus.durable.StoredCounters;
import org.tallystick.consensus.env.LongsByPartition;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.BatchNote;
import org.tallystick.storage.journal.FrameEntry;
import org.tallystick.storage.journal.FrameHeader;
import org.tallystick.storage.journal.JournalFrame;
import org.tallystick.storage.journal.Leaves;
import org.tallystick.storage.journal.Segments;

/** The sum of the frames applied so far. Callers hold {@link StoreState}'s lock, except to read the volatile fields and a log's trim point. */
final class JournalState {
    final AppNumbers apps = new AppNumbers();
    final Map<Integer, PartitionState> partitions = new ConcurrentHashMap<>();
    final Catalog catalog;

    /** The resume points that the search for holes has yet to hear of. */
    final Queue<Height> resumed = new ConcurrentLinkedQueue<>();

    volatile long newestCheckpointMillis;

    /** Counts from this start. */
    volatile long trimmedBytes;

    private final Digest exchange;
    private final int blockBytes;
    private final StoredCounters witnessed = new StoredCounters();
    private final List<Batch> governance = new ArrayList<>();
    /** By the low bits of the number, in front of the map: a batch comes by five times. */
    private @Nullable PartitionState[] recent = new PartitionState[16];

    /** A copy of each log's trim point, under a lock of its own. The search for space to free asks for thousands a second. */
    private final LongsByPartition startHeights = new LongsByPartition(0);

    private FrameHeader lastFrame;
    private long counter;
    private boolean hasAmnesia;
    private JournalRecord.RecoveryStatus recovery;
    private JournalRecord.Starts starts;
    /** The recovery before the last, and any others that were the last to keep some log's head. The latest comes first. */
    private List<RecoveryBases> formerRecoveries;

    /** Keeps the compiler from leaving the reads out. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    JournalState(Roster roster, int blockBytes, StateImage image) {
        this.exchange = roster.exchange();
        this.blockBytes = blockBytes;
        catalog = new Catalog(roster);
        lastFrame = image.lastFrame();
        counter = image.header.counter();
        hasAmnesia = image.header.hasAmnesia();
        recovery = image.header.recovery();
        formerRecoveries = image.formerRecoveries;
        starts = image.header.starts();
        newestCheckpointMillis = image.header.newestCheckpointMillis();
        image.header.witnessed().forEach(witnessed::restore);
        image.apps.forEach(apps::assign);
        image.governance.forEach(this::govern);
        image.partitions.forEach(
                partition -> partitions.put(partition.partition(), new PartitionState(partition, apps)));
        partitions.values().forEach(this::copyStartHeight);
        image.openBlocks.forEach(block -> partition(block.partition()).log.onSavedUpTo(block.lastHeight(), block));
    }

    FrameHeader lastFrame() {
        return lastFrame;
    }

    long startHeight(int partition) {
        synchronized (startHeights) {
            return startHeights.get(partition);
        }
    }

    private void copyStartHeight(PartitionState partition) {
        synchronized (startHeights) {
            startHeights.put(partition.id, partition.log.startHeight());
        }
    }

    RecoveryBases enactedRecovery() {
        return recovery.enacted();
    }

    /**
     * A recovery that gives up a log's head cannot tell what leads to that head, so the log goes by the last one that kept it.
     * Otherwise the node that holds the only copy of lost batches could not read its own cold history.
     */
    LogBranch branchOf(PartitionState partition) {
        LogBranch latest = partition.branch(recovery.enacted());
        return latest.isKept()
                ? latest
                : formerRecoveries.stream()
                        .map(partition::branch)
                        .filter(LogBranch::isKept)
                        .findFirst()
                        .orElse(latest);
    }

    private void setRecovery(JournalRecord.RecoveryStatus status) {
        RecoveryBases last = recovery.enacted();
        if (last.number() > 0 && status.enacted().number() > last.number()) {
            Set<Integer> inUse = partitions.values().stream()
                    .map(partition -> branchOf(partition).enacted().number())
                    .collect(Collectors.toSet());
            formerRecoveries = Stream.concat(
                            Stream.of(last),
                            formerRecoveries.stream().filter(former -> inUse.contains(former.number())))
                    .toList();
        }
        recovery = status;
    }

    ChainHead genesis(int partition) {
        return ChainHead.genesis(exchange, partition);
    }

    void apply(JournalFrame frame) {
        for (FrameEntry entry : frame.entries()) {
            // Plain tests: a switch on types is slow until it has been fully compiled.
            if (entry instanceof FrameEntry.Holding(BatchNote batch, long position)) {
                partition(batch.partition()).hold(batch, position);
            } else if (entry instanceof FrameEntry.OwnVotes votes) {
                vote(votes);
            } else if (entry instanceof FrameEntry.Proofs proofs) {
                prove(proofs);
            } else if (entry instanceof FrameEntry.Other(JournalRecord record)) {
                apply(record);
            }
        }
        lastFrame = frame.header();
    }

    /** Lets go of the frames that a replay has read. */
    void unpackHeld() {
        partitions.values().forEach(PartitionState::heldBatches);
    }

    private void apply(JournalRecord record) {
        switch (record) {
            case JournalRecord.Released released ->
                partition(released.partition()).release(released.batchHash());
            case JournalRecord.Skipped(LogStart start) -> skip(start);
            case JournalRecord.Resumed(ResumePoint point) -> resume(point);
            case JournalRecord.View view -> {
                PartitionState partition = partition(view.partition());
                partition.view = view.view();
                partition.askedView = view.askedView();
            }
            case JournalRecord.Counter(long value) -> counter = value;
            case JournalRecord.Witnessed(var progress) -> witnessed.putChecked(progress);
            case JournalRecord.WitnessedUnchecked(var progress) -> witnessed.putUnchecked(progress);
            case JournalRecord.Amnesia(boolean isPresent) -> hasAmnesia = isPresent;
            case JournalRecord.RecoveryStatus status -> setRecovery(status);
            case JournalRecord.Starts latest -> starts = latest;
            case JournalRecord.Backed _,
                    JournalRecord.Attested _,
                    JournalRecord.Proven _,
                    JournalRecord.Adopted _,
                    JournalRecord.Held _,
                    JournalRecord.Prepared _,
                    JournalRecord.Committed _ -> throw new AssertionError();
        }
    }

    private void vote(FrameEntry.OwnVotes votes) {
        Leaves leaves = votes.leaves();
        BitSet indexes = votes.indexes();
        for (int i = indexes.nextSetBit(0); i >= 0; i = indexes.nextSetBit(i + 1)) {
            PartitionState partition = partition(leaves.partitionAt(i));
            (votes.areCommits() ? partition.committed : partition.prepared).set(leaves.leaf(i));
        }
    }

    private void prove(FrameEntry.Proofs proofs) {
        Leaves leaves = proofs.leaves();
        BitSet indexes = proofs.indexes();
        if (proofs.phase() == Phase.ATTEST) {
            prefetch(leaves, indexes);
        }
        for (int i = indexes.nextSetBit(0); i >= 0; i = indexes.nextSetBit(i + 1)) {
            PartitionState partition = partition(leaves.partitionAt(i));
            var proof = new LockProof(proofs.byIndex(), i);
            if (partition.hasLockFromBefore(recovery.enacted())) {
                partition.yieldLockTo(leaves.leaf(i), recovery.enacted());
            }
            partition.offerLock(leaves.viewAt(i), leaves.heightAt(i), proof);
            HeldBatch[] chain =
                    proofs.phase() == Phase.ATTEST ? partition.chainTo(leaves.heightAt(i), leaves.hashAt(i)) : null;
            if (chain != null) {
                partition.log.beginChain(chain, proof, proofs.record(), blockBytes);
                for (HeldBatch link : chain) {
                    certify(partition, link.note);
                }
                partition.dropSettled();
            }
        }
    }

    /** Certifying a batch is mostly a wait for one cache miss after another. In short loops over a bundle they overlap. */
    private void prefetch(Leaves leaves, BitSet indexes) {
        var found = new PartitionState[indexes.cardinality()];
        for (int i = indexes.nextSetBit(0), count = 0; i >= 0; i = indexes.nextSetBit(i + 1)) {
            found[count++] = partition(leaves.partitionAt(i));
        }
        long read = 0;
        var names = new long[found.length];
        for (int i = 0; i < found.length; i++) {
            names[i] = found[i].heldPublisherName();
            read += found[i].log.prefetch();
        }
        for (int depth = 0; depth < LogSummary.PREFETCH_DEPTHS; depth++) {
            for (int i = 0; i < found.length; i++) {
                read += found[i].log.prefetch(depth, names[i]);
            }
        }
        prefetched += read;
    }

    private void certify(PartitionState partition, BatchNote batch) {
        if (batch.sliceCount() > 0) {
            partition.log.appendRecords(batch);
            if (!batch.unnumberedApps().isEmpty()) {
                batch.unnumberedApps().forEach(apps::assign);
            }
        } else {
            Snapshot startBefore = partition.log.summary().start();
            partition.log.appendCheckpoint(batch.batch());
            newestCheckpointMillis = Math.max(newestCheckpointMillis, batch.timeMillis());
            noteTrim(startBefore, partition);
        }
        if (partition.id == Catalog.GOVERNANCE_PARTITION) {
            govern(batch.batch());
        }
    }

    private void resume(ResumePoint point) {
        PartitionState partition = partition(point.partition());
        if (point.head().height() > partition.log.height()) {
            Snapshot startBefore = partition.log.summary().start();
            partition.log.resumeAt(point);
            resumed.add(new Height(point.partition(), point.head().height()));
            partition.dropSettled();
            noteTrim(startBefore, partition);
        }
    }

    private void skip(LogStart start) {
        int id = start.snapshot().head().partition();
        PartitionState partition = partition(id);
        if (id == Catalog.GOVERNANCE_PARTITION) {
            return;
        }
        long height = start.snapshot().height();
        Snapshot startBefore = partition.log.summary().start();
        if (height > partition.log.height()) {
            partition.log.skipTo(start);
            partition.dropSettled();
        } else if (height > startBefore.height() && height < partition.log.height()) {
            partition.log.trimTo(start);
        }
        noteTrim(startBefore, partition);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the holder of the lock writes.
    private void noteTrim(Snapshot startBefore, PartitionState partition) {
        copyStartHeight(partition);
        Snapshot start = partition.log.summary().start();
        // A snapshot's size leaves out checkpoints, and their space must be reclaimed too. So each batch adds a byte.
        long bytes = start.totalBytes() - startBefore.totalBytes() + start.height() - startBefore.height();
        if (bytes > 0) {
            trimmedBytes += bytes;
        }
    }

    Batch governanceAt(long height) {
        return governance.get(Math.toIntExact(height - 1));
    }

    private void govern(Batch batch) {
        governance.add(batch);
        catalog.apply(batch);
    }

    private PartitionState partition(int id) {
        PartitionState known = recent[id & (recent.length - 1)];
        return known != null && known.id == id ? known : lookUpOrAdd(id);
    }

    private PartitionState lookUpOrAdd(int id) {
        PartitionState known =
                partitions.computeIfAbsent(id, _ -> new PartitionState(PartitionImage.empty(genesis(id)), apps));
        if (recent.length < 2 * partitions.size()) {
            recent = new PartitionState[2 * recent.length];
        }
        recent[id & (recent.length - 1)] = known;
        return known;
    }

    /**
     * It takes a few microseconds for each partition.
     *
     * @param buffer takes the partitions' byte form, which costs less than copies of them would
     */
    PendingImage takeImage(StatePieces.Buffer buffer) {
        List<PartitionState> all = inOrder();
        long[] heights = new long[all.size()];
        var blocks = new ArrayDeque<UnarchivedBlocks>(all.size());
        long keptFrom = Segments.position(Segments.segmentOf(lastFrame.position()), 0);
        buffer.clear();
        buffer.add(out -> out.u32(all.size()));
        for (int i = 0; i < all.size(); i++) {
            PartitionState partition = all.get(i);
            buffer.add(partition.takeImage(keptFrom));
            heights[i] = partition.log.height();
            blocks.add(partition.log.takeBlocks(catalog.retentionOf(partition.id)));
        }
        var header = new StateImage.Header(
                lastFrame, counter, hasAmnesia, newestCheckpointMillis, witnessed.toList(), recovery, starts);
        return new PendingImage(
                header, apps.all(), List.copyOf(governance), formerRecoveries, buffer, all, heights, blocks);
    }

    private List<PartitionState> inOrder() {
        var sorted = new ArrayList<>(partitions.values());
        sorted.sort(Comparator.comparingInt(partition -> partition.id));
        return sorted;
    }

    RecoveredState recovered() {
        return new RecoveredState(
                counter,
                hasAmnesia,
                witnessed.toList(),
                List.copyOf(governance),
                inOrder().stream().map(PartitionState::recovered).toList(),
                recovery,
                starts);
    }
}
