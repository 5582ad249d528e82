package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.DeleteTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.machine.SimulatedMachine;

/**
 * P8 and P9 ask only that clocks are within 30 s. Here two members are out, and one other clock is a little ahead: 4 s do not even set
 * off the alert on clocks. A deleted topic has nothing left that a false date could cut short.
 */
class ClocksSecondsApartTest extends SevenMemberStory {
    private static final long MINUTE = 60 * SECOND;
    private static final long ROOMY_BELOW_BYTES = 150_000;

    @ParameterizedTest
    @ValueSource(ints = {0, 4, 25})
    void deletingATopicMakesRoomOnFullDisks(int secondsOff) {
        Topic bulk = topicOf("bulk", 7);
        for (int i = 0; i < 70; i++) {
            desk.publish(bulk, i % 7, "bulk " + i, 8_000);
            exchange.runFor(SECOND / 10);
        }
        exchange.runUntilAppsAreDone();
        exchange.runUntilCaughtUp(exchange.machines());
        exchange.machines().forEach(machine -> machine.setDiskSpace(DiskSpace.LOW));
        loseTwoMembersAndSkewAClock(secondsOff);
        Publication waiting = publish("release");

        enact(new DeleteTopic("bulk"));
        for (int second = 0; second < 600 && !waiting.isAcknowledged(); second++) {
            exchange.runFor(SECOND);
            exchange.machines().stream()
                    .filter(machine -> machine.storage().bytesOfHistory() < ROOMY_BELOW_BYTES)
                    .forEach(machine -> machine.setDiskSpace(DiskSpace.ENOUGH));
        }

        assertThat(waiting.isAcknowledged())
                .as(
                        "ten minutes after the deletion, in view %s",
                        member(CUSTOMS).views().get(bulk.partitionId(0)))
                .isTrue();
    }

    /** Until a change is complete, the retired keys still count, and no other change may follow. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4, 25})
    void aChangeOfKeysIsCompletedThoughATopicWasOnceDeleted(int secondsOff) {
        topicOf("gone", 1);
        enact(new DeleteTopic("gone"));
        exchange.runFor(MINUTE);
        var members = new RandomRosterChanges(exchange, false);
        loseTwoMembersAndSkewAClock(secondsOff);

        members.change(INSURER, false, _ -> {});
        exchange.runUntil(() -> exchange.context().keyring().latest().epoch() == 1);

        assertThat(exchange.reaches(members::isComplete, 10 * MINUTE))
                .as("complete within ten minutes")
                .isTrue();
    }

    /** The slack of this retention is 2 s. The simulator's audit sees to it that nothing goes early. */
    @ParameterizedTest
    @ValueSource(ints = {-25, 4, 25})
    void aBusyTopicWithAShortRetentionIsTrimmed(int secondsOff) {
        Topic brief = topicOf("brief", 1, new Retention(10_000, Retention.UNLIMITED));
        loseTwoMembersAndSkewAClock(secondsOff);

        for (int second = 0; second < 180; second++) {
            desk.publish(brief, 0, "price " + second, 100);
            exchange.runFor(SECOND);
        }

        assertThat(exchange.context().messageRecord().trimmedOffsets(brief.partitionId(0)))
                .isGreaterThan(30);
        exchange.runUntilAppsAreDone();
        exchange.runUntilExpired(brief);
    }

    /** Each leader has so many partitions whose checkpoints are refused that it would pass for stuck. */
    @Test
    void noLeaderIsAccusedForCheckpointsThatAClockRefuses() {
        Topic brief = topicOf("brief", 70, new Retention(10_000, Retention.UNLIMITED));
        member(EAST_BANK).clock().setDateError(-10_000);
        exchange.runFor(10 * SECOND);
        Set<Heartbeat> heartbeats = messagesFrom(CUSTOMS, Heartbeat.class);

        for (int round = 0; round < 20; round++) {
            for (int partition = 0; partition < 70; partition++) {
                desk.publish(brief, partition, "price " + round + " " + partition, 20);
            }
            exchange.runFor(SECOND / 4);
        }
        exchange.runUntilAppsAreDone();

        assertThat(member(CUSTOMS).views().values())
                .as("checkpoints were refused")
                .anyMatch(view -> view > 0);
        assertThat(heartbeats.stream()
                        .filter(beat -> beat.opinion().accused() != 0)
                        .count())
                .as("heartbeats that accuse")
                .isZero();
    }

    private void loseTwoMembersAndSkewAClock(int secondsOff) {
        members(WEST_BANK, INSURER).forEach(SimulatedMachine::cutPower);
        member(SOUTH_PORT).clock().setDateError(secondsOff * 1000L);
    }

    private void enact(Change change) {
        var enacted = new ArrayList<Change>();
        exchange.enact(EAST_BANK, List.of(change), () -> enacted.add(change));
        exchange.runUntil(() -> !enacted.isEmpty());
    }
}
