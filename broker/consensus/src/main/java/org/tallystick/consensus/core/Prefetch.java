package org.tallystick.consensus.core;

import java.util.List;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.PublisherId;

/**
 * Reads what a round's next step will need, so that it is in the processor's cache by then. It changes nothing, and nothing depends on
 * what it reads.
 *
 * <p>With thousands of partitions a step is mostly a wait for one cache miss after another. In a short loop over all the round's slots
 * the processor overlaps those misses, which is called group prefetching. Each pass goes a few references further than the one
 * before, and should have few branches that depend on what it loads. See journal/the-replicas-cache-misses.md.
 */
final class Prefetch {
    private interface Pass {
        long read(Partition partition, Slot slot);
    }

    private final CoreListener listener;

    /** Keeps the compiler from leaving the reads out. */
    @SuppressWarnings("UnusedVariable")
    private long sum;

    Prefetch(CoreListener listener) {
        this.listener = listener;
    }

    void forVoting(List<Slot> slots) {
        run(slots, (partition, slot) -> partition.prefetch() + slot.leaf.height());
        run(slots, (_, slot) -> slot.batch.hash().a() + slot.batch.hash().d() + slot.batch.height());
        run(slots, (partition, _) -> partition.chain.prefetch());
        run(slots, (partition, _) -> partition.chain.tip().hash().a());
        run(slots, (partition, _) -> listener.prefetch(partition));
    }

    void forPreparing(List<Slot> slots) {
        forVoting(slots);
        run(slots, (_, slot) -> slot.batch.header().parent().a() + firstPublisher(slot.batch));
        run(slots, (partition, slot) -> partition.chain.sequences().rowsHeldFor(firstMember(slot.batch)));
        run(slots, (partition, slot) -> partition.chain.sequences().tableAtTip().prefetch(firstMember(slot.batch)));
    }

    void forCertifying(List<Slot> slots) {
        forPreparing(slots);
        run(slots, (partition, _) -> partition.chain.prefetchSummary());
    }

    private void run(List<Slot> slots, Pass pass) {
        long read = 0;
        for (int i = 0; i < slots.size(); i++) {
            Slot slot = slots.get(i);
            read += slot.partition == null ? 0 : pass.read(slot.partition, slot);
        }
        sum += read;
    }

    private static long firstPublisher(Batch batch) {
        if (batch.slices().isEmpty()) {
            return 0;
        }
        PublisherId publisher = batch.slices().get(0).header().publisher();
        return publisher.app().member()
                + publisher.rowKey().name()
                + publisher.rowKey().idLow()
                + publisher.instance();
    }

    private static int firstMember(Batch batch) {
        return batch.slices().isEmpty()
                ? 0
                : batch.slices().get(0).header().publisher().rowKey().member();
    }
}
