package org.tallystick.gateway.kafkajs;

import java.util.HashMap;
import java.util.Map;
import org.tallystick.client.model.TopicPartition;

/**
 * P8: finds sequence numbers for which no retry will come back, so that their producer can go on.
 *
 * <p>If kafkajs gives up on an answer unnoticed, its retry is logged in other partitions, and it lends the first try's numbers to its
 * next records. Those may be logged as new only once the retry has been seen elsewhere. P4: before that it could still come back, would
 * get later numbers, and would be logged twice.
 *
 * <p>Each connection has its own, since only there does the order of the requests show which was sent first. The claim's thread does all.
 */
public final class AbandonedNumbers {
    /** @param records a hash of the producer and the batch's records, whatever their partition and timestamps, or 0 if it was not unpacked */
    public record NumberedBatch(long producerId, int firstSequence, long records) {}

    /** @param request the sum of the hashes of all the batches that came with it */
    private record Acknowledged(NumberedBatch batch, long request, boolean hasComeElsewhere) {}

    private final Map<TopicPartition, Acknowledged> latest = new HashMap<>();

    void onAcknowledged(Map<TopicPartition, NumberedBatch> batches) {
        long request =
                batches.values().stream().mapToLong(NumberedBatch::records).sum();
        latest.replaceAll((_, was) -> was.request == request ? new Acknowledged(was.batch, request, true) : was);
        batches.forEach((partition, batch) -> latest.put(partition, new Acknowledged(batch, request, false)));
    }

    /** Call it for each batch that is about to be sent. It is true only once, or that batch's own retry would pass for new. */
    boolean areTakenOverBy(TopicPartition partition, NumberedBatch next) {
        Acknowledged earlier = latest.get(partition);
        return earlier != null
                && earlier.hasComeElsewhere
                && earlier.batch.producerId == next.producerId
                && earlier.batch.firstSequence == next.firstSequence
                && next.records != earlier.batch.records
                && next.records != 0
                && latest.remove(partition, earlier);
    }
}
