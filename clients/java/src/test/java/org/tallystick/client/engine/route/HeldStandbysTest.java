package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.HOME;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A client that has published once, and has had time to open its standbys. The times are simulated. */
class HeldStandbysTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();
    private final PublisherEngine publisher = app.publisher();

    HeldStandbysTest() {
        publish();
        assertThat(exchange.connectionsAccepted()).isEqualTo(1);
        exchange.runFor(30_000);
    }

    private long publish() {
        return exchange.runUntil(publisher.send(text("trade"))::isDone);
    }

    private List<ScriptedNode> standbys() {
        return exchange.nodes.stream()
                .skip(1)
                .filter(node -> !node.sessions.isEmpty())
                .toList();
    }

    private void freezeHome() {
        exchange.home().isFrozen = true;
        exchange.nodes.forEach(node -> node.misses(HOME));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anIdleClientLeavesAFrozenHomeWithoutAHandshakeThoughAStandbyIsFrozenToo(int frozen) {
        standbys().get(frozen).isFrozen = true;
        freezeHome();
        exchange.runFor(30);

        assertThat(app.reasons()).containsExactly("0 FROZEN");
        assertThat(publish()).isLessThan(5);
        assertThat(exchange.connectionsAccepted()).isEqualTo(3);
    }

    @Test
    void anEarlierPauseOfTheClientDoesNotDelayThat() {
        var sent = publisher.send(text("trade"));
        exchange.runFor(0);
        exchange.starveClientsFor(1_000);
        exchange.await(sent);
        exchange.runFor(200);

        freezeHome();

        assertThat(exchange.runUntil(() -> app.member != HOME)).isLessThan(35);
    }

    @Test
    void aHomeThatWasJustHeardIsLeftOnlyAfterTheUsualSilence() {
        publish();

        freezeHome();

        assertThat(exchange.runUntil(() -> app.member != HOME)).isBetween(100L, 105L);
    }

    /** It has far more in flight than a slow line could carry, but no more than its own just has. */
    @Test
    void aBusyPublisherHeedsANoticeToo() {
        for (int millis = 0; millis < 560; millis += 2) {
            exchange.home().isFrozen = millis >= 500;
            publisher.send(text("x".repeat(8_000)));
            exchange.runFor(2);
        }

        freezeHome();

        assertThat(exchange.runUntil(() -> app.member != HOME)).isLessThan(50);
    }

    /** It has so much in flight that it heeds no notice. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aSilentHomesSlicesGoToTheStandbyThatWasLastHeard(int frozen) {
        standbys().get(frozen).isFrozen = true;
        exchange.home().isFrozen = true;
        var sent = publisher.send(text("x".repeat(100_000)));
        exchange.runFor(50);
        freezeHome();

        assertThat(exchange.runUntil(sent::isDone)).isLessThan(200);
    }

    @Test
    void aStandbyWhoseNoticeWasFalseCannotTakeTheClientInAShortPause() {
        standbys().get(0).misses(HOME);
        exchange.runFor(2_000);

        exchange.home().isFrozen = true;
        standbys().get(0).misses(HOME);
        exchange.runFor(90);
        exchange.home().thaws();
        exchange.runFor(1_000);

        assertThat(app.changes).isEmpty();
    }

    @Test
    void aStandbyThatWasJustHedgedWithIsToldOfTheNextMemberInUse() {
        exchange.orderingMillis = partition -> 3_000;
        publish();
        assertThat(standbys()).noneMatch(node -> node.received.isEmpty());
        freezeHome();
        exchange.runUntil(() -> app.member != HOME);
        exchange.runFor(100);
        int second = app.member;

        exchange.nodes.get(second).isFrozen = true;
        exchange.nodes.forEach(node -> node.misses(second));

        assertThat(exchange.runUntil(() -> app.member != second)).isLessThan(1_000);
    }

    @Test
    void aHomeThatAnswersPingsButIsMissedByItsPeersLosesTheFirstHedge() {
        exchange.home().hears = message -> message instanceof ToNode.Publish ? null : message;
        standbys().get(1).misses(HOME);

        assertThat(publish()).isLessThan(300);
        assertThat(app.reasons()).containsExactly("0 SLOW");
    }

    @Test
    void aFalseNoticeIsForgottenWithTheNextPromptAcknowledgement() {
        standbys().get(1).misses(HOME);
        exchange.runFor(200);
        publish();
        exchange.orderingMillis = partition -> 300;
        publish();

        assertThat(standbys()).allMatch(node -> node.received.isEmpty());
    }

    @Test
    void falseNoticesCostOnePingASecond() {
        var heard = new ArrayList<ToNode>();
        exchange.home().hears = message -> heard.add(message) ? message : null;
        for (int i = 0; i < 500; i++) {
            standbys().get(0).misses(HOME);
            exchange.runFor(10);
        }

        assertThat(heard).hasSize(5).allMatch(ToNode.Ping.class::isInstance);
        assertThat(app.changes).isEmpty();
    }

    @Test
    void goingHomeNeedsNoHandshakeAndASubscriberGetsEachMessageOnce() {
        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.runFor(30_000);
        int connections = exchange.connectionsAccepted();
        freezeHome();
        exchange.write(FIRST_ID, "away");
        exchange.runFor(3_000);
        assertThat(app.member).isNotEqualTo(HOME);

        exchange.home().thaws();
        exchange.runUntil(() -> app.member == HOME);
        exchange.runFor(10);
        var said = new ArrayList<ToClient>();
        standbys().forEach(node -> node.says = message -> said.add(message) ? message : null);
        exchange.write(FIRST_ID, "back");
        exchange.runFor(30_000);

        assertThat(app.texts()).containsExactly("trade", "away", "back");
        assertThat(said).noneMatch(ToClient.Deliver.class::isInstance);
        assertThat(exchange.connectionsAccepted()).isEqualTo(connections);
    }

    @Test
    void aStuckPartitionCostsNoHandshakeWhileAnotherGetsThrough() {
        exchange.orderingMillis = partition -> partition == FIRST_ID ? 100_000 : 30;
        publisher.send(text("stuck"));
        for (int i = 0; i < 60; i++) {
            publisher.send(text("trade").withPartition(1));
            exchange.runFor(1_000);
        }

        assertThat(standbys()).allMatch(node -> !node.received.isEmpty());
        assertThat(exchange.connectionsAccepted()).isEqualTo(3);
    }

    @Test
    void aHomeWhoseClockIsAheadIsLeftAtOnce() {
        exchange.home().answersInstead = slice -> ToClient.Refused.of(slice.header(), Refusal.ID_EXPIRED);
        var sent = app.engine.newPublisher(PublisherOptions.DEFAULT).send(text("trade"));

        assertThat(exchange.runUntil(sent::isDone)).isLessThan(20);
        assertThat(app.reasons()).containsExactly("0 CANNOT_SERVE");
    }

    @ParameterizedTest
    @ValueSource(ints = {10_000, 10_300, 10_600, 10_900})
    void aHomeThatRefusesIsDialledEveryTenthOrFifthOfASecond(int downMillis) {
        exchange.nodes.forEach(ScriptedNode::crashes);
        var waiting = publisher.send(text("trade"));
        exchange.runFor(downMillis);
        exchange.home().isDown = false;

        assertThat(exchange.runUntil(waiting::isDone)).isLessThan(205);
        assertThat(exchange.home().connectionsRefused).isBetween(50, 110);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void afterAnOutageOfAllAHomeThatIsStartingHasTwoSecondsToItself(boolean isHomeQuick) {
        exchange.nodes.forEach(ScriptedNode::crashes);
        var waiting = publisher.send(text("trade"));
        exchange.runFor(10_000);
        exchange.nodes.forEach(node -> node.becomes(Standing.CATCHING_UP));
        exchange.home().isDown = false;
        exchange.runUntil(() -> !exchange.home().sessions.isEmpty());
        exchange.nodes.forEach(node -> node.isDown = false);
        int connections = exchange.connectionsAccepted();

        exchange.runFor(1_900);
        exchange.nodes.stream().skip(isHomeQuick ? 0 : 1).forEach(node -> node.becomes(Standing.CURRENT));

        assertThat(exchange.connectionsAccepted()).isEqualTo(connections);
        assertThat(exchange.runUntil(waiting::isDone)).isLessThan(200);
    }

    @Test
    void aLostStandbyIsReplacedButNotAtOnce() {
        standbys().get(0).crashes();
        exchange.runFor(2_900);
        assertThat(standbys()).hasSize(1);

        exchange.runFor(3_200);
        assertThat(standbys()).hasSize(2);
    }

    @Test
    void aStandbyStopsAcknowledgingSoonAfterAHedge() {
        exchange.orderingMillis = partition -> 900;
        publish();
        assertThat(standbys()).anyMatch(node -> !node.received.isEmpty());
        exchange.orderingMillis = partition -> 0;
        exchange.runFor(12_000);
        var said = new ArrayList<ToClient>();
        standbys().forEach(node -> node.says = message -> said.add(message) ? message : null);
        publish();

        assertThat(standbys()).hasSize(2);
        assertThat(said).isEmpty();
    }
}
