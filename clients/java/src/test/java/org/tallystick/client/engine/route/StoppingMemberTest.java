package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.HOME;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.wire.ToClient;

class StoppingMemberTest {
    private final ScriptedExchange exchange = new ScriptedExchange();

    private void homeSaysThatItIsLeaving() {
        List.copyOf(exchange.home().sessions).forEach(session -> session.say(new ToClient.Leaving()));
        exchange.runFor(5);
    }

    @Test
    void aBusyClientUsesAStoppingMemberUntilAnotherHasAnswered() {
        App app = exchange.app();
        PublisherEngine publisher = app.publisher();
        exchange.await(publisher.send(text("first")));
        // It could get no standbys, so it has to wait for a handshake.
        exchange.nodes.stream().skip(1).forEach(node -> node.isDown = true);
        exchange.runFor(10_000);
        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.nodes.forEach(node -> node.handshakeHops = 400);
        exchange.isOrdering = false;
        var underWay = publisher.send(text("second"));
        exchange.runFor(5);

        homeSaysThatItIsLeaving();
        int received = exchange.home().received.size();
        var meanwhile = publisher.send(text("third").withPartition(1));
        exchange.runFor(100);
        assertThat(exchange.home().received).hasSizeGreaterThan(received);
        assertThat(app.member).isEqualTo(HOME);

        exchange.isOrdering = true;
        exchange.await(underWay);
        exchange.await(meanwhile);
        exchange.runFor(300);
        assertThat(app.member).isNotEqualTo(HOME);
        assertThat(app.reasons()).containsExactly("0 STOPPING");
    }

    @Test
    void aBusyClientWithStandbysMovesAtOnceAndEachMessageIsLoggedOnce() {
        App app = exchange.app();
        PublisherEngine publisher = app.publisher();
        exchange.await(publisher.send(text("first")));
        exchange.runFor(10_000);
        exchange.nodes.forEach(node -> node.handshakeHops = 400);
        exchange.isOrdering = false;
        var underWay = publisher.send(text("second"));
        exchange.runFor(5);

        homeSaysThatItIsLeaving();
        var meanwhile = publisher.send(text("third"));
        exchange.runFor(100);
        assertThat(app.member).isNotEqualTo(HOME);

        exchange.isOrdering = true;
        exchange.await(underWay);
        exchange.await(meanwhile);
        assertThat(exchange.loggedTexts(ScriptedExchange.FIRST_ID)).containsExactly("first", "second", "third");
        assertThat(app.reasons()).startsWith("0 STOPPING");
    }

    @Test
    void anIdleClientHangsUpAndConnectsNowhereUntilItHasWork() {
        App app = exchange.app();
        PublisherEngine publisher = app.publisher();
        exchange.await(publisher.send(text("first")));
        exchange.runFor(10_000);
        int connections = exchange.connectionsAccepted();

        homeSaysThatItIsLeaving();
        exchange.runFor(1_000);
        assertThat(exchange.home().sessions).isEmpty();
        assertThat(exchange.connectionsAccepted()).isEqualTo(connections);

        exchange.await(publisher.send(text("second")));
        assertThat(app.member).isNotEqualTo(HOME);
    }

    @Test
    void aClientOfOnlyThatMemberStaysToTheEnd() {
        App app = exchange.app(ClientOptions.DEFAULT.withOnlyMember(HOME));
        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.runFor(1_000);

        homeSaysThatItIsLeaving();
        exchange.write(ScriptedExchange.FIRST_ID, "news");

        assertThat(exchange.runUntil(() -> !app.messages.isEmpty())).isLessThan(20);
        assertThat(app.reasons()).isEmpty();
    }
}
