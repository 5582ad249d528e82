package org.tallystick.gateway.fetch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.ReplicaNotAvailableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.Subscriber;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.gateway.wire.MemoryShare;
import org.tallystick.gateway.wire.QuorumContact;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.log.Limits;

/** One connection's subscriber, and what it has read ahead. Apart from the handler, the connection's thread does all. */
final class FetchBuffers implements MessageHandler {
    private static final Logger LOG = LoggerFactory.getLogger(FetchBuffers.class);
    private static final long FULL_BYTES = 16L * Limits.MIB;

    /** A subscriber's connections, and what may still arrive once it is paused. */
    private static final long SUBSCRIBER_BYTES = 256L * Limits.KIB;

    private static final long WINDOW_BYTES = 4L * Limits.MIB;

    /** Reading further ahead than this takes only memory that the user has to spare. */
    private static final long NEEDED_BYTES = 2L * Limits.MIB;

    private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A consumer may be a moment ahead of most members, and calling its offset out of range makes it start over. */
    private static final long SECOND_LOOK_MILLIS = 1000;

    /** A connection with many partitions asks for at most 200 outdated spans a second. */
    private static final long NANOS_PER_RENEWAL = TimeUnit.MILLISECONDS.toNanos(5);

    private record Unreadable(Message message, String why) {}

    private final GatewayApp app;
    private final MemoryShare memory;
    private final ScheduledExecutorService thread;
    private final Runnable onNews;
    private final Map<TopicPartition, PartitionBuffer> buffers = new HashMap<>();

    /** Messages and gaps from the client's thread, in order. */
    private final Queue<Object> arrived = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean isDrainDue = new AtomicBoolean();
    private @Nullable Subscriber subscriber;
    private @Nullable Future<?> contactTimer;
    private int contactRounds;
    private long bytes;
    private long chargedBytes;
    private boolean isPaused;
    private long pauseEndedAtNanos = System.nanoTime();

    FetchBuffers(GatewayApp app, MemoryShare memory, ScheduledExecutorService thread, Runnable onNews) {
        this.app = app;
        this.memory = memory;
        this.thread = thread;
        this.onNews = onNews;
    }

    /** The buffer that begins at this offset. It is started if the consumer is new to the partition, or has jumped. */
    PartitionBuffer at(TopicPartition partition, long offset) {
        PartitionBuffer buffer = buffers.get(partition);
        long before = buffer == null ? 0 : buffer.bytes();
        if (buffer == null || !buffer.skipTo(offset)) {
            buffer = new PartitionBuffer(offset, () -> isPaused ? System.nanoTime() : pauseEndedAtNanos);
            buffers.put(partition, buffer);
            start(partition, buffer);
        }
        bytes += buffer.bytes() - before;
        buffer.askedAtNanos = System.nanoTime();
        renewStaleSpan(partition, buffer);
        return buffer;
    }

    /** The consumer is not told where the log ends until a quorum has shown that. */
    private void renewStaleSpan(TopicPartition partition, PartitionBuffer buffer) {
        if (buffer.span == null || buffer.isAskingForSpan) {
            return;
        }
        boolean isStale = buffer.span.possiblyStale();
        boolean isDue =
                buffer.isSpanOutdated() && System.nanoTime() - buffer.spanAtNanos > buffers.size() * NANOS_PER_RENEWAL;
        // While no quorum answers, the contact's one question stands for those of all partitions.
        if (!isStale && (!isDue || (buffer.contact != null && buffer.contact.hasLapsed()))) {
            return;
        }
        buffer.isAskingForSpan = true;
        long sinceNanos = System.nanoTime() + (isStale ? TimeUnit.MILLISECONDS.toNanos(SECOND_LOOK_MILLIS) : 0);
        var _ = (isStale ? spanAfterAPause(partition, buffer) : span(partition, buffer))
                .whenCompleteAsync(
                        (span, error) -> {
                            buffer.isAskingForSpan = false;
                            buffer.span = error == null
                                    ? span
                                    : PartitionBuffer.unconfirmed(Objects.requireNonNull(buffer.span));
                            buffer.spanAtNanos = sinceNanos;
                        },
                        thread);
    }

    /** A timer does this, because a fetch may wait for longer than a contact lasts. Partitions take turns, as one may be refused. */
    private void keepUpContacts() {
        var partitions = new HashMap<QuorumContact, List<Map.Entry<TopicPartition, PartitionBuffer>>>();
        for (var entry : buffers.entrySet()) {
            PartitionBuffer buffer = entry.getValue();
            if (buffer.contact != null && buffer.error == null) {
                partitions
                        .computeIfAbsent(buffer.contact, _ -> new ArrayList<>())
                        .add(entry);
            }
        }
        contactRounds++;
        partitions.forEach((contact, its) -> {
            var next = its.get(Math.floorMod(contactRounds, its.size()));
            contact.keepUp(() -> span(next.getKey(), next.getValue()));
        });
    }

    private CompletableFuture<LogSpan> span(TopicPartition partition, PartitionBuffer buffer) {
        QuorumContact contact = Objects.requireNonNull(buffer.contact);
        return app.client().spanOfOffsets(partition).thenApply(span -> {
            if (!span.possiblyStale()) {
                contact.onQuorumHeard();
            }
            return span;
        });
    }

    private CompletableFuture<LogSpan> spanAfterAPause(TopicPartition partition, PartitionBuffer buffer) {
        return CompletableFuture.supplyAsync(
                        () -> partition, CompletableFuture.delayedExecutor(SECOND_LOOK_MILLIS, TimeUnit.MILLISECONDS))
                .thenCompose(_ -> span(partition, buffer));
    }

    private void start(TopicPartition partition, PartitionBuffer buffer) {
        long offset = buffer.nextOffset();
        app.partition(partition.topic(), partition.partition(), Right.READ)
                .thenCompose(_ -> app.topic(partition.topic()))
                .thenComposeAsync(
                        topic -> {
                            buffer.contact = app.contactWith(topic.groupOf(partition.partition()));
                            if (offset >>> 61 != 0) {
                                throw new OffsetOutOfRangeException(offset + " is not an offset.");
                            }
                            if (buffer.equals(buffers.get(partition))) {
                                subscriber().seek(partition, Start.offset(offset));
                            }
                            return spanReaching(partition, buffer, offset);
                        },
                        thread)
                .whenCompleteAsync(
                        (span, error) -> {
                            if (error != null) {
                                app.onError(error);
                            }
                            buffer.span = span;
                            buffer.error = error != null ? error : buffer.error;
                            onNews.run();
                        },
                        thread);
    }

    private CompletableFuture<LogSpan> spanReaching(TopicPartition partition, PartitionBuffer buffer, long offset) {
        return span(partition, buffer).thenCompose(span -> {
            if (offset < span.start().nextOffset()) {
                throw new OffsetOutOfRangeException("Offset " + offset + " of " + partition + " has expired.");
            }
            return offset <= span.end().nextOffset()
                    ? CompletableFuture.completedFuture(span)
                    : spanAfterAPause(partition, buffer).thenApply(again -> requireReached(again, offset));
        });
    }

    private static LogSpan requireReached(LogSpan span, long offset) {
        if (offset > span.end().nextOffset()) {
            throw span.possiblyStale()
                    ? new ReplicaNotAvailableException(
                            "Too few members answer to tell whether the log has that offset.")
                    : new OffsetOutOfRangeException("The log has not reached offset " + offset + ".");
        }
        return span;
    }

    private Subscriber subscriber() {
        if (subscriber == null) {
            if (!charge(bytes + SUBSCRIBER_BYTES)) {
                throw new ReplicaNotAvailableException(memory.describeLack());
            }
            subscriber = app.client().newSubscriber(this);
            contactTimer = thread.scheduleWithFixedDelay(this::keepUpContacts, 1, 1, TimeUnit.SECONDS);
        }
        return subscriber;
    }

    /**
     * Lets go of partitions that the consumer has left, and reads on if there is room. One on a lost branch is kept, since its
     * consumer may only have paused it.
     *
     * @param isStarving whether those that it asked for just now have nothing
     */
    void tidy(long askedAtNanos, boolean isStarving) {
        long keptSince = isStarving && bytes >= FULL_BYTES ? askedAtNanos : askedAtNanos - FORGET_NANOS;
        buffers.entrySet().stream()
                .filter(entry -> entry.getValue().askedAtNanos - keptSince < 0
                        && !entry.getValue().hasDiverged())
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::drop);
        setFlow();
    }

    /** Lets the partition start afresh after an error, unless that would go on from a branch of the log that is lost. */
    void onErrorAnswered(TopicPartition partition) {
        PartitionBuffer buffer = buffers.get(partition);
        if (buffer != null && !buffer.hasDiverged()) {
            drop(partition);
        }
    }

    private void drop(TopicPartition partition) {
        PartitionBuffer buffer = buffers.remove(partition);
        bytes -= buffer == null ? 0 : buffer.bytes();
        if (buffer != null && subscriber != null) {
            subscriber.unsubscribe(partition);
        }
    }

    /** Makes what the user is charged this much. Returns false if its share is too small. */
    private boolean charge(long total) {
        long more = total - chargedBytes;
        if (more < 0) {
            memory.give(-more);
        } else if (more > 0 && !(bytes < NEEDED_BYTES ? memory.take(more) : memory.takeSpare(more))) {
            return false;
        }
        chargedBytes = total;
        return true;
    }

    /** The consumer takes what has been read, gets an error that it retries, and so starts again. */
    private void interrupt() {
        buffers.values().forEach(buffer -> buffer.error = new ReplicaNotAvailableException("Reading was interrupted."));
    }

    private void closeSubscriber() {
        if (subscriber != null) {
            subscriber.close();
            Objects.requireNonNull(contactTimer).cancel(false);
        }
        subscriber = null;
        pauseEndedAtNanos = System.nanoTime();
        isPaused = false;
    }

    private void setFlow() {
        long reserve = subscriber == null ? 0 : SUBSCRIBER_BYTES + (bytes >= FULL_BYTES ? WINDOW_BYTES : 0);
        if (!charge(bytes + reserve)) {
            // Pausing would not do, because a paused subscriber still fills its window.
            closeSubscriber();
            interrupt();
            memory.takeAnyway(bytes - chargedBytes);
            chargedBytes = bytes;
        }
        if (subscriber != null && isPaused != bytes >= FULL_BYTES) {
            isPaused = !isPaused;
            pauseEndedAtNanos = System.nanoTime();
            if (isPaused) {
                subscriber.pauseAll();
            } else {
                subscriber.resumeAll();
            }
        }
    }

    @Override
    public void onMessage(Message message) {
        pass(message);
    }

    @Override
    public void onGap(Gap gap) {
        pass(gap);
    }

    @Override
    public void onUnreadable(ClientException error) {
        pass(new Unreadable(error.unreadable().orElseThrow(), String.valueOf(error.getMessage())));
    }

    @Override
    public void onError(ClientException error) {
        app.onError(error);
        pass(error);
    }

    private void pass(Object news) {
        arrived.add(news);
        if (!isDrainDue.get() && isDrainDue.compareAndSet(false, true)) {
            thread.execute(this::drain);
        }
    }

    private void drain() {
        isDrainDue.set(false);
        for (Object news; (news = arrived.poll()) != null; setFlow()) {
            switch (news) {
                case Message message -> take(message);
                case Gap gap -> {
                    PartitionBuffer buffer = buffers.get(gap.topicPartition());
                    if (buffer != null && buffer.nextOffset() < gap.toOffset()) {
                        buffer.error = new ClientException(gap);
                    }
                }
                case Unreadable unreadable -> stopAt(unreadable);
                case ClientException error
                when error.position().isPresent() -> {
                    LOG.error(
                            "A consumer of {} is stopped until it seeks elsewhere or restarts. {}",
                            app.name(),
                            error.getMessage());
                    PartitionBuffer buffer = buffers.get(error.position().get().topicPartition());
                    if (buffer != null) {
                        bytes -= buffer.bytes();
                        buffer.onDiverged();
                    }
                }
                default -> {
                    // It does not say which partition has stopped. Starting each again finds that one's own error.
                    LOG.warn("A consumer of {} must start reading again: {}", app.name(), news);
                    interrupt();
                }
            }
        }
        onNews.run();
    }

    private void stopAt(Unreadable one) {
        PartitionBuffer buffer = buffers.get(one.message.topicPartition());
        if (buffer != null && buffer.nextOffset() == one.message.offset()) {
            LOG.warn("A consumer of {} gets an error until it seeks past one message. {}", app.name(), one.why);
            buffer.error = new CorruptRecordException(one.why);
        }
    }

    private void take(Message message) {
        PartitionBuffer buffer = buffers.get(message.topicPartition());
        if (buffer != null && subscriber != null) {
            bytes -= buffer.bytes();
            buffer.offer(message);
            bytes += buffer.bytes();
        }
    }

    void close() {
        buffers.clear();
        closeSubscriber();
        bytes = 0;
        charge(0);
    }
}
