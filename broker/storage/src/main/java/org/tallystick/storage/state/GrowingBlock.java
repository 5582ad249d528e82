package org.tallystick.storage.state;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.storage.archive.Block;
import org.tallystick.storage.archive.BlockStart;
import org.tallystick.storage.archive.IncomingBlock;
import org.tallystick.storage.journal.BatchNote;
import org.tallystick.storage.journal.Extent;

/** Gathers a partition's newest certified batches while they lie scattered in the journal. */
final class GrowingBlock {
    private final BlockStart start;
    private final long parentHeight;
    private final long targetBytes;
    private Map<Long, Batch> carried = Map.of();
    private long[] places = new long[8 * JournalBlock.FIELDS];
    private int count;
    private long batchBytes;

    private long lastTimeMillis;
    private LockProof certificate;

    GrowingBlock(BlockStart start, long targetBytes, LockProof certificate) {
        this.start = start;
        this.parentHeight = start.parent().height();
        this.targetBytes = targetBytes;
        this.certificate = certificate;
    }

    /** See {@link LogState#prefetch(int, long)}. */
    long prefetch(int depth) {
        return depth == 0 ? batchBytes + count : places[Math.min(places.length - 1, count * JournalBlock.FIELDS + 1)];
    }

    boolean hasRoomFor(HeldBatch[] chain) {
        long bytes = batchBytes;
        for (HeldBatch link : chain) {
            bytes += link.note.sizeBytes();
        }
        return count + chain.length <= Limits.MAX_RANGE_BATCHES && bytes <= targetBytes;
    }

    /** @param record where the proof lies, which certifies the last of the chain */
    void add(HeldBatch[] chain, LockProof proof, Extent record) {
        for (int i = 0; i < chain.length; i++) {
            int at = count++ * JournalBlock.FIELDS;
            if (at == places.length) {
                places = Arrays.copyOf(places, 2 * at);
            }
            BatchNote batch = chain[i].note;
            if (chain[i].position == HeldBatch.NOWHERE) {
                carried = carried.isEmpty() ? new HashMap<>() : carried;
                carried.put(batch.height(), batch.batch());
            }
            places[at + JournalBlock.BATCH_POSITION] = chain[i].position;
            places[at + JournalBlock.CERTIFICATE_POSITION] = record.position();
            places[at + JournalBlock.LENGTHS] =
                    (long) batch.sizeBytes() << 32 | (i == chain.length - 1 ? record.length() : 0);
            for (int slice = 0; slice < batch.sliceCount(); slice++) {
                places[at + JournalBlock.PUBLISHERS] |= Block.bitOf(batch.rowKeyOf(slice));
            }
            batchBytes += batch.sizeBytes();
            lastTimeMillis = batch.timeMillis();
        }
        certificate = proof;
    }

    /** Lets go of the last certificate's bundle, which would otherwise stay on the heap until the archive pass. */
    void close() {
        certificate.pack();
    }

    int certificateBytes() {
        return certificate.sizeBytes();
    }

    boolean holds(long height) {
        return height > parentHeight && height <= lastHeight();
    }

    long lastHeight() {
        return parentHeight + count;
    }

    /** The block as it is now, for use outside the state's lock. */
    JournalBlock view(JournalReader records) {
        return new JournalBlock(records, start, places, count, Map.copyOf(carried), certificate);
    }

    IncomingBlock asIncoming(JournalReader records, Retention retention) {
        JournalBlock block = view(records);
        return new IncomingBlock(block.start(), count, (int) batchBytes, lastTimeMillis, retention, block);
    }
}
