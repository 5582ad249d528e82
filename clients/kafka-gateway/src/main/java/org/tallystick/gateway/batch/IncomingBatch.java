package org.tallystick.gateway.batch;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.CompressionType;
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
import org.tallystick.gateway.app.CopySource;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.VerifiedHeaders;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.habits.UnnamedLibrary;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.UnpackingAllowance;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Limits;

/**
 * One partition's part of a produce request, unpacked.
 *
 * @param contents empty if it was not unpacked
 * @param refusal why not. Its producer may send it again under the same numbers, whole or split, so those still count
 * @param mayChange whether its client may have sent these records before with other timestamps, or to other partitions
 * @param sources one for each of the contents
 * @param checksums likewise, for {@link RecentBatches}. They are made on the connection's thread, which has just read the records
 */
public record IncomingBatch(
        long producerId,
        short epoch,
        int firstSequence,
        List<Content> contents,
        int bytes,
        ClientSoftware sender,
        @Nullable ApiException refusal,
        boolean mayChange,
        List<CopySource> sources,
        int[] checksums) {
    /** Bounds what a few compressed bytes can unpack to. */
    public static final int MAX_UNPACKED_BYTES = 32 * Limits.MIB;

    private static final int MAX_RECORDS = 100_000;
    private static final int MAX_HEADERS = 400_000;

    private static final int BYTES_AROUND_A_RECORD = 256;
    private static final int BYTES_AROUND_A_HEADER = 96;

    /** LZ4 takes the buffer that a batch asks for, of up to 4 MiB, however little is in it. */
    private static final ThreadLocal<BufferSupplier> BUFFERS = ThreadLocal.withInitial(BufferSupplier::create);

    public IncomingBatch(long producerId, short epoch, int firstSequence, List<Content> contents, int bytes) {
        this(producerId, epoch, firstSequence, contents, bytes, ClientSoftware.UNNAMED, null);
    }

    public IncomingBatch(
            long producerId,
            short epoch,
            int firstSequence,
            List<Content> contents,
            int bytes,
            ClientSoftware sender,
            @Nullable ApiException refusal) {
        this(
                producerId,
                epoch,
                firstSequence,
                contents,
                bytes,
                sender,
                refusal,
                sender.mayChangeARetry(),
                Collections.nCopies(contents.size(), CopySource.UNKNOWN),
                RecentBatches.checksumsOf(contents));
    }

    public IncomingBatch from(UnnamedLibrary library) {
        return library == UnnamedLibrary.PYTHON
                ? new IncomingBatch(
                        producerId, epoch, firstSequence, contents, bytes, sender, refusal, false, sources, checksums)
                : this;
    }

    public boolean fitsOneSlice() {
        return contents().size() <= Limits.MAX_SLICE_RECORDS && bytes() <= Limits.MIB;
    }

    public boolean isIdempotent() {
        return producerId != RecordBatch.NO_PRODUCER_ID;
    }

    public static ApiException tooLarge() {
        return new RecordTooLargeException("A batch may unpack to 100,000 records, 400,000 headers and 32 MiB.");
    }

    /** @throws ApiException with the error for the client */
    public static boolean isCompressed(@Nullable BaseRecords records) {
        return onlyBatchOf(records).isCompressed();
    }

    /** @throws ApiException with the error for the client */
    public static IncomingBatch refused(@Nullable BaseRecords records, ClientSoftware sender, ApiException why) {
        return refused(onlyBatchOf(records), sender, why);
    }

    /**
     * @param latestMillis a later timestamp is refused
     * @throws ApiException with the error for the client
     */
    public static IncomingBatch of(
            @Nullable BaseRecords records, ClientSoftware sender, long latestMillis, UnpackingAllowance allowance) {
        try {
            DefaultRecordBatch batch = onlyBatchOf(records);
            int count = Objects.requireNonNull(batch.countOrNull());
            if (count > MAX_RECORDS) {
                return refused(batch, sender, tooLarge());
            }
            ByteBuffer body = ((MemoryRecords) Objects.requireNonNull(records))
                    .buffer()
                    .slice()
                    .limit(batch.sizeInBytes())
                    .position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
            if (!batch.isCompressed()) {
                return read(batch, count, body, sender, latestMillis, _ -> {});
            }
            return unpack(batch, count, body, sender, latestMillis, allowance);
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
            throw KafkaErrors.noTransactions();
        }
        if (Objects.requireNonNull(batch.countOrNull()) < 1
                || (batch.hasProducerId() && Math.min(batch.baseSequence(), batch.producerEpoch()) < 0)) {
            throw new InvalidRecordException(
                    "A batch needs records, and an idempotent one a sequence number and an epoch.");
        }
        return batch;
    }

    /** Kafka's own iterators would allocate whatever a compressed record claims to need. */
    private static IncomingBatch unpack(
            DefaultRecordBatch batch,
            int count,
            ByteBuffer packed,
            ClientSoftware sender,
            long latestMillis,
            UnpackingAllowance allowance)
            throws IOException {
        boolean isSnappy = batch.compressionType() == CompressionType.SNAPPY;
        long claimed = isSnappy ? ClaimedSizes.ofSnappy(packed) : 0;
        if (claimed > MAX_UNPACKED_BYTES) {
            return refused(batch, sender, tooLarge());
        }
        // The work is paid for as it is done, since the batch may yet prove malformed.
        allowance.spend(claimed);
        try (InputStream unpacked = batch.recordInputStream(BUFFERS.get())) {
            byte[] body = (isSnappy ? unpacked : allowance.spendingOn(unpacked)).readNBytes(MAX_UNPACKED_BYTES + 1);
            return read(batch, count, ByteBuffer.wrap(body), sender, latestMillis, allowance::spend);
        }
    }

    /** @param onGrowth hears how much more than their bytes the records will take */
    private static IncomingBatch read(
            DefaultRecordBatch batch,
            int count,
            ByteBuffer body,
            ClientSoftware sender,
            long latestMillis,
            LongConsumer onGrowth) {
        if (body.remaining() > MAX_UNPACKED_BYTES) {
            return refused(batch, sender, tooLarge());
        }
        long headers = ClaimedSizes.headersIn(body, count);
        if (headers > MAX_HEADERS) {
            return refused(batch, sender, tooLarge());
        }
        int bytes = body.remaining() + count * BYTES_AROUND_A_RECORD + (int) headers * BYTES_AROUND_A_HEADER;
        onGrowth.accept(bytes - body.remaining());
        var contents = new ArrayList<Content>(count);
        var sources = new ArrayList<CopySource>(count);
        for (int i = 0; i < count; i++) {
            int start = body.position();
            DefaultRecord record = DefaultRecord.readFrom(body, 0, batch.baseTimestamp(), 0, null);
            if (record.timestamp() > latestMillis) {
                return refused(batch, sender, tooFarAhead(record.timestamp(), latestMillis, batch.hasProducerId()));
            }
            Content content = contentOf(record);
            if (content.headers().size() > Content.MAX_HEADERS) {
                // At MESSAGE_TOO_LARGE the Java client would split the batch by its bytes, and send it again without
                // end.
                return refused(batch, sender, new InvalidRecordException("A record may have 1,024 headers."));
            }
            CopySource source = CopySource.of(record.headers());
            // A native publisher may put that character in a name, and a job must be able to copy what it has been
            // served.
            if (mayHaveAlteredName(content)
                    && (source == CopySource.UNKNOWN
                            || !ClaimedSizes.areHeaderNamesUtf8(body.slice(start, body.position() - start)))) {
                return refused(
                        batch,
                        sender,
                        new InvalidRecordException("A header's name must be UTF-8, without a replacement character."));
            }
            contents.add(content);
            sources.add(source);
        }
        if (body.hasRemaining()) {
            throw new InvalidRecordException("A batch has more records than it says.");
        }
        return new IncomingBatch(
                producerOf(batch),
                batch.producerEpoch(),
                batch.baseSequence(),
                contents,
                bytes,
                sender,
                null,
                sender.mayChangeARetry(),
                sources,
                RecentBatches.checksumsOf(contents));
    }

    /**
     * Consumers are shown timestamps that are a little further ahead, since clocks differ. A job that copies such a record need only wait. P2, P4:
     * that takes idempotence, without which its retries could double or reorder other batches.
     */
    private static ApiException tooFarAhead(long timestampMillis, long latestMillis, boolean isIdempotent) {
        String reason = "A timestamp is in milliseconds since 1970, and " + timestampMillis
                + " is further ahead than the gateway's --timestamp-lead allows.";
        return isIdempotent && timestampMillis - latestMillis <= 2 * GatewayApp.CLOCKS_APART_MILLIS
                ? new NotEnoughReplicasException(reason + " It will be taken within two minutes.")
                : new InvalidTimestampException(reason);
    }

    /** Kafka's parser puts that character for bytes that are not UTF-8, so two names would be logged as one. */
    private static boolean mayHaveAlteredName(Content content) {
        for (Header header : content.headers()) {
            if (header.name().indexOf('\uFFFD') >= 0) {
                return true;
            }
        }
        return false;
    }

    private static IncomingBatch refused(DefaultRecordBatch batch, ClientSoftware sender, ApiException why) {
        return new IncomingBatch(
                producerOf(batch), batch.producerEpoch(), batch.baseSequence(), List.of(), 0, sender, why);
    }

    /** kafkajs deals records without a key out anew at each try. */
    public boolean mayHaveMovedIn(Topic topic) {
        return mayChange && topic.partitionCount() > 1 && contents.stream().anyMatch(content -> content.key() == null);
    }

    private static long producerOf(DefaultRecordBatch batch) {
        return batch.hasProducerId() ? batch.producerId() : RecordBatch.NO_PRODUCER_ID;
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
