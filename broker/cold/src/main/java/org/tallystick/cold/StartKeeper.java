package org.tallystick.cold;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.storage.Store;

/**
 * Keeps a partition's certified trim point in the object store, whenever the segments there do not begin with the log's first batch.
 * A backup of the data folder has an older one, and could otherwise prove to nobody that the log may begin with what is left (P1). See
 * {@link BackupUpdate}. Thread-safe.
 */
final class StartKeeper {
    private final Store store;
    private final NodeBucket bucket;
    private final GovernanceCopy governance;
    private volatile int keptEpoch;

    StartKeeper(Store store, NodeBucket bucket) {
        this.store = store;
        this.bucket = bucket;
        governance = new GovernanceCopy(store, bucket);
    }

    /** Once in each round, since the store may have lost it. */
    void renewGovernance() throws IOException {
        keptEpoch = 0;
        try {
            keepGovernanceUpTo(governance.epochOfLog());
        } catch (DamagedHistoryException awaitsRepair) {
            // No trim point of a later epoch is stored until then.
        }
    }

    private boolean keepsEpochOf(BatchHeader trim) throws IOException {
        if (store.height(Catalog.GOVERNANCE_PARTITION) < trim.governanceHeight()) {
            return keptEpoch >= trim.epoch();
        }
        keepGovernanceUpTo(trim.epoch());
        return true;
    }

    private void keepGovernanceUpTo(int epoch) throws IOException {
        if (epoch > keptEpoch) {
            var _ = governance.keep(0, epoch);
            keptEpoch = epoch;
        }
    }

    /** The store may have lost it. And it holds batches and names publishers, so it follows the trim point even when no segment is left. */
    void renew(int partition, boolean hasSegments) throws IOException {
        if (store.startHeight(partition) > 0
                && (hasSegments
                        || !namesBefore(partition, StartName.ofOwn(store, partition))
                                .isEmpty())) {
            var _ = keep(partition);
        }
    }

    /** Returns the height of the start that it has just read back, or 0 if the node cannot prove its trim point now. */
    long keep(int partition) throws IOException {
        int recovery = store.localLog().branch(partition).recovery();
        Optional<LogStart> start;
        Optional<SuppliedRange> proof;
        try {
            start = store.logStart(partition);
            proof = start.flatMap(own ->
                    store.read(partition, own.snapshot().height(), 1).map(range -> new SuppliedRange(own, range)));
            if (proof.isEmpty()
                    || !keepsEpochOf(start.orElseThrow().trim().batch().header())) {
                return 0;
            }
        } catch (DamagedHistoryException awaitsRepair) {
            return 0;
        }
        ChainHead head = start.orElseThrow().snapshot().head();
        String name = StartName.of(head.timeMillis(), head.height(), recovery);
        if (bucket.start(partition, name).isEmpty()) {
            bucket.putStart(partition, name, proof.get());
            if (bucket.start(partition, name).isEmpty()) {
                throw bucket.notGivenBack();
            }
        }
        for (String older : namesBefore(partition, name)) {
            bucket.deleteStart(partition, older);
        }
        return head.height();
    }

    private List<String> namesBefore(int partition, String name) throws IOException {
        return bucket.startsAfter(partition, "").stream()
                .filter(other -> other.compareTo(name) < 0)
                .toList();
    }
}
