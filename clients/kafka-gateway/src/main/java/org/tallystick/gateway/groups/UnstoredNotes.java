package org.tallystick.gateway.groups;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.tallystick.client.positions.TableNote;

/**
 * The notes of first starts for which a table had no room, by who asked. A monitor asks just as a consumer does that assigns itself
 * partitions, but only the consumer goes on to fetch, and so earns the room. Thread-safe.
 */
final class UnstoredNotes {
    private static final int MAX_NOTES = 32_768;

    private final Map<ClientName, SequencedMap<String, Map<TableNote, Integer>>> byTopic = new HashMap<>();
    private int count;

    synchronized void add(ClientName client, Map<TableNote, Integer> notes) {
        notes.forEach((note, number) -> {
            var its = byTopic.computeIfAbsent(client, _ -> new LinkedHashMap<>());
            Map<TableNote, Integer> ofTopic = its.getOrDefault(note.topic(), new HashMap<>());
            count += ofTopic.put(note, number) == null ? 1 : 0;
            its.putLast(note.topic(), ofTopic);
        });
        while (count > MAX_NOTES) {
            var busiest = Collections.max(
                    byTopic.entrySet(),
                    Comparator.comparingInt(its -> its.getValue().size()));
            take(busiest.getKey(), busiest.getValue().firstEntry().getKey());
        }
    }

    synchronized Map<TableNote, Integer> take(ClientName client, String topic) {
        var its = byTopic.get(client);
        Map<TableNote, Integer> taken = its == null ? null : its.remove(topic);
        if (its == null || taken == null) {
            return Map.of();
        }
        if (its.isEmpty()) {
            byTopic.remove(client);
        }
        count -= taken.size();
        return taken;
    }
}
