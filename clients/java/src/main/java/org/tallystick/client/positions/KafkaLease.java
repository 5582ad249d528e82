package org.tallystick.client.positions;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.tallystick.client.positions.StoredValue.Version;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Records;

/**
 * The lease by which an app's Kafka consumers keep native readers of their groups' names out of their topics. One register lists what they
 * read, and the gateway renews all of that at once, by an empty write to a brief one. A write of the list renews it too.
 *
 * <p>The gateway writes this list before it reads a name's {@link GroupAssignment}, and a native reader writes that before it reads this
 * list. So of two that begin together, at least one sees the other.
 */
public final class KafkaLease implements AutoCloseable {
    public static final Duration BEAT = Duration.ofSeconds(5);

    /** From before the write that renews it. Native readers wait longer, from when they first see that write. */
    public static final Duration LENGTH = Duration.ofSeconds(20);

    public static final int MAX_READINGS = 32_768;

    private static final int FORMAT = 1;

    /** A group and a topic that it reads, by the hashes of their names. */
    public record Reading(long group, long topic) {
        public static Reading of(String group, String topic) {
            return new Reading(hashOf(group), hashOf(topic));
        }
    }

    /** The last renewal of native readers' leases. If that is seen unchanged for longer than it lasts, none of them reads. */
    public record Renewal(Version version, Duration lasts) {}

    private final PositionsClient client;
    private final StoredValue beats;

    /** Its values are those of {@link #encode}. */
    public final StoredValue list;

    public KafkaLease(PositionsClient client) {
        this.client = client;
        this.list = client.register(client.app(), "subscribers/kafka", StoredValue.Kind.APP_WIDE);
        this.beats = client.register(client.app(), "subscribers/kafka", StoredValue.Kind.BRIEF_AND_APP_WIDE);
    }

    public static long hashOf(String name) {
        return Records.hashOf(name.getBytes(StandardCharsets.UTF_8)).a();
    }

    /** @param readings each with the longest session of its group's members, in milliseconds */
    public static byte[] encode(Map<Reading, Integer> readings) {
        var out = new ByteWriter().u8(FORMAT).u32(readings.size());
        readings.keySet().stream()
                .sorted(Comparator.comparingLong(Reading::group).thenComparingLong(Reading::topic))
                .forEach(reading -> out.i64(reading.group).i64(reading.topic).u32(readings.getOrDefault(reading, 0)));
        return out.toArray();
    }

    public static Map<Reading, Integer> readingsIn(Version version) {
        byte[] value = version.value();
        return value == null
                ? Map.of()
                : ByteReader.decode(value, in -> {
                    MalformedException.require(
                            in.u8() == FORMAT, "it is not a list of Kafka's readings, or a later release wrote it");
                    return in
                            .list(MAX_READINGS, one -> Map.entry(new Reading(one.i64(), one.i64()), one.u32()))
                            .stream()
                            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max));
                });
    }

    public CompletableFuture<Void> renew() {
        return beats.write(new byte[0]);
    }

    CompletableFuture<Long> countBeats() {
        return beats.peekAtWrites();
    }

    /** A native reader saves before its last look at the list. So a name without a save needs no question about leases. */
    public CompletableFuture<Boolean> hasHadANativeReader(String group) {
        return PositionStore.ofReader(client, group)
                .readPositions()
                .thenApply(saved -> new GroupPositions(group, GroupTable.EMPTY, saved).nativeSaves() > 0);
    }

    /** Empty unless a lone reader or a shared group's subscribers are listed. */
    public CompletableFuture<Optional<Renewal>> nativeLeaseOn(String group, String topic) {
        return GroupMembership.registerOf(client, group, topic)
                .peek()
                .thenApply(version -> Optional.of(GroupAssignment.decode(version.value()))
                        .filter(found -> !found.entries().isEmpty())
                        .map(found -> new Renewal(version, found.silence())));
    }

    /** Drops the native readers' leases, and fails if they have been renewed since. */
    public CompletableFuture<?> dropLapsed(String group, String topic, Renewal last) {
        StoredValue register = GroupMembership.registerOf(client, group, topic);
        return register.replace(last.version, GroupAssignment.EMPTY.encode())
                .whenComplete((done, error) -> register.close());
    }

    @Override
    public void close() {
        list.close();
        beats.close();
    }
}
