package org.tallystick.gateway.fetch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.ReplicaNotAvailableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.KafkaOffsets;
import org.tallystick.client.model.KafkaSpan;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.GroupWaits;
import org.tallystick.gateway.app.QuorumContact;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.MemoryShare;
import org.tallystick.ledger.log.Limits;

/**
 * What has been read ahead for one connection, whose thread does all.
 *
 * <p>One subscriber reads all its partitions at first. If the consumer falls behind in some while it has caught up in others, those move to
 * a second subscriber. That one is paused when the buffers are full, so new records in the others do not wait behind them.
 */
final class FetchBuffers {
    private static final Logger LOG = LoggerFactory.getLogger(FetchBuffers.class);
    private static final long FULL_BYTES = 16L * Limits.MIB;

    /** What the partitions that are not behind may hold beyond that. */
    private static final long LIVE_BYTES = Limits.MIB;

    /** Reading further ahead than this takes only memory that the user has to spare. */
    private static final long NEEDED_BYTES = 2L * Limits.MIB;

    private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** While the user has no memory to spare, what was read ahead is kept only this long after the last fetch. */
    private static final long UNFETCHED_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A connection with many partitions asks for at most 200 outdated spans a second. */
    private static final long NANOS_PER_RENEWAL = TimeUnit.MILLISECONDS.toNanos(5);

    private final GatewayApp app;
    private final MemoryShare memory;
    private final ScheduledExecutorService thread;
    private final GroupWaits waits;
    private final Runnable onNews;

    /** By the numbers that the consumer gives its partitions. The feeds have the exchange's. */
    private final Map<TopicPartition, PartitionBuffer> buffers = new HashMap<>();

    final Feed live;
    private final Feed backlog;
    private @Nullable Future<?> contactTimer;
    private @Nullable Future<?> memoryTimer;
    private int contactRounds;
    private long chargedBytes;

    FetchBuffers(
            GatewayApp app, MemoryShare memory, ScheduledExecutorService thread, GroupWaits waits, Runnable onNews) {
        this.waits = waits;
        this.app = app;
        this.memory = memory;
        this.thread = thread;
        this.onNews = onNews;
        this.live = new Feed(app, thread, this::drain);
        this.backlog = new Feed(app, thread, this::drain);
    }

    /** The buffer that begins at this offset. It is started if the consumer is new to the partition, has sought elsewhere, or has outlived a recovery. */
    PartitionBuffer at(TopicPartition partition, long offset) {
        PartitionBuffer buffer = buffers.get(partition);
        if (buffer == null || !buffer.skipTo(offset) || isOutdated(partition, buffer)) {
            if (buffer != null) {
                buffer.release();
                backlog.unsubscribe(inTheLog(partition));
            }
            buffer = new PartitionBuffer(offset, live, app.policy().timestampLead());
            buffers.put(partition, buffer);
            start(partition, buffer, offset);
        } else if (backlog.isPaused() && buffer.feed().equals(backlog) && buffer.hasCaughtUp()) {
            buffer.moveTo(live);
        }
        buffer.askedAtNanos = System.nanoTime();
        renewStaleSpan(partition, buffer);
        return buffer;
    }

    /** A subscriber that has yet to read anything would wait for its offset, however far below that a loss begins. */
    private boolean isOutdated(TopicPartition partition, PartitionBuffer buffer) {
        return buffer.span != null && buffer.isOutdatedBy(app.recoveries().lookUp(inTheLog(partition)));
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
        long sinceNanos =
                System.nanoTime() + (isStale ? TimeUnit.MILLISECONDS.toNanos(FetchPlaces.SECOND_LOOK_MILLIS) : 0);
        var _ = (isStale ? spanAfterAPause(partition, buffer) : span(partition, buffer))
                .whenCompleteAsync(
                        (span, error) -> {
                            buffer.isAskingForSpan = false;
                            buffer.span = error == null
                                    ? span
                                    : Objects.requireNonNull(buffer.span).unconfirmed();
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

    private CompletableFuture<KafkaSpan> span(TopicPartition partition, PartitionBuffer buffer) {
        QuorumContact contact = Objects.requireNonNull(buffer.contact);
        return app.numbers().span(inTheLog(partition)).thenApply(span -> noted(span, contact));
    }

    private static KafkaSpan noted(KafkaSpan span, QuorumContact contact) {
        if (!span.possiblyStale()) {
            contact.onQuorumHeard();
        }
        return span;
    }

    private CompletableFuture<KafkaSpan> spanAfterAPause(TopicPartition partition, PartitionBuffer buffer) {
        return CompletableFuture.supplyAsync(
                        () -> partition,
                        CompletableFuture.delayedExecutor(FetchPlaces.SECOND_LOOK_MILLIS, TimeUnit.MILLISECONDS))
                .thenCompose(_ -> span(partition, buffer));
    }

    private void start(TopicPartition partition, PartitionBuffer buffer, long offset) {
        app.partitions()
                .findToFetch(partition.topic(), partition.partition())
                .thenCompose(_ -> app.topic(partition.topic()))
                .thenComposeAsync(
                        topic -> {
                            int group = topic.groupOf(inTheLog(partition).partition());
                            waits.noteUseOf(group);
                            buffer.contact = app.contactWith(group);
                            if (!KafkaOffsets.isPossible(offset)) {
                                throw new OffsetOutOfRangeException(offset + " is not an offset.");
                            }
                            startReading(partition, buffer);
                            return FetchPlaces.of(app, inTheLog(partition), offset);
                        },
                        thread)
                .whenCompleteAsync(
                        (place, error) -> {
                            if (error != null) {
                                app.onError(error);
                                buffer.error = error;
                            } else if (buffer.equals(buffers.get(partition))) {
                                onFound(partition, buffer, place);
                            }
                            onNews.run();
                        },
                        thread);
    }

    private void onFound(TopicPartition partition, PartitionBuffer buffer, KafkaSpan.Place place) {
        noted(place.span(), Objects.requireNonNull(buffer.contact));
        try {
            if (!buffer.onFound(place)) {
                startReading(partition, buffer);
            }
        } catch (RuntimeException e) {
            buffer.error = e;
        }
    }

    private void startReading(TopicPartition partition, PartitionBuffer buffer) {
        if (!buffer.equals(buffers.get(partition))) {
            return;
        }
        if (!live.isOpen()) {
            if (!charge(bytes() + Feed.SUBSCRIBER_BYTES)) {
                throw new ReplicaNotAvailableException(memory.describeLack());
            }
            contactTimer = thread.scheduleWithFixedDelay(this::keepUpContacts, 1, 1, TimeUnit.SECONDS);
        }
        if (memoryTimer == null) {
            memoryTimer = thread.scheduleWithFixedDelay(this::makeWayIfUnfetched, 1, 1, TimeUnit.SECONDS);
        }
        live.seek(inTheLog(partition), Start.offset(buffer.nextOffset()));
    }

    /** A timer does this, because a consumer that has paused all its partitions sends no fetch. */
    private void makeWayIfUnfetched() {
        if (bytes() == 0 || memory.hasSpare()) {
            return;
        }
        long nowNanos = System.nanoTime();
        dropAll(buffer -> buffer.bytes() > 0 && nowNanos - buffer.askedAtNanos > UNFETCHED_NANOS);
        if (buffers.isEmpty()) {
            closeFeeds();
        }
        setFlow();
    }

    private long bytes() {
        return live.bytes + backlog.bytes;
    }

    /**
     * Lets go of partitions that the consumer has left, and reads on if there is room. One on a lost branch is kept, since its
     * consumer may only have paused it.
     *
     * @param isStarving whether those that it asked for just now have nothing
     */
    void tidy(long askedAtNanos, boolean isStarving) {
        long keptSince = isStarving && bytes() >= FULL_BYTES ? askedAtNanos : askedAtNanos - FORGET_NANOS;
        dropAll(buffer -> buffer.askedAtNanos - keptSince < 0);
        if (live.isOpen() && (live.isPaused() || isLiveFull())) {
            setBacklogsAside();
        }
        setFlow();
    }

    /** Whether it has been set aside as a backlog, and its consumer is still the slower side. */
    boolean waitsForItsConsumer(PartitionBuffer buffer) {
        return backlog.bytes >= FULL_BYTES / 2 && buffer.feed().equals(backlog);
    }

    private boolean isLiveFull() {
        return bytes() >= FULL_BYTES && live.bytes >= LIVE_BYTES;
    }

    /** Those that stay hold half of {@link #LIVE_BYTES} at most. */
    private void setBacklogsAside() {
        List<PartitionBuffer> together = buffers.values().stream()
                .filter(buffer -> buffer.feed().equals(live))
                .toList();
        if (together.stream()
                .anyMatch(buffer -> buffer.bytes() == 0 && buffer.error == null && !buffer.isFarBehind())) {
            together.stream()
                    .filter(buffer -> buffer.bytes() > LIVE_BYTES / 2 / together.size())
                    .forEach(buffer -> buffer.moveTo(backlog));
        }
    }

    /** Lets the partition start afresh after an error, unless that would go on from a branch of the log that is lost. */
    void onErrorAnswered(TopicPartition partition) {
        PartitionBuffer buffer = buffers.get(partition);
        if (buffer != null && !buffer.hasDiverged()) {
            drop(partition);
        }
    }

    private void dropAll(Predicate<PartitionBuffer> isUnused) {
        buffers.entrySet().stream()
                .filter(entry ->
                        isUnused.test(entry.getValue()) && !entry.getValue().hasDiverged())
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::drop);
    }

    private void drop(TopicPartition partition) {
        PartitionBuffer buffer = buffers.remove(partition);
        if (buffer != null) {
            buffer.release();
            buffer.feed().unsubscribe(inTheLog(partition));
        }
    }

    /** Makes what the user is charged this much. Returns false if its share is too small. */
    private boolean charge(long total) {
        long more = total - chargedBytes;
        if (more < 0) {
            memory.give(-more);
        } else if (more > 0 && !(bytes() < NEEDED_BYTES ? memory.take(more) : memory.takeSpare(more))) {
            return false;
        }
        chargedBytes = total;
        return true;
    }

    /** The consumer takes what has been read, gets an error that it retries, and so starts again. */
    private void interrupt() {
        buffers.values().forEach(buffer -> buffer.error = new ReplicaNotAvailableException("Reading was interrupted."));
    }

    private void closeFeeds() {
        if (contactTimer != null) {
            contactTimer.cancel(false);
        }
        live.close();
        backlog.close();
    }

    private void setFlow() {
        boolean isFull = bytes() >= FULL_BYTES;
        if (!charge(bytes() + live.reserveBytes(isLiveFull()) + backlog.reserveBytes(isFull))) {
            // Pausing would not do, because a paused subscriber still fills its window.
            closeFeeds();
            interrupt();
            memory.takeAnyway(bytes() - chargedBytes);
            chargedBytes = bytes();
        }
        live.setPaused(isLiveFull());
        backlog.setPaused(isFull);
    }

    private TopicPartition inTheLog(TopicPartition named) {
        return new TopicPartition(named.topic(), app.partitions().indexOf(named.topic(), named.partition()));
    }

    private @Nullable PartitionBuffer bufferOf(TopicPartition inTheLog) {
        int named = app.partitions().kafkasIndexOf(inTheLog.topic(), inTheLog.partition());
        return buffers.get(named == inTheLog.partition() ? inTheLog : new TopicPartition(inTheLog.topic(), named));
    }

    /** Null if the partition has left that feed. */
    private @Nullable PartitionBuffer bufferOf(Feed feed, TopicPartition inTheLog) {
        PartitionBuffer buffer = bufferOf(inTheLog);
        return buffer != null && buffer.feed().equals(feed) ? buffer : null;
    }

    private void drain(Feed feed) {
        for (Object news; (news = feed.poll()) != null; setFlow()) {
            switch (news) {
                case Message message -> take(feed, message);
                case Gap gap -> {
                    PartitionBuffer buffer = bufferOf(feed, gap.topicPartition());
                    if (buffer != null && buffer.nextOffset() < gap.toOffset()) {
                        buffer.error = new ClientException(gap);
                    }
                }
                case Feed.Unreadable unreadable -> stopAt(feed, unreadable);
                // Its subscriber goes on by itself, or has another error. Meanwhile the consumer waits, as in any
                // outage.
                case ClientException error
                when error.failure() == Failure.UNCONFIRMED ->
                    LOG.warn("A consumer of {} must wait. {}", app.name(), error.getMessage());
                case ClientException error
                when error.position().isPresent() ->
                    onDiverged(error.position().get().topicPartition(), error);
                default -> {
                    // It does not say which partition has stopped. Starting each again finds that one's own error.
                    LOG.warn("A consumer of {} must start reading again: {}", app.name(), news);
                    interrupt();
                }
            }
        }
        onNews.run();
    }

    private void onDiverged(TopicPartition partition, ClientException error) {
        PartitionBuffer buffer = bufferOf(partition);
        if (buffer == null) {
            return;
        }
        buffer.onDiverged();
        var _ = Futures.attempt(() -> app.client().lastRecoveryOf(partition))
                .whenCompleteAsync(
                        (last, failure) -> {
                            if (failure == null && buffer.isOutdatedBy(last.value())) {
                                buffer.onOutdated();
                            } else {
                                LOG.error(
                                        "A consumer of {} is stopped until it seeks elsewhere or restarts. {}",
                                        app.name(),
                                        error.getMessage());
                                buffer.onStopped();
                            }
                        },
                        thread);
    }

    private void stopAt(Feed feed, Feed.Unreadable one) {
        PartitionBuffer buffer = bufferOf(feed, one.message().topicPartition());
        if (buffer != null && buffer.nextOffset() == one.message().offset()) {
            LOG.warn("A consumer of {} gets an error until it seeks past one message. {}", app.name(), one.why());
            buffer.error = new CorruptRecordException(one.why());
        }
    }

    private void take(Feed feed, Message message) {
        PartitionBuffer buffer = bufferOf(feed, message.topicPartition());
        if (buffer != null && feed.isOpen()) {
            buffer.offer(message);
        }
    }

    void close() {
        if (memoryTimer != null) {
            memoryTimer.cancel(false);
        }
        buffers.values().forEach(PartitionBuffer::release);
        buffers.clear();
        closeFeeds();
        charge(0);
    }
}
