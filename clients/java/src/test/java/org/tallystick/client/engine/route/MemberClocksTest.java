package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A publisher that draws its own IDs checks its clock against the members'. No two of them can stall it or misdate it. */
class MemberClocksTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final ScriptedExchange exchange = new ScriptedExchange();

    @Test
    void itAsksThreeMembersOnceForAllItsIds() {
        PublisherEngine publisher = exchange.app().engine.newPublisher(PublisherOptions.DEFAULT);

        for (int minute = 0; minute < 180; minute += 10) {
            assertThat(millisUntil(publisher.send(text("minute " + minute)))).isLessThan(20);
            exchange.runFor(600_000);
        }

        assertThat(exchange.connectionsAccepted()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void twoLiarsWhoDisputeARightClockCostNoTime(int accomplice) {
        misread(-DAY_MILLIS, List.of(exchange.home(), exchange.nodes.get(accomplice)));

        assertThat(millisUntil(publish(ClientOptions.DEFAULT))).isLessThan(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void twoLiarsWhoSayNothingCostHalfASecond(int accomplice) {
        List.of(exchange.home(), exchange.nodes.get(accomplice))
                .forEach(liar -> liar.hears = request -> request instanceof ToNode.ClockQuery ? null : request);

        assertThat(millisUntil(publish(ClientOptions.DEFAULT))).isLessThan(600);
    }

    @Test
    void twoLiarsWhoAnswerFirstDoNotStallAClientWhoseOtherMembersAreSlow() {
        misread(-DAY_MILLIS, exchange.nodes.subList(0, 2));
        exchange.nodes.subList(2, 7).forEach(honest -> honest.handshakeHops = 10_000);

        assertThat(millisUntil(publish(ClientOptions.DEFAULT))).isLessThan(6_000);
    }

    @Test
    void twoLiarsCannotVouchForAWrongClock() {
        misread(-DAY_MILLIS, exchange.nodes.subList(2, 7));

        publish(ClientOptions.DEFAULT);
        exchange.runFor(60_000);

        assertThat(exchange.slicesReceived()).isZero();
    }

    @Test
    void aClientThatReachesOnlyItsHomeAndTwoLiarsPublishes() {
        misread(-DAY_MILLIS, exchange.nodes.subList(1, 3));
        // Without relayed standings, that tells it nothing of the clocks.
        exchange.offersShortcuts = false;
        ScriptedExchange.App app = exchange.app();
        app.confirmsTheTopic();
        exchange.nodes.subList(3, 7).forEach(node -> node.isFrozen = true);

        assertThat(millisUntil(app.engine.newPublisher(PublisherOptions.DEFAULT).send(text("first"))))
                .isLessThan(2_100);
    }

    @Test
    void aClientThatMayUseOneMemberTakesItsWord() {
        ClientOptions confined = ClientOptions.DEFAULT.withOnlyMember(ScriptedExchange.HOME);
        misread(-DAY_MILLIS, List.of(exchange.home()));
        CompletableFuture<?> receipt = publish(confined);
        exchange.runFor(60_000);
        assertThat(exchange.slicesReceived()).isZero();

        misread(0, List.of(exchange.home()));

        assertThat(millisUntil(receipt)).isLessThan(3_100);
        assertThat(exchange.connectionsAccepted()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 700, 2_500, 11_000})
    void aClientThatDisconnectsWhileItAsksPublishesAfterwards(int afterMillis) {
        exchange.offersShortcuts = false;
        ScriptedExchange.App app = exchange.app();
        exchange.nodes.forEach(node -> node.hears = request -> request instanceof ToNode.ClockQuery ? null : request);
        CompletableFuture<?> receipt =
                app.engine.newPublisher(PublisherOptions.DEFAULT).send(text("first"));
        exchange.runFor(afterMillis);
        app.engine.disconnect();
        exchange.runFor(30_000);
        assertThat(receipt).isNotDone();
        exchange.nodes.forEach(node -> node.hears = request -> request);

        app.engine.reconnect();

        assertThat(millisUntil(receipt)).isLessThan(3_100);
    }

    /** The date moves on while the monotonic clock stands still. */
    @Test
    void aMachineThatHasSleptForADayAsksAgain() {
        ScriptedExchange.App app = exchange.app();
        PublisherEngine publisher = app.engine.newPublisher(PublisherOptions.DEFAULT);
        exchange.await(publisher.send(text("before")));
        app.clockErrorMillis = DAY_MILLIS;
        misread(DAY_MILLIS, exchange.nodes);
        exchange.runFor(1);

        assertThat(millisUntil(publisher.send(text("after")))).isLessThan(20);
    }

    @Test
    void closingEndsTheWait() {
        misread(-DAY_MILLIS, exchange.nodes);
        PublisherEngine publisher = exchange.app().engine.newPublisher(PublisherOptions.DEFAULT);
        CompletableFuture<?> receipt = publisher.send(text("first"));
        CompletableFuture<?> flushed = publisher.flush();
        exchange.runFor(1_000);

        publisher.close();

        assertThat(exchange.failureOf(receipt).failure()).isEqualTo(Failure.CLOSED);
        exchange.await(flushed);
    }

    /** By the app's clock the old ID is over, but the log would still take the slice that was refused under it. */
    @Test
    void aClockThatStepsPastTheExpiryLetsNothingOvertakeARefusedSlice() {
        ScriptedExchange.App app = exchange.app();
        PublisherEngine publisher = app.engine.newPublisher(PublisherOptions.DEFAULT);
        exchange.nodes.forEach(
                node -> node.answersInstead = slice -> ToClient.Refused.of(slice.header(), Refusal.OVER_QUOTA));
        exchange.failureOf(publisher.send(text("hold")));
        exchange.nodes.forEach(node -> node.answersInstead = slice -> null);
        app.clockErrorMillis = 20 * 60_000;
        exchange.runFor(1);

        exchange.await(publisher.send(text("release")));
        exchange.offer(exchange.home().received.get(0).slice());

        assertThat(exchange.loggedTexts(ScriptedExchange.FIRST_ID)).containsExactly("release");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPublisherLeavesTheIdOfARefusedSliceOnceAQuorumShowsThatItHasExpired(boolean isRelayed) {
        exchange.offersShortcuts = isRelayed;
        PublisherEngine publisher = exchange.app().engine.newPublisher(PublisherOptions.DEFAULT);
        exchange.nodes.forEach(
                node -> node.answersInstead = slice -> ToClient.Refused.of(slice.header(), Refusal.OVER_QUOTA));
        exchange.failureOf(publisher.send(text("hold")));
        exchange.nodes.forEach(node -> node.answersInstead = slice -> null);
        misread(-DAY_MILLIS, exchange.nodes.subList(1, 3));
        exchange.runFor(2 * 3_600_000);

        assertThat(millisUntil(publisher.send(text("release")))).isLessThan(20);
        assertThat(exchange.log.slices(ScriptedExchange.FIRST_ID))
                .noneMatch(slice -> slice.publisher().isExpiredAt(exchange.wallMillis()));
    }

    private CompletableFuture<?> publish(ClientOptions options) {
        return exchange.app(options)
                .engine
                .newPublisher(PublisherOptions.DEFAULT)
                .send(text("first"));
    }

    private long millisUntil(CompletableFuture<?> receipt) {
        long millis = exchange.runUntil(receipt::isDone);
        assertThat(receipt).isCompleted();
        return millis;
    }

    private static void misread(long errorMillis, List<ScriptedNode> nodes) {
        nodes.forEach(node -> node.clockErrorMillis = errorMillis);
    }
}
