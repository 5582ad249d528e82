package org.tallystick.serving;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;

/** Newly certified batches, shared by all shards. The certificate is cut, and the range encoded, only if needed. */
final class Announcement {
    final List<Batch> batches;
    final int partition;
    final long firstHeight;
    final long lastHeight;
    final long governanceHeight;
    final int sizeBytes;
    private final Supplier<CertifiedRange> cut;
    // Two shards may both fill these in. They get equal values, so the race only costs the work.
    private volatile @Nullable CertifiedRange range;
    private volatile @Nullable Delivery whole;

    Announcement(List<Batch> batches, Supplier<CertifiedRange> cut) {
        this.batches = batches;
        this.cut = cut;
        partition = batches.getFirst().partition();
        firstHeight = batches.getFirst().height();
        lastHeight = firstHeight + batches.size() - 1;
        governanceHeight = batches.getLast().governanceHeight();
        int bytes = 0;
        for (int i = 0; i < batches.size(); i++) {
            bytes += batches.get(i).sizeBytes();
        }
        sizeBytes = bytes;
    }

    CertifiedRange range() {
        CertifiedRange known = range;
        if (known == null) {
            known = cut.get();
            range = known;
        }
        return known;
    }

    boolean holdsBatchAfter(long height) {
        return firstHeight <= height + 1 && height < lastHeight;
    }

    /** The part above {@code height}, which is nearly always all of it. */
    Delivery after(long height) {
        if (height >= firstHeight) {
            List<Batch> rest = batches.subList((int) (height - firstHeight) + 1, batches.size());
            return Delivery.of(new CertifiedRange(rest, range().certificate()));
        }
        Delivery known = whole;
        if (known == null) {
            known = Delivery.of(range());
            whole = known;
        }
        return known;
    }
}
