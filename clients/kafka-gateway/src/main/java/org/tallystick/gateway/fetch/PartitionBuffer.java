package org.tallystick.gateway.fetch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.KafkaOffsets;
import org.tallystick.client.model.KafkaSpan;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.gateway.app.QuorumContact;
import org.tallystick.gateway.app.TimestampLead;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.LevelRule;

/**
 * The verified messages of one partition that lie ahead of a Kafka consumer. Its connection's thread owns it. It numbers them as the log
 * was when the consumer's place in it was found, so it takes none of a later recovery.
 */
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

    /** The {@linkplain KafkaOffsets offset} that the consumer has last asked for. */
    private long askedOffset;

    /** Kafka's offset behind the last message taken, or 0. */
    private long readUpTo;

    /** Of the last message taken. */
    private int level = FormatLevel.LATEST;

    /** Null until the consumer's place is found. */
    private @Nullable KafkaOffsets offsets;

    /** In the log. */
    private long firstOffset;

    private long bytes;

    /** Null until the members have shown what the partition holds. A high watermark that is too low reads as its end. */
    @Nullable
    KafkaSpan span;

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

    /** It has diverged, and no recovery lets its consumer go on. */
    private boolean isStopped;

    long askedAtNanos;

    boolean isAskingForSpan;

    PartitionBuffer(long offset, Feed feed, TimestampLead lead) {
        this.lead = lead;
        this.askedOffset = offset;
        this.firstOffset = KafkaOffsets.inTheLog(offset);
        this.feed = feed;
        this.pausedBeforeAtNanos = spanAtNanos;
        this.lateAtNanos = spanAtNanos;
    }

    /**
     * Reading has begun at the offset's low bits, which is right unless it jumps there. Returns false if it must begin again at
     * {@link #nextOffset}.
     */
    boolean onFound(KafkaSpan.Place place) {
        span = place.span();
        offsets = span.offsets();
        if (place.offset() == firstOffset && !hasDiverged && messages.stream().allMatch(this::isOfItsLog)) {
            readUpTo = messages.isEmpty() ? 0 : offsetOf(messages.getLast()) + 1;
            return true;
        }
        dropMessages();
        firstOffset = place.offset();
        level = FormatLevel.LATEST;
        reached = null;
        error = null;
        hasDiverged = false;
        isStopped = false;
        return false;
    }

    private long offsetOf(Message message) {
        return Objects.requireNonNull(offsets).of(message);
    }

    private boolean isOfItsLog(Message message) {
        return Objects.requireNonNull(offsets).covers(message.positionAfter().view())
                && offsetOf(message) >= askedOffset;
    }

    /**
     * Whether the consumer's place must be found anew. Below level 4 its offset would not show a loss, and only this buffer's subscriber can.
     */
    boolean isOutdatedBy(int recovery) {
        return offsets != null && recovery > offsets.lastRecovery() && LevelRule.KAFKA_OFFSETS_JUMP.holdsAt(level);
    }

    private long endOfSpan() {
        return Objects.requireNonNull(span).inTheLog().end().nextOffset();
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
        return messages.isEmpty() && span != null && nextOffset() >= endOfSpan();
    }

    /** True too while that is not known. */
    boolean isFarBehind() {
        return span == null || endOfSpan() - nextOffset() > FEW_MESSAGES;
    }

    private void grow(long moreBytes) {
        bytes += moreBytes;
        feed.bytes += moreBytes;
    }

    /** Call it when the buffer is given up. */
    void release() {
        grow(-bytes);
    }

    private void dropMessages() {
        messages.clear();
        release();
    }

    /** What has been read shows how the log has grown since the span, but not while the subscriber is paused, is behind, or may be cut off. */
    boolean isSpanOutdated() {
        long behindAtNanos = span != null && nextOffset() < endOfSpan() ? System.nanoTime() : lateAtNanos;
        return behindAtNanos - spanAtNanos > SPAN_LASTS_NANOS
                || lastPausedAtNanos() - spanAtNanos > SPAN_LASTS_NANOS
                || (contact != null && contact.lastLapsedAtNanos() - spanAtNanos > SPAN_LASTS_NANOS);
    }

    /** In the log. */
    long nextOffset() {
        return firstOffset + messages.size();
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

    /** The consumer waits until it is known whether a recovery lets it go on. The messages would take the room of the connection's other partitions. */
    void onDiverged() {
        hasDiverged = true;
        dropMessages();
        error = FetchPlaces.outdated();
    }

    /** It is given up once its consumer has had the error. */
    void onOutdated() {
        hasDiverged = false;
        error = FetchPlaces.outdated();
    }

    /** It stays so until the consumer seeks elsewhere. This is the one error that Kafka's consumers neither retry in silence nor cure by a reset. */
    void onStopped() {
        isStopped = hasDiverged;
    }

    /** Takes the message if it is the next. Others are left over from before a seek. */
    void offer(Message message) {
        if (!hasDiverged && message.offset() == nextOffset()) {
            if (offsets != null && !isOfItsLog(message)) {
                error = FetchPlaces.outdated();
                return;
            }
            readUpTo = offsets == null ? 0 : offsetOf(message) + 1;
            level = message.level();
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
        if (offset < askedOffset || offset > Math.max(askedOffset, readUpTo)) {
            return false;
        }
        if (!hasDiverged && offset > askedOffset) {
            askedOffset = offset;
            for (; !messages.isEmpty() && offsetOf(messages.element()) < offset; firstOffset++) {
                grow(-costOf(messages.remove()));
            }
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
        if (isStopped) {
            return FetchHandler.failed(partition, new CorruptRecordException());
        }
        if (error != null && (span == null || messages.isEmpty())) {
            return FetchHandler.failed(partition, error);
        }
        KafkaSpan known = Objects.requireNonNull(span);
        var batch = new OutgoingBatch((int) Math.min(bytes, maxBytes), maxBytes, mustHaveOne, lead);
        long servedUpTo = firstOffset;
        long servedBytes = 0;
        for (Message message : messages) {
            if (servedBytes > enoughBytes || !batch.add(offsetOf(message), message)) {
                break;
            }
            servedBytes += message.recordBytes();
            servedUpTo++;
        }
        if (isSpanOutdated() && servedUpTo >= Math.max(endOfSpan(), nextOffset())) {
            // The consumer would take this for the end, and the log may have gone on unseen.
            known = known.unconfirmed();
        }
        return FetchHandler.served(partition, known, readUpTo, batch.build());
    }
}
