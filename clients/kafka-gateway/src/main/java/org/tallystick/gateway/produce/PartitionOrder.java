package org.tallystick.gateway.produce;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.TopicPartition;

/**
 * The order in which one connection is told of each topic's partitions. Thread-safe.
 *
 * <p>kafkajs deals records without a key out in that order, and asks for it again after a refusal. So turning the list brings its next
 * try to the partitions of its first. That only saves tries: {@link MovedRetries} checks where the records come all the same.
 */
public final class PartitionOrder {
    private static final int MAX_REFUSED_RECORDS = 1024;

    /** @param refused a hash of one record of each batch that has been refused for that */
    private record TurnedList(int partitions, Set<Integer> refused) {}

    /** For the next answer only. The one after it lists the partitions from 0 again. */
    private final Map<String, Integer> wantedTurns = new HashMap<>();

    private final Map<String, Integer> toldTurns = new HashMap<>();

    /** P2: an app's own partitioner might place keys by position in the list. */
    private final Set<String> topicsWithKeys = new HashSet<>();

    /** The topics in which the client may yet send a key that it has placed by a turned list. */
    private final Map<String, TurnedList> turnedLists = new HashMap<>();

    private long listings;

    PartitionOrder() {}

    /** How often a topic has been described to the client. */
    synchronized long listings() {
        return listings;
    }

    synchronized void neverTurn(String topic) {
        topicsWithKeys.add(topic);
        wantedTurns.remove(topic);
    }

    /**
     * P2: keys that follow a turn are refused, so that the client asks for the straight list and places them again. That would change the
     * order of sends that are under way together, so it spares keys that are where kafkajs's own partitioners put them.
     *
     * <p>kafkajs sends in the order in which it has placed the records. So once a refused record comes again, none is left that was placed
     * by the turned list. P8: none is refused twice.
     */
    synchronized boolean refusesKeys(TopicPartition partition, List<Content> keyed) {
        TurnedList list = turnedLists.get(partition.topic());
        if (list == null) {
            return false;
        }
        if (list.refused.size() == MAX_REFUSED_RECORDS
                || keyed.stream().map(PartitionOrder::hashOf).anyMatch(list.refused::contains)) {
            turnedLists.remove(partition.topic());
            return false;
        }
        for (Content content : keyed) {
            if (!StockPartitioners.mayChoose(
                    Objects.requireNonNull(content.key()), partition.partition(), list.partitions)) {
                list.refused.add(hashOf(content));
                return true;
            }
        }
        return false;
    }

    /** Two records that share it only end the refusals early. */
    private static int hashOf(Content content) {
        return 65_599 * Arrays.hashCode(content.key()) + Arrays.hashCode(content.value());
    }

    /** Returns whether it has found an order in which the deal after this one has that layout. */
    synchronized boolean aim(Deal refused, long layout) {
        if (!Collections.disjoint(topicsWithKeys, refused.topics())) {
            return false;
        }
        Map<String, Integer> turns = refused.turnsTo(layout).orElse(Map.of());
        turns.forEach((topic, turn) -> wantedTurns.put(topic, toldTurns.getOrDefault(topic, 0) + turn));
        return !turns.isEmpty();
    }

    /** Whether the client has yet to ask for the order that was aimed at. */
    synchronized boolean isUntold(Deal refused) {
        return !Collections.disjoint(wantedTurns.keySet(), refused.topics());
    }

    /** Call it once for each time that the topic is described to the client. */
    public synchronized <T> List<T> tell(String topic, List<T> partitions) {
        listings++;
        Integer wanted = wantedTurns.remove(topic);
        if (wanted == null || partitions.isEmpty()) {
            toldTurns.remove(topic);
            return partitions;
        }
        int turn = wanted % partitions.size();
        toldTurns.put(topic, turn);
        if (turn != 0) {
            turnedLists.putIfAbsent(topic, new TurnedList(partitions.size(), new HashSet<>()));
        }
        var turned = new ArrayList<>(partitions);
        Collections.rotate(turned, -turn);
        return turned;
    }
}
