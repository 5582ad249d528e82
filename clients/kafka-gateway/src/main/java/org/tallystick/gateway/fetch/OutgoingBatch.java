package org.tallystick.gateway.fetch;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Header;
import org.tallystick.client.model.Message;
import org.tallystick.gateway.app.TimestampLead;
import org.tallystick.gateway.app.VerifiedHeaders;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;

/** Consecutive messages as one Kafka batch. */
final class OutgoingBatch {
    private final int expectedBytes;
    private final int maxBytes;
    private final boolean mustHaveOne;
    private final TimestampLead lead;
    private @Nullable MemoryRecordsBuilder builder;
    private long nextOffset;

    /** Most messages have the same verified headers as the one before. */
    private List<RecordHeader> verified = List.of();

    private @Nullable Message verifiedFor;

    OutgoingBatch(int expectedBytes, int maxBytes, boolean mustHaveOne, TimestampLead lead) {
        this.expectedBytes = expectedBytes;
        this.maxBytes = maxBytes;
        this.mustHaveOne = mustHaveOne;
        this.lead = lead;
    }

    /** Returns false if it does not fit, or the offsets jump before it. */
    boolean add(long offset, Message message) {
        if (verifiedFor == null
                || !verifiedFor.chainHash().equals(message.chainHash())
                || !verifiedFor.publisher().equals(message.publisher())
                || verifiedFor.possiblyStale() != message.possiblyStale()
                || verifiedFor.isOpened() != message.isOpened()) {
            verifiedFor = message;
            verified = verifiedHeaders(
                    message.publisherMember(),
                    message.publisherApp(),
                    message.timeMillis(),
                    message.chainHash(),
                    message.possiblyStale());
            verified.addFirst(flag(message.isOpened() ? VerifiedHeaders.DECRYPTED : VerifiedHeaders.PLAIN));
        }
        // Not through the message, which would keep what it has unpacked.
        try {
            return add(offset, message.decode(), verified, message.timeMillis());
        } catch (MalformedException e) {
            var marked = new ArrayList<>(verified);
            marked.add(flag(VerifiedHeaders.UNDECODABLE));
            return add(offset, new Content(null, message.plainRecord(), List.of(), null), marked, message.timeMillis());
        }
    }

    static List<RecordHeader> verifiedHeaders(
            String member, String app, long timeMillis, Digest chainHash, boolean isPossiblyStale) {
        var headers = new ArrayList<>(List.of(
                header(VerifiedHeaders.PUBLISHER, member + "/" + app),
                header(VerifiedHeaders.TIME, Long.toString(timeMillis)),
                header(VerifiedHeaders.CHAIN_HASH, chainHash.toString())));
        if (isPossiblyStale) {
            headers.addFirst(flag(VerifiedHeaders.POSSIBLY_STALE));
        }
        return headers;
    }

    /** The producers of kafkajs and kafka-python could not copy a header without a value. */
    private static RecordHeader flag(String name) {
        return header(name, "true");
    }

    static RecordHeader header(String name, String value) {
        return new RecordHeader(name, value.getBytes(StandardCharsets.UTF_8));
    }

    /** The sender's headers keep their places, and the gateway's follow. */
    boolean add(long offset, Content content, List<RecordHeader> gateways, long certifiedMillis) {
        if (builder != null && offset != nextOffset) {
            return false;
        }
        var all = new ArrayList<RecordHeader>(content.headers().size() + gateways.size());
        for (Header header : content.headers()) {
            if (!VerifiedHeaders.isReserved(header.name())) {
                all.add(new RecordHeader(header.name(), header.value()));
            }
        }
        if (lead.isExceededBy(content.timestampMillis(), certifiedMillis)) {
            all.add(header(VerifiedHeaders.TIMESTAMP, String.valueOf(content.timestampMillis())));
        }
        all.addAll(gateways);
        RecordHeader[] headers = all.toArray(RecordHeader[]::new);
        long used = builder == null ? DefaultRecordBatch.RECORD_BATCH_OVERHEAD : builder.estimatedSizeInBytes();
        int size = DefaultRecord.sizeInBytes(
                Integer.MAX_VALUE, Long.MAX_VALUE, lengthOf(content.key()), lengthOf(content.value()), headers);
        if (used + size > maxBytes && !(mustHaveOne && builder == null)) {
            return false;
        }
        if (builder == null) {
            builder = MemoryRecords.builder(
                    ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD + Math.max(size, expectedBytes)),
                    RecordBatch.CURRENT_MAGIC_VALUE,
                    Compression.NONE,
                    TimestampType.CREATE_TIME,
                    offset,
                    RecordBatch.NO_TIMESTAMP,
                    RecordBatch.NO_PARTITION_LEADER_EPOCH);
        }
        builder.append(lead.shown(content.timestampMillis(), certifiedMillis), content.key(), content.value(), headers);
        nextOffset = offset + 1;
        return true;
    }

    private static int lengthOf(byte @Nullable [] bytes) {
        return bytes == null ? -1 : bytes.length;
    }

    MemoryRecords build() {
        return builder == null ? MemoryRecords.EMPTY : builder.build();
    }
}
