package org.tallystick.gateway.groups;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;

/**
 * What the claim tells the next gateway about the groups. Gateways of format level 3 share its bytes, which are a list of consumers. So a
 * generation lies there as a consumer of a group that cannot exist. No other class knows that.
 *
 * @param generations by the hash of the group's name
 */
record ConsumersNote(List<ConsumerTrace> consumers, Map<Long, Integer> generations) {
    /** Those gateways also listed the clients that waited for a native reader. They are dropped. */
    private static final long WAITING_CLIENT = 0;

    private static final long GENERATION = 1;

    static ConsumersNote decode(byte[] bytes) {
        var note = new ConsumersNote(new ArrayList<>(), new TreeMap<>());
        for (ConsumerTrace entry :
                new ByteReader(bytes).repeat(bytes.length / ConsumerTrace.BYTES, ConsumerTrace::read)) {
            if (entry.group() == GENERATION) {
                note.generations.put(entry.id(), (int) entry.instanceId());
            } else if (entry.group() != WAITING_CLIENT) {
                note.consumers.add(entry);
            }
        }
        return note;
    }

    /** The consumers come first. */
    byte[] encode(int maxEntries) {
        var out = new ByteWriter();
        Stream.concat(
                        consumers.stream(),
                        generations.entrySet().stream()
                                .map(its -> new ConsumerTrace(GENERATION, its.getKey(), its.getValue(), 0, 0)))
                .limit(maxEntries)
                .forEach(out::put);
        return out.toArray();
    }
}
