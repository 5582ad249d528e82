package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.faults.lies.Dice;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.World;

/** Two members lie at random, two others lose their disks in the middle of the traffic, and the honest five recover. */
class RecoveryUnderLoadTest {
    private static final int PARTITIONS = 5;

    private static final List<Lie> LIES = List.of(
            Lie.TWO_PROPOSALS_FOR_ONE_SLOT,
            Lie.PROPOSAL_WITHHELD,
            Lie.VOTES_FOR_EVERYTHING,
            Lie.VOTE_WITHHELD,
            Lie.ATTEST_WITHHELD,
            Lie.LOCK_HIDDEN,
            Lie.LOCK_INVENTED,
            Lie.NEW_VIEW_IGNORES_A_LOCK,
            Lie.INHERITED_CHAIN_CUT_SHORT,
            Lie.ASKS_FOR_VIEWS,
            Lie.FALSE_HEIGHTS,
            Lie.HISTORY_WITHHELD,
            Lie.OLD_MESSAGE_REPLAYED);

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("recovery.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyMessageIsLoggedOnceAndEveryInvariantHolds(long seed) throws Exception {
        var exchange = new SimulatedExchange(new World(seed, null), 7, Tuning.DEFAULT);
        Dice dice = exchange.context().dice();
        exchange.startAll();
        var topics = new ArrayList<Topic>();
        exchange.createTopic("releases", PARTITIONS, 0, topics::add);
        exchange.runUntil(() -> !topics.isEmpty());
        exchange.runUntilCaughtUp(exchange.machines());
        var machines = new ArrayList<>(exchange.machines());
        Collections.shuffle(machines, dice);
        machines.subList(0, 2).forEach(liar -> exchange.conspiracy().recruit(liar, LIES, 0.5));
        exchange.conspiracy()
                .targets(List.of(machines.get(3).member(), machines.get(4).member()));
        List<SimulatedMachine> honest = exchange.honest();
        PublisherApp publisher = exchange.publisherAt(honest.getFirst().member(), true);
        SubscriberApp subscriber = exchange.subscriberAt(honest.getLast().member(), topics.getFirst());

        int sent = 0;
        for (int number = 1; number <= 2; number++) {
            for (int left = 20 + dice.nextInt(60); left > 0; left--) {
                publisher.publish(topics.getFirst(), dice.nextInt(PARTITIONS), "release " + sent++, 10);
                exchange.runFor(dice.anyScale(100, World.SECOND / 10));
            }
            honest.forEach(SimulatedMachine::cutPower);
            machines.subList(2, 4)
                    .forEach(machine -> assertThat(machine.storage().wipe()).isTrue());
            var run = new RecoveryRun(exchange, number).report(honest);
            honest.forEach(run::supply);
            assertThat(run.finish(honest).plan().lossCount()).isZero();
            exchange.runUntilAppsAreDone();
            exchange.runUntilCaughtUp(honest);
        }

        assertThat(subscriber.texts()).hasSize(sent).doesNotHaveDuplicates();
    }
}
