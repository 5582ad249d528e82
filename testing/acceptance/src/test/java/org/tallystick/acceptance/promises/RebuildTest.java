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
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.faults.control.Fault;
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

    /**
     * Of 1 MiB each. Its six sources together get 8 MB a second across, however
     * fast the machine is. So what is left after the power cut takes over 11 s, and the first line of progress is due after 6 s. And the
     * count of fetched bytes, which is up to a second old, cannot hide that the rebuild is over.
     */
    private static final int LARGE_BATCHES = 160;

    private static final long MILLIS_PER_MIB = 786;

    private static final List<Double> RTT_MILLIS = List.of(0.0, 0.0, 0.0, 300.0, 0.0, 0.0, 0.0);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void anEmptyDiskIsRebuiltDespiteALyingSourceADyingOneAndAPowerCutHalfWay() throws Exception {
        try (var recordedExchange = RecordedExchange.spreadOut(folder, RTT_MILLIS)) {
            // It is not recorded, so the checker excuses nothing for it.
            recordedExchange.exchange.begin(Fault.SLOW_HISTORY, Set.of(0, 1, 2, 4, LIAR, DYING), MILLIS_PER_MIB);
            TopicPartition archive = recordedExchange.createTopic("archive", 1).getFirst();
            var archivist = recordedExchange.publisherAt(0);
            for (int i = 0; i < LARGE_BATCHES; i++) {
                Wait.on(archivist
                        .send(archive, OutgoingMessage.of("archive", archivist.randomBytes(Limits.MIB)))
                        .receipt());
            }
            try (var load = Load.start(recordedExchange, recordedExchange.createTopic("releases", 7))) {
                load.awaitProgress();
                recordedExchange.during(recordedExchange.begin(Fault.TAMPER, LIAR), () -> {
                    recordedExchange.during(recordedExchange.begin(Fault.WIPE, REBUILDER), load::awaitProgress);
                    awaitFetchedAndSynced(recordedExchange, LARGE_BATCHES / 3);

                    recordedExchange.begin(Fault.CRASH, REBUILDER).close();
                    awaitFetchedAndSynced(recordedExchange, 2);
                    recordedExchange.during(
                            recordedExchange.begin(Fault.CRASH, DYING),
                            () -> awaitStatus(
                                    recordedExchange, "was current", status -> status.standing() == Standing.CURRENT));
                    assertThat(counter(awaitStatus(recordedExchange, "answered", _ -> true), "rebuild.bytes-fetched"))
                            .as("what it fetched after the power cut")
                            .isLessThan((long) LARGE_BATCHES * Limits.MIB);
                });
                awaitVoting(recordedExchange);
                load.awaitProgress();
            }
            assertThat(recordedExchange.exchange.local().node(REBUILDER).log())
                    .contains("Rejected a message from second-bank", "Rebuilding: ");
            recordedExchange.judge();
        }
    }

    @Test
    void aDiskOlderThanTheTrimPointAndThenAnEmptyOneAreRebuiltFromACheckpoint() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            try (var shortRetentionLoad = new ShortRetentionLoad(recordedExchange);
                    var load = Load.start(recordedExchange, recordedExchange.createTopic("releases", 7))) {
                Path data = recordedExchange.exchange.dataFolder(REBUILDER);
                Path backup = folder.resolve("backup");
                load.awaitProgress();
                shortRetentionLoad.readAt(REBUILDER);
                recordedExchange.during(
                        recordedExchange.begin(Fault.CRASH, REBUILDER), () -> ReturningMemberTest.copy(data, backup));
                awaitVoting(recordedExchange);
                load.awaitProgress();

                recordedExchange.during(recordedExchange.begin(Fault.TAMPER, LIAR), () -> {
                    recordedExchange.during(recordedExchange.begin(Fault.CRASH, REBUILDER), () -> {
                        ReturningMemberTest.restore(backup, data);
                        shortRetentionLoad.awaitTrim();
                    });
                    awaitVoting(recordedExchange);
                    assertThat(shortRetentionLoad.readAt(REBUILDER)).isPositive();

                    recordedExchange.begin(Fault.WIPE, REBUILDER).close();
                    awaitVoting(recordedExchange);
                    assertThat(shortRetentionLoad.readAt(REBUILDER)).isPositive();
                });

                // Its votes are needed now, and it can give them only if it knows the ticker's sequence number.
                recordedExchange.during(
                        recordedExchange.begin(Fault.CRASH, LIAR, DYING), () -> shortRetentionLoad.readAt(REBUILDER));
            }
            recordedExchange.judge();
        }
    }

    @Test
    void theScrubFindsRotThatNobodyHasReadAndRepairsItPastALiarAndAFrozenPeer() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            Path config = recordedExchange.exchange.folder().configFile(REBUILDER);
            Files.writeString(
                    config,
                    "{\"scrub\": {\"restSeconds\": 1},"
                            + Files.readString(config).substring(1));
            recordedExchange.begin(Fault.CRASH, REBUILDER).close();
            awaitVoting(recordedExchange);
            var partitions = recordedExchange.createTopic("archive", 7);
            var archivist = recordedExchange.publisherAt(0);
            var values = new ArrayList<byte[]>();
            for (TopicPartition partition : partitions) {
                if (values.size() == ARCHIVED) {
                    // A clean stop moves the journal into a history file.
                    awaitStored(recordedExchange, partitions);
                    recordedExchange.exchange.local().node(REBUILDER).stop();
                    recordedExchange.exchange.local().node(REBUILDER).start();
                    awaitVoting(recordedExchange);
                }
                values.add(archivist.randomBytes(100));
                Wait.on(archivist
                        .send(partition, OutgoingMessage.of("archive", values.getLast()))
                        .receipt());
                Wait.on(archivist.send(partition).receipt());
            }
            awaitStored(recordedExchange, partitions);

            // Member 1 is the first that it asks, and member 2 the second.
            recordedExchange.during(
                    recordedExchange.begin(Fault.PAUSE, 1),
                    () -> recordedExchange.during(recordedExchange.begin(Fault.TAMPER, 2), () -> {
                        Path data = recordedExchange.exchange.dataFolder(REBUILDER);
                        values.subList(0, ARCHIVED)
                                .forEach(value -> assertThat(rot(data, "history-", value))
                                        .as("a history file had the value")
                                        .isTrue());
                        values.subList(ARCHIVED, values.size())
                                .forEach(value ->
                                        Wait.until("the value was in the journal", () -> rot(data, "journal-", value)));
                        long rounds = counter(awaitStatus(recordedExchange, "answered", _ -> true), "scrub.rounds");
                        awaitStatus(
                                recordedExchange,
                                "had repaired it all",
                                status -> counter(status, "scrub.rounds") >= rounds + 2
                                        && counter(status, "scrub.repaired") >= values.size()
                                        && counter(status, "scrub.damage-waiting") == 0);
                    }));
            assertThat(recordedExchange.exchange.local().node(REBUILDER).log())
                    .contains("is damaged", "has been repaired");

            // The repair lasts: the read-back that follows is from this member alone, after a power cut.
            recordedExchange.begin(Fault.CRASH, REBUILDER).close();
            recordedExchange.judge();
        }
    }

    private static void awaitStored(RecordedExchange recordedExchange, List<TopicPartition> partitions)
            throws Exception {
        try (var reader = recordedExchange
                .subscriber(REBUILDER, ClientOptions.DEFAULT.withOnlyMember(REBUILDER))
                .fromStart(partitions)) {
            reader.awaitOffsets(recordedExchange.acknowledgedEnds());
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

    private static void awaitVoting(RecordedExchange recordedExchange) {
        awaitStatus(
                recordedExchange,
                "voted everywhere",
                status -> status.standing() == Standing.CURRENT && status.abstaining() == 0);
    }

    private static void awaitFetchedAndSynced(RecordedExchange recordedExchange, int mebibytes) {
        NodeStatus fetched = awaitStatus(
                recordedExchange,
                "had fetched some",
                status -> counter(status, "rebuild.bytes-fetched") >= (long) mebibytes * Limits.MIB);
        NodeStatus synced = awaitStatus(
                recordedExchange,
                "had synced it",
                status -> counter(status, "disk.flushes") >= counter(fetched, "disk.flushes") + 2);
        assertThat(synced.standing()).as("its standing half way").isEqualTo(Standing.CATCHING_UP);
    }

    private static NodeStatus awaitStatus(
            RecordedExchange recordedExchange, String description, Predicate<NodeStatus> condition) {
        return recordedExchange.exchange.local().await(REBUILDER, "one that " + description, condition);
    }

    private static long counter(NodeStatus status, String name) {
        return Objects.requireNonNull(status.counters().get(name), name);
    }
}
