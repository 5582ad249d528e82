package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.node.local.Founding;

/** Commands report no halt that they have not seen, and no success that they have not had. */
class StatusOfOneMemberTest {
    @TempDir
    static Path folder;

    @SuppressWarnings("NullAway.Init")
    private static CommandRig rig;

    @BeforeAll
    static void startExchange() {
        rig = CommandRig.started(folder);
    }

    @AfterAll
    static void stopExchange() {
        rig.close();
    }

    @Test
    void askingOneMemberOfASoundExchangeReportsNoHalt() {
        rig.tally("status").succeeded();

        Result status = rig.tally("status --only-member customs");
        status.failedSaying("Only customs was asked");
        assertThat(status.out() + status.err()).doesNotContain("HALTED", "no answer");
    }

    @Test
    void anExportOrAnAuditThatMayAskOneMemberClaimsNoQuorum() {
        rig.tally("topic create copies --partitions 1").succeeded();
        rig.shell("echo one | tally publish copies").succeeded();
        rig.tally("subscribe copies --from-beginning --max 1 --only-member customs")
                .succeeded();

        rig.tally("export copies --out customs.export --only-member customs").failedSaying("No quorum confirmed");
        assertThat(folder.resolve("customs.export")).isNotEmptyFile();
        rig.tally("audit --only-member customs").failedSaying("Leave out --only-member");
    }

    @Test
    void aReportThatCouldNotBeWrittenIsAFailure() {
        rig.shell("tally status --json >report.json").succeeded();

        assertThat(rig.shell("tally status --json >/dev/full").exitCode()).isNotZero();
    }

    @Test
    void anotherExchangesRosterIsNotCalledUpToDate() {
        Founding.onLoopback(folder.resolve("other"), 4);

        rig.tally("roster update other/roster.json").failedSaying("not the roster of the exchange that answered");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aFileThatOverstatesItsSizeIsPublished() {
        rig.tally("topic create sizes").succeeded();

        rig.shell("tally publish sizes </sys/devices/system/cpu/online").succeeded();
    }
}
