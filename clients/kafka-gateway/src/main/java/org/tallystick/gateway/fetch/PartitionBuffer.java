package org.tallystick.gateway.fetch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Message;

/** The verified messages of one partition that lie ahead of a Kafka consumer. Its connection's thread owns it. */
final class PartitionBuffer {
    private static final int BYTES_AROUND_A_MESSAGE = 256;

    /** Kept until a later offset is asked for, so that a fetch can be repeated. */
    private final Deque<Message> messages = new ArrayDeque<>();

    private long firstOffset;
    private long bytes;

    /** Null until the members have shown what the partition holds. A high watermark that is too low reads as its end. */
    @Nullable
    LogSpan span;

    /** For the consumer, once it has taken the messages before it. */
    @Nullable
    Throwable error;

    /** Its consumer may have read records that the log no longer has, so it must not read on from any of its offsets. */
    private boolean hasDiverged;

    /** How many messages it held then. They are dropped, or they would take the room of the connection's other partitions. */
    private int dropped;

    long askedAtNanos;

    boolean isAskingForSpan;

    PartitionBuffer(long offset) {
        firstOffset = offset;
    }

    long nextOffset() {
        return firstOffset + messages.size() + dropped;
    }

    long bytes() {
        return bytes;
    }

    boolean isReady() {
        return span != null || error != null || hasDiverged;
    }

    boolean hasDiverged() {
        return hasDiverged;
    }

    /** It stays so until the consumer seeks elsewhere. This is the one error that Kafka's consumers neither retry in silence nor cure by a reset. */
    void onDiverged() {
        hasDiverged = true;
        dropped += messages.size();
        messages.clear();
        bytes = 0;
        error = new CorruptRecordException();
    }

    /** Takes the message if it is the next. Others are left over from before a seek. */
    void offer(Message message) {
        if (!hasDiverged && message.offset() == nextOffset()) {
            messages.add(message);
            bytes += costOf(message);
        }
    }

    /** Returns false if the offset is not one that it can go on from. */
    boolean skipTo(long offset) {
        if (offset < firstOffset || offset > nextOffset()) {
            return false;
        }
        for (; !hasDiverged && firstOffset < offset; firstOffset++) {
            bytes -= costOf(messages.remove());
        }
        return true;
    }

    private static int costOf(Message message) {
        return message.recordBytes() + BYTES_AROUND_A_MESSAGE;
    }

    /** @param mustHaveOne the first message of an answer goes out whatever its size, or it would never go */
    PartitionData answer(int partition, int maxBytes, boolean mustHaveOne) {
        if (hasDiverged) {
            return FetchHandler.failed(partition, new CorruptRecordException());
        }
        if (error != null && (span == null || messages.isEmpty())) {
            return FetchHandler.failed(partition, error);
        }
        LogSpan known = Objects.requireNonNull(span);
        var batch = new OutgoingBatch(firstOffset, (int) Math.min(bytes, maxBytes), maxBytes, mustHaveOne);
        for (Message message : messages) {
            if (!batch.add(message)) {
                break;
            }
        }
        return FetchHandler.served(partition, known, nextOffset(), batch.build());
    }
}
