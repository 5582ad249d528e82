package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.faults.control.Fault;

/** P3 and P4 once messages expire: a gap is reported and never early, and exactly-once outlives the records. */
class ExpiryTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void expiredMessagesAreAReportedGapAndCannotBeLoggedAgain() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            recordedExchange.keepMessagesFor(Duration.ofSeconds(10));
            var partitions = recordedExchange.createTopic("quotes", 7);
            var publisher = recordedExchange.publisherAt(0);
            var originals = publisher.publishToEach(partitions);

            // New readers keep starting at a liar. The checker objects if one is told of a gap too soon.
            recordedExchange.during(
                    recordedExchange.begin(Fault.TAMPER, 1, 4),
                    () -> Wait.until("everything had expired", () -> {
                        try (var reader = recordedExchange
                                .subscriber(1, ClientOptions.DEFAULT)
                                .fromStart(partitions)) {
                            reader.awaitOffsets(recordedExchange.acknowledgedEnds());
                            Wait.pass(Duration.ofMillis(500));
                            return reader.gaps.get() == partitions.size();
                        }
                    }));

            recordedExchange.begin(Fault.CRASH, 0, 1, 2, 3, 4, 5, 6).close();
            publisher.restart();
            for (var original : originals) {
                // A member that has not trimmed it yet may still give the receipt, which the checker then compares.
                var resend = publisher.resend(original);
                recordedExchange.recorder.abandoned(resend.message());
                Object outcome = Wait.on(resend.receipt()
                        .handle((_, error) -> error instanceof ClientException refusal
                                ? refusal.failure()
                                : Objects.requireNonNullElse(error, "receipt")));
                assertThat(outcome).isIn(Failure.RECEIPT_EXPIRED, "receipt");
            }
            publisher.publishToEach(partitions);

            recordedExchange.judge();
            assertThat(recordedExchange.acknowledgedEnds().values())
                    .as("each log's length")
                    .containsOnly(2L);
        }
    }
}
