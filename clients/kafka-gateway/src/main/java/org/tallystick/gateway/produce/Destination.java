package org.tallystick.gateway.produce;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.KafkaPartitions;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.ledger.governance.CreateTopic;

/**
 * The partition under which a batch is taken. That must be settled in the order of the batches, before it is known whether they may be sent.
 *
 * @param kafkas the index that the producer has named
 * @param index the exchange's, or one that no topic has if that cannot be found
 * @param checked fails unless the app may publish there
 */
record Destination(String topic, int kafkas, int index, CompletableFuture<?> checked) {
    /** It never fails. A batch for a plain topic does not wait for it. */
    static CompletableFuture<Destination> of(KafkaPartitions partitions, String topic, int kafkas, Deadline deadline) {
        CompletableFuture<TopicPartition> found = partitions.findToPublish(topic, kafkas);
        if (partitions.areSeenToBeTheSameIn(topic) || ReceiptTopics.isReceiptsTopic(topic)) {
            return CompletableFuture.completedFuture(new Destination(topic, kafkas, kafkas, found.thenAccept(its -> {
                if (its.partition() != kafkas) {
                    throw new NotLeaderOrFollowerException("An encrypted topic has just taken the name " + topic + ".");
                }
            })));
        }
        if (!found.isDone() && !deadline.isNever()) {
            var _ = found.orTimeout(
                    Math.max(deadline.leftNanos(), ProduceHandler.LEAST_WAIT_NANOS), TimeUnit.NANOSECONDS);
        }
        return found.handle((its, error) -> {
            boolean hasNoPlace =
                    partitions.areSeenToDifferIn(topic) && kafkas >= 0 && kafkas < CreateTopic.MAX_PARTITIONS;
            int index = error == null ? its.partition() : hasNoPlace ? kafkas + CreateTopic.MAX_PARTITIONS : kafkas;
            return new Destination(topic, kafkas, index, found);
        });
    }

    /** Its refusal is not noted in its true partition, so nothing there keeps the producer's next batch from overtaking it. */
    boolean isNowhere() {
        return index != kafkas && checked.isCompletedExceptionally();
    }
}
