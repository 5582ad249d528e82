package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.adversary.Fault;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;

/** A member rebuilds its copy of the log from its peers, under load, whatever its sources do. */
class RebuildTest {
    private static final int REBUILDER = 3;
    private static final int LIAR = 5;
    private static final int DYING = 6;

    /** So many of the values that rot lie in a history file, and the others in the journal. */
    private static final int ARCHIVED = 4;

    /** It fetches one of these for each round trip, and is far away, so on any machine the rebuild takes seconds. */
    private static final int LARGE_BATCHES = 40;

    private static final List<Double> RTT_MILLIS = List.of(0.0, 0.0, 0.0, 300.0, 0.0, 0.0, 0.0);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void anEmptyDiskIsRebuiltDespiteALyingSourceADyingOneAndAPowerCutHalfWay() throws Exception {
        try (var trial = Trial.spreadOut(folder, RTT_MILLIS)) {
            TopicPartition archive = trial.createTopic("archive", 1).getFirst();
            var archivist = trial.publisherAt(0);
            for (int i = 0; i < LARGE_BATCHES; i++) {
                Wait.on(archivist
                        .send(archive, OutgoingMessage.of("archive", archivist.randomBytes(Limits.MIB)))
                        .receipt());
            }
            try (var load = Load.start(trial, trial.createTopic("releases", 7))) {
                load.awaitProgress();
                trial.during(trial.begin(Fault.TAMPER, LIAR), () -> {
                    trial.during(trial.begin(Fault.WIPE, REBUILDER), load::awaitProgress);
                    awaitFetchedAndSynced(trial, LARGE_BATCHES / 3);

                    trial.begin(Fault.CRASH, REBUILDER).close();
                    awaitFetchedAndSynced(trial, 2);
                    trial.during(
                            trial.begin(Fault.CRASH, DYING),
                            () -> awaitStatus(trial, "was current", status -> status.standing() == Standing.CURRENT));
                    assertThat(counter(awaitStatus(trial, "answered", _ -> true), "rebuild.bytes-fetched"))
                            .as("what it fetched after the power cut")
                            .isLessThan((long) LARGE_BATCHES * Limits.MIB);
                });
                awaitVoting(trial);
                load.awaitProgress();
            }
            assertThat(trial.exchange.local().node(REBUILDER).log())
                    .contains("Rejected a message from second-bank", "Rebuilding: ");
            trial.judge();
        }
    }

    @Test
    void aDiskOlderThanTheTrimPointAndThenAnEmptyOneAreRebuiltFromACheckpoint() throws Exception {
        try (var trial = Trial.ofSeven(folder)) {
            try (var ticker = new Ticker(trial);
                    var load = Load.start(trial, trial.createTopic("releases", 7))) {
                Path data = trial.exchange.dataFolder(REBUILDER);
                Path backup = folder.resolve("backup");
                load.awaitProgress();
                ticker.readAt(REBUILDER);
                trial.during(trial.begin(Fault.CRASH, REBUILDER), () -> ReturningMemberTest.copy(data, backup));
                awaitVoting(trial);
                load.awaitProgress();

                trial.during(trial.begin(Fault.TAMPER, LIAR), () -> {
                    trial.during(trial.begin(Fault.CRASH, REBUILDER), () -> {
                        ReturningMemberTest.restore(backup, data);
                        ticker.awaitTrim();
                    });
                    awaitVoting(trial);
                    assertThat(ticker.readAt(REBUILDER)).isPositive();

                    trial.begin(Fault.WIPE, REBUILDER).close();
                    awaitVoting(trial);
                    assertThat(ticker.readAt(REBUILDER)).isPositive();
                });

                // Its votes are needed now, and it can give them only if it knows the ticker's sequence number.
                trial.during(trial.begin(Fault.CRASH, LIAR, DYING), () -> ticker.readAt(REBUILDER));
            }
            trial.judge();
        }
    }

    @Test
    void theScrubFindsRotThatNobodyHasReadAndRepairsItPastALiarAndAFrozenPeer() throws Exception {
        try (var trial = Trial.ofSeven(folder)) {
            Path config = trial.exchange.folder().configFile(REBUILDER);
            Files.writeString(
                    config,
                    "{\"scrub\": {\"restSeconds\": 1},"
                            + Files.readString(config).substring(1));
            trial.begin(Fault.CRASH, REBUILDER).close();
            awaitVoting(trial);
            var partitions = trial.createTopic("archive", 7);
            var archivist = trial.publisherAt(0);
            var values = new ArrayList<byte[]>();
            for (TopicPartition partition : partitions) {
                if (values.size() == ARCHIVED) {
                    // A clean stop moves the journal into a history file.
                    awaitStored(trial, partitions);
                    trial.exchange.local().node(REBUILDER).stop();
                    trial.exchange.local().node(REBUILDER).start();
                    awaitVoting(trial);
                }
                values.add(archivist.randomBytes(100));
                Wait.on(archivist
                        .send(partition, OutgoingMessage.of("archive", values.getLast()))
                        .receipt());
                Wait.on(archivist.send(partition).receipt());
            }
            awaitStored(trial, partitions);

            // Member 1 is the first that it asks, and member 2 the second.
            trial.during(
                    trial.begin(Fault.PAUSE, 1),
                    () -> trial.during(trial.begin(Fault.TAMPER, 2), () -> {
                        Path data = trial.exchange.dataFolder(REBUILDER);
                        values.subList(0, ARCHIVED)
                                .forEach(value -> assertThat(rot(data, "history-", value))
                                        .as("a history file had the value")
                                        .isTrue());
                        values.subList(ARCHIVED, values.size())
                                .forEach(value ->
                                        Wait.until("the value was in the journal", () -> rot(data, "journal-", value)));
                        long rounds = counter(awaitStatus(trial, "answered", _ -> true), "scrub.rounds");
                        awaitStatus(
                                trial,
                                "had repaired it all",
                                status -> counter(status, "scrub.rounds") >= rounds + 2
                                        && counter(status, "scrub.repaired") >= values.size()
                                        && counter(status, "scrub.damage-waiting") == 0);
                    }));
            assertThat(trial.exchange.local().node(REBUILDER).log()).contains("is damaged", "has been repaired");

            // The repair lasts: the read-back that follows is from this member alone, after a power cut.
            trial.begin(Fault.CRASH, REBUILDER).close();
            trial.judge();
        }
    }

    private static void awaitStored(Trial trial, List<TopicPartition> partitions) throws Exception {
        try (var reader = trial.subscriber(REBUILDER, ClientOptions.DEFAULT.withOnlyMember(REBUILDER))
                .fromStart(partitions)) {
            reader.awaitOffsets(trial.acknowledgedEnds());
        }
    }

    /** Flips a bit in each copy of the value in files of one kind, under the running node. Returns whether it found one. */
    private static boolean rot(Path data, String kind, byte[] value) {
        String wanted = new String(value, StandardCharsets.ISO_8859_1);
        boolean isFound = false;
        try (Stream<Path> files = Files.list(data)) {
            for (Path file : files.filter(path -> path.getFileName().toString().startsWith(kind))
                    .toList()) {
                String content = Files.readString(file, StandardCharsets.ISO_8859_1);
                try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                    for (int at = content.indexOf(wanted); at >= 0; at = content.indexOf(wanted, at + 1)) {
                        channel.write(ByteBuffer.wrap(new byte[] {(byte) (value[0] ^ 1)}), at);
                        isFound = true;
                    }
                }
            }
        } catch (IOException e) {
            throw new AssertionError(e);
        }
        return isFound;
    }

    private static void awaitVoting(Trial trial) {
        awaitStatus(
                trial, "voted everywhere", status -> status.standing() == Standing.CURRENT && status.abstaining() == 0);
    }

    private static void awaitFetchedAndSynced(Trial trial, int mebibytes) {
        NodeStatus fetched = awaitStatus(
                trial,
                "had fetched some",
                status -> counter(status, "rebuild.bytes-fetched") >= (long) mebibytes * Limits.MIB);
        NodeStatus synced = awaitStatus(
                trial,
                "had synced it",
                status -> counter(status, "disk.flushes") >= counter(fetched, "disk.flushes") + 2);
        assertThat(synced.standing()).as("its standing half way").isEqualTo(Standing.CATCHING_UP);
    }

    private static NodeStatus awaitStatus(Trial trial, String description, Predicate<NodeStatus> condition) {
        return trial.exchange.local().await(REBUILDER, "one that " + description, condition);
    }

    private static long counter(NodeStatus status, String name) {
        return Objects.requireNonNull(status.counters().get(name), name);
    }
}
