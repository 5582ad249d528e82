package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.faults.control.Fault;
import org.tallystick.ledger.wire.Standing;

/** P7: a member that returns with an old or empty disk catches up before it answers, and in the end votes again. */
class ReturningMemberTest {
    private static final int RETURNING = 3;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aMemberWithAnEmptyDiskGivesNoUnmarkedStaleAnswerAndVotesAgain() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            var partitions = recordedExchange.createTopic("releases", 14);
            var publisher = recordedExchange.publisherAt(0);
            publish(publisher, partitions, 20);

            var wipe = recordedExchange.begin(Fault.WIPE, RETURNING);
            publish(publisher, partitions, 20);
            returnAsTheFifth(recordedExchange, publisher, partitions, wipe);
            expectItToVote(recordedExchange, publisher, partitions);
        }
    }

    @Test
    void aMemberWithAnOldDiskGivesNoUnmarkedStaleAnswerAndVotesAgain() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            var partitions = recordedExchange.createTopic("releases", 14);
            var publisher = recordedExchange.publisherAt(0);
            publish(publisher, partitions, 20);
            var inBackup = recordedExchange.acknowledgedEnds();
            Path data = recordedExchange.exchange.dataFolder(RETURNING);
            Path backup = folder.resolve("backup");
            recordedExchange.awaitCurrent(RETURNING);
            recordedExchange.during(recordedExchange.begin(Fault.CRASH, RETURNING), () -> copy(data, backup));
            // These need its votes, which the backup lacks.
            publishWithoutTwoOthers(recordedExchange, publisher, partitions);

            var down = recordedExchange.begin(Fault.CRASH, RETURNING);
            restore(backup, data);
            publish(publisher, partitions, 20);
            returnAsTheFifth(recordedExchange, publisher, partitions, down);
            publishWithoutTwoOthers(recordedExchange, publisher, partitions);

            // Once more, but now it can reach no peer: it serves what it holds, and says that this may be stale.
            var cutOff = recordedExchange.begin(Fault.ISOLATE, RETURNING);
            recordedExchange.during(recordedExchange.begin(Fault.CRASH, RETURNING), () -> restore(backup, data));
            try (var reader = recordedExchange
                    .subscriber(RETURNING, ClientOptions.DEFAULT.withOnlyMember(RETURNING))
                    .fromStart(partitions)) {
                // The crash may have taken the last certificates with it, but not the first ones.
                inBackup.replaceAll((_, _) -> 1L);
                reader.awaitOffsets(inBackup);
                assertThat(reader.notMarkedStale).hasValue(0);
            }
            try (var stalenessProbe = new StalenessProbe(
                    recordedExchange, RETURNING, publisher.app(), recordedExchange.acknowledgedEnds())) {
                stalenessProbe.awaitStaleAnswers();
                cutOff.close();
                stalenessProbe.awaitCompleteAnswers();
            }
            expectItToVote(recordedExchange, publisher, partitions);
        }
    }

    /** With two others down, its vote would make a quorum. It has forgotten earlier votes, so it must withhold it. */
    private static void returnAsTheFifth(
            RecordedExchange recordedExchange,
            RecordedPublisher publisher,
            List<TopicPartition> partitions,
            RecordedExchange.Episode absence) {
        recordedExchange.during(recordedExchange.begin(Fault.CRASH, 5, 6), () -> {
            try (var stalenessProbe = new StalenessProbe(
                    recordedExchange, RETURNING, publisher.app(), recordedExchange.acknowledgedEnds())) {
                absence.close();
                stalenessProbe.awaitCompleteAnswers();
            }
            var waiting = publisher.sendToEach(partitions);
            Wait.pass(Wait.REFUSAL_WATCH);
            assertThat(waiting).noneMatch(sent -> sent.receipt().isDone());
        });
        publisher.awaitAnswers();
    }

    private static void expectItToVote(
            RecordedExchange recordedExchange, RecordedPublisher publisher, List<TopicPartition> partitions)
            throws IOException {
        publishWithoutTwoOthers(recordedExchange, publisher, partitions);
        recordedExchange.judge();
    }

    private static void publishWithoutTwoOthers(
            RecordedExchange recordedExchange, RecordedPublisher publisher, List<TopicPartition> partitions) {
        Wait.until(() -> "every member could vote everywhere: " + recordedExchange.statuses(), () -> {
            var statuses = recordedExchange.statuses().values();
            return statuses.size() == recordedExchange.members
                    && statuses.stream()
                            .allMatch(status -> status.standing() == Standing.CURRENT && status.abstaining() == 0);
        });
        recordedExchange.during(recordedExchange.begin(Fault.CRASH, 5, 6), () -> {
            for (var sent : publisher.publishToEach(partitions)) {
                assertThat(sent.receipt().join().signers()).contains(RETURNING);
            }
        });
    }

    private static void publish(RecordedPublisher publisher, List<TopicPartition> partitions, int rounds) {
        for (int round = 0; round < rounds; round++) {
            publisher.publishToEach(partitions);
        }
    }

    static void restore(Path backup, Path data) {
        try (var files = Files.walk(data)) {
            for (Path file : files.toList().reversed()) {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw new AssertionError(e);
        }
        copy(backup, data);
    }

    static void copy(Path from, Path to) {
        try (var files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }
}
