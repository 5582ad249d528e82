package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Milestone;

/**
 * A report's counter follows the clock, so that of an empty folder can be below what its node once signed. The recovery must excuse
 * that all the same, or the node waits to rejoin among too few voters (P8).
 */
class ReportWithALateClockTest extends SevenMemberStory {
    @ParameterizedTest
    @ValueSource(longs = {20_000, 86_400_000})
    void aRecoveryExcusesWhatWasSignedWhileTheClockWasAhead(long aheadMillis) throws Exception {
        member(INSURER).clock().setDateError(aheadMillis);
        publishAndWait("before");
        exchange.runUntilCaughtUp(exchange.machines());
        exchange.cutPowerEverywhere();
        member(INSURER).clock().setDateError(0);
        assertThat(member(INSURER).storage().wipe()).isTrue();
        List<SimulatedMachine> five = members(CUSTOMS, NORTH_PORT, SOUTH_PORT, SHIPPING_LINE, INSURER);

        new RecoveryRun(exchange, 1).report(five).finish(five);

        publishAndWait("after");
        assertThat(exchange.count(Milestone.AMNESIA_FOUND)).isZero();
    }

    /** Peers keep only the highest counter, so the node must go above the old one, or they would witness nothing new. */
    @ParameterizedTest
    @ValueSource(longs = {20_000, 86_400_000})
    void andTheExcusedDiskIsStillFoundToBeOldWhenItIsRestored(long aheadMillis) throws Exception {
        member(INSURER).clock().setDateError(aheadMillis);
        publishAndWait("before");
        exchange.runUntilCaughtUp(exchange.machines());
        exchange.cutPowerEverywhere();
        member(INSURER).clock().setDateError(0);
        assertThat(member(INSURER).storage().wipe()).isTrue();
        new RecoveryRun(exchange, 1).report(exchange.machines()).finish(exchange.machines());
        var excused = member(INSURER).storage().backUp();
        publishAndWait("after");
        exchange.runUntilCaughtUp(exchange.machines());
        publishAndWait("with its vote");
        exchange.runFor(SECOND);
        long found = exchange.count(Milestone.AMNESIA_FOUND);

        member(INSURER).kill();
        assertThat(member(INSURER).storage().rollBackTo(excused)).isTrue();
        member(INSURER).start();

        exchange.runUntil(() -> exchange.count(Milestone.AMNESIA_FOUND) > found);
    }
}
