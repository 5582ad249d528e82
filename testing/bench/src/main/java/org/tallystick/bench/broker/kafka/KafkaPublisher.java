package org.tallystick.bench.broker.kafka;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.broker.BenchPublisher;
import org.tallystick.bench.broker.TopicSpec;

/** One idempotent producer. */
final class KafkaPublisher implements BenchPublisher {
    private static final Duration METADATA_LIMIT = Duration.ofMinutes(5);

    private final KafkaProducer<byte[], byte[]> producer;
    private final TopicSpec topic;
    private final long[] nextSequences;

    KafkaPublisher(Map<String, Object> settings, TopicSpec topic) {
        this.producer = new KafkaProducer<>(settings);
        this.topic = topic;
        this.nextSequences = new long[topic.partitions()];
    }

    /** The producer is set never to block, so this asks until it knows the topic. */
    BenchPublisher awaitMetadata() {
        Instant deadline = Instant.now().plus(METADATA_LIMIT);
        while (true) {
            try {
                producer.partitionsFor(topic.name());
                return this;
            } catch (TimeoutException notYet) {
                if (Instant.now().isAfter(deadline)) {
                    throw notYet;
                }
                LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
            }
        }
    }

    @Override
    public boolean offer(int partition, byte @Nullable [] key, byte[] value, Outcome outcome) {
        int index = partition - topic.firstPartition();
        var send = new Send(nextSequences[index], outcome);
        producer.send(new ProducerRecord<>(topic.name(), index, key, value), send);
        if (send.isRefused) {
            return false;
        }
        nextSequences[index]++;
        return true;
    }

    /** Kafka gives an application no way to choose a sequence number. */
    @Override
    public boolean resend(int partition, long sequence, byte @Nullable [] key, byte[] value, Outcome outcome) {
        return false;
    }

    void close() {
        producer.close(Duration.ZERO);
    }

    private static final class Send implements Callback {
        private final Thread caller = Thread.currentThread();
        private final long sequence;
        private final Outcome outcome;
        private boolean isRefused;

        Send(long sequence, Outcome outcome) {
            this.sequence = sequence;
            this.outcome = outcome;
        }

        @Override
        public void onCompletion(RecordMetadata logged, @Nullable Exception failure) {
            if (failure == null) {
                outcome.acknowledged(sequence, logged.offset(), null);
            } else if (failure instanceof TimeoutException
                    && Thread.currentThread().equals(caller)) {
                // This is how a producer says, from within send, that its buffer is full.
                isRefused = true;
            } else {
                outcome.failed(failure);
            }
        }
    }
}
