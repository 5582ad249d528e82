package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.engine.subscribe.SubscriberEngine;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** Members prove a change of an authority's key, and then refuse every connection. The app is member 0's. */
class VoidedCredentialTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();

    private void changeAuthority(int member, boolean keepsCredentials) {
        Roster founding = exchange.log.roster;
        var holder = new Member(
                founding.memberName(member),
                SigningKey.generate(new SplittableRandom(7)).verifyingKey());
        var change = new SeatChange(1, member, holder, keepsCredentials, List.of());
        exchange.latestRoster = founding.with(new Amendment(change, 1_000, out -> {}));
        exchange.nodes.forEach(ScriptedNode::crashes);
    }

    @Test
    void aRunningPublisherIsTold() {
        PublisherEngine publisher = app.publisher();
        exchange.await(publisher.send(text("before")));
        var underWay = publisher.send(text("under way"));
        changeAuthority(0, false);

        assertThat(exchange.failureOf(underWay).failure()).isEqualTo(Failure.REVOKED);
        assertThat(exchange.failureOf(publisher.send(text("later"))).failure()).isEqualTo(Failure.REVOKED);
        assertThat(exchange.failureOf(app.publisher().send(text("anew"))).failure())
                .isEqualTo(Failure.REVOKED);
    }

    @Test
    void soIsARunningSubscriberAndAgainIfItSeeks() {
        SubscriberEngine subscriber = app.subscriber();
        subscriber.seek(FIRST, Start.beginning());
        exchange.runFor(1_000);
        changeAuthority(0, false);
        exchange.runFor(10_000);
        subscriber.seek(FIRST, Start.end());
        exchange.runFor(10_000);
        subscriber.seek(FIRST, Start.beginning());
        exchange.runFor(10_000);

        assertThat(app.errors).map(ClientException::failure).hasSize(3).containsOnly(Failure.REVOKED);
    }

    @Test
    void andAClientThatStartsWithTheEarlierRoster() {
        changeAuthority(0, false);

        assertThat(exchange.failureOf(app.engine.topic(TOPIC)).failure()).isEqualTo(Failure.REVOKED);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void anyOtherChangeIsOnlyAnOutage(int member, boolean keepsCredentials) {
        PublisherEngine publisher = app.publisher();
        exchange.await(publisher.send(text("before")));
        changeAuthority(member, keepsCredentials);
        var after = publisher.send(text("after"));
        exchange.runFor(10_000);
        exchange.nodes.forEach(node -> node.isDown = false);

        assertThat(exchange.await(after).offset()).isEqualTo(1);
    }
}
