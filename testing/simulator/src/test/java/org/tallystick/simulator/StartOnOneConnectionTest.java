package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.consensus.message.StandingQuery;
import org.tallystick.consensus.message.StandingReply;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.simulator.machine.SimulatedMachine;

/** What real nodes give a client that has only just connected. */
class StartOnOneConnectionTest extends SevenMemberStory {
    private final List<ToClient> answers = new ArrayList<>();

    private TestPublisher start(String name) {
        var publisher = new TestPublisher(exchange, exchange.newApp(EAST_BANK, name), PublisherOptions.DEFAULT);
        publisher.process.loseAnswers(answer -> !answers.add(answer));
        return publisher;
    }

    private long count(Class<? extends ToClient> kind) {
        return answers.stream().filter(kind::isInstance).count();
    }

    @Test
    void aFirstMessageTakesNoReplayAndNoSecondMemberThoughTwoAreDown() {
        IntStream.range(0, 4).forEach(other -> topicOf("other-" + other, 1));
        members(CUSTOMS, NORTH_PORT).forEach(SimulatedMachine::cutPower);
        exchange.runFor(5 * SECOND);

        start("teller").send(releases, 0, "first").await();

        assertThat(count(ToClient.StandingIs.class)).as("connections").isEqualTo(1);
        assertThat(count(ToClient.Placed.class)).isEqualTo(1);
        assertThat(count(ToClient.Standings.class)).isEqualTo(1);
        assertThat(count(ToClient.Deliver.class)).isZero();
    }

    /** P8: the liars vote, so the slow member takes itself for spare, and stays away for as long as its host is busy. */
    @Test
    void aNamedPublisherStartsThoughOneMemberHasSteppedDownAndTwoLiarsAnswerNoClient() {
        List<SimulatedMachine> liars = members(WEST_BANK, INSURER);
        liars.forEach(liar -> liar.setHiddenFromApps(true));
        exchange.network().block((from, _, message) -> liars.contains(from) && message instanceof StandingReply);
        exchange.network().delay(SECOND / 4, (_, to, _) -> to.member() == SOUTH_PORT);
        runBesideABusyHost(SOUTH_PORT, 5 * SECOND);

        var named = new TestPublisher(
                exchange, exchange.newApp(EAST_BANK, "teller"), PublisherOptions.DEFAULT.withInstance(1));
        named.send(releases, 0, "first");
        for (int second = 0; second < 10; second++) {
            assertThat(member(SOUTH_PORT).is(Standing.CATCHING_UP)).isTrue();
            runBesideABusyHost(SOUTH_PORT, SECOND);
        }

        assertThat(named.receipts).containsKey("first");
    }

    private void runBesideABusyHost(int busy, long micros) {
        for (long end = nowMicros() + micros; nowMicros() < end; ) {
            member(busy).setPaused(true);
            exchange.runFor(SECOND / 30);
            member(busy).setPaused(false);
            exchange.runFor(SECOND / 1_000);
        }
    }

    @Test
    void clientsThatStartTogetherShareTheMembersSignatures() {
        Set<StandingQuery> rounds = messagesFrom(EAST_BANK, StandingQuery.class);

        IntStream.range(0, 10)
                .mapToObj(n -> start("teller-" + n).send(releases, 0, "first of " + n))
                .toList()
                .forEach(sent -> sent.await());

        assertThat(count(ToClient.Standings.class)).isEqualTo(10);
        assertThat(rounds).hasSizeBetween(1, 3);
    }
}
