package org.tallystick.client;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.tallystick.client.Register.Version;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.MerkleTree;

/**
 * How a shared group and Kafka's consumers of the same name find out about each other before either begins in a topic.
 *
 * <p>The gateway reads the group's {@link GroupAssignment}. It renews nothing that the group could read in turn, so the group's first
 * subscriber asks, by writing an empty value to a register of the app. A gateway that has consumers answers by writing what they read.
 */
public final class RollCall implements AutoCloseable {
    /** How often a gateway looks for a question. */
    public static final Duration INTERVAL = Duration.ofSeconds(2);

    private static final Duration PATIENCE = INTERVAL.multipliedBy(3);
    private static final Duration LOOK = Duration.ofMillis(250);
    private static final int MAX_LISTED = 32_768;

    /** @param topic empty if it may be any */
    public record Reading(String group, String topic) {
        private long hash() {
            return MerkleTree.leafHash(out -> out.string(group).string(topic)).a();
        }
    }

    /** A shared group's last write. If that is seen unchanged for longer than it lasts, no subscriber reads. */
    public record Beat(long writes, Duration lasts) {}

    private final TallyClient client;
    private final Register register;
    private volatile long answeredWrites;

    public RollCall(TallyClient client) {
        this.client = client;
        this.register = client.appWideRegister("subscribers/roll-call");
    }

    /** Empty unless a shared group lists subscribers. */
    public CompletableFuture<Optional<Beat>> beatOf(Reading reading) {
        return GroupMembership.registerOf(client, reading.group, reading.topic)
                .peek()
                .thenApply(version -> GroupAssignment.decode(version.value()).entries().stream()
                        .map(GroupAssignment.Entry::silence)
                        .max(Comparator.naturalOrder())
                        .map(lasts -> new Beat(version.writes(), lasts)));
    }

    /** For the gateway, one call at a time. */
    public CompletableFuture<Void> answerIfAsked(Supplier<CompletableFuture<List<Reading>>> readings) {
        return register.peekAtWrites().thenCompose(writes -> {
            if (writes == answeredWrites) {
                return CompletableFuture.completedFuture(null);
            }
            register.close();
            return register.latest()
                    .thenCompose(last -> isQuestion(last)
                            ? readings.get().thenCompose(all -> register.replace(last, encode(all)))
                            : CompletableFuture.completedFuture(last))
                    .thenAccept(answer -> answeredWrites = answer.writes());
        });
    }

    private static boolean isQuestion(Version version) {
        byte[] value = version.value();
        return value != null && value.length == 0;
    }

    private static byte[] encode(List<Reading> readings) {
        var out = new ByteWriter().u32(Math.min(MAX_LISTED, readings.size()));
        readings.stream().limit(MAX_LISTED).forEach(reading -> out.i64(reading.hash()));
        return out.toArray();
    }

    /** False too if no gateway answers. It asks only if the gateway has ever met the group. */
    boolean isReadByKafkasConsumers(Reading reading) throws InterruptedException, ExecutionException {
        GroupTable table = PositionStore.ofKafkaGroups(client, GroupTable.indexOf(reading.group))
                .readPositions()
                .get();
        if (!table.hasRowOf(reading.group)
                && table.numberOf(TableNote.ofStartAfterAReader(reading.group)) == 0
                && table.numberOf(TableNote.ofFirstStart(reading.group, reading.topic)) == 0) {
            return false;
        }
        register.close();
        Version last = register.latest().get();
        if (!isQuestion(last)) {
            last = register.replace(last, new byte[0]).get();
        }
        for (long waited = 0; isQuestion(last) && waited < PATIENCE.toNanos(); waited += LOOK.toNanos()) {
            TimeUnit.NANOSECONDS.sleep(LOOK.toNanos());
            last = register.peek().get();
        }
        byte[] answer = last.value();
        List<Long> listed = answer == null || isQuestion(last)
                ? List.of()
                : ByteReader.decode(answer, in -> in.list(MAX_LISTED, ByteReader::i64));
        return listed.contains(reading.hash()) || listed.contains(new Reading(reading.group, "").hash());
    }

    @Override
    public void close() {
        register.close();
    }
}
