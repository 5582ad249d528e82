package org.tallystick.consensus.core;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.log.Batch;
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
        var slices = new Slice[entries.size()];
        long read = 0;
        for (int i = 0; i < slices.length; i++) {
            Batch batch = entries.get(i).batch();
            read += batch.height() + batch.parentWord(0) + batch.sizeBytes();
            slices[i] = batch.isCheckpoint() ? null : batch.slice(0);
        }
        var found = new Partition[slices.length];
        for (int i = 0; i < found.length; i++) {
            found[i] = partitions.get(proposal.bundle().partitionAt(i));
        }
        sum += read + readRows(found, slices);
    }

    void forJudging(List<Slice> slices) {
        var found = new Partition[slices.size()];
        for (int i = 0; i < found.length; i++) {
            found[i] = partitions.get(slices.get(i).partition());
        }
        sum += readRows(found, slices.toArray(new Slice[0]));
    }

    private static long readRows(@Nullable Partition[] found, @Nullable Slice[] slices) {
        long read = 0;
        var names = new long[found.length];
        for (int i = 0; i < found.length; i++) {
            Slice slice = slices[i];
            if (slice != null) {
                names[i] = slice.rowKey().name();
                read += slice.firstSequence() + slice.sizeBytes() + slice.rowHash();
            }
        }
        for (Partition partition : found) {
            read += partition == null ? 0 : partition.prefetch();
        }
        for (Partition partition : found) {
            read += partition == null ? 0 : partition.chain.prefetch();
        }
        for (Partition partition : found) {
            read += partition == null
                    ? 0
                    : partition.chain.sequences().tableAtTip().size();
        }
        for (Partition partition : found) {
            read += partition == null ? 0 : partition.chain.prefetchBacked() + partition.prefetchSlots();
        }
        for (int i = 0; i < found.length; i++) {
            Partition partition = found[i];
            read += partition == null
                    ? 0
                    : partition.chain.sequences().tableAtTip().prefetch(names[i]);
        }
        return read;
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
        for (int i = 0; i < count; i++) {
            read += found[i].prefetch() + batches[i].height() + batches[i].parentWord(0) + batches[i].sizeBytes();
        }
        for (int i = 0; i < count; i++) {
            Slice slice = batches[i].isCheckpoint() ? null : batches[i].slice(0);
            read += found[i].chain.prefetch() + (slice == null ? 0 : slice.sizeBytes() + slice.member());
        }
        for (int i = 0; i < count; i++) {
            read += found[i].chain.prefetchBacked() + found[i].prefetchSlots();
        }
        for (int i = 0; i < count; i++) {
            read += listener.prefetch(found[i]) + found[i].chain.sequences().firstExpiryMillis();
        }
        for (int depth = 0; depth < 3; depth++) {
            for (int i = 0; i < count; i++) {
                read += found[i].chain.prefetchSummary(depth);
            }
        }
        sum += read;
    }
}
