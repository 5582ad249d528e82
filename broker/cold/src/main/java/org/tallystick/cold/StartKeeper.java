package org.tallystick.cold;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.storage.Store;

/**
 * Keeps a partition's certified trim point in the object store, from before the first segment is deleted there. A backup of the data
 * folder has an older one, and could otherwise prove to nobody that the log may begin with what is left (P1). See {@link LaterStarts}.
 */
final class StartKeeper {
    private final Store store;
    private final NodeBucket bucket;

    StartKeeper(Store store, NodeBucket bucket) {
        this.store = store;
        this.bucket = bucket;
    }

    /** A start holds batches and names publishers, so it must follow the trim point even when no segment is left to delete. */
    void renew(int partition) throws IOException {
        if (store.startHeight(partition) > 0
                && !namesBefore(partition, StartName.ofOwn(store, partition)).isEmpty()) {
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
        } catch (DamagedHistoryException awaitsRepair) {
            return 0;
        }
        if (proof.isEmpty()) {
            return 0;
        }
        ChainHead head = start.orElseThrow().snapshot().head();
        String name = StartName.of(head.timeMillis(), head.height(), recovery);
        if (bucket.start(partition, name).isEmpty()) {
            bucket.putStart(partition, name, proof.get());
            if (bucket.start(partition, name).isEmpty()) {
                throw bucket.failed(new IOException("The store does not give back what it has just been given"));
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
