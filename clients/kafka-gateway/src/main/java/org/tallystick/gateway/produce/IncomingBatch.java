package org.tallystick.gateway.produce;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Header;
import org.tallystick.gateway.wire.ClientSoftware;
import org.tallystick.gateway.wire.VerifiedHeaders;
import org.tallystick.ledger.log.Limits;

/**
 * One partition's part of a produce request, unpacked.
 *
 * @param contents empty if it {@link #isTooLarge}
 */
record IncomingBatch(
        long producerId, short epoch, int firstSequence, List<Content> contents, int bytes, ClientSoftware sender) {
    /** Bounds what a few compressed bytes can unpack to. */
    private static final int MAX_UNPACKED_BYTES = 32 * Limits.MIB;

    private static final int MAX_RECORDS = 100_000;
    private static final int BYTES_AROUND_A_RECORD = 256;

    IncomingBatch(long producerId, short epoch, int firstSequence, List<Content> contents, int bytes) {
        this(producerId, epoch, firstSequence, contents, bytes, ClientSoftware.UNNAMED);
    }

    boolean isIdempotent() {
        return producerId != RecordBatch.NO_PRODUCER_ID;
    }

    /** Its producer may split it and send it again under the same numbers, so those still count. */
    boolean isTooLarge() {
        return contents.isEmpty();
    }

    static ApiException tooLarge() {
        return new RecordTooLargeException("A batch may unpack to 100,000 records and 32 MiB.");
    }

    /** @throws ApiException with the error for the client */
    static IncomingBatch of(@Nullable BaseRecords records, ClientSoftware sender) {
        try {
            DefaultRecordBatch batch = onlyBatchOf(records);
            int count = Objects.requireNonNull(batch.countOrNull());
            if (count < 1 || (batch.hasProducerId() && Math.min(batch.baseSequence(), batch.producerEpoch()) < 0)) {
                throw new InvalidRecordException(
                        "A batch needs records, and an idempotent one a sequence number and an epoch.");
            }
            ByteBuffer body = bodyOf(batch, (MemoryRecords) Objects.requireNonNull(records));
            long producerId = batch.hasProducerId() ? batch.producerId() : RecordBatch.NO_PRODUCER_ID;
            if (count > MAX_RECORDS || body.remaining() > MAX_UNPACKED_BYTES) {
                return new IncomingBatch(producerId, batch.producerEpoch(), batch.baseSequence(), List.of(), 0, sender);
            }
            int bytes = body.remaining() + count * BYTES_AROUND_A_RECORD;
            var contents = new ArrayList<Content>(count);
            for (int i = 0; i < count; i++) {
                contents.add(contentOf(DefaultRecord.readFrom(body, 0, batch.baseTimestamp(), 0, null)));
            }
            if (body.hasRemaining()) {
                throw new InvalidRecordException("A batch has more records than it says.");
            }
            return new IncomingBatch(producerId, batch.producerEpoch(), batch.baseSequence(), contents, bytes, sender);
        } catch (ApiException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            throw new InvalidRecordException("The batch cannot be unpacked: " + e.getMessage(), e);
        }
    }

    private static DefaultRecordBatch onlyBatchOf(@Nullable BaseRecords records) {
        Iterator<MutableRecordBatch> batches = (records instanceof MemoryRecords memory ? memory : MemoryRecords.EMPTY)
                .batches()
                .iterator();
        if (!batches.hasNext() || !(batches.next() instanceof DefaultRecordBatch batch) || batches.hasNext()) {
            throw new InvalidRecordException(
                    "A partition takes exactly one batch a request, in the format of Kafka 0.11 and later.");
        }
        batch.ensureValid();
        if (batch.isTransactional() || batch.isControlBatch()) {
            throw ProduceHandler.noTransactions();
        }
        return batch;
    }

    /** Kafka's own iterators would allocate whatever a compressed record claims to need. */
    private static ByteBuffer bodyOf(DefaultRecordBatch batch, MemoryRecords records) throws IOException {
        if (!batch.isCompressed()) {
            return records.buffer()
                    .slice()
                    .limit(batch.sizeInBytes())
                    .position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        }
        try (InputStream unpacked = batch.recordInputStream(BufferSupplier.NO_CACHING)) {
            return ByteBuffer.wrap(unpacked.readNBytes(MAX_UNPACKED_BYTES + 1));
        }
    }

    private static Content contentOf(DefaultRecord record) {
        List<Header> headers = record.headers().length == 0
                ? List.of()
                : Arrays.stream(record.headers())
                        .filter(header -> !VerifiedHeaders.isReserved(header.key()))
                        .map(header -> new Header(header.key(), header.value()))
                        .toList();
        return new Content(
                Utils.toNullableArray(record.key()),
                Utils.toNullableArray(record.value()),
                headers,
                record.timestamp() < 0 ? null : record.timestamp());
    }
}
