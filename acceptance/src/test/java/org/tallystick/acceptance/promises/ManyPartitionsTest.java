package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.adversary.Fault;
import org.tallystick.checker.Verdict;

/** The promises at the exchange's real width: 400 topics of 15 partitions. */
class ManyPartitionsTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void sixThousandPartitionsAllCarryTrafficWhileAMemberFailsAndReturns() throws Exception {
        try (var trial = Trial.ofSeven(folder)) {
            var partitions = trial.createTopics(
                    IntStream.range(0, 400)
                            .mapToObj(number -> "trade-" + number)
                            .toList(),
                    15);
            var customs = trial.publisherAt(0);
            var port = trial.publisherAt(3);
            trial.subscriberAt(3);
            trial.subscriberAt(5);
            customs.publishToEach(partitions);

            var inFlight = port.sendToEach(partitions);
            trial.during(trial.begin(Fault.CRASH, 3), () -> {
                customs.publishToEach(partitions);
                Wait.onAll(
                        inFlight.stream().map(RecordedPublisher.Sent::receipt).toList());
                trial.awaitDeliveries();
            });

            Verdict verdict = trial.judge();
            assertThat(trial.acknowledgedEnds()).hasSize(6_000);
            assertThat(verdict.acknowledged()).isEqualTo(3 * 6_000);
            assertThat(verdict.delivered()).isEqualTo(2 * 3 * 6_000);
            assertThat(verdict.readBack()).isEqualTo(7 * 3 * 6_000);
        }
    }
}
