package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.checker.HistoryVerdict;
import org.tallystick.faults.control.Fault;

/** The promises at the exchange's real width: 400 topics of 15 partitions. */
class ManyPartitionsTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void sixThousandPartitionsAllCarryTrafficWhileAMemberFailsAndReturns() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            var partitions = recordedExchange.createTopics(
                    IntStream.range(0, 400)
                            .mapToObj(number -> "trade-" + number)
                            .toList(),
                    15);
            var customs = recordedExchange.publisherAt(0);
            var port = recordedExchange.publisherAt(3);
            recordedExchange.subscriberAt(3);
            recordedExchange.subscriberAt(5);
            customs.publishToEach(partitions);

            var inFlight = port.sendToEach(partitions);
            recordedExchange.during(recordedExchange.begin(Fault.CRASH, 3), () -> {
                customs.publishToEach(partitions);
                Wait.onAll(
                        inFlight.stream().map(RecordedPublisher.Sent::receipt).toList());
                recordedExchange.awaitDeliveries();
            });

            HistoryVerdict historyVerdict = recordedExchange.judge();
            assertThat(recordedExchange.acknowledgedEnds()).hasSize(6_000);
            assertThat(historyVerdict.acknowledged()).isEqualTo(3 * 6_000);
            assertThat(historyVerdict.delivered()).isEqualTo(2 * 3 * 6_000);
            assertThat(historyVerdict.readBack()).isEqualTo(7 * 3 * 6_000);
        }
    }
}
