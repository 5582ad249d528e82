package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.checker.HistoryVerdict;
import org.tallystick.client.model.MemberChange;
import org.tallystick.faults.control.Fault;
import org.tallystick.node.local.LocalNode;

/** How long messages take meanwhile is the simulator's to check, whose times are the same on any machine. */
class RollingRestartTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void allSevenRestartInTurnUnderLoadAndEachHandsOverFirst() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            try (var load = Load.start(recordedExchange, recordedExchange.createTopic("releases", 14))) {
                load.awaitProgress();
                for (int member = 0; member < recordedExchange.members; member++) {
                    LocalNode node = recordedExchange.exchange.local().node(member);
                    recordedExchange.during(
                            recordedExchange.begin(Fault.RESTART, member),
                            () -> Wait.until(() -> node.name() + " had stopped", () -> !node.isRunning()));
                    assertThat(node.log()).contains("leads no partition", "Stopped cleanly.");
                    recordedExchange.awaitCurrent(member);
                    load.awaitProgress();
                }
            }

            assertThat(recordedExchange.memberChanges())
                    .extracting(MemberChange::reason)
                    .contains(MemberChange.Reason.STOPPING);
            HistoryVerdict historyVerdict = recordedExchange.judge();
            assertThat(historyVerdict.acknowledged()).isEqualTo(historyVerdict.sent());
        }
    }
}
