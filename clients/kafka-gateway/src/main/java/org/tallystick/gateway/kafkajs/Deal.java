package org.tallystick.gateway.kafkajs;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Topic;

/**
 * Where one request takes its records without a key. kafkajs deals each topic's out in turn, so two tries of a send differ only by a
 * shift in each topic. Call nothing but {@link #add} before the topics are known.
 */
final class Deal {
    /** A few milliseconds. */
    private static final long MAX_SEARCH_STEPS = 1 << 20;

    /** One topic's part. */
    private static final class Hand {
        final String name;
        final CompletableFuture<Topic> topic;
        final Map<Integer, Long> hashesByPartition = new HashMap<>();
        int records;

        Hand(String name, CompletableFuture<Topic> topic) {
            this.name = name;
            this.topic = topic;
        }

        int partitions() {
            return topic.resultNow().partitionCount();
        }

        long layoutAfter(int shift) {
            int partitions = partitions();
            long layout = 0;
            for (var part : hashesByPartition.entrySet()) {
                layout += scramble(part.getValue() + Math.floorMod(part.getKey() + shift, partitions));
            }
            return layout;
        }
    }

    private final Map<String, Hand> hands = new HashMap<>();

    /** @param hash of those records, whatever their partition */
    void add(TopicPartition partition, CompletableFuture<Topic> topic, int records, long hash) {
        Hand hand = hands.computeIfAbsent(partition.topic(), name -> new Hand(name, topic));
        hand.hashesByPartition.merge(partition.partition(), hash, Long::sum);
        hand.records += records;
    }

    Set<String> topics() {
        return hands.keySet();
    }

    boolean canMove() {
        return hands.values().stream().anyMatch(hand -> hand.partitions() > 1);
    }

    /** A hash of which records go to which partition. */
    long layout() {
        return hands.values().stream().mapToLong(hand -> hand.layoutAfter(0)).sum();
    }

    /** By how much each topic's list of partitions must be turned for the very next deal to have that layout. */
    Optional<Map<String, Integer>> turnsTo(long layout) {
        List<Hand> all = List.copyOf(hands.values());
        double combinations = 1;
        long steps = 0;
        for (Hand hand : all) {
            combinations *= hand.partitions();
            steps += (long) hand.partitions() * hand.hashesByPartition.size();
        }
        if (combinations + steps > MAX_SEARCH_STEPS) {
            return Optional.empty();
        }
        var layoutsByShift = new ArrayList<long[]>();
        all.forEach(hand -> layoutsByShift.add(IntStream.range(0, hand.partitions())
                .mapToLong(hand::layoutAfter)
                .toArray()));
        for (int combination = 0; combination < combinations; combination++) {
            long sum = 0;
            int rest = combination;
            for (long[] layouts : layoutsByShift) {
                sum += layouts[rest % layouts.length];
                rest /= layouts.length;
            }
            if (sum == layout) {
                return Optional.of(turnsFor(all, combination));
            }
        }
        return Optional.empty();
    }

    /** @param combination has one digit for each hand, which is its shift */
    private static Map<String, Integer> turnsFor(List<Hand> all, int combination) {
        var turns = new HashMap<String, Integer>();
        int rest = combination;
        for (Hand hand : all) {
            turns.put(hand.name, Math.floorMod(rest - hand.records, hand.partitions()));
            rest /= hand.partitions();
        }
        return turns;
    }

    /** The records' hash is a strong one, so this need only keep sums of near values apart. */
    private static long scramble(long value) {
        long mixed = value;
        for (int round = 0; round < 3; round++) {
            mixed = (mixed ^ (mixed >>> 31)) * 0x9E3779B97F4A7C15L;
        }
        return mixed;
    }
}
