package org.tallystick.gateway.fetch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.KafkaOffsets;
import org.tallystick.client.model.KafkaSpan;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.GroupWaits;
import org.tallystick.gateway.wire.MemoryShare;
import org.tallystick.ledger.log.Limits;

/** Answers one connection's fetch requests, one at a time and on its thread. It keeps no fetch sessions. */
public final class FetchHandler {
    private static final int MAX_ANSWER_BYTES = 16 * Limits.MIB;
    /** See {@link #shareOfEachBacklog}. */
    private static final int BACKLOG_BYTES = Limits.MIB / 2;

    private static final int MAX_PARTITIONS = 16_384;

    /** For all of a connection's look-ups together, beyond the first receipt of each. */
    private static final int MAX_RECEIPT_BYTES = 4 * Limits.MIB;

    /** How long a fetch waits if none of its partitions has started. */
    private static final long START_MILLIS = 5000;

    private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** It has a buffer, or else is of a topic of receipts. */
    private record Wanted(
            String topic,
            FetchPartition asked,
            @Nullable PartitionBuffer buffer,
            @Nullable CompletableFuture<PartitionData> receipt) {
        boolean isReady() {
            return buffer != null
                    ? buffer.isReady()
                    : Objects.requireNonNull(receipt).isDone();
        }

        /** An error or a receipt counts as all that anyone would wait for. */
        long bytes() {
            if (buffer == null) {
                PartitionData part = Objects.requireNonNull(receipt).getNow(null);
                return part == null || (part.errorCode() == 0 && part.records().sizeInBytes() == 0)
                        ? 0
                        : Integer.MAX_VALUE;
            }
            return buffer.error != null ? Integer.MAX_VALUE : buffer.bytes();
        }
    }

    private record Lookup(long offset, int maxBytes, CompletableFuture<PartitionData> receipt, long askedAtNanos) {}

    interface ReceiptSource {
        CompletableFuture<PartitionData> fetch(TopicPartition twin, long offset, int maxBytes);
    }

    private final ReceiptSource receipts;
    private final ScheduledExecutorService thread;
    private final FetchBuffers fetchBuffers;

    /** P5: a look-up among members that do not answer can outlast a fetch, so the next fetch goes on with it. */
    private final Map<TopicPartition, Lookup> lookups = new HashMap<>();

    private @Nullable Waiting waiting;

    private final class Waiting {
        final FetchRequestData request;
        final List<Wanted> wanted = new ArrayList<>();
        final long sinceNanos = System.nanoTime();
        final CompletableFuture<FetchResponseData> answer = new CompletableFuture<>();
        final List<Future<?>> timers = new ArrayList<>(2);

        Waiting(FetchRequestData request) {
            this.request = request;
        }

        boolean hasWaited(long millis) {
            return System.nanoTime() - sinceNanos >= TimeUnit.MILLISECONDS.toNanos(millis);
        }

        void lookAgainIn(long millis) {
            timers.add(thread.schedule(FetchHandler.this::look, Math.max(0, millis), TimeUnit.MILLISECONDS));
        }
    }

    public FetchHandler(GatewayApp app, MemoryShare memory, ScheduledExecutorService thread, GroupWaits waits) {
        this(
                app,
                memory,
                thread,
                waits,
                (twin, offset, maxBytes) -> ReceiptTopics.fetch(app, twin, offset, maxBytes, thread));
    }

    FetchHandler(
            GatewayApp app,
            MemoryShare memory,
            ScheduledExecutorService thread,
            GroupWaits waits,
            ReceiptSource receipts) {
        this.receipts = receipts;
        this.thread = thread;
        this.fetchBuffers = new FetchBuffers(app, memory, thread, waits, this::look);
    }

    public CompletableFuture<FetchResponseData> answer(FetchRequest request) {
        if (request.data().sessionId() != FetchMetadata.INVALID_SESSION_ID) {
            return CompletableFuture.completedFuture(
                    new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code()));
        }
        var next = new Waiting(request.data());
        lookups.values().removeIf(lookup -> next.sinceNanos - lookup.askedAtNanos > FORGET_NANOS);
        int receiptBytes = roomForEachLookupOf(request.data());
        var seen = new HashSet<TopicPartition>();
        for (FetchTopic topic : request.data().topics()) {
            for (FetchPartition asked : topic.partitions()) {
                var partition = new TopicPartition(topic.topic(), asked.partition());
                if (!seen.add(partition) || seen.size() > MAX_PARTITIONS) {
                    throw new InvalidRequestException("a fetch names a partition twice, or too many");
                }
                next.wanted.add(want(partition, asked, receiptBytes));
            }
        }
        if (lookups.size() > MAX_PARTITIONS) {
            lookups.keySet().retainAll(seen);
        }
        fetchBuffers.tidy(next.sinceNanos, next.wanted.stream().allMatch(wanted -> wanted.bytes() == 0));
        waiting = next;
        look();
        if (!next.answer.isDone()) {
            next.lookAgainIn(request.maxWait());
            next.lookAgainIn(START_MILLIS);
        }
        return next.answer;
    }

    private int roomForEachLookupOf(FetchRequestData request) {
        int count = request.topics().stream()
                .filter(topic -> ReceiptTopics.isReceiptsTopic(topic.topic()))
                .mapToInt(topic -> topic.partitions().size())
                .sum();
        int free = MAX_RECEIPT_BYTES
                - lookups.values().stream().mapToInt(Lookup::maxBytes).sum();
        return Math.max(0, Math.min(free, request.maxBytes())) / Math.max(1, count);
    }

    private Wanted want(TopicPartition partition, FetchPartition asked, int receiptBytes) {
        if (!ReceiptTopics.isReceiptsTopic(partition.topic())) {
            return new Wanted(partition.topic(), asked, fetchBuffers.at(partition, asked.fetchOffset()), null);
        }
        Lookup earlier = lookups.get(partition);
        CompletableFuture<PartitionData> receipt;
        int maxBytes;
        if (earlier != null && earlier.offset == asked.fetchOffset()) {
            maxBytes = earlier.maxBytes;
            receipt = earlier.receipt;
        } else {
            maxBytes = Math.clamp(asked.partitionMaxBytes(), 0, receiptBytes);
            receipt = receipts.fetch(partition, asked.fetchOffset(), maxBytes);
            receipt.thenRunAsync(this::look, thread);
        }
        lookups.put(partition, new Lookup(asked.fetchOffset(), maxBytes, receipt, System.nanoTime()));
        return new Wanted(partition.topic(), asked, null, receipt);
    }

    private void look() {
        Waiting fetch = waiting;
        if (fetch == null) {
            return;
        }
        long bytes = 0;
        int ready = 0;
        for (Wanted wanted : fetch.wanted) {
            if (wanted.isReady()) {
                bytes += wanted.bytes();
                ready++;
            }
        }
        // A partition that has yet to start, as when its group of nodes is down, holds up no other's records.
        int enoughBytes =
                Math.clamp(fetch.request.minBytes(), ready < fetch.wanted.size() ? 1 : 0, MAX_ANSWER_BYTES / 2);
        if (bytes >= enoughBytes
                || fetch.hasWaited(ready == 0 && !fetch.wanted.isEmpty() ? START_MILLIS : fetch.request.maxWaitMs())) {
            waiting = null;
            fetch.timers.forEach(timer -> timer.cancel(false));
            fetch.answer.completeAsync(() -> build(fetch), Runnable::run);
        }
    }

    private FetchResponseData build(Waiting fetch) {
        var topics = new ArrayList<FetchableTopicResponse>();
        int limit = Math.clamp(fetch.request.maxBytes(), 0, MAX_ANSWER_BYTES);
        int used = 0;
        int share = shareOfEachBacklog(fetch);
        for (Wanted wanted : fetch.wanted) {
            PartitionData part = partOf(
                    wanted,
                    Math.max(0, Math.min(limit - used, wanted.asked.partitionMaxBytes())),
                    isSetAside(wanted) ? share : limit,
                    used == 0);
            used += part.records().sizeInBytes();
            if (topics.isEmpty() || !topics.getLast().topic().equals(wanted.topic)) {
                topics.add(new FetchableTopicResponse().setTopic(wanted.topic));
            }
            topics.getLast().partitions().add(part);
        }
        if (share < Integer.MAX_VALUE) {
            // librdkafka hands records to its app in the order of the answer.
            topics.sort(Comparator.comparingInt(FetchHandler::bytesIn));
        }
        return new FetchResponseData().setResponses(topics);
    }

    /**
     * A consumer works through one answer before it sees the next. So if it is slower than the exchange, and has caught up in some
     * partitions, it gets its backlogs in small pieces. New records then wait behind little.
     */
    private int shareOfEachBacklog(Waiting fetch) {
        int backlogs = 0;
        for (Wanted wanted : fetch.wanted) {
            backlogs += isSetAside(wanted) && wanted.bytes() > 0 ? 1 : 0;
        }
        return backlogs == 0 ? Integer.MAX_VALUE : Math.max(BACKLOG_BYTES, fetch.request.minBytes()) / backlogs;
    }

    private boolean isSetAside(Wanted wanted) {
        return wanted.buffer != null && fetchBuffers.waitsForItsConsumer(wanted.buffer);
    }

    private static int bytesIn(FetchableTopicResponse topic) {
        return topic.partitions().stream()
                .mapToInt(part -> part.records().sizeInBytes())
                .sum();
    }

    private PartitionData partOf(Wanted wanted, int maxBytes, int enoughBytes, boolean isFirst) {
        int index = wanted.asked.partition();
        if (!wanted.isReady()) {
            return withoutAnEnd(index);
        }
        if (wanted.buffer == null) {
            PartitionData found = Objects.requireNonNull(wanted.receipt).join();
            if (!isFirst && found.records().sizeInBytes() > maxBytes) {
                // The next fetch finds its look-up.
                return new PartitionData()
                        .setPartitionIndex(index)
                        .setHighWatermark(found.highWatermark())
                        .setLastStableOffset(found.lastStableOffset())
                        .setLogStartOffset(found.logStartOffset())
                        .setRecords(MemoryRecords.EMPTY);
            }
            lookups.remove(new TopicPartition(wanted.topic, index));
            return found;
        }
        PartitionData part = wanted.buffer.answer(index, maxBytes, enoughBytes, isFirst);
        if (part.errorCode() != Errors.NONE.code()) {
            fetchBuffers.onErrorAnswered(new TopicPartition(wanted.topic, index));
        }
        return part;
    }

    /**
     * Consumers take the high watermark for the end, so it is left unknown if that may lie before an acknowledged record. So is
     * the start once offsets have jumped, as it would take the oldest batch to tell its mark.
     *
     * @param readUpTo an offset that the log is known to have reached since the span was found
     */
    static PartitionData served(int partition, KafkaSpan span, long readUpTo, MemoryRecords records) {
        long end = span.possiblyStale() ? FetchResponse.INVALID_HIGH_WATERMARK : Math.max(span.end(), readUpTo);
        long start = KafkaOffsets.markOf(span.end()) == 0
                ? span.inTheLog().start().nextOffset()
                : FetchResponse.INVALID_LOG_START_OFFSET;
        return new PartitionData()
                .setPartitionIndex(partition)
                .setHighWatermark(end)
                .setLastStableOffset(end)
                .setLogStartOffset(start)
                .setRecords(records);
    }

    static PartitionData failed(int partition, Throwable error) {
        return withoutAnEnd(partition).setErrorCode(ListOffsetsHandler.codeForReaders(error));
    }

    private static PartitionData withoutAnEnd(int partition) {
        return new PartitionData()
                .setPartitionIndex(partition)
                .setHighWatermark(FetchResponse.INVALID_HIGH_WATERMARK)
                .setRecords(MemoryRecords.EMPTY);
    }

    public void close() {
        if (waiting != null) {
            waiting.timers.forEach(timer -> timer.cancel(false));
        }
        waiting = null;
        fetchBuffers.close();
    }
}
