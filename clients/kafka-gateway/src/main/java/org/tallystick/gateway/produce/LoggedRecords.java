package org.tallystick.gateway.produce;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.tallystick.client.model.Content;

/** The hashes of what an app's idempotent producers have in a stretch of one partition, under whichever runs. */
final class LoggedRecords {
    /** At most, with the room that the tables keep free. */
    static final int BYTES_PER_RECORD = 104;

    /** What lies under one publisher ID. */
    private static final class Numbers {
        final Long2LongHashMap hashes = new Long2LongHashMap(Long.MIN_VALUE);
        long nextSequence;
    }

    private final LongHashSet anywhere = new LongHashSet();
    private final Map<SharedIds.Id, Numbers> byId = new HashMap<>();

    /** Call it in the order of the log. */
    void add(SharedIds.Id id, long sequence, Content content) {
        long hash = PlacedRecords.hashOf(content);
        anywhere.add(hash);
        anywhere.add(PlacedRecords.withoutStamp(hash));
        Numbers numbers = byId.computeIfAbsent(id, _ -> new Numbers());
        numbers.hashes.put(sequence, hash);
        numbers.nextSequence = sequence + 1;
    }

    /** Whether one of them is logged already, and yet would get a number that is free. */
    boolean wouldBeDoubledBy(PlacedRecords records) {
        return records.hashes().stream().skip(countUsedNumbers(records)).anyMatch(anywhere::contains);
    }

    /** Whether another record has the number of one. Then the ID was passed on by a write that is lost. */
    boolean conflictsWith(PlacedRecords records) {
        Numbers numbers = byId.get(records.id());
        return numbers != null
                && IntStream.range(0, countUsedNumbers(records))
                        .anyMatch(index -> !records.mayHaveBeenLoggedAs(
                                index, numbers.hashes.get(records.firstSequence() + index)));
    }

    int countUsedNumbers(PlacedRecords records) {
        Numbers numbers = byId.get(records.id());
        return numbers == null
                ? 0
                : Math.clamp(
                        numbers.nextSequence - records.firstSequence(),
                        0,
                        records.hashes().size());
    }
}
