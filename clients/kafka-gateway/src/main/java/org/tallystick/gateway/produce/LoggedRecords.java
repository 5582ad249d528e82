package org.tallystick.gateway.produce;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.tallystick.client.model.Content;

/** The hashes of what an app's idempotent producers have in a stretch of one partition, under whichever runs. */
final class LoggedRecords {
    /** At most, with the room that the tables keep free. The first record of a run takes up to half as much again. */
    static final int BYTES_PER_RECORD = 104;

    /** What lies under one publisher ID. */
    private static final class Numbers {
        final Long2LongHashMap hashes = new Long2LongHashMap(Long.MIN_VALUE);
        long nextSequence;
        long session;

        /** The ends of the stretches that {@link RunSessions} shows to be of one run, by their first numbers. */
        final Long2LongHashMap runEnds = new Long2LongHashMap(-1);

        /** Of the stretch that the last record is in, or -1. */
        long runStart = -1;
    }

    private final LongHashSet anywhere = new LongHashSet();
    private final Map<SharedIds.Id, Numbers> byId = new HashMap<>();

    /** Call it in the order of the log. */
    void add(SharedIds.Id id, long session, long sequence, Content content) {
        long hash = PlacedRecords.hashOf(content);
        anywhere.add(hash);
        anywhere.add(PlacedRecords.withoutStamp(hash));
        Numbers numbers = byId.computeIfAbsent(id, _ -> new Numbers());
        numbers.hashes.put(sequence, hash);
        numbers.nextSequence = sequence + 1;
        if (session != numbers.session) {
            numbers.runStart = RunSessions.beginsTheFirstRunAt(sequence, session, numbers.session) ? sequence : -1;
            numbers.session = session;
        }
        if (numbers.runStart >= 0) {
            numbers.runEnds.put(numbers.runStart, sequence + 1);
        }
    }

    /** Whether none of their numbers can have been used by another run than the one that was first given that number. */
    boolean showsNoHandoverSince(long firstSequence, PlacedRecords records) {
        int used = countUsedNumbers(records);
        Numbers numbers = byId.get(records.id());
        return used == 0 || (numbers != null && records.firstSequence() + used <= numbers.runEnds.get(firstSequence));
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
