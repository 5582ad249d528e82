package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.world.Milestone;

/** Verdicts on a whole member. The times here are simulated, so they are the same on any machine. */
class ShunningTest extends SevenMemberStory {
    private static final long MILLISECOND = SECOND / 1000;

    private final Topic wide = topicOf("wide", 98);

    private final List<PublisherApp> desks = Stream.of(CUSTOMS, SOUTH_PORT, EAST_BANK, WEST_BANK)
            .map(home -> exchange.publisherAt(home, true))
            .toList();

    private int trades;

    /** Each desk writes to each leader once a second, in the topic's first seven partitions only. */
    private void trade(int seconds) {
        for (int i = 0; i < 7 * seconds; i++) {
            for (PublisherApp each : desks) {
                each.publish(wide, i % 7, "trade " + trades++, 10);
            }
            exchange.runFor(SECOND / 7);
        }
    }

    private List<Integer> indexesLedBy(int member) {
        return IntStream.range(0, wide.partitionCount())
                .filter(index -> exchange.leaderOf(wide.partitionId(index)) == member)
                .boxed()
                .toList();
    }

    private long timeToPublishIn(List<Integer> indexes) {
        long start = nowMicros();
        var publications = new ArrayList<Publication>();
        indexes.forEach(index -> publications.add(desk.publish(wide, index, "probe " + index + " " + start, 10)));
        exchange.runUntil(() -> publications.stream().allMatch(Publication::isAcknowledged));
        return nowMicros() - start;
    }

    /** The slower one also has its slices shown to all, who see only the end of their wait. */
    @ParameterizedTest
    @ValueSource(ints = {400, 600})
    void aLeaderThatDragsInsideTheTimeoutLosesEveryPartitionAndStaysOut(int millis) {
        List<Integer> its = indexesLedBy(NORTH_PORT);
        exchange.network()
                .delay(
                        millis * MILLISECOND,
                        (from, _, message) -> from.member() == NORTH_PORT && message instanceof Proposal);

        trade(6);

        assertThat(timeToPublishIn(its)).isLessThan(200 * MILLISECOND);
        exchange.runFor(25 * SECOND);
        assertThat(indexesLedBy(NORTH_PORT)).isEmpty();
        exchange.runUntil(() -> indexesLedBy(NORTH_PORT).equals(its));
    }

    @Test
    void aDistantLeaderKeepsItsPartitionsThoughTwoLiarsAccuseIt() {
        exchange.network()
                .delay(140 * MILLISECOND, (from, to, _) -> from.member() == NORTH_PORT || to.member() == NORTH_PORT);
        liar(SHIPPING_LINE, Lie.FALSE_ACCUSATION);
        liar(INSURER, Lie.FALSE_ACCUSATION);
        var honestAccusations = new ArrayList<Long>();
        exchange.network().tap((from, message) -> {
            if (from.isHonest() && message instanceof Heartbeat heartbeat) {
                honestAccusations.add(heartbeat.opinion().accused());
            }
        });

        trade(7);

        assertThat(honestAccusations).containsOnly(0L);
        assertHappened(Lie.FALSE_ACCUSATION);
        assertThat(exchange.count(Milestone.VIEW_CHANGE)).isZero();
    }

    @Test
    void aCensorCaughtInSomePartitionsGetsNoTimeInTheRest() {
        List<Integer> its = indexesLedBy(NORTH_PORT);
        exchange.network().block((_, to, message) -> to.member() == NORTH_PORT && message instanceof Relay);

        assertThat(timeToPublishIn(its.subList(0, 9))).isBetween(150 * MILLISECOND, 500 * MILLISECOND);
        exchange.runFor(SECOND / 2);

        assertThat(timeToPublishIn(its.subList(9, its.size()))).isLessThan(200 * MILLISECOND);
    }

    @Test
    void aDeadLeaderIsReplacedWithinASecondAndItsSlicesAreNotShownToAll() {
        List<Integer> its = indexesLedBy(NORTH_PORT);
        timeToPublishIn(its);
        var relayed = new ArrayList<Relay>();
        exchange.network().tap((from, message) -> {
            if (message instanceof Relay relay) {
                relayed.add(relay);
            }
        });
        member(NORTH_PORT).cutPower();

        assertThat(timeToPublishIn(its)).isLessThan(SECOND);
        assertThat(relayed.stream()
                        .mapToInt(relay -> relay.submissions().size())
                        .sum())
                .isLessThanOrEqualTo(3 * its.size());
    }

    @Test
    void messagesThatFailInspectionDelayNobodyAndChangeNoMembersStanding() {
        List<Integer> its = indexesLedBy(NORTH_PORT);
        liar(NORTH_PORT, Lie.FORGED_SIGNATURE);
        victimsAre(CUSTOMS, SOUTH_PORT, EAST_BANK);
        trade(2);

        assertHappened(Lie.FORGED_SIGNATURE);
        assertThat(timeToPublishIn(its)).isLessThan(200 * MILLISECOND);
        assertThat(indexesLedBy(NORTH_PORT)).isEqualTo(its);
        for (int each : List.of(NORTH_PORT, CUSTOMS, SOUTH_PORT, EAST_BANK)) {
            assertThat(member(each).status()).contains("CURRENT");
        }
    }

    @Test
    void disksThatStallTogetherDeposeNobody() {
        trade(1);
        var stalled = members(SHIPPING_LINE, WEST_BANK, INSURER);
        stalled.forEach(machine -> machine.storage().setSyncTime(12 * SECOND));
        trade(1);
        stalled.forEach(machine -> machine.storage().setSyncTime(MILLISECOND));
        long stalledAt = nowMicros();

        trade(3);
        exchange.runUntilAppsAreDone();

        assertThat(nowMicros() - stalledAt).isGreaterThan(5 * SECOND);
        assertThat(exchange.count(Milestone.VIEW_CHANGE)).isZero();
    }

    @Test
    void aBrokenLinkBetweenHomeAndLeaderIsBridgedByTheOthers() {
        List<Integer> its = indexesLedBy(NORTH_PORT);
        List<Integer> ends = List.of(CUSTOMS, NORTH_PORT);
        exchange.network().block((from, to, _) -> ends.contains(from.member()) && ends.contains(to.member()));
        exchange.runFor(2 * SECOND);

        assertThat(timeToPublishIn(its)).isLessThan(SECOND / 2);
        assertThat(indexesLedBy(NORTH_PORT)).isEqualTo(its);
    }
}
