package org.tallystick.gateway.kafkajs;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tallystick.ledger.governance.Topic;

/**
 * The order in which one connection is told of each topic's partitions. Thread-safe.
 *
 * <p>kafkajs deals records without a key out in that order, and asks for it again after a refusal. So turning the list brings its next
 * try to the partitions of its first. That only saves tries: {@link MovedRetries} checks where the records come all the same.
 */
public final class ListingOrder {
    /** For the next answer only. The one after it lists the partitions from 0 again. */
    private final Map<String, Integer> wantedTurns = new HashMap<>();

    private final Map<String, Integer> toldTurns = new HashMap<>();

    /** Their lists are left alone, or each turn would cost the sends with keys a try. */
    private final Set<String> topicsWithKeys = new HashSet<>();

    private final Map<String, Integer> toldCounts = new HashMap<>();
    private long listings;

    ListingOrder() {}

    /** How often a topic has been described to the client. */
    synchronized long listings() {
        return listings;
    }

    /** The true one, unless the client has last been told another on this connection. */
    synchronized int countAsTold(Topic topic) {
        return toldCounts.getOrDefault(topic.name(), topic.partitionCount());
    }

    synchronized void neverTurn(String topic) {
        topicsWithKeys.add(topic);
        wantedTurns.remove(topic);
    }

    /** By how much to turn each topic's list so that the deal after this one has that layout. Empty if that cannot be done. */
    synchronized Map<String, Integer> turnsTo(Deal refused, long layout) {
        return Collections.disjoint(topicsWithKeys, refused.topics())
                ? refused.turnsTo(layout).orElse(Map.of())
                : Map.of();
    }

    /** Call it only once the topics are marked in the {@link TurnedLists}. */
    synchronized void turn(Map<String, Integer> turns) {
        if (Collections.disjoint(topicsWithKeys, turns.keySet())) {
            turns.forEach((topic, turn) -> wantedTurns.put(topic, toldTurns.getOrDefault(topic, 0) + turn));
        }
    }

    /** Call it once for each time that the topic is described to the client. */
    public synchronized <T> List<T> tell(String topic, List<T> partitions) {
        listings++;
        if (!partitions.isEmpty()) {
            toldCounts.put(topic, partitions.size());
        }
        Integer wanted = wantedTurns.remove(topic);
        if (wanted == null || partitions.isEmpty()) {
            toldTurns.remove(topic);
            return partitions;
        }
        int turn = wanted % partitions.size();
        toldTurns.put(topic, turn);
        var turned = new ArrayList<>(partitions);
        Collections.rotate(turned, -turn);
        return turned;
    }
}
