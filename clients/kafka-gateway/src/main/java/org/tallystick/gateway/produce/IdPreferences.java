package org.tallystick.gateway.produce;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import org.tallystick.ledger.governance.Topic;

/**
 * Which of its {@link SharedIds} a producer should have in all partitions of a topic. What goes out together under one ID takes one
 * signature and one request to the nodes, so a Kafka request that is spread over many IDs costs many times as much. Its thread does all.
 */
final class IdPreferences {
    /** Further producers take any ID. */
    private static final int MAX_PRODUCERS = 16_384;

    private final Map<String, Map<Long, Integer>> byTopic = new HashMap<>();
    private int producers;

    /**
     * The ID's place among a partition's. No two producers have the same.
     *
     * @param isNewcomer most of those are short-lived, so a producer gets a place only once it needs a second run somewhere
     */
    OptionalInt of(Topic topic, long producerId, boolean isNewcomer) {
        Integer place = byTopic.getOrDefault(topic.name(), Map.of()).get(producerId);
        if (place != null) {
            return OptionalInt.of(place);
        }
        if (isNewcomer || topic.partitionCount() == 1 || producers == MAX_PRODUCERS) {
            return OptionalInt.empty();
        }
        Map<Long, Integer> places = byTopic.computeIfAbsent(topic.name(), _ -> new HashMap<>());
        int next = places.size();
        places.put(producerId, next);
        producers++;
        return OptionalInt.of(next);
    }

    /** Call it when the IDs are drawn afresh, so that producers that have ended give their places up. */
    void forget() {
        byTopic.clear();
        producers = 0;
    }
}
