package org.tallystick.client.positions;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Limits;

/**
 * Which subscribers share a topic as a group, and which partitions each has. Each changes only its own entry, except that it drops those
 * that have fallen silent. It takes only free partitions, so none is in two entries.
 *
 * @param partitionCount the most that any of them has known the topic to have
 * @param entries in the order in which they joined
 */
public record GroupAssignment(int partitionCount, List<Entry> entries) implements Encodable {
    /** They take turns at one register. */
    public static final int MAX_SUBSCRIBERS = 16;

    public static final GroupAssignment EMPTY = new GroupAssignment(0, List.of());

    /** Stands for whichever lone reader has the name. */
    private static final long LONE_READER = 0;

    private static final int FORMAT = 1;

    /** @param beat differs for each write that its subscriber attempts */
    public record Entry(long subscriber, long beat, BitSet partitions) implements Encodable {
        private static final int COUNT_BITS = 48;

        /** Above the count are the seconds by which the leases last longer than usual. */
        public static long beatOf(long count, Duration lease) {
            return (lease.minus(PartitionLeases.LENGTH).toSeconds() << COUNT_BITS) | count;
        }

        /** It may be dropped once it has been seen unchanged for longer. */
        public Duration silence() {
            return PartitionLeases.LENGTH.plus(extension()).plusSeconds(2);
        }

        public Duration extension() {
            return Duration.ofSeconds((beat >>> COUNT_BITS) & 0xff);
        }

        private static Entry read(ByteReader in) {
            return new Entry(in.i64(), in.u64(), BitSet.valueOf(in.bytes(Limits.MIB)));
        }

        @Override
        public void write(ByteWriter out) {
            out.i64(subscriber).i64(beat).bytes(partitions.toByteArray());
        }
    }

    /** @param value null if the register has none */
    public static GroupAssignment decode(byte @Nullable [] value) {
        return value == null
                ? EMPTY
                : ByteReader.decode(value, in -> {
                    MalformedException.require(
                            in.u8() == FORMAT, "it is not a group's assignment, or a later release wrote it");
                    return new GroupAssignment(in.u32(), in.list(MAX_SUBSCRIBERS, Entry::read));
                });
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(FORMAT).u32(partitionCount).list(entries);
    }

    public static GroupAssignment ofALoneReader(int partitionCount, long beat) {
        // It holds the partitions that are added later too.
        var all = new BitSet();
        all.set(0, CreateTopic.MAX_PARTITIONS);
        return EMPTY.renewedBy(LONE_READER, beat, all, partitionCount);
    }

    public Optional<Entry> loneReader() {
        return entries.stream().filter(entry -> entry.subscriber == LONE_READER).findFirst();
    }

    /** Nobody reads once it has been seen unchanged for longer. */
    public Duration silence() {
        return entries.stream()
                .map(Entry::silence)
                .max(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
    }

    public GroupAssignment without(Predicate<Entry> isGone) {
        List<Entry> left = entries.stream().filter(isGone.negate()).toList();
        return left.isEmpty() ? EMPTY : new GroupAssignment(partitionCount, left);
    }

    public BitSet partitionsOf(long subscriber) {
        int place = placeOf(subscriber);
        return place < entries.size() ? entries.get(place).partitions : new BitSet();
    }

    public boolean hasRoomFor(long subscriber) {
        return placeOf(subscriber) < MAX_SUBSCRIBERS;
    }

    /** Behind all others, if it has no entry. */
    private int placeOf(long subscriber) {
        return (int) entries.stream()
                .takeWhile(entry -> entry.subscriber != subscriber)
                .count();
    }

    /** How many partitions it should have, once it has an entry. Those that joined first get the remainder. */
    public int shareOf(long subscriber) {
        int place = placeOf(subscriber);
        int subscribers = Math.max(entries.size(), place + 1);
        return partitionCount / subscribers + (place < partitionCount % subscribers ? 1 : 0);
    }

    /**
     * With a new entry for the subscriber, filled up to its share with free partitions.
     *
     * @param kept those of its partitions that it has not let go of
     * @param knownCount how many it knows the topic to have
     */
    public GroupAssignment renewedBy(long subscriber, long beat, BitSet kept, int knownCount) {
        var grown = new GroupAssignment(Math.max(partitionCount, knownCount), entries);
        var taken = (BitSet) kept.clone();
        entries.stream().filter(entry -> entry.subscriber != subscriber).forEach(entry -> taken.or(entry.partitions));
        var own = (BitSet) kept.clone();
        IntStream.range(0, knownCount)
                .filter(index -> !taken.get(index))
                .limit(Math.max(0, grown.shareOf(subscriber) - kept.cardinality()))
                .forEach(own::set);
        var renewed = new ArrayList<>(entries);
        renewed.removeIf(entry -> entry.subscriber == subscriber);
        renewed.add(placeOf(subscriber), new Entry(subscriber, beat, own));
        return new GroupAssignment(grown.partitionCount, renewed);
    }
}
