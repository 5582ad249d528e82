package org.tallystick.consensus.core;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.Phase;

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

    private final Partitions partitions;
    private final int quorum;
    private final List<Pass> toPrepare;
    private final List<Pass> toCommit;
    private final List<Pass> toAttest;
    private final List<Pass> toCertify;

    /** Keeps the compiler from leaving the reads out. */
    @SuppressWarnings("UnusedVariable")
    private long sum;

    Prefetch(Partitions partitions, int quorum, CoreListener listener) {
        this.partitions = partitions;
        this.quorum = quorum;
        Pass ranks = (partition, slot) -> partition.prefetch() + slot.leaf.height();
        Pass timers = (partition, _) -> listener.prefetch(partition);
        Pass batch = (_, slot) ->
                slot.batch.hash().a() + slot.batch.header().parent().a();
        Pass heads = (partition, _) -> partition.chain.prefetchHeads();
        Pass held = (partition, slot) -> partition.chain.holds(slot.leaf) ? 1 : 0;
        Pass publisher = (_, slot) -> readFirstPublisher(slot.batch);
        Pass table = (partition, slot) -> partition.chain.sequences().rowsHeldFor(firstMember(slot.batch));
        Pass rows =
                (partition, slot) -> partition.chain.sequences().tableAtTip().prefetch(firstMember(slot.batch));
        Pass summary = (partition, _) -> partition.chain.prefetchSummary();
        toPrepare = List.of(ranks, batch, publisher, timers, heads, table, rows);
        toCommit = List.of(ranks, timers);
        toAttest = List.of(ranks, timers, held);
        toCertify = List.of(ranks, batch, publisher, timers, heads, table, held, summary, rows);
    }

    /** Nearly always a round's slots move together, so the first tells which step comes. */
    void read(List<Slot> moving) {
        if (moving.size() < 2) {
            return;
        }
        @Nullable Partition[] theirs = new Partition[moving.size()];
        for (int i = 0; i < theirs.length; i++) {
            Slot slot = moving.get(i);
            theirs[i] = slot.partition != null ? slot.partition : partitions.get(slot.leaf.partition());
        }
        long read = 0;
        for (Pass pass : passesFor(moving.getFirst())) {
            for (int i = 0; i < theirs.length; i++) {
                Partition partition = theirs[i];
                read += partition == null ? 0 : pass.read(partition, moving.get(i));
            }
        }
        sum += read;
    }

    private List<Pass> passesFor(Slot slot) {
        if (slot.votes(Phase.ATTEST) >= quorum) {
            return toCertify;
        } else if (slot.votes(Phase.COMMIT) >= quorum) {
            return toAttest;
        }
        return slot.isPrepared ? toCommit : toPrepare;
    }

    private static long readFirstPublisher(Batch batch) {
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
