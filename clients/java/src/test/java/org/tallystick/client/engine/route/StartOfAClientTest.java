package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.QueryResult;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.wire.SignedStanding;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** What a client with default options needs before its first message. */
class StartOfAClientTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();
    private final PublisherEngine publisher = app.engine.newPublisher(PublisherOptions.DEFAULT);

    @Test
    void theFirstMessageTakesOneConnectionAndNoReplay() {
        var heard = new ArrayList<Class<?>>();
        exchange.home().hears = request -> heard.add(request.getClass()) ? request : null;

        Receipt receipt = exchange.await(publisher.send(text("first")));

        assertThat(heard)
                .containsExactly(ToNode.PlacementQuery.class, ToNode.StandingsQuery.class, ToNode.Publish.class);
        assertThatCode(() -> receipt.verify(exchange.log.roster)).doesNotThrowAnyException();
        assertThat(exchange.connectionsAccepted()).isEqualTo(1);
        exchange.runFor(60_000);
        assertThat(exchange.connectionsAccepted()).as("with the standbys").isEqualTo(3);
    }

    @Test
    void soDoesASubscribersFirstThoughAQuorumMustRuleOutALoss() {
        exchange.write(ScriptedExchange.FIRST_ID, "kept");
        exchange.write(ScriptedExchange.FIRST_ID, "lost");
        exchange.log.recover(ScriptedExchange.FIRST_ID, 1);

        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.runUntil(() -> !app.messages.isEmpty());

        assertThat(app.messages).extracting(Message::possiblyStale).containsExactly(false);
        assertThat(exchange.connectionsAccepted()).isEqualTo(1);
    }

    @Test
    void aPreparedPublisherHoldsStandbysBeforeItsFirstMessage() {
        exchange.await(app.engine.prepareToPublish(TOPIC));
        exchange.runFor(60_000);

        assertThat(exchange.connectionsAccepted()).isEqualTo(3);
    }

    @Test
    void itDoesSoSoonAfterASlowStart() {
        exchange.home().handshakeHops = 900;
        exchange.await(app.engine.prepareToPublish(TOPIC));
        exchange.runFor(7_000);

        assertThat(exchange.connectionsAccepted()).isEqualTo(3);
    }

    /** A publisher with a named ID has a quorum date its start before it signs, and asks its home to collect their answers. */
    @Test
    void aFirstMessageWaitsForAFrozenHomeNoLongerThanAnyOther() {
        exchange.await(app.engine.prepareToPublish(TOPIC));
        exchange.runFor(60_000);
        exchange.home().isFrozen = true;

        assertThat(exchange.runUntil(app.publisher().send(text("first"))::isDone))
                .isLessThan(250);
    }

    @Test
    void twoLiarsCannotVouchForAWrongClock() {
        app.clockErrorMillis = 86_400_000;
        exchange.nodes.subList(0, 2).forEach(liar -> liar.clockErrorMillis = app.clockErrorMillis);
        exchange.runFor(1);

        publisher.send(text("first"));
        exchange.runFor(60_000);

        assertThat(exchange.slicesReceived()).isZero();
    }

    enum Trick {
        REPLAYS_OLD_ANSWERS,
        REPEATS_ITS_OWN,
        SIGNS_FOR_OTHERS,
        SHOWS_TOO_FEW,
        SAYS_NOTHING
    }

    /** The home hides a new topic. If its answers passed for a quorum's, the client would deny that topic. */
    @ParameterizedTest
    @EnumSource
    void aHomeCannotMakeUpAQuorum(Trick trick) {
        var shown = new ArrayList<ToClient.Standings>();
        var nonces = new ArrayList<Digest>();
        exchange.home().hears = request -> {
            if (request instanceof ToNode.StandingsQuery query) {
                nonces.add(query.nonce());
            }
            return request;
        };
        exchange.home().says =
                truth -> truth instanceof ToClient.Standings relayed && !shown.add(relayed) ? null : truth;
        exchange.failureOf(app.engine.topic("hidden"));
        exchange.home().hidesNewBatchesOf(Catalog.GOVERNANCE_PARTITION);
        exchange.createTopic("hidden", 1);
        exchange.home().says = truth -> {
            if (!(truth instanceof ToClient.Standings relayed)) {
                return truth;
            }
            SignedStanding own = relayed.answers().get(0);
            List<SignedStanding> answers = switch (trick) {
                case REPLAYS_OLD_ANSWERS -> shown.get(0).answers();
                case REPEATS_ITS_OWN -> Collections.nCopies(7, own);
                case SIGNS_FOR_OTHERS ->
                    IntStream.range(0, 7)
                            .mapToObj(member -> new SignedStanding(member, own.report(), own.signature()))
                            .toList();
                case SHOWS_TOO_FEW, SAYS_NOTHING -> List.of(own);
            };
            return trick == Trick.SAYS_NOTHING ? null : new ToClient.Standings(relayed.id(), relayed.path(), answers);
        };

        assertThat(exchange.await(app.engine.topic("hidden")).name()).isEqualTo("hidden");
        assertThat(nonces).hasSizeGreaterThan(1).doesNotHaveDuplicates();
    }

    /** The home puts off the end of one reading until an export has emptied the log, and then says that the log is empty. */
    @Test
    void aQuorumsWordOnOneReadingDoesNotConfirmAShorterOne() {
        ScriptedNode home = exchange.home();
        exchange.nodes.stream().skip(1).forEach(honest -> honest.handshakeHops = 100);
        var relayed = new ArrayList<ToClient>();
        home.says = truth -> truth instanceof ToClient.Standings && relayed.add(truth) ? null : truth;
        var found = app.engine.admin().read(catalog -> catalog.topic(TOPIC).isPresent());
        exchange.runUntil(() -> !relayed.isEmpty());
        home.says = truth -> truth instanceof ToClient.Heads ? null : truth;
        home.becomes(Standing.CATCHING_UP);
        exchange.runFor(1);
        home.becomes(Standing.CURRENT);
        home.sessions.forEach(session -> session.say(relayed.get(0)));
        exchange.runFor(2);
        assertThat(found).isNotDone();

        home.says = truth -> truth;
        home.hidesTheLast(Catalog.GOVERNANCE_PARTITION, 2);
        app.engine.admin().history();

        assertThat(exchange.await(found)).isEqualTo(new QueryResult<>(true, false));
    }

    @Test
    void aProofOfAnotherTopicIsALie() {
        exchange.createTopic("other", 1);
        exchange.home().hears = request -> request instanceof ToNode.PlacementQuery query
                ? new ToNode.PlacementQuery(query.id(), "other")
                : request;

        assertThat(exchange.await(publisher.send(text("first"))).topic()).isEqualTo(TOPIC);
        assertThat(app.reasons()).containsExactly("0 LYING");
    }

    @Test
    void aHomeThatWithholdsBothCostsAboutTwoSeconds() {
        exchange.home().says =
                truth -> truth instanceof ToClient.Placed || truth instanceof ToClient.Standings ? null : truth;

        assertThat(exchange.runUntil(publisher.send(text("first"))::isDone)).isLessThan(2_200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAppThatIsLetThroughOnlyToItsHomeHearsAQuorumThere(boolean isRefused) {
        exchange.nodes.stream().skip(1).forEach(node -> {
            node.refusesClients = isRefused;
            node.says = message -> null;
        });
        app.subscriber().subscribe(TOPIC, Start.beginning());

        exchange.await(publisher.send(text("first")));
        exchange.runUntil(() -> !app.messages.isEmpty());

        assertThat(app.messages).extracting(Message::possiblyStale).containsExactly(false);
        assertThat(exchange.failureOf(app.engine.topic("unknown")).failure()).isEqualTo(Failure.NO_SUCH_TOPIC);
        assertThat(exchange.await(app.engine.createTopic("new", 1)).topic().name())
                .isEqualTo("new");
    }

    @Test
    void thatThereIsNoSuchTopicStillTakesAQuorum() {
        exchange.home().hidesNewBatchesOf(Catalog.GOVERNANCE_PARTITION);
        exchange.createTopic("hidden", 1);
        exchange.await(app.engine.prepareToPublish("hidden"));

        assertThatThrownBy(() -> exchange.await(app.engine.prepareToPublish("unknown")))
                .hasMessageContaining("according to a quorum");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAppThatReachesOnlyItsHomeWorksAndIsToldWhatItLacks(boolean isRefused) {
        app.confirmsTheTopic();
        exchange.nodes.stream().skip(1).forEach(node -> {
            node.isDown = isRefused;
            node.isFrozen = !isRefused;
        });
        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.await(publisher.send(text("first")));
        exchange.runUntil(() -> app.texts().contains("first"));

        ClientException error = exchange.failureOf(app.engine.topic("unknown"));
        assertThat(error.failure()).isEqualTo(Failure.UNAVAILABLE);
        assertThat(error)
                .hasMessageContaining(
                        "This takes 5 of the members, and this app cannot reach " + exchange.log.roster.memberName(1))
                .hasMessageContaining(exchange.log.roster.memberName(6));
    }

    @Test
    void aClientThatWasStarvedDuringItsHandshakeKeepsTheConnection() {
        var first = app.publisher().send(text("first"));
        exchange.runFor(0);
        exchange.starveClientsFor(11_000);
        exchange.await(first);

        assertThat(exchange.home().connectionsAccepted).isEqualTo(1);
        assertThat(app.member).isEqualTo(ScriptedExchange.HOME);
    }
}
