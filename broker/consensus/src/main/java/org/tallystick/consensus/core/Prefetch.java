package org.tallystick.consensus.core;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;

/**
 * Reads what the next step will need, so that it is in the processor's cache by then. It changes nothing, and nothing depends on
 * what it reads.
 *
 * <p>With thousands of partitions a step is mostly a wait for one cache miss after another. In a short loop over all the step's slots
 * the processor overlaps those misses, which is called group prefetching. Each loop goes one reference further than the one
 * before, and should have few branches that depend on what it loads. See journal/a-bundle-at-a-time.md.
 */
final class Prefetch {
    private final Partitions partitions;
    private final CoreListener listener;

    /** Keeps the compiler from leaving the reads out. */
    @SuppressWarnings("UnusedVariable")
    private long sum;

    Prefetch(Partitions partitions, CoreListener listener) {
        this.partitions = partitions;
        this.listener = listener;
    }

    void forPreparing(Proposal proposal) {
        List<Proposal.Entry> entries = proposal.entries();
        var batches = new Batch[entries.size()];
        var found = new Partition[entries.size()];
        int count = 0;
        for (int i = 0; i < batches.length; i++) {
            batches[count] = entries.get(i).batch();
            found[count] = partitions.get(proposal.bundle().partitionAt(i));
            count += found[count] == null ? 0 : 1;
        }
        int sliceCount = readBatches(batches, count);
        readChains(found, count);
        var slices = new Slice[sliceCount];
        var tables = new SequenceTable[sliceCount];
        for (int i = 0, next = 0; i < count; i++) {
            for (int index = 0; index < batches[i].sliceCount(); index++) {
                tables[next] = found[i].chain.sequences().tableAtTip();
                slices[next++] = batches[i].slice(index);
            }
        }
        readRows(tables, slices, sliceCount);
        for (int i = 0; i < count; i++) {
            if (batches[i].isCheckpoint()) {
                sum += found[i].chain.prefetchForCheckpoint();
            }
        }
    }

    void forJudging(List<Slice> all) {
        var slices = new Slice[all.size()];
        var found = new Partition[all.size()];
        int count = 0;
        for (int i = 0; i < slices.length; i++) {
            slices[count] = all.get(i);
            found[count] = partitions.get(slices[count].partition());
            count += found[count] == null ? 0 : 1;
        }
        readChains(found, count);
        var tables = new SequenceTable[count];
        for (int i = 0; i < count; i++) {
            tables[i] = found[i].chain.sequences().tableAtTip();
        }
        readRows(tables, slices, count);
        readListeners(found, count);
    }

    void forVoting(@Nullable Slot[] slots) {
        long read = 0;
        for (Slot slot : slots) {
            read += slot == null || slot.partition == null ? 0 : slot.partition.prefetch() + slot.leaf.height();
        }
        for (Slot slot : slots) {
            read += slot == null || slot.partition == null ? 0 : slot.partition.certifiedHeight();
        }
        sum += read;
    }

    void forCertifying(@Nullable Slot[] slots) {
        long read = 0;
        var found = new Partition[slots.length];
        var batches = new Batch[slots.length];
        int count = 0;
        for (Slot slot : slots) {
            if (slot != null && slot.partition != null) {
                read += slot.leaf.batchHash().d();
                found[count] = slot.partition;
                batches[count++] = slot.batch;
            }
        }
        readBatches(batches, count);
        readChains(found, count);
        for (int i = 0; i < count; i++) {
            for (int index = 0; index < batches[i].sliceCount(); index++) {
                read += batches[i].slice(index).sizeBytes()
                        + batches[i].slice(index).member();
            }
        }
        for (int depth = 0; depth < LogSummary.PREFETCH_DEPTHS; depth++) {
            for (int i = 0; i < count; i++) {
                read += found[i].chain.prefetchSummary(depth);
            }
        }
        readListeners(found, count);
        sum += read;
    }

    /** Returns how many slices they have. */
    private int readBatches(Batch[] batches, int count) {
        long read = 0;
        int slices = 0;
        for (int i = 0; i < count; i++) {
            read += batches[i].height() + batches[i].parentWord(0) + batches[i].sizeBytes();
            slices += batches[i].sliceCount();
        }
        sum += read;
        return slices;
    }

    private void readChains(Partition[] found, int count) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += found[i].prefetch();
        }
        for (int i = 0; i < count; i++) {
            read += found[i].chain.prefetch();
        }
        for (int i = 0; i < count; i++) {
            read += found[i].chain.sequences().firstExpiryMillis()
                    + found[i].chain.prefetchBacked()
                    + found[i].prefetchSlots();
        }
        sum += read;
    }

    private void readRows(SequenceTable[] tables, Slice[] slices, int count) {
        long read = 0;
        var names = new long[count];
        for (int i = 0; i < count; i++) {
            names[i] = slices[i].rowKey().name();
            read += slices[i].firstSequence() + slices[i].sizeBytes() + slices[i].rowHash() + tables[i].size();
        }
        for (int i = 0; i < count; i++) {
            read += tables[i].rowsHeldFor(RowKey.memberIn(names[i]));
        }
        for (int i = 0; i < count; i++) {
            read += tables[i].prefetch(names[i]);
        }
        sum += read;
    }

    private void readListeners(Partition[] found, int count) {
        long read = 0;
        for (int depth = 0; depth < CoreListener.PREFETCH_DEPTHS; depth++) {
            for (int i = 0; i < count; i++) {
                read += listener.prefetch(found[i], depth);
            }
        }
        sum += read;
    }
}
