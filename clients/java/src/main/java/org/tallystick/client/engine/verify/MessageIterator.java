package org.tallystick.client.engine.verify;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.roster.Roster;

/** Makes the messages of verified batches one at a time, so that those not yet wanted take no more room than they came in. */
public final class MessageIterator {
    private final Roster roster;
    private final TopicPartition name;
    private final List<Batch> batches;
    private final long fromOffset;
    private final Message.Source source;
    private final LongUnaryOperator viewAtHeight;

    private int batchIndex;
    private int sliceIndex;
    private int recordIndex;
    private List<ByteBuffer> records = List.of();
    private long offset;
    private @Nullable ChainHead head;

    MessageIterator(
            Roster roster,
            TopicPartition name,
            List<Batch> batches,
            int firstBatch,
            long fromOffset,
            Message.Source source,
            LongUnaryOperator viewAtHeight) {
        this.roster = roster;
        this.name = name;
        this.batches = batches;
        this.batchIndex = firstBatch;
        this.offset = batches.get(firstBatch).firstOffset();
        this.fromOffset = fromOffset;
        this.source = source;
        this.viewAtHeight = viewAtHeight;
    }

    /** Null after the last. */
    public @Nullable Message next() {
        while (batchIndex < batches.size()) {
            Batch batch = batches.get(batchIndex);
            if (sliceIndex == batch.sliceCount()) {
                batchIndex++;
                sliceIndex = 0;
                continue;
            }
            Slice slice = batch.slice(sliceIndex);
            if (head == null || head.height() != batch.height()) {
                head = batch.head();
            }
            if (recordIndex == 0) {
                records = slice.records().views();
            }
            int index = recordIndex++;
            if (recordIndex == records.size()) {
                sliceIndex++;
                recordIndex = 0;
            }
            if (offset++ >= fromOffset) {
                var after = new Position(name, offset, head, viewAtHeight.applyAsLong(batch.height()));
                return new Message(
                        after, slice, index, roster, batch.epoch(), batch.level(), records.get(index), source);
            }
        }
        return null;
    }
}
