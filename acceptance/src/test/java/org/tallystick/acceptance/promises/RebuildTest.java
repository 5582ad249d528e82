package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.adversary.Fault;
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
                awaitStatus(trial, "voted everywhere", status -> status.abstaining() == 0);
                load.awaitProgress();
            }
            assertThat(trial.exchange.local().node(REBUILDER).log())
                    .contains("Rejected a message from second-bank", "Rebuilding: ");
            trial.judge();
        }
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
