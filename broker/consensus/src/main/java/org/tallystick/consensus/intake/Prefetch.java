package org.tallystick.consensus.intake;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.core.CoreListener;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Partitions;
import org.tallystick.consensus.core.Slot;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.health.LeaderTimeout;
import org.tallystick.consensus.inspect.AuthenticSlice;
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
public final class Prefetch {
    /** Prefetches before each of the core's steps. */
    public interface Listener extends CoreListener {
        Prefetch prefetch();

        @Override
        default void beforePreparing(Proposal proposal) {
            prefetch().forPreparing(proposal);
        }

        @Override
        default void beforeVoting(@Nullable Slot[] slots) {
            prefetch().forVoting(slots);
        }

        @Override
        default void beforeCertifying(@Nullable Slot[] slots) {
            prefetch().forCertifying(slots);
        }
    }

    private final Partitions partitions;
    private final Requests requests;
    private final LeaderTimeout timeout;

    /** Keeps the compiler from leaving the reads out. */
    @SuppressWarnings("UnusedVariable")
    private long sum;

    public Prefetch(Partitions partitions, Requests requests, LeaderTimeout timeout) {
        this.partitions = partitions;
        this.requests = requests;
        this.timeout = timeout;
    }

    public void forPreparing(Proposal proposal) {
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

    public void forAdding(List<AuthenticSlice> slices) {
        if (slices.size() > 1) {
            var contents = new ArrayList<Slice>(slices.size());
            slices.forEach(slice -> contents.add(slice.submission().slice()));
            forJudging(contents);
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
        readWork(found, count);
    }

    public void forVoting(@Nullable Slot[] slots) {
        long read = 0;
        for (Slot slot : slots) {
            Partition partition = slot == null ? null : slot.partition();
            read += partition == null ? 0 : partition.prefetch();
        }
        for (Slot slot : slots) {
            Partition partition = slot == null ? null : slot.partition();
            read += slot == null || partition == null ? 0 : partition.certifiedHeight() + slot.leaf.height();
        }
        sum += read;
    }

    public void forCertifying(@Nullable Slot[] slots) {
        long read = 0;
        var found = new Partition[slots.length];
        var batches = new Batch[slots.length];
        int count = 0;
        for (Slot slot : slots) {
            Partition partition = slot == null ? null : slot.partition();
            if (slot != null && partition != null) {
                read += slot.leaf.batchHash().d();
                found[count] = partition;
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
        readWork(found, count);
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

    private void readWork(Partition[] found, int count) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += timeout.timesOf(found[i]).prefetch();
        }
        for (int depth = 0; depth < Requests.PREFETCH_DEPTHS; depth++) {
            for (int i = 0; i < count; i++) {
                read += requests.prefetch(found[i], depth);
            }
        }
        sum += read;
    }
}
