package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.HOME;
import static org.tallystick.client.engine.ScriptedExchange.SECOND_ID;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ControlState;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Hedges against an exchange that usually takes 30 ms. The times are simulated, so they are the same on any machine. */
class HedgingTest {
    private static final long USUAL_MILLIS = 30;

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();
    private final PublisherEngine publisher = app.publisher();

    HedgingTest() {
        exchange.orderingMillis = partition -> USUAL_MILLIS;
    }

    /** Returns how many milliseconds the acknowledgement takes. */
    private long publish(int partition) {
        return exchange.runUntil(publisher.send(text("trade").withPartition(partition))::isDone);
    }

    private void warmUp() {
        for (int i = 0; i < 30; i++) {
            publish(i % 2);
        }
    }

    private static void censor(ScriptedNode node) {
        node.hears = message -> message instanceof ToNode.Publish ? null : message;
    }

    private ControlState.Hedging state() {
        return (ControlState.Hedging) app.engine.controls().get(0);
    }

    /** Makes the client hedge once in vain, and returns the member that it will hedge with next time too. */
    private ScriptedNode firstStandby() {
        exchange.orderingMillis = partition -> 900;
        publish(0);
        exchange.orderingMillis = partition -> USUAL_MILLIS;
        warmUp();
        return exchange.nodes.stream()
                .skip(1)
                .filter(node -> !node.sessions.isEmpty())
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aLeaderChangeCostsAPingAndNoConnection() {
        warmUp();
        exchange.orderingMillis = partition -> 450;
        publish(0);

        assertThat(exchange.connectionsAccepted()).isEqualTo(1);
        assertThat(state().hedges()).isZero();
    }

    @Test
    void aDistantExchangeIsNotPingedForEachMessage() {
        exchange.orderingMillis = partition -> 150;
        warmUp();
        int[] pings = {0};
        exchange.home().hears = message -> {
            pings[0] += message instanceof ToNode.Ping ? 1 : 0;
            return message;
        };
        warmUp();

        assertThat(pings[0]).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 520, 550, 600, 700, 1_050, 2_100})
    void aLateLeaderNeverMovesTheHome(int millis) {
        warmUp();
        exchange.orderingMillis = partition -> partition == FIRST_ID ? millis : USUAL_MILLIS;
        for (int i = 0; i < 60; i++) {
            publish(i % 4 == 0 ? 0 : 1);
        }

        assertThat(app.changes).isEmpty();
    }

    /** Each acknowledgement follows its hedge closely, but comes from the home. */
    @Test
    void aStandbyThatWasNotHeardWinsNothing() {
        warmUp();
        exchange.runFor(10_000);
        exchange.nodes.stream().skip(1).forEach(node -> node.isFrozen = true);
        exchange.orderingMillis = partition -> 550;
        publish(0);
        exchange.orderingMillis = partition -> 300;
        publish(0);

        assertThat(state().hedges()).isPositive();
        assertThat(app.changes).isEmpty();
    }

    @Test
    void twoLateLeadersDoNotConfirmEachOthersHedges() {
        exchange.createTopic("third", 1);
        exchange.await(app.engine.topic("third"));
        warmUp();
        exchange.orderingMillis =
                partition -> partition == FIRST_ID ? 550 : partition == SECOND_ID ? 300 : USUAL_MILLIS;
        publish(0);
        exchange.await(publisher.send(OutgoingMessage.ofText("third", "prompt")));
        exchange.runFor(300);
        publish(1);

        assertThat(state().hedges()).isPositive();
        assertThat(app.changes).isEmpty();
    }

    /** Hedges in the quicker one seem to win now and then. */
    @ParameterizedTest
    @ValueSource(ints = {1_450, 1_600})
    void hedgesThatFailToConfirmAWinDoNotAddUpToAMove(int slowerMillis) {
        warmUp();
        exchange.orderingMillis = partition -> partition == FIRST_ID ? 600 : slowerMillis;
        for (int i = 0; i < 60; i++) {
            publisher.send(text("trade").withPartition(i % 2));
            exchange.runFor(200);
        }

        assertThat(state().hedges()).isGreaterThan(3);
        assertThat(app.changes).isEmpty();
    }

    @Test
    void aHomeThatCensorsButAcknowledgesLosesAfterTwoMessages() {
        warmUp();
        censor(exchange.home());

        assertThat(publish(0)).isLessThan(550);
        assertThat(app.changes).isEmpty();
        assertThat(publish(1)).isLessThan(300);
        assertThat(app.reasons()).containsExactly("0 SLOW");
        assertThat(publish(0)).isLessThan(2 * USUAL_MILLIS);
    }

    @Test
    void aBusyPublisherLeavesACensorWithinASecond() {
        warmUp();
        censor(exchange.home());
        var receipts = IntStream.range(0, 100)
                .mapToObj(i -> {
                    exchange.runFor(10);
                    return publisher.send(text("trade").withPartition(i % 2));
                })
                .toList();
        exchange.runFor(2 * USUAL_MILLIS);

        assertThat(receipts).allMatch(receipt -> receipt.isDone() && !receipt.isCompletedExceptionally());
        assertThat(app.reasons()).containsExactly("0 SLOW");
    }

    @Test
    void aCensorIsLeftEvenOnAnExchangeSoSlowThatNoHedgeWinsClearly() {
        exchange.orderingMillis = partition -> 450;
        warmUp();
        censor(exchange.home());
        IntStream.range(0, 4).forEach(i -> publish(0));

        assertThat(app.reasons()).containsExactly("0 SLOW");
    }

    @Test
    void twoCensorsHoldAMessageForLittleOverASecond() {
        censor(firstStandby());
        censor(exchange.home());

        assertThat(publish(0)).isBetween(1_000L, 1_100L);
    }

    @Test
    void twoCensorsAreLeftSoonThoughTheThirdMemberIsSlow() {
        censor(firstStandby());
        censor(exchange.home());
        exchange.orderingMillis = partition -> 190;
        for (int i = 0; i < 18; i++) {
            publisher.send(text("trade").withPartition(i % 2));
            exchange.runFor(100);
        }

        assertThat(app.reasons()).containsExactly("0 SLOW");
    }

    @Test
    void aHomeThatHoldsOnePartitionIsLeftThoughTheOtherIsPrompt() {
        warmUp();
        exchange.home().answersInstead = slice -> slice.header().partition() == FIRST_ID ? new ToClient.Pong(0) : null;
        for (int i = 0; i < 100; i++) {
            publisher.send(text("trade").withPartition(i % 2));
            exchange.runFor(10);
        }

        assertThat(app.reasons()).containsExactly("0 SLOW");
    }

    @Test
    void theQueueAfterASplitMovesNobodyUnlessItIsTheHomesAlone() {
        warmUp();
        exchange.orderingMillis = partition -> 1_000;
        split();
        assertThat(app.changes).isEmpty();

        exchange.orderingMillis = partition -> USUAL_MILLIS;
        warmUp();
        exchange.runFor(15_000);
        exchange.home().relayMillis = 9_000;
        split();
        assertThat(app.reasons()).containsExactly("0 SLOW");
    }

    /** Publishes all through a split of 12 s and for 2 s after it. */
    private void split() {
        publisher.send(text("under way"));
        exchange.runFor(0);
        exchange.nodes.forEach(node -> node.becomes(Standing.CUT_OFF));
        for (int i = 0; i < 140; i++) {
            if (i == 120) {
                exchange.nodes.forEach(node -> node.becomes(Standing.CURRENT));
            }
            publisher.send(text("trade").withPartition(i % 2));
            exchange.runFor(100);
        }
    }

    @Test
    void twoFrozenMembersHoldAMessageForHalfASecond() {
        firstStandby().isFrozen = true;
        exchange.home().isFrozen = true;

        assertThat(publish(0)).isBetween(450L, 520L);
        assertThat(app.reasons()).containsExactly("0 FROZEN");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void theBudgetNeverKeepsTheOneMemberThatHelpsFromItsTurn(int helpful) {
        warmUp();
        IntStream.range(0, 7).filter(member -> member != helpful).forEach(i -> censor(exchange.nodes.get(i)));

        assertThat(publish(0)).isLessThan(60_000);
    }

    @Test
    void aHomeCannotSlowDownByDegrees() {
        warmUp();
        long longestMillis = 0;
        for (int i = 0; i < 100; i++) {
            exchange.home().relayMillis += 20;
            longestMillis = Math.max(longestMillis, publish(i % 2));
        }

        assertThat(longestMillis).isLessThan(600);
        assertThat(app.reasons()).containsExactly("0 SLOW");
    }

    @Test
    void aGrowingQueueCostsAFewHedgesAndMovesNobody() {
        warmUp();
        long startMillis = exchange.wallMillis();
        exchange.orderingMillis = partition -> USUAL_MILLIS + (exchange.wallMillis() - startMillis) / 4;
        for (int i = 0; i < 300; i++) {
            publisher.send(text("trade").withPartition(i % 2));
            exchange.runFor(100);
        }

        assertThat(state().hedges()).isBetween(1L, 10L);
        assertThat(state().patience()).isEqualTo(Duration.ofSeconds(4));
        assertThat(app.changes).isEmpty();
    }

    @Test
    void anOverloadIsForgottenOnceAnswersArePromptAgain() {
        exchange.orderingMillis = partition -> 5_000;
        publish(0);
        exchange.orderingMillis = partition -> USUAL_MILLIS;
        warmUp();
        exchange.home().isFrozen = true;

        assertThat(publish(0)).isLessThan(250);
    }

    @Test
    void anOverloadIsForgottenByAClientThatHasBeenIdleSince() {
        exchange.orderingMillis = partition -> 5_000;
        publish(0);
        exchange.orderingMillis = partition -> USUAL_MILLIS;
        exchange.runFor(61_000);
        exchange.home().isFrozen = true;

        assertThat(publish(0)).isLessThan(250);
    }

    @Test
    void aPublisherDoesNotWaitOnMembersThatAreCatchingUpOnceFiveAreWell() {
        warmUp();
        exchange.nodes.forEach(node -> node.becomes(Standing.CATCHING_UP));
        var waiting = publisher.send(text("trade"));
        exchange.runFor(40_000);
        List<ScriptedNode> slowest = exchange.nodes.stream()
                .filter(node -> !node.sessions.isEmpty())
                .limit(2)
                .toList();
        exchange.nodes.stream().filter(node -> !slowest.contains(node)).forEach(node -> node.becomes(Standing.CURRENT));

        assertThat(exchange.runUntil(waiting::isDone)).isLessThan(600);
    }

    @Test
    void whenASplitEndsTheHomeGetsAMomentToFollowTheOthers() {
        warmUp();
        exchange.nodes.forEach(node -> node.becomes(Standing.CUT_OFF));
        var waiting = publisher.send(text("trade"));
        exchange.runFor(5_000);
        exchange.home().becomes(Standing.CATCHING_UP);
        exchange.runFor(50);
        exchange.nodes.subList(1, 7).forEach(node -> node.becomes(Standing.CURRENT));
        exchange.runFor(100);
        exchange.home().becomes(Standing.CURRENT);
        exchange.await(waiting);

        assertThat(app.changes).isEmpty();
    }

    @Test
    void aColdStartWithSlowHandshakesMakesFewOfThem() {
        exchange.nodes.forEach(node -> {
            node.handshakeHops = 5_000;
            node.relayMillis = 2_000;
        });
        publish(0);

        assertThat(exchange.connectionsAccepted()).isEqualTo(2);
        assertThat(app.member).isEqualTo(HOME);
    }

    @Test
    void aHomeThatLagsGetsItsPublisherBackOnlyOnceItIsLevel() {
        warmUp();
        exchange.home().crashes();
        publish(0);
        exchange.home().isDown = false;
        exchange.home().says = message -> message instanceof ToClient.Latest latest
                ? new ToClient.Latest(latest.id(), latest.partition(), null, null)
                : message;
        publishEverySecondFor(40);
        assertThat(exchange.home().connectionsAccepted).isGreaterThan(1);
        assertThat(app.member).isNotEqualTo(HOME);

        exchange.home().says = message -> message;
        publishEverySecondFor(17);
        assertThat(app.member).isEqualTo(HOME);
    }

    private void publishEverySecondFor(int seconds) {
        for (int i = 0; i < seconds; i++) {
            assertThat(publish(0)).isLessThan(2 * USUAL_MILLIS);
            exchange.runFor(1_000);
        }
    }

    @Test
    void aStaleHomeIsLeftWithinASecondAndGetsItsSubscriberBackOnlyOnceItIsLevel() {
        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.runFor(3_000);
        exchange.home().hidesNewBatchesOf(FIRST_ID);
        exchange.write(FIRST_ID, "hidden");
        assertThat(exchange.runUntil(() -> !app.messages.isEmpty())).isLessThan(1_050);

        exchange.runFor(200_000);
        assertThat(app.reasons()).containsExactly("0 STALE");

        exchange.home().hidesTheLast(FIRST_ID, 0);
        exchange.runFor(17_000);
        assertThat(app.member).isEqualTo(HOME);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 20, 30, 40})
    void aBusySubscriberLeavesAFrozenMemberInAQuarterOfASecondWheneverItFreezes(int deliveries) {
        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.runFor(3_000);
        for (int i = 0; i < deliveries; i++) {
            exchange.write(FIRST_ID, "trade");
            exchange.runFor(10);
        }
        exchange.home().isFrozen = true;
        exchange.write(FIRST_ID, "news");

        assertThat(exchange.runUntil(() -> app.messages.size() > deliveries)).isLessThan(250);
    }

    @Test
    void aSubscriberStaysWhileItsHomeCatchesUpForAMomentAsASplitEnds() {
        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.runFor(3_000);
        IntStream.of(6, 5, 4, 3, 2, 1, HOME)
                .forEach(member -> exchange.nodes.get(member).becomes(Standing.CUT_OFF));
        exchange.runFor(5_000);
        exchange.home().becomes(Standing.CATCHING_UP);
        exchange.runFor(50);
        exchange.nodes.forEach(node -> node.becomes(Standing.CURRENT));
        exchange.runFor(1_000);

        assertThat(app.changes).isEmpty();
    }

    @Test
    void aSubscriberMovesEverMoreRarelyWhenEveryMemberIsSlowToDeliver() {
        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.runFor(3_000);
        exchange.nodes.forEach(node -> node.says = message ->
                message instanceof ToClient.Deliver deliver && deliver.range().partition() == FIRST_ID
                        ? null
                        : message);
        exchange.write(FIRST_ID, "news");
        for (int i = 0; i < 600; i++) {
            exchange.write(SECOND_ID, "other");
            exchange.runFor(100);
        }

        assertThat(state().moves()).as("about one for each longest patience").isBetween(3L, 17L);
    }

    @Test
    void anIdleSubscriberAsksLittleAndStillLeavesAStaleHomeWithinASecond() {
        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.runFor(15_000);
        var requests = new AtomicInteger();
        exchange.nodes.forEach(node -> node.hears = request -> {
            requests.incrementAndGet();
            return request;
        });
        exchange.runFor(30_000);
        assertThat(requests.get()).isBetween(3, 33);

        exchange.home().hidesNewBatchesOf(FIRST_ID);
        exchange.write(FIRST_ID, "hidden");

        assertThat(exchange.runUntil(() -> !app.messages.isEmpty())).isLessThan(1_050);
    }

    @Test
    void standbysThatWillNotWatchAreAskedInEveryRound() {
        refuseWatches();
        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.runFor(15_000);
        exchange.home().hidesNewBatchesOf(FIRST_ID);
        exchange.write(FIRST_ID, "hidden");

        assertThat(exchange.runUntil(() -> !app.messages.isEmpty())).isLessThan(1_050);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 20, 30, 40})
    void theyAreAlsoAskedAsSoonAsDeliveriesPause(int deliveries) {
        refuseWatches();

        aBusySubscriberLeavesAFrozenMemberInAQuarterOfASecondWheneverItFreezes(deliveries);
    }

    private void refuseWatches() {
        exchange.nodes.forEach(node -> node.hears = request -> {
            if (request instanceof ToNode.Watch watch) {
                node.sessions.forEach(session -> session.say(new ToClient.Failed(watch.id(), 0, QueryError.BUSY)));
                return null;
            }
            return request;
        });
    }

    @Test
    void aDeadConnectionIsNoticedThoughEveryStandbyHidesTheNews() {
        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.runFor(15_000);
        exchange.home().sessions.clear();
        exchange.nodes.stream()
                .filter(node -> !node.sessions.isEmpty())
                .forEach(node -> node.hidesNewBatchesOf(FIRST_ID));
        exchange.write(FIRST_ID, "news");

        assertThat(exchange.runUntil(() -> !app.messages.isEmpty())).isLessThan(15_000);
    }

    @Test
    void aMemberThatDeliversABurstGetsLongerButNotForEver() {
        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.runFor(3_000);
        exchange.home().hidesNewBatchesOf(FIRST_ID);
        exchange.write(FIRST_ID, "waits behind the burst");
        for (int i = 0; i < 15; i++) {
            exchange.write(SECOND_ID, List.of(new byte[Limits.MIB]));
            exchange.runFor(100);
        }
        assertThat(app.changes).isEmpty();

        assertThat(exchange.runUntil(() -> !app.changes.isEmpty())).isLessThan(1_100);
    }

    @Test
    void aSubscriberThatIsSlowToReadDoesNotBlameItsMember() {
        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.runFor(3_000);
        // All that the home sends waits behind a full socket, though a byte gets through now and then.
        ScriptedNode.Session session = exchange.home().sessions.get(0);
        var held = new ArrayList<ToClient>();
        exchange.home().says = message -> {
            boolean isKeepAlive = message instanceof ToClient.Pong pong && pong.id() == 0;
            return isKeepAlive || !held.add(message) ? message : null;
        };
        exchange.write(FIRST_ID, "news");
        exchange.runUntil(() -> state().hedges() > 0);
        exchange.runFor(800);
        exchange.home().says = message -> message;
        held.forEach(session::say);
        exchange.runFor(2_000);

        assertThat(app.texts()).containsExactly("news");
        assertThat(app.changes).isEmpty();
    }
}
