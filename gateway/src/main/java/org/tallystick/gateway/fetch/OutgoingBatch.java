package org.tallystick.gateway.fetch;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Header;
import org.tallystick.client.model.Message;
import org.tallystick.ledger.codec.MalformedException;

/** Consecutive messages as one Kafka batch. */
final class OutgoingBatch {
    /** Marks a message whose publisher did not follow the record format. Its value is then the bytes that the log holds. */
    private static final String UNDECODABLE = "tallystick.undecodable";

    private static final RecordHeader[] NO_HEADERS = {};

    private final long firstOffset;
    private final int expectedBytes;
    private final int maxBytes;
    private final boolean mustHaveOne;
    private @Nullable MemoryRecordsBuilder builder;

    OutgoingBatch(long firstOffset, int expectedBytes, int maxBytes, boolean mustHaveOne) {
        this.firstOffset = firstOffset;
        this.expectedBytes = expectedBytes;
        this.maxBytes = maxBytes;
        this.mustHaveOne = mustHaveOne;
    }

    /** Returns false if it does not fit. */
    boolean add(Message message) {
        // Not through the message, which would keep what it has unpacked.
        Content content;
        try {
            content = Content.decode(message.record());
        } catch (MalformedException e) {
            content = new Content(null, message.record(), List.of(new Header(UNDECODABLE, null)), null);
        }
        return add(content, message.timeMillis());
    }

    boolean add(Content content, long certifiedMillis) {
        RecordHeader[] headers = content.headers().isEmpty()
                ? NO_HEADERS
                : content.headers().stream()
                        .map(header -> new RecordHeader(header.name(), header.value()))
                        .toArray(RecordHeader[]::new);
        long used = builder == null ? DefaultRecordBatch.RECORD_BATCH_OVERHEAD : builder.estimatedSizeInBytes();
        int size = DefaultRecord.sizeInBytes(
                Integer.MAX_VALUE, Long.MAX_VALUE, lengthOf(content.key()), lengthOf(content.value()), headers);
        if (used + size > maxBytes && !(mustHaveOne && builder == null)) {
            return false;
        }
        if (builder == null) {
            builder = MemoryRecords.builder(
                    ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD + Math.max(size, expectedBytes)),
                    Compression.NONE,
                    TimestampType.CREATE_TIME,
                    firstOffset);
        }
        Long own = content.timestampMillis();
        builder.append(own == null || own < 0 ? certifiedMillis : own, content.key(), content.value(), headers);
        return true;
    }

    private static int lengthOf(byte @Nullable [] bytes) {
        return bytes == null ? -1 : bytes.length;
    }

    MemoryRecords build() {
        return builder == null ? MemoryRecords.EMPTY : builder.build();
    }
}
