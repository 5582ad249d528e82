package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** What Kafka clients sent and got back. A value is its producer's name, its number there and padding. Thread-safe. */
final class KafkaHistory {
    /** The producer whose batches take several slices. It alone may be told that an offset is unknown. */
    static final String BULK = "bulk";

    record Place(int partition, long offset) {}

    final Map<String, Place> acknowledged = new ConcurrentHashMap<>();
    final Map<Place, String> consumed = new ConcurrentHashMap<>();
    final Queue<String> wrongs = new ConcurrentLinkedQueue<>();
    final AtomicLong sent = new AtomicLong();
    final AtomicLong commits = new AtomicLong();
    final AtomicLong resumptions = new AtomicLong();
    final AtomicLong lookups = new AtomicLong();

    /** By partition: the highest offset that a consumer tried to commit, and the highest that was confirmed. */
    final AtomicLongArray attempted;

    final AtomicLongArray confirmed;

    KafkaHistory(int partitions) {
        attempted = new AtomicLongArray(partitions);
        confirmed = new AtomicLongArray(partitions);
    }

    void wrong(String what) {
        GatewayStorm.note("WRONG: " + what);
        wrongs.add(what);
    }

    void consumed(Place place, String value) {
        if (!consumed.computeIfAbsent(place, _ -> value).equals(value)) {
            wrong("two values were consumed at " + place);
        }
    }

    /** {@code floor} is what had been confirmed before the question was asked. */
    void toldCommitted(int partition, long offset, long floor, String who) {
        if (offset < floor || offset > attempted.get(partition)) {
            wrong("%s got %d for partition %d, where %d was confirmed and at most %d tried"
                    .formatted(who, offset, partition, floor, attempted.get(partition)));
        }
    }

    /** Holds one member's log, by partition, against all that the clients were told. */
    void judge(List<List<String>> log) {
        assertThat(wrongs.stream().limit(20)).isEmpty();
        assertThat(acknowledged.size()).as("acknowledged").isEqualTo(sent.get());
        assertThat(log.stream().mapToLong(List::size).sum()).as("logged").isEqualTo(sent.get());
        for (int partition = 0; partition < log.size(); partition++) {
            var lastNumbers = new HashMap<String, Long>();
            for (int offset = 0; offset < log.get(partition).size(); offset++) {
                var place = new Place(partition, offset);
                String value = log.get(partition).get(offset);
                assertThat(acknowledged.get(value))
                        .as("acknowledged place")
                        .isIn(place, value.startsWith(BULK) ? new Place(partition, -1) : place);
                assertThat(consumed.get(place)).as("consumed at %s", place).isEqualTo(value);
                String[] parts = value.split(" ", 3);
                long number = Long.parseLong(parts[1]);
                assertThat(number).as("order at %s", place).isGreaterThan(lastNumbers.getOrDefault(parts[0], -1L));
                lastNumbers.put(parts[0], number);
            }
        }
        assertThat(consumed.size()).as("consumed").isEqualTo(sent.get());
    }
}
