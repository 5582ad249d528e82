package org.tallystick.cold;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.EpochProof;
import org.tallystick.storage.Store;

/**
 * The governance log in the object store: all of it in group 0, and elsewhere as far as the roster's last change. A stored trim point proves nothing to members who have
 * lost the change that began its epoch, and a backup may be older than that. Each object is one range, named by the height before it.
 */
final class GovernanceCopy {
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;

    private final Store store;
    private final NodeBucket bucket;

    GovernanceCopy(Store store, NodeBucket bucket) {
        this.store = store;
        this.bucket = bucket;
    }

    /** That of the last batch. */
    int epochOfLog() {
        long head = store.height(LOG);
        return head == 0 ? 0 : ownBatch(head).epoch();
    }

    /**
     * Reads the copy through until it is in that epoch, and writes what is missing or of another branch. Returns the height reached.
     *
     * @param afterHeight 0, or what this has returned before
     */
    long keep(long afterHeight, int epoch) throws IOException {
        long head = store.height(LOG);
        long reached = afterHeight;
        for (int reachedEpoch = 0; reachedEpoch < epoch && reached < head; ) {
            CertifiedRange range = storedAfter(reached, head).orElse(null);
            if (range == null) {
                bucket.putGovernance(store.read(LOG, reached, Limits.MIB).orElseThrow());
                range = storedAfter(reached, head).orElseThrow(bucket::notGivenBack);
            }
            if (range.last().height() > store.height(LOG)) {
                // Its end has not been compared with the log, which may yet go another way.
                break;
            }
            reached = range.last().height();
            reachedEpoch = range.last().epoch();
        }
        return reached;
    }

    private Optional<CertifiedRange> storedAfter(long height, long head) throws IOException {
        return bucket.governanceAfter(height).filter(range -> {
            long common = Math.min(head, range.last().height());
            return range.batches().get((int) (common - height - 1)).isSameAs(ownBatch(common));
        });
    }

    /** The stored ranges in their order, as far as none is missing. The later ones may be of another branch. */
    List<CertifiedRange> stored() throws IOException {
        var ranges = new ArrayList<CertifiedRange>();
        for (Optional<CertifiedRange> next = bucket.governanceAfter(0);
                next.isPresent();
                next = bucket.governanceAfter(next.get().last().height())) {
            ranges.add(next.get());
        }
        return ranges;
    }

    /** The stored ranges that reach beyond the folder's log, in their order. There are none if any is of a later epoch. */
    List<CertifiedRange> stranded(int epoch) throws IOException {
        var ranges = new ArrayList<CertifiedRange>();
        long head = store.height(LOG);
        NavigableSet<Long> starts = bucket.governanceStarts();
        for (long after : starts.tailSet(Objects.requireNonNullElse(starts.floor(head), head))) {
            bucket.governanceAfter(after)
                    .filter(range -> range.last().height() > head
                            && !store.localLog().enactedRecovery().givesUp(range.certificate()))
                    .ifPresent(ranges::add);
        }
        return ranges.stream().anyMatch(range -> range.last().epoch() > epoch) ? List.of() : ranges;
    }

    /** Others' batches from the folder's log up to that stranded range. Empty unless they link to it, so they are of this node's branch. */
    List<CertifiedRange> bridgeTo(CertifiedRange stranded, StoppedReplica.Spares others) {
        var bridge = new ArrayList<CertifiedRange>();
        for (ChainHead reached = store.localLog().head(LOG);
                reached.height() < stranded.first().height() - 1; ) {
            CertifiedRange next = others.after(LOG, reached.height()).orElse(null);
            if (next == null || !next.first().follows(reached)) {
                return List.of();
            }
            bridge.add(next);
            reached = next.last().head();
        }
        return !bridge.isEmpty()
                        && bridge.getLast().batches().stream()
                                .anyMatch(batch -> stranded.first().follows(batch))
                ? bridge
                : List.of();
    }

    /** What leads from the folder's log to that change. Empty unless the hashes link the two, so nothing of a lost branch is returned. */
    List<CertifiedRange> upToLastChangeOf(Roster roster) throws IOException {
        long head = store.height(LOG);
        if (head == 0
                || roster.epoch() == 0
                || !(roster.seatHistory().amendments().getLast().proof() instanceof EpochProof change)
                || change.batch().height() <= head) {
            return List.of();
        }
        var ranges = new ArrayList<CertifiedRange>();
        Batch last = ownBatch(head);
        for (CertifiedRange stored : stored()) {
            var fresh = new ArrayList<Batch>();
            for (Batch batch : stored.batches()) {
                if (batch.follows(last) && batch.height() <= change.batch().height()) {
                    fresh.add(batch);
                    last = batch;
                }
            }
            if (last.isSameAs(change.batch())) {
                ranges.add(new CertifiedRange(fresh, change.certificate()));
                return ranges;
            } else if (!fresh.isEmpty()) {
                ranges.add(new CertifiedRange(fresh, stored.certificate()));
            }
        }
        return List.of();
    }

    private Batch ownBatch(long height) {
        return store.readBatch(LOG, height).orElseThrow().batch();
    }
}
