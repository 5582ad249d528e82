package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.consensus.message.CheckpointsWanted;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.DeleteTopic;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.simulator.machine.SimulatedMachine;

/** A publisher on the defaults retries through any fault until it has the proof, and its messages are logged once, in order. */
class OutageLongerThanAnIdTest extends SevenMemberStory {
    private static final long MINUTE = 60 * SECOND;

    @ParameterizedTest
    @ValueSource(ints = {5, 20})
    void aMessageThatWasUnderWayIsLoggedBeforeTheNext(int minutes) {
        var sender = new TestPublisher(exchange, exchange.newApp(EAST_BANK, "teller"), PublisherOptions.DEFAULT);
        Runnable mend = exchange.network().block((_, _, message) -> message instanceof Proposal);
        sender.send(releases, 0, "hold container 4711");
        exchange.runFor(SECOND / 10);
        exchange.cutPowerEverywhere();
        mend.run();
        sender.send(releases, 0, "release the others");
        exchange.runFor(minutes * MINUTE);

        exchange.startAll();
        exchange.reaches(sender::isDone, 10 * MINUTE);

        assertThat(readAt(CUSTOMS))
                .as("failures: %s", sender.failures)
                .containsExactly("hold container 4711", "release the others");
    }

    enum Obstacle {
        /** Members answer, and certify nothing, as in a halt that awaits a recovery. */
        LONG_HALT,
        DEAD_LEADER,
        LEADER_WITHHOLDS_CHECKPOINTS,
        /** It says that the ID has expired, and asks for no checkpoint. */
        LYING_HOME
    }

    @ParameterizedTest
    @EnumSource
    void nothingButTimeStandsBetweenItAndTheProof(Obstacle obstacle) {
        var sender = new TestPublisher(
                exchange,
                exchange.newApp(EAST_BANK, "teller"),
                PublisherOptions.DEFAULT.withIdLife(Duration.ofMinutes(5)));
        int leader = LeaderSchedule.leader(RELEASES, 0, 7);
        Runnable mend =
                exchange.network().block((_, _, message) -> message instanceof Proposal || message instanceof Relay);
        sender.send(releases, 0, "hold container 4711");
        exchange.runFor(SECOND / 10);
        exchange.cutPowerEverywhere();
        sender.send(releases, 0, "release the others");
        exchange.runFor(7 * MINUTE);

        switch (obstacle) {
            case LONG_HALT, DEAD_LEADER -> {}
            case LEADER_WITHHOLDS_CHECKPOINTS -> liar(leader, Lie.CHECKPOINT_WITHHELD);
            case LYING_HOME ->
                exchange.network()
                        .block((from, _, message) ->
                                from.member() == EAST_BANK && message instanceof CheckpointsWanted);
        }
        exchange.machines().stream()
                .filter(machine -> obstacle != Obstacle.DEAD_LEADER || machine.member() != leader)
                .forEach(SimulatedMachine::start);
        exchange.runFor(obstacle == Obstacle.LONG_HALT ? 3 * MINUTE : 0);
        mend.run();

        assertThat(exchange.reaches(sender::isDone, MINUTE)).isTrue();
        assertThat(readAt(CUSTOMS)).containsExactly("hold container 4711", "release the others");
    }

    @Test
    void aMessageDoesNotWaitForAProofInADeletedTopic() {
        var sender = new TestPublisher(
                exchange,
                exchange.newApp(EAST_BANK, "teller"),
                PublisherOptions.DEFAULT.withId(7, exchange.context().world().trueDateMillis() + 3 * MINUTE / 1000));
        sender.send(releases, 0, "before").await();
        sender.process.loseAnswers(answer -> answer instanceof ToClient.Refused);
        exchange.enact(
                EAST_BANK, List.of(new DeleteTopic(releases.name())), () -> sender.send(releases, 0, "too late"));
        exchange.runFor(4 * MINUTE);
        sender.process.loseAnswers(_ -> false);

        assertThat(exchange.reaches(sender::isDone, MINUTE)).isTrue();
        assertThat(sender.failures.values())
                .extracting(ClientException::failure)
                .containsExactly(Failure.FORBIDDEN);
    }
}
