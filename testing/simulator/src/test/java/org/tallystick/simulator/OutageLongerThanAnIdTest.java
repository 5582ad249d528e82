package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.CheckpointsWanted;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.DeleteTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.World;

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

    /** Every clock runs ten minutes on while proposals are lost. The timers back off, and each partition then needs a checkpoint. */
    @ParameterizedTest
    @CsvSource({"12, true", "60, false"})
    void timersThatHaveBackedOffDoNotPutTheProofOffForMinutes(int outageSeconds, boolean isWithheld) {
        Topic idle = topicOf("idle", 7);
        if (isWithheld) {
            liar(SOUTH_PORT, Lie.CHECKPOINT_WITHHELD);
        }
        List<TestPublisher> senders = IntStream.range(0, 7)
                .mapToObj(index -> new TestPublisher(
                        exchange,
                        exchange.newApp(EAST_BANK, "teller-" + index),
                        PublisherOptions.DEFAULT.withIdLife(Duration.ofMinutes(5))))
                .toList();
        IntStream.range(0, 7).forEach(index -> senders.get(index).send(idle, index, "before " + index));
        exchange.runFor(20 * SECOND);
        Runnable mend = exchange.network().block((_, _, message) -> message instanceof Proposal);
        IntStream.range(0, 7).forEach(index -> senders.get(index).send(idle, index, "during " + index));
        for (int step = 1; step <= 120; step++) {
            long aheadMillis = step * (600 - outageSeconds) * 1000L / 120;
            exchange.machines().forEach(machine -> machine.clock().setDateError(aheadMillis));
            senders.forEach(sender -> sender.process.clock().setDateError(aheadMillis));
            exchange.runFor(outageSeconds * SECOND / 120);
        }

        mend.run();

        assertThat(exchange.reaches(() -> senders.stream().allMatch(TestPublisher::isDone), MINUTE))
                .isTrue();
        assertThat(senders).allSatisfy(sender -> assertThat(sender.receipts).hasSize(2));
    }

    /** The proof counts only beside the governance log, which the client reads from group 0. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void norDoesItGiveUpWhileGroupZeroComesBackLater(int minutesLater) {
        var two = new SimulatedExchange(new World(1, null), 4, 2, Tuning.DEFAULT);
        two.groups().forEach(SimulatedExchange::startAll);
        var topics = new ArrayList<Topic>();
        for (int i = 0; i < 2; i++) {
            int count = i + 1;
            two.createTopic("topic-" + i, 1, 1, topics::add);
            two.runUntil(() -> topics.size() == count);
        }
        Topic topic = topics.getLast();
        assertThat(topic.groups()).containsExactly(1);
        var process = new AppProcess(
                two.context(), two.newApp(1, "teller"), ClientOptions.DEFAULT, ClientOptions.DEFAULT.requestTimeout());
        var sender = new TestPublisher(two, process, PublisherOptions.DEFAULT.withIdLife(Duration.ofMinutes(5)));
        sender.send(topic, 0, "before").await();
        two.groups().forEach(SimulatedExchange::cutPowerEverywhere);
        sender.send(topic, 0, "hold container 4711");
        two.runFor(7 * MINUTE);
        sender.send(topic, 0, "release the others");

        two.group(1).startAll();
        two.runFor(minutesLater * MINUTE);
        two.startAll();

        assertThat(two.reaches(sender::isDone, 2 * MINUTE)).isTrue();
        assertThat(sender.receipts.keySet())
                .as("failures: %s", sender.failures)
                .containsExactly("before", "hold container 4711", "release the others");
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
