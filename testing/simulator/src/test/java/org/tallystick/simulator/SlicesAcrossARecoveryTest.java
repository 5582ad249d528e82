package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.machine.SimulatedStorage;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.SimulatedMembers;

/** Of the slices that were signed before a recovery, only those are logged after it that their publisher still waits for. */
class SlicesAcrossARecoveryTest extends SevenMemberStory {
    private final List<SimulatedMachine> all = exchange.machines();
    private final SimulatedMembers.App app = exchange.context().founders().app(CUSTOMS, "named");
    private final TestPublisher older = start().send(releases, 0, "first").await();

    @Test
    void aFencedMessageStaysOutThoughItsRivalIsLost() {
        List<SimulatedStorage.Backup> backups = backUp();
        start().send(releases, 0, "rival").await();
        older.send(releases, 0, "denied").await();
        assertThat(older.failures.values()).map(ClientException::failure).containsExactly(Failure.FENCED);
        Relay kept = lastSlice();
        recover(all, backups);

        replay(kept);
        start().send(releases, 0, "next").await();

        assertThat(readAt(CUSTOMS)).containsExactly("first", "next");
    }

    /** The home may also run on with the slice in its queue, and learn of the recovery from its peers. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatWasUnderWayIsLoggedOnce(boolean homeRunsOn) {
        List<SimulatedStorage.Backup> backups = backUp();
        members(EAST_BANK, WEST_BANK, INSURER).forEach(SimulatedMachine::cutPower);
        older.send(releases, 0, "under way");
        exchange.runFor(SECOND / 10);
        Relay kept = lastSlice();
        assertThat(kept.submissions().getFirst().header().firstSequence()).isEqualTo(1);
        recover(homeRunsOn ? all.subList(1, 7) : all, backups);

        older.await();
        replay(kept);
        older.send(releases, 0, "next").await();

        assertThat(older.failures).isEmpty();
        assertThat(readAt(CUSTOMS)).containsExactly("first", "under way", "next");
    }

    private TestPublisher start() {
        return new TestPublisher(exchange, app, PublisherOptions.DEFAULT.withInstance(0));
    }

    private Relay lastSlice() {
        MessageRecord sent = exchange.context().messageRecord();
        Slice slice = sent.sentTo(releases.partitionId(0)).getLast();
        return new Relay(
                List.of(new Submission(slice, sent.authenticatorOf(slice).orElseThrow())));
    }

    private void replay(Relay kept) {
        exchange.network().send(member(INSURER), List.of(CUSTOMS, NORTH_PORT), kept.encode());
        exchange.runFor(5 * SECOND);
    }

    private List<SimulatedStorage.Backup> backUp() {
        exchange.runFor(SECOND);
        return all.stream().map(machine -> machine.storage().backUp()).toList();
    }

    private void recover(List<SimulatedMachine> restored, List<SimulatedStorage.Backup> backups) {
        restored.forEach(SimulatedMachine::cutPower);
        restored.forEach(machine -> machine.storage().loseAllSince(backups.get(machine.member())));
        var attempt = new RecoveryAttempt(exchange, 1);
        restored.forEach(attempt::report);
        assertThat(attempt.plan(true)).isTrue();
        restored.forEach(attempt::enact);
        attempt.onEnactedEverywhere();
        restored.forEach(SimulatedMachine::start);
        exchange.runUntil(() -> all.stream().allMatch(SimulatedMachine::isVoting));
    }
}
