package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.DeleteTopic;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.machine.SimulatedMachine;

class FullDisksTest extends SevenMemberStory {
    private static final long ROOMY_BELOW_BYTES = 150_000;

    /** The two members that are down include the leader of the governance log, so each of the five full disks must vote. */
    @ParameterizedTest
    @CsvSource({"LOW, true", "LOW, false", "EXHAUSTED, true", "EXHAUSTED, false"})
    void fiveMembersWithFullDisksVoteToMakeRoomAndPublishingResumes(DiskSpace full, boolean deletes) {
        Topic bulk = topicOf("bulk", 7);
        for (int i = 0; i < 70; i++) {
            desk.publish(bulk, i % 7, "bulk " + i, 8_000);
            exchange.runFor(SECOND / 10);
        }
        exchange.runUntilAppsAreDone();
        exchange.runUntilCaughtUp(exchange.machines());
        assertThat(exchange.machines()).allMatch(FullDisksTest::isFull);
        exchange.machines().forEach(machine -> machine.setDiskSpace(full));
        members(CUSTOMS, INSURER).forEach(SimulatedMachine::cutPower);
        Publication waiting = publish("release");
        exchange.runFor(10 * SECOND);
        assertThat(waiting.isAcknowledged()).isFalse();

        Change change = deletes ? new DeleteTopic("bulk") : new SetRetention("bulk", Retention.SHORTEST);
        var enacted = new ArrayList<Change>();
        exchange.enact(EAST_BANK, List.of(change), () -> enacted.add(change));

        runWatchingDisks(() -> !enacted.isEmpty() && waiting.isAcknowledged());
    }

    /** NEW-DISKS-40. The topic stays in use, so each checkpoint that trims it follows records which the node refuses. */
    @Test
    void aNodeThatIsFullAloneFreesWhatHasExpired() {
        publishUntilItHasRoom(fillOneDisk(), 20);
    }

    @Test
    void oneThatIsFarBehindDoesSoOnceAllThatItHoldsHasExpired() {
        publishUntilItHasRoom(leaveBehind(fillOneDisk()), 45);
    }

    @Test
    void orOnceMostOfItHas() {
        publishUntilItHasRoom(leaveBehind(fillOneDisk()), 20);
    }

    private Topic leaveBehind(Topic topic) {
        desk.publish(topic, 0, "missed", 400_000);
        exchange.runUntilAppsAreDone();
        return topic;
    }

    /** Most of what the node holds expires 5 s from the end of this, and the last message after 30 s. */
    private Topic fillOneDisk() {
        Topic bulk = topicOf("bulk", 1, new Retention(30_000, Retention.UNLIMITED));
        for (int i = 0; i < 70; i++) {
            desk.publish(bulk, 0, "bulk " + i, 8_000);
            exchange.runFor(SECOND / 50);
        }
        exchange.runUntilAppsAreDone();
        exchange.runFor(25 * SECOND);
        desk.publish(bulk, 0, "last", 10);
        exchange.runUntilAppsAreDone();
        exchange.runUntilCaughtUp(exchange.machines());
        assertThat(exchange.machines()).allMatch(FullDisksTest::isFull);
        member(INSURER).setDiskSpace(DiskSpace.EXHAUSTED);
        return bulk;
    }

    private void publishUntilItHasRoom(Topic topic, int seconds) {
        for (int second = 0; second < seconds; second++) {
            desk.publish(topic, 0, "tick " + second, 10);
            exchange.runFor(SECOND);
        }
        assertThat(isFull(member(INSURER))).as("the node is full").isFalse();
        member(INSURER).setDiskSpace(DiskSpace.ENOUGH);
        exchange.runUntilCaughtUp(exchange.machines());
    }

    /** Does what a node's own watch on its free space would. */
    private void runWatchingDisks(BooleanSupplier goal) {
        for (int second = 0; second < 120 && !goal.getAsBoolean(); second++) {
            exchange.runFor(SECOND);
            exchange.machines().stream()
                    .filter(machine -> !isFull(machine))
                    .forEach(machine -> machine.setDiskSpace(DiskSpace.ENOUGH));
        }
        assertThat(goal.getAsBoolean())
                .as("enacted and published within two minutes")
                .isTrue();
    }

    private static boolean isFull(SimulatedMachine machine) {
        return machine.storage().bytesOfHistory() >= ROOMY_BELOW_BYTES;
    }
}
