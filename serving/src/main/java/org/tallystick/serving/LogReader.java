package org.tallystick.serving;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.History;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ToClient;

/** Finds things in the stored log. It may wait for the disk, so only {@link DiskReads} hands it out. */
final class LogReader {
    private final History history;

    LogReader(History history) {
        this.history = history;
    }

    long height(int partition) {
        return history.height(partition);
    }

    /** The batches after a height that is known to be below {@link #height}. */
    CertifiedRange rangeAfter(int partition, long height, int softLimitBytes) {
        return history.read(partition, height, softLimitBytes)
                .filter(range -> range.partition() == partition && range.first().height() == height + 1)
                .orElseThrow(() -> damage(partition, height + 1, "cannot be found"));
    }

    /** 0 if the log does not reach the offset. */
    long heightOfOffset(int partition, long offset) {
        return history.heightOfOffset(partition, offset).orElse(0L);
    }

    CertifiedHeader headerAtOrAbove(int partition, long height) {
        CertifiedRange range = rangeAfter(partition, height - 1, 1);
        return CertifiedHeader.of(range, range.batches().size() - 1);
    }

    Optional<ToClient.Logged> latestSlice(int partition, PublisherId publisher) {
        return history.heightOfLatest(partition, publisher)
                .map(height ->
                        lastMatch(partition, height, slice -> slice.publisher().equals(publisher)));
    }

    /** The slice that holds this one's first sequence number, if any does, and then the publisher's latest. */
    List<ToClient.Logged> slicesThatPassed(SliceHeader passed) {
        int partition = passed.partition();
        PublisherId publisher = passed.publisher();
        long sequence = passed.firstSequence();
        Optional<ToClient.Logged> holder = history.heightOfSequence(partition, publisher, sequence)
                .map(height -> lastMatch(
                        partition,
                        height,
                        slice -> slice.publisher().equals(publisher) && slice.firstSequence() <= sequence));
        var found = new ArrayList<ToClient.Logged>(2);
        holder.ifPresent(found::add);
        latestSlice(partition, publisher)
                .filter(latest -> holder.isEmpty()
                        || !holder.get().proof().header().equals(latest.proof().header()))
                .ifPresent(found::add);
        return found;
    }

    private ToClient.Logged lastMatch(int partition, long height, Predicate<SliceHeader> isWanted) {
        CertifiedRange range = rangeAfter(partition, height - 1, 1);
        List<Slice> slices = range.first().slices();
        for (int index = slices.size() - 1; index >= 0; index--) {
            if (isWanted.test(slices.get(index).header())) {
                return ToClient.Logged.of(range, 0, index);
            }
        }
        throw damage(partition, height, "lacks a slice that the index places there");
    }

    private static DamagedHistoryException damage(int partition, long height, String problem) {
        return new DamagedHistoryException(
                "Partition " + partition + ": the batch at height " + height + " " + problem
                        + ". Clients can read it from other members. Check this node's disk.",
                null);
    }
}
