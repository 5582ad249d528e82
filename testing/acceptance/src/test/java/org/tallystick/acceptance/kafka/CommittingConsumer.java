package org.tallystick.acceptance.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;

/** A member of a consumer group that commits after each poll, and testifies where each assignment began. */
final class CommittingConsumer implements ConsumerRebalanceListener {
    private final KafkaConsumer<String, String> consumer;
    private final KafkaHistory kafkaHistory;
    private final Map<Integer, Long> floors = new HashMap<>();
    private final Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();
    private boolean hasUncommitted;

    CommittingConsumer(KafkaConsumer<String, String> consumer, KafkaHistory kafkaHistory) {
        this.consumer = consumer;
        this.kafkaHistory = kafkaHistory;
    }

    void run(BooleanSupplier isOver) {
        while (!isOver.getAsBoolean()) {
            consumer.poll(Duration.ofMillis(100)).forEach(this::take);
            if (hasUncommitted) {
                commit();
            }
        }
    }

    private void take(ConsumerRecord<String, String> record) {
        int partition = record.partition();
        var before = positions.put(
                new TopicPartition(record.topic(), partition), new OffsetAndMetadata(record.offset() + 1));
        if (before == null) {
            kafkaHistory.resumptions.incrementAndGet();
            kafkaHistory.toldCommitted(
                    partition, record.offset(), floors.getOrDefault(partition, 0L), "a new assignment");
        } else if (before.offset() != record.offset()) {
            kafkaHistory.wrong("partition " + partition + " went from " + before.offset() + " to " + record.offset());
        }
        kafkaHistory.consumed(new KafkaHistory.Place(partition, record.offset()), record.value());
        hasUncommitted = true;
    }

    private void commit() {
        var offsets = Map.copyOf(positions);
        offsets.forEach(
                (at, next) -> kafkaHistory.attempted.accumulateAndGet(at.partition(), next.offset(), Math::max));
        try {
            consumer.commitSync(offsets, Duration.ofSeconds(20));
        } catch (CommitFailedException | RebalanceInProgressException | TimeoutException inDoubt) {
            return;
        }
        offsets.forEach(
                (at, next) -> kafkaHistory.confirmed.accumulateAndGet(at.partition(), next.offset(), Math::max));
        kafkaHistory.commits.incrementAndGet();
        hasUncommitted = false;
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        partitions.forEach(positions::remove);
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        partitions.forEach(at -> floors.put(at.partition(), kafkaHistory.confirmed.get(at.partition())));
    }
}
