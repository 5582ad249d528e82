package org.tallystick.node.doctor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.node.doctor.Finding.Verdict.OK;
import static org.tallystick.node.doctor.Finding.Verdict.PROBLEM;
import static org.tallystick.node.doctor.Finding.Verdict.SKIPPED;
import static org.tallystick.node.doctor.Finding.Verdict.WARNING;

import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.tallystick.node.clients.OpenFiles;

/** The judgements that a test cannot provoke on a real machine. OperationsTest runs the command. */
class DoctorTest {
    private static final long GIB = 1L << 30;

    @Test
    void itTakesMoreThanFMembersToBlameThisClock() {
        assertThat(clocks(0, 10, -10, 0, 0, 0).verdict()).isEqualTo(OK);
        assertThat(clocks(Long.MAX_VALUE, 99_000, 0, 0, 0, 0).advice()).isEqualTo("Tell their operators.");
        assertThat(clocks(99_000, 99_000).verdict()).isEqualTo(SKIPPED);

        Finding behind = clocks(41_000, 40_000, 40_000, 40_000, 0, -99_000);
        assertThat(behind.verdict()).isEqualTo(PROBLEM);
        assertThat(behind.text()).contains("40 s behind");
        Finding ahead = clocks(-5000, -5000, -5000);
        assertThat(ahead.verdict()).isEqualTo(WARNING);
        assertThat(ahead.text()).contains("5 s ahead");
    }

    @Test
    void aDiskIsJudgedByTheStoresReserveAndByItsSyncs() {
        assertThat(DiskChecks.space(GIB, 100 * GIB, GIB).verdict()).isEqualTo(PROBLEM);
        assertThat(DiskChecks.space(9 * GIB, 100 * GIB, GIB).verdict()).isEqualTo(WARNING);
        assertThat(DiskChecks.space(11 * GIB, 100 * GIB, GIB).verdict()).isEqualTo(OK);
        assertThat(DiskChecks.syncs("ext4", 500).verdict()).isEqualTo(OK);
        assertThat(DiskChecks.syncs("ext4", 30_000).verdict()).isEqualTo(WARNING);
        assertThat(DiskChecks.syncs("tmpfs", 1).text()).contains("in memory");
    }

    @Test
    void theLimitOnOpenFilesMustCoverTheClients() {
        assertThat(Doctor.openFiles("It", 1024, 50_000, OpenFiles.besidesClients(7))
                        .verdict())
                .isEqualTo(PROBLEM);
        assertThat(Doctor.openFiles("It", 50_000, 50_000, OpenFiles.besidesClients(7))
                        .verdict())
                .isEqualTo(WARNING);
        assertThat(Doctor.openFiles("It", 131_072, 50_000, OpenFiles.besidesClients(7))
                        .verdict())
                .isEqualTo(OK);
    }

    @Test
    void aNodeThatSaysThatItIsStuckIsAProblem() {
        assertThat(new RunningNode(false, false, false, "A write has waited.", "", 0, "ok", 0, false)
                        .finding()
                        .verdict())
                .isEqualTo(PROBLEM);
        assertThat(new RunningNode(false, true, false, "It is catching up.", "", 0, "ok", 0, false)
                        .finding()
                        .verdict())
                .isEqualTo(WARNING);
    }

    @Test
    void soIsOneWithoutAQuorum() {
        assertThat(new RunningNode(false, true, false, "It cannot reach a quorum.", "", 0, "ok", 0, false)
                        .finding()
                        .verdict())
                .isEqualTo(PROBLEM);
    }

    /** OUT-16. */
    @Test
    void aStoreThatWorksFromHereIsNotWellUnlessItWorksForTheRunningNode() {
        assertThat(new RunningNode(true, true, false, "", "", 0, "ok", 0, false).doubtAboutItsStore())
                .isEmpty();
        assertThat(new RunningNode(true, true, false, "", "", 0, "failing", 0, false)
                        .doubtAboutItsStore()
                        .map(Finding::verdict))
                .contains(PROBLEM);
        assertThat(new RunningNode(true, true, false, "", "", 0, "off", 0, false)
                        .doubtAboutItsStore()
                        .map(Finding::verdict))
                .contains(WARNING);
    }

    private static Finding clocks(long... aheadMillis) {
        var byMember = new TreeMap<String, Long>();
        for (long ahead : aheadMillis) {
            byMember.put("member-" + byMember.size(), ahead);
        }
        return ClockChecks.compare(byMember, 2, 30_000);
    }

    @Test
    void aReplicaThatIsNearlyFullGetsAWarning() {
        assertThat(new RunningNode(true, true, false, "", "", 0, "ok", 59, false).load())
                .isEmpty();
        assertThat(new RunningNode(true, true, false, "", "", 0, "ok", 60, false)
                        .load()
                        .orElseThrow()
                        .advice())
                .contains("topic grow");
    }
}
