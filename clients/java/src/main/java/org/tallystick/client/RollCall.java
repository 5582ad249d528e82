package org.tallystick.client;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.tallystick.client.Register.Version;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.log.Records;

/**
 * How native readers and Kafka's consumers of the same name find out about each other before either begins in a topic.
 *
 * <p>The gateway reads the name's {@link GroupAssignment}. It renews nothing that a native reader could read in turn, so that asks, by
 * writing an empty value to a register of the app. A gateway that has consumers answers by writing what they read.
 */
public final class RollCall implements AutoCloseable {
    /** How often a gateway looks for a question. */
    public static final Duration INTERVAL = Duration.ofSeconds(2);

    static final Duration PATIENCE = INTERVAL.multipliedBy(3);

    private static final Duration LOOK = Duration.ofMillis(250);
    private static final int MAX_LISTED = 32_768;

    /** @param topic empty if it may be any */
    public record Reading(String group, String topic) {
        public long hash() {
            return topic.isEmpty()
                    ? hashOf(group)
                    : MerkleTree.leafHash(out -> out.string(group).string(topic))
                            .a();
        }

        ClientException refusalForKafkasConsumers() {
            return new ClientException(
                    Failure.FENCED,
                    "Kafka's consumers of the group '" + group + "' are reading " + topic
                            + ", or have yet to tell a new gateway what they read. Let one kind of reader use the name: stop them, and start this one again once they have left or timed out.");
        }
    }

    /** The last renewal of a lease. If that is seen unchanged for longer than it lasts, no native reader has one. */
    public record Beat(long writes, Duration lasts) {}

    private final TallyClient client;
    private final Register register;
    private volatile long answeredWrites;

    public RollCall(TallyClient client) {
        this.client = client;
        this.register = client.appWideRegister("subscribers/roll-call");
    }

    /** Empty unless a lone reader or a shared group's subscribers are listed. */
    public CompletableFuture<Optional<Beat>> beatOf(Reading reading) {
        return GroupMembership.registerOf(client, reading.group, reading.topic)
                .peek()
                .thenApply(version -> Optional.of(GroupAssignment.decode(version.value()))
                        .filter(found -> !found.entries().isEmpty())
                        .map(found -> new Beat(version.writes(), found.silence())));
    }

    /** A gateway knows no more than this of a group whose consumers it awaits. It stands for a reading of any topic. */
    public static long hashOf(String group) {
        return Records.hashOf(group.getBytes(StandardCharsets.UTF_8)).a();
    }

    /** For the gateway, one call at a time. Each reading is given by its {@link Reading#hash}. */
    public CompletableFuture<Void> answerIfAsked(Supplier<CompletableFuture<List<Long>>> readings) {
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

    private static byte[] encode(List<Long> readings) {
        var out = new ByteWriter().u32(Math.min(MAX_LISTED, readings.size()));
        readings.stream().limit(MAX_LISTED).forEach(out::i64);
        return out.toArray();
    }

    /** False too if no gateway answers. It asks only if the gateway has ever met the group. */
    static CompletableFuture<Boolean> isReadByKafkasConsumers(TallyClient client, Reading reading) {
        return PositionStore.ofKafkaGroups(client, GroupTable.indexOf(reading.group))
                .readPositions()
                .thenCompose(table -> hasMet(table, reading)
                        ? new RollCall(client).ask().thenApply(answer -> lists(answer, reading))
                        : CompletableFuture.completedFuture(false));
    }

    private static boolean hasMet(GroupTable table, Reading reading) {
        return table.hasRowOf(reading.group)
                || table.numberOf(TableNote.ofStartAfterAReader(reading.group)) != 0
                || table.numberOf(TableNote.ofFirstStart(reading.group, reading.topic)) != 0;
    }

    /** If another reader's question gets in first, its answer will do. */
    private CompletableFuture<Version> ask() {
        return register.latest()
                .thenCompose(last -> isQuestion(last)
                        ? CompletableFuture.completedFuture(last)
                        : register.replace(last, new byte[0]))
                .exceptionallyCompose(error ->
                        PositionStore.isOvertaken(error) ? register.peek() : CompletableFuture.failedFuture(error))
                .thenCompose(asked -> awaitAnswer(asked, System.nanoTime() + PATIENCE.toNanos()))
                .whenComplete((answer, error) -> close());
    }

    /** The last look begins after the deadline, so a pause of this process hides no answer. */
    private CompletableFuture<Version> awaitAnswer(Version last, long deadlineNanos) {
        if (!isQuestion(last)) {
            return CompletableFuture.completedFuture(last);
        }
        if (System.nanoTime() - deadlineNanos >= 0) {
            return register.peek();
        }
        return CompletableFuture.runAsync(
                        () -> {}, CompletableFuture.delayedExecutor(LOOK.toNanos(), TimeUnit.NANOSECONDS))
                .thenCompose(paused -> register.peek())
                .thenCompose(next -> awaitAnswer(next, deadlineNanos));
    }

    private static boolean lists(Version last, Reading reading) {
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
