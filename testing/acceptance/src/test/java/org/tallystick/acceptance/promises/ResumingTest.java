package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.faults.control.Fault;

/** P8 in brief, under named IDs and expiring ones. {@link OutageStorm} is long enough for renewals. */
class ResumingTest {
    /** Longer than a job's ID lives. */
    private static final Duration LOSS = Duration.ofSeconds(10);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void publishingResumesAfterOneSidedLossAndAPowerCutWhileTwoMembersLie() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            var partitions = recordedExchange.createTopic("releases", 14);
            try (var named = Load.start(recordedExchange, partitions);
                    var expiring = new ExpiringLoad(recordedExchange, partitions, 1);
                    var _ = recordedExchange.begin(Fault.EQUIVOCATE, 2, 5);
                    var _ = recordedExchange.begin(Fault.TAMPER, 2, 5)) {
                expiring.awaitProgress();
                recordedExchange.during(recordedExchange.begin(Fault.MUTE, 0, 1, 3), () -> Wait.pass(LOSS));
                named.awaitProgress();
                recordedExchange.during(
                        recordedExchange.begin(Fault.LOSE_PROPOSALS, 0, 1, 2, 3, 4, 5, 6), () -> Wait.pass(LOSS));
                recordedExchange.begin(Fault.CRASH, 0, 1, 2, 3, 4, 5, 6).close();
                expiring.awaitProgress();
                expiring.finish();
                named.awaitProgress();
                assertThat(expiring.outcomes()).containsKeys("ID_EXPIRED", "TIMED_OUT");
            }
            recordedExchange.judge();
        }
    }
}
