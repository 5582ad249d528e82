package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.faults.lies.Dice;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.simulator.world.World;

/**
 * The random runs publish under named IDs, and end before an expiring one would. Here publishers renew their IDs as they do by
 * default, and random storms fall on the renewal and on the expiry. The invariants check for duplicates and for order across IDs.
 */
class RenewalStormsTest {
    private static final Duration LIFE = Duration.ofMinutes(5);
    private static final int MEMBERS = 4;
    private static final List<Lie> LIES = List.of(
            Lie.FALSE_REFUSAL,
            Lie.FALSE_FINAL_SEQUENCE,
            Lie.REPLAYED_SLICE,
            Lie.PROPOSAL_DRAGGED,
            Lie.CHECKPOINT_REMOVES_OTHER_ROWS);

    /** For a longer search: {@code -Dseeds=500}. */
    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noMessageIsLoggedTwiceOrOutOfOrderAndThePublishersGoOn(int seed) {
        var world = new World(seed, Boolean.getBoolean("trace") ? System.out::println : null);
        Dice dice = world.dice();
        var exchange = new SimulatedExchange(world, MEMBERS, Tuning.DEFAULT);
        var traffic = new RandomTraffic(exchange);
        exchange.startAll();
        traffic.addTopic();
        exchange.runUntil(traffic::hasAllTopics);
        Topic topic = traffic.topics().getFirst();
        exchange.conspiracy().recruit(exchange.member(dice.nextInt(MEMBERS)), dice.someOf(LIES, 0.5), 0.4);
        exchange.conspiracy()
                .targets(dice.shuffled(
                        exchange.context().checker().honestMembers().honest()));
        List<TestPublisher> senders = Stream.generate(() -> new TestPublisher(
                        exchange,
                        exchange.newApp(dice.nextInt(MEMBERS), "service"),
                        PublisherOptions.DEFAULT.withIdLife(LIFE)))
                .limit(3)
                .toList();
        long start = world.nowMicros();
        long end = start + LIFE.toSeconds() * 3 / 2 * World.SECOND;
        int[] sent = {0};
        world.repeat(
                World.SECOND,
                () -> world.nowMicros() < end,
                () -> dice.oneOf(senders).send(topic, dice.nextInt(topic.partitionCount()), "service " + sent[0]++));

        // The first storm takes in the renewal. It may end in an outage that lasts until about the expiry, or well
        // beyond.
        exchange.runFor(dice.nextLong(135, 150) * World.SECOND);
        // One publisher hears of no acknowledgement until after the expiry, so it has logged messages that the proof
        // must keep.
        senders.getFirst().process.loseAnswers(answer -> answer instanceof ToClient.Logged);
        var first = new RandomFaults(exchange, traffic);
        first.begin(false);
        exchange.runFor(dice.nextLong(5, 20) * World.SECOND);
        first.end();
        if (dice.chance(0.7)) {
            exchange.cutPowerEverywhere();
        }
        exchange.runFor(start + dice.nextLong(280, 380) * World.SECOND - world.nowMicros());
        exchange.startAll();
        var second = new RandomFaults(exchange, traffic);
        second.begin(false);
        exchange.runFor(20 * World.SECOND);
        second.end();
        // A member that has lost its disk needs the liar's vote to rejoin.
        exchange.conspiracy()
                .setLying(
                        exchange.honest().stream().noneMatch(it -> it.storage().hasLostVotes()));
        exchange.runFor(end - world.nowMicros());
        senders.getFirst().process.loseAnswers(_ -> false);

        assertThat(exchange.reaches(() -> senders.stream().allMatch(TestPublisher::isDone), 300 * World.SECOND))
                .isTrue();
        for (TestPublisher sender : senders) {
            assertThat(sender.failures.values())
                    .allMatch(error ->
                            error.failure() == Failure.OUTCOME_UNKNOWN || error.failure() == Failure.RECEIPT_EXPIRED);
            String last = "service " + sent[0]++;
            assertThat(sender.send(topic, 0, last).await().receipts).containsKey(last);
            assertThat(sender.receipts.values().stream().map(Receipt::publisher).distinct())
                    .hasSizeGreaterThan(1);
        }
    }
}
