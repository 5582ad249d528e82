package org.tallystick.bench.broker.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.tallystick.bench.broker.BenchSubscriber;

/** One consumer with assigned partitions and no group, on the thread of its own that Kafka's API calls for. */
final class KafkaSubscriber implements BenchSubscriber {
    private static final Duration POLL = Duration.ofMillis(250);

    private final Map<String, Object> settings;
    private final int firstPartition;
    private final List<TopicPartition> partitions;
    private final Map<TopicPartition, Integer> indexes = new HashMap<>();
    private final AtomicLongArray positions;
    private final Listener listener;
    private final CompletableFuture<BenchSubscriber> connected = new CompletableFuture<>();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private volatile boolean isOffline;
    private volatile boolean isStalled;
    private volatile boolean isClosed;

    KafkaSubscriber(
            Map<String, Object> settings, int firstPartition, List<TopicPartition> partitions, Listener listener) {
        this.settings = settings;
        this.firstPartition = firstPartition;
        this.partitions = partitions;
        this.positions = new AtomicLongArray(partitions.size());
        this.listener = listener;
        partitions.forEach(partition -> indexes.put(partition, indexes.size()));
    }

    CompletableFuture<BenchSubscriber> start() {
        Thread.ofPlatform().daemon().name("kafka-subscriber").start(this::run);
        return connected;
    }

    @Override
    public void setOffline(boolean offline) {
        isOffline = offline;
    }

    @Override
    public void setStalled(boolean stalled) {
        isStalled = stalled;
    }

    /** How many messages it has yet to deliver below these offsets, which are indexed by the runner's numbers. */
    long missingBefore(long[] ends) {
        return IntStream.range(0, partitions.size())
                .mapToLong(index -> Math.max(0, ends[firstPartition + index] - positions.get(index)))
                .sum();
    }

    /** Returns once the listener will hear no more. */
    void close() {
        isClosed = true;
        ended.join();
    }

    private void run() {
        try {
            // A copy may be split among more subscribers than it has partitions.
            while (!isClosed && !partitions.isEmpty()) {
                if (isOffline) {
                    rest();
                } else {
                    readWhileOnline();
                }
            }
        } catch (RuntimeException e) {
            connected.completeExceptionally(e);
            listener.failed(e);
        } finally {
            connected.complete(this);
            ended.complete(null);
        }
    }

    private void readWhileOnline() {
        var consumer = new KafkaConsumer<byte[], byte[]>(settings);
        try {
            consumer.assign(partitions);
            indexes.forEach((partition, index) -> consumer.seek(partition, positions.get(index)));
            if (!connected.isDone()) {
                consumer.endOffsets(partitions);
                connected.complete(this);
            }
            while (!isClosed && !isOffline) {
                if (isStalled) {
                    rest();
                } else {
                    poll(consumer);
                }
            }
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    private void poll(KafkaConsumer<byte[], byte[]> consumer) {
        try {
            deliver(consumer.poll(POLL));
        } catch (OffsetOutOfRangeException e) {
            consumer.beginningOffsets(e.partitions()).forEach((partition, start) -> {
                int index = Objects.requireNonNull(indexes.get(partition));
                if (start > positions.get(index)) {
                    listener.gap(firstPartition + index, positions.get(index), start);
                    positions.set(index, start);
                }
                consumer.seek(partition, positions.get(index));
            });
        }
    }

    private void deliver(ConsumerRecords<byte[], byte[]> records) {
        for (TopicPartition partition : records.partitions()) {
            int index = Objects.requireNonNull(indexes.get(partition));
            for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
                listener.delivered(new Delivery(
                        firstPartition + index, record.offset(), null, -1, record.key(), record.value(), null));
                positions.set(index, record.offset() + 1);
            }
        }
    }

    private static void rest() {
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
}
