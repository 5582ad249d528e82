package org.tallystick.storage.state;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.storage.archive.Arrival;
import org.tallystick.storage.archive.BlockStart;
import org.tallystick.storage.journal.Extent;

/** Gathers a partition's newest certified batches while they lie scattered in the journal. */
final class GrowingBlock {
    private final BlockStart start;
    private final Map<Long, Batch> carried = new HashMap<>();
    private long[] places = new long[2 * JournalBlock.FIELDS];
    private int count;
    private long batchBytes;
    private long lastTimeMillis;
    private LockProof certificate;

    GrowingBlock(BlockStart start, LockProof certificate) {
        this.start = start;
        this.certificate = certificate;
    }

    boolean hasRoomFor(List<HeldBatch> chain, long targetBytes) {
        long bytes = batchBytes;
        for (HeldBatch link : chain) {
            bytes += link.batch().sizeBytes();
        }
        return count + chain.size() <= Limits.MAX_RANGE_BATCHES && bytes <= targetBytes;
    }

    /** @param record where the proof lies, which certifies the last of the chain */
    void add(List<HeldBatch> chain, LockProof proof, Extent record) {
        for (HeldBatch link : chain) {
            int at = count++ * JournalBlock.FIELDS;
            if (at == places.length) {
                places = Arrays.copyOf(places, 2 * at);
            }
            Batch batch = link.batch();
            if (link.extent() == null) {
                carried.put(batch.height(), batch);
            }
            places[at + JournalBlock.BATCH_POSITION] =
                    link.extent() == null ? 0 : link.extent().position();
            places[at + JournalBlock.CERTIFICATE_POSITION] = record.position();
            places[at + JournalBlock.LENGTHS] = (long) batch.sizeBytes() << 32
                    | (batch.height() == proof.leaf().height() ? record.length() : 0);
            batchBytes += batch.sizeBytes();
            lastTimeMillis = batch.header().timeMillis();
        }
        certificate = proof;
    }

    boolean holds(long height) {
        return height > start.parent().height() && height <= lastHeight();
    }

    long lastHeight() {
        return start.parent().height() + count;
    }

    /** The block as it is now, for use outside the state's lock. */
    JournalBlock view(RecordReader records) {
        return new JournalBlock(records, start, places, count, Map.copyOf(carried), certificate);
    }

    Arrival arrival(RecordReader records, Retention retention) {
        return new Arrival(start, count, (int) batchBytes, lastTimeMillis, retention, view(records)::readAll);
    }
}
