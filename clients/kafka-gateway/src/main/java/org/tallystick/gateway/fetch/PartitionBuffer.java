package org.tallystick.gateway.fetch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.QuorumContact;
import org.tallystick.gateway.wire.TimestampLead;

/** The verified messages of one partition that lie ahead of a Kafka consumer. Its connection's thread owns it. */
final class PartitionBuffer {
    private static final int BYTES_AROUND_A_MESSAGE = 256;
    private static final int FEW_MESSAGES = 256;

    /** Or a connection that is always behind in another partition would never be told this one's end. */
    private static final long SPAN_LASTS_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Kept until a later offset is asked for, so that a fetch can be repeated. */
    private final Deque<Message> messages = new ArrayDeque<>();

    private final TimestampLead lead;
    private Feed feed;

    /** The last moment at which an earlier feed was paused. */
    private long pausedBeforeAtNanos;

    /** After the last message taken. Null if there is none, or no quorum has confirmed it. */
    private @Nullable Position reached;

    /** The least by which this process's clock has been beyond a message's certified time when that arrived. */
    private long leastDelayMillis = Long.MAX_VALUE;

    private long lastCertifiedMillis;

    /** The last moment at which a message arrived that had evidently waited in the log. */
    private long lateAtNanos;

    private long firstOffset;
    private long bytes;

    /** Null until the members have shown what the partition holds. A high watermark that is too low reads as its end. */
    @Nullable
    LogSpan span;

    /** When it was asked for. */
    long spanAtNanos = System.nanoTime();

    /** With the partition's group. Null until that is known. */
    @Nullable
    QuorumContact contact;

    /** For the consumer, once it has taken the messages before it. */
    @Nullable
    Throwable error;

    /** Its consumer may have read records that the log no longer has, so it must not read on from any of its offsets. */
    private boolean hasDiverged;

    /** Until it completes, a consumer that would go back by itself at a later leader epoch is not told that it has diverged. */
    private CompletableFuture<?> lastRecovery = CompletableFuture.completedFuture(null);

    /** How many messages it held then. They are dropped, or they would take the room of the connection's other partitions. */
    private int dropped;

    long askedAtNanos;

    boolean isAskingForSpan;

    PartitionBuffer(long offset, Feed feed, TimestampLead lead) {
        this.lead = lead;
        this.firstOffset = offset;
        this.feed = feed;
        this.pausedBeforeAtNanos = spanAtNanos;
        this.lateAtNanos = spanAtNanos;
    }

    Feed feed() {
        return feed;
    }

    /** P2: the other feed goes on from the last message's chain hash, so it cannot continue a branch that is lost with another. Without that hash it stays. */
    void moveTo(Feed other) {
        if (reached != null && error == null) {
            feed.unsubscribe(reached.topicPartition());
            feed.bytes -= bytes;
            pausedBeforeAtNanos = lastPausedAtNanos();
            feed = other;
            feed.bytes += bytes;
            feed.seek(reached.topicPartition(), reached);
        }
    }

    private long lastPausedAtNanos() {
        long nanos = feed.lastPausedAtNanos();
        return nanos - pausedBeforeAtNanos > 0 ? nanos : pausedBeforeAtNanos;
    }

    /** Whether its consumer has taken all that the log is known to hold. */
    boolean hasCaughtUp() {
        return messages.isEmpty() && span != null && nextOffset() >= span.end().nextOffset();
    }

    /** True too while that is not known. */
    boolean isFarBehind() {
        return span == null || span.end().nextOffset() - nextOffset() > FEW_MESSAGES;
    }

    private void grow(long moreBytes) {
        bytes += moreBytes;
        feed.bytes += moreBytes;
    }

    /** Call it when the buffer is given up. */
    void release() {
        grow(-bytes);
    }

    static LogSpan unconfirmed(LogSpan span) {
        return new LogSpan(span.start(), span.end(), true);
    }

    /** What has been read shows how the log has grown since the span, but not while the subscriber is paused, is behind, or may be cut off. */
    boolean isSpanOutdated() {
        long behindAtNanos = span != null && nextOffset() < span.end().nextOffset() ? System.nanoTime() : lateAtNanos;
        return behindAtNanos - spanAtNanos > SPAN_LASTS_NANOS
                || lastPausedAtNanos() - spanAtNanos > SPAN_LASTS_NANOS
                || (contact != null && contact.lastLapsedAtNanos() - spanAtNanos > SPAN_LASTS_NANOS);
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
    void onDiverged(CompletableFuture<?> lastRecovery) {
        this.lastRecovery = lastRecovery;
        hasDiverged = true;
        dropped += messages.size();
        messages.clear();
        release();
        error = new CorruptRecordException();
    }

    /** Takes the message if it is the next. Others are left over from before a seek. */
    void offer(Message message) {
        if (!hasDiverged && message.offset() == nextOffset()) {
            messages.add(message);
            grow(costOf(message));
            reached = message.possiblyStale() ? null : message.positionAfter();
            if (message.timeMillis() != lastCertifiedMillis) {
                noteDelay(message.timeMillis());
            }
        }
    }

    private void noteDelay(long certifiedMillis) {
        long nowNanos = System.nanoTime();
        long delayMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos) - certifiedMillis;
        lastCertifiedMillis = certifiedMillis;
        leastDelayMillis = Math.min(leastDelayMillis, delayMillis);
        if (TimeUnit.MILLISECONDS.toNanos(delayMillis - leastDelayMillis) > SPAN_LASTS_NANOS) {
            lateAtNanos = nowNanos;
        }
    }

    /** Returns false if the offset is not one that it can go on from. */
    boolean skipTo(long offset) {
        if (offset < firstOffset || offset > nextOffset()) {
            return false;
        }
        for (; !hasDiverged && firstOffset < offset; firstOffset++) {
            grow(-costOf(messages.remove()));
        }
        return true;
    }

    private static int costOf(Message message) {
        return message.heldBytes() + BYTES_AROUND_A_MESSAGE;
    }

    /**
     * @param enoughBytes it ends with the message that goes beyond these
     * @param mustHaveOne the first message of an answer goes out whatever its size, or it would never go
     */
    PartitionData answer(int partition, int maxBytes, int enoughBytes, boolean mustHaveOne) {
        if (hasDiverged) {
            return FetchHandler.failed(
                    partition, lastRecovery.isDone() ? new CorruptRecordException() : KafkaErrors.timedOut());
        }
        if (error != null && (span == null || messages.isEmpty())) {
            return FetchHandler.failed(partition, error);
        }
        LogSpan known = Objects.requireNonNull(span);
        var batch = new OutgoingBatch(firstOffset, (int) Math.min(bytes, maxBytes), maxBytes, mustHaveOne, lead);
        long servedUpTo = firstOffset;
        long servedBytes = 0;
        for (Message message : messages) {
            if (servedBytes > enoughBytes || !batch.add(message)) {
                break;
            }
            servedBytes += message.recordBytes();
            servedUpTo++;
        }
        if (isSpanOutdated() && servedUpTo >= Math.max(known.end().nextOffset(), nextOffset())) {
            // The consumer would take this for the end, and the log may have gone on unseen.
            known = unconfirmed(known);
        }
        return FetchHandler.served(partition, known, nextOffset(), batch.build());
    }
}
