package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.faults.control.Fault;

/** P1: a message is acknowledged only once a quorum has it on disk, and then survives any crash. */
class DurabilityTest {
    private static final Integer[] ALL_SEVEN = {0, 1, 2, 3, 4, 5, 6};

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void acknowledgedMessagesSurviveKillingAllSevenUnderLoad() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            try (var load = Load.start(recordedExchange, recordedExchange.createTopic("releases", 14))) {
                for (int blackout = 0; blackout < 2; blackout++) {
                    load.awaitProgress();
                    recordedExchange.during(
                            recordedExchange.begin(Fault.CRASH, ALL_SEVEN),
                            () -> Wait.until("messages were left waiting", () -> load.outstanding() > 0));
                }
                load.awaitProgress();

                // The third time, two members also lose their disks. Three of the five copies must be left.
                var blackout = recordedExchange.begin(Fault.CRASH, ALL_SEVEN);
                recordedExchange.begin(Fault.WIPE, 2, 5).close();
                blackout.close();
                load.awaitProgress();
            }
            recordedExchange.judge();
        }
    }

    @Test
    void noAcknowledgementArrivesBeforeAQuorumHasSynced() throws Exception {
        Duration syncTime = Duration.ofSeconds(1);
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            var partitions = recordedExchange.createTopic("releases", 7);
            var publisher = recordedExchange.publisherAt(0);
            publisher.publishToEach(partitions);

            // Every quorum includes one of these three.
            recordedExchange.during(recordedExchange.begin(Fault.SLOW_DISK, syncTime, 4, 5, 6), () -> {
                long startNanos = System.nanoTime();
                var sent = publisher.sendToEach(partitions);
                Wait.until(
                        "one was acknowledged",
                        () -> sent.stream().anyMatch(one -> one.receipt().isDone()));
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(syncTime);
            });
            recordedExchange.judge();
        }
    }
}
