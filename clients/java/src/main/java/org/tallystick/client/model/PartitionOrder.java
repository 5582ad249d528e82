package org.tallystick.client.model;

import java.util.Comparator;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.tallystick.ledger.governance.TopicLayout;

/**
 * Which of a topic's partitions holds each of those that Kafka's clients name. Everybody places a key by Kafka's hash, so that joins find
 * their matches. An encrypted topic keeps them in a secret order, so that a rival cannot tell where a guessed key lies.
 */
public final class PartitionOrder {
    private final int[] partitions;
    private final int[] kafkasNumbers;
    private final boolean placesKeysAsKafkaDoes;

    private PartitionOrder(IntStream partitions, boolean placesKeysAsKafkaDoes) {
        this.partitions = partitions.toArray();
        this.placesKeysAsKafkaDoes = placesKeysAsKafkaDoes;
        kafkasNumbers = new int[size()];
        for (int kafkas = 0; kafkas < size(); kafkas++) {
            kafkasNumbers[this.partitions[kafkas]] = kafkas;
        }
    }

    /** For a plain topic, or an encrypted one from before level 4. */
    public static PartitionOrder natural(TopicLayout topic) {
        return new PartitionOrder(IntStream.range(0, topic.partitionCount()), !topic.isEncrypted());
    }

    /** The partitions of each placement are sorted among themselves, so a growth moves none. */
    public static PartitionOrder sortedBy(TopicLayout topic, IntToLongFunction rankOfPartition) {
        long[] ranks = IntStream.range(0, topic.partitionCount())
                .mapToLong(rankOfPartition)
                .toArray();
        return new PartitionOrder(
                topic.placements().stream()
                        .flatMap(placement -> IntStream.range(placement.firstIndex(), placement.endIndex())
                                .boxed()
                                .sorted(Comparator.comparingLong(partition -> ranks[partition])))
                        .mapToInt(Integer::intValue),
                true);
    }

    public int size() {
        return partitions.length;
    }

    /** A number that the topic lacks comes back as it is, here and below. */
    public int partitionOf(int kafkasNumber) {
        return kafkasNumber >= 0 && kafkasNumber < size() ? partitions[kafkasNumber] : kafkasNumber;
    }

    public int kafkasNumberOf(int partition) {
        return partition >= 0 && partition < size() ? kafkasNumbers[partition] : partition;
    }

    /** False for an encrypted topic from before level 4, where the library places a key by the topic's own secret hash. */
    public boolean placesKeysAsKafkaDoes() {
        return placesKeysAsKafkaDoes;
    }
}
