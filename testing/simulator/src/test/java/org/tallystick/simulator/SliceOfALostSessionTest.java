package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.machine.SimulatedStorage;
import org.tallystick.simulator.world.SimulatedMembers;

/** A recovery loses all that a named ID has published. Its next process has an earlier clock, and so a lower session. */
class SliceOfALostSessionTest extends SevenMemberStory {
    private final List<SimulatedMachine> all = exchange.machines();
    private final SimulatedMembers.App app = exchange.context().founders().app(CUSTOMS, "named");

    @ParameterizedTest(name = "it opens a session: {0}")
    @ValueSource(booleans = {false, true})
    void aSliceThatFollowedALostMessageDoesNotFollowTheNewProcesssMessages(boolean opensASession) {
        List<SimulatedStorage.Backup> backups =
                all.stream().map(machine -> machine.storage().backUp()).toList();
        TestPublisher old = startWithClockAhead(50).send(releases, 0, "lost").await();
        if (opensASession) {
            old.process.kill();
            old = startWithClockAhead(60);
        }
        Set<Relay> kept = messagesFrom(CUSTOMS, Relay.class);
        old.send(releases, 0, "hold");
        exchange.runUntil(() -> kept.stream().anyMatch(SliceOfALostSessionTest::holdsNumberOne));
        List<Relay> replays =
                kept.stream().filter(SliceOfALostSessionTest::holdsNumberOne).toList();
        assertThat(replays.stream().flatMap(relay -> relay.submissions().stream()))
                .as("it names the session that it follows, which keeps it out even if it was signed ahead")
                .filteredOn(sent -> sent.header().firstSequence() == 1)
                .allMatch(sent -> sent.header().previousSession() != SliceHeader.ANY_SESSION);
        old.process.kill();
        recoverFrom(backups);

        TestPublisher next = startWithClockAhead(0).send(releases, 0, "release").await();
        replays.forEach(
                relay -> exchange.network().send(member(INSURER), List.of(CUSTOMS, NORTH_PORT), relay.encode()));
        exchange.runFor(SECOND / 10);
        long before = nowMicros();
        next.send(releases, 0, "paid").await();

        assertThat(nowMicros() - before).as("the old slice is not in its way").isLessThan(SECOND / 10);
        assertThat(next.failures).isEmpty();
        assertThat(readAt(CUSTOMS)).containsExactly("release", "paid");
    }

    private static boolean holdsNumberOne(Relay relay) {
        return relay.submissions().stream().anyMatch(sent -> sent.header().firstSequence() == 1);
    }

    private TestPublisher startWithClockAhead(int seconds) {
        var process = new AppProcess(exchange.context(), app, ClientOptions.DEFAULT);
        process.clock().setDateError(seconds * 1_000L);
        return new TestPublisher(exchange, process, PublisherOptions.DEFAULT.withInstance(0));
    }

    private void recoverFrom(List<SimulatedStorage.Backup> backups) {
        exchange.cutPowerEverywhere();
        all.forEach(machine -> machine.storage().loseAllSince(backups.get(machine.member())));
        var attempt = new RecoveryAttempt(exchange, 1);
        all.forEach(attempt::report);
        assertThat(attempt.plan(true)).isTrue();
        all.forEach(attempt::enact);
        attempt.onEnactedEverywhere();
        exchange.startAll();
        exchange.runUntil(() -> all.stream().allMatch(SimulatedMachine::isVoting));
    }
}
