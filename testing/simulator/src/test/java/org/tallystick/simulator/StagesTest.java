package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.node.stages.Stage;
import org.tallystick.node.stages.StageTimes;
import org.tallystick.simulator.machine.SharedDevice;
import org.tallystick.simulator.machine.SimulatedNetwork;

/** Each test holds a slice up in one place, and asks its home where that was. */
class StagesTest extends SevenMemberStory {
    private static final long DELAY = SECOND / 10;

    StagesTest() {
        publishAndWait("first");
        exchange.runFor(10 * SECOND);
    }

    @ParameterizedTest
    @CsvSource({"PREPARE, PREPARE", "COMMIT, COMMIT", "ATTEST, CERTIFY"})
    void lateVotesShowInTheirStage(Phase phase, Stage stage) {
        assertHeldUpIn(stage, (_, _, message) -> VoteFilter.carries(message, phase));
    }

    @Test
    void aLateRelayShowsBeforeTheProposal() {
        assertHeldUpIn(Stage.PROPOSE, (_, _, message) -> message instanceof Relay);
    }

    private void assertHeldUpIn(Stage stage, SimulatedNetwork.Blockage which) {
        exchange.network().delay(DELAY, which);
        publishAndWait("late");

        StageTimes.TracedSlice slice = latestSlice(CUSTOMS);
        assertThat(longestStageOf(slice)).isEqualTo(stage);
        assertThat(slice.stageMicros().get(stage)).isBetween(DELAY * 9 / 10, DELAY * 12 / 10);
        assertThat(slice.stageMicros()).containsOnlyKeys(Stage.OF_A_SLICE);
        assertThat(slice.stageMicros().values().stream().reduce(0L, Long::sum)).isEqualTo(slice.totalMicros());
        assertThat(slice.partition()).isEqualTo(RELEASES);
        assertThat(slice.leader()).isEqualTo(NORTH_PORT);
    }

    @Test
    void aSliceThatWaitedForAFrozenLeaderNamesThatOneAndTheNext() {
        member(NORTH_PORT).setPaused(true);
        publishAndWait("late");

        StageTimes.TracedSlice slice = latestSlice(CUSTOMS);
        assertThat(longestStageOf(slice)).isEqualTo(Stage.PROPOSE);
        assertThat(slice.firstLeader()).isEqualTo(NORTH_PORT);
        assertThat(slice.firstView()).isZero();
        assertThat(slice.view()).isEqualTo(1);
        assertThat(slice.leader()).isEqualTo(LeaderSchedule.leader(RELEASES, 1, 7));
    }

    @Test
    void whatAnOverloadedExchangeHoldsBackShowsAtAdmission() {
        var disk = new SharedDevice(2_000_000);
        exchange.machines().forEach(machine -> machine.storage().putOn(disk));
        Topic wide = topicOf("wide", 14);
        for (int i = 0; i < 56; i++) {
            exchange.publisherAt(CUSTOMS, true).publish(wide, i % 14, "trade " + i, 100_000);
        }
        exchange.runUntilAppsAreDone();

        assertThat(longestMicros(CUSTOMS, Stage.ADMISSION)).isGreaterThan(SECOND);
    }

    @Test
    void aLeaderFollowsItsOwnClientsSlicesToo() {
        exchange.publisherAt(NORTH_PORT, true).publish(releases, 0, "own", 10);
        exchange.runUntilAppsAreDone();

        assertThat(latestSlice(NORTH_PORT).stageMicros()).containsOnlyKeys(Stage.OF_A_SLICE);
    }

    @Test
    void aSlowDiskShowsInItsOwnNodesSyncsAlone() {
        member(INSURER).storage().setSyncTime(DELAY);
        publishAndWait("late");

        assertThat(longestMicros(INSURER, Stage.SYNC)).isGreaterThan(DELAY / 2);
        assertThat(longestMicros(CUSTOMS, Stage.SYNC)).isBetween(0L, DELAY / 2);
    }

    @Test
    void onlyANodeWithASubscriberTimesTheDelivery() {
        exchange.readerOfOnly(INSURER, releases);
        exchange.runFor(10 * SECOND);
        publishAndWait("read");

        assertThat(longestMicros(INSURER, Stage.DELIVER)).isBetween(0L, DELAY);
        assertThat(longestMicros(WEST_BANK, Stage.DELIVER)).isNegative();
    }

    private static Stage longestStageOf(StageTimes.TracedSlice slice) {
        return Collections.max(slice.stageMicros().entrySet(), Map.Entry.comparingByValue())
                .getKey();
    }

    private StageTimes.TracedSlice latestSlice(int home) {
        return lastSeconds(home).stream()
                .flatMap(second -> second.slowest().stream())
                .toList()
                .getLast();
    }

    /** Negative if the stage was not timed lately. */
    private long longestMicros(int member, Stage stage) {
        return lastSeconds(member).stream()
                .map(second -> second.stages().get(stage))
                .filter(Objects::nonNull)
                .mapToLong(StageTimes.Percentiles::maxMicros)
                .max()
                .orElse(-1);
    }

    private List<StageTimes.Second> lastSeconds(int member) {
        exchange.runFor(2 * SECOND);
        return member(member).stageTimes().since(member(member).clock().dateMillis() - 8_000);
    }
}
