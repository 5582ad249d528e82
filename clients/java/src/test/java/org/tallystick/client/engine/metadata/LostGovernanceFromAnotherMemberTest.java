package org.tallystick.client.engine.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicList;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A recovery loses a topic's creation, which keeps its certificate. A liar goes on serving it, and admits to no recovery. */
class LostGovernanceFromAnotherMemberTest {
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;
    private static final String LOST = "member-0.lost";

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();
    private final int keptHeight = exchange.log.of(LOG).size();
    private List<CertifiedRange> branch = List.of();

    @BeforeEach
    void createTheTopic() {
        exchange.createTopic(LOST, 1);
        branch = List.copyOf(exchange.log.of(LOG));
    }

    private void servesTheLostBranch(ScriptedNode liar) {
        liar.says = message ->
                message instanceof ToClient.StandingIs is ? new ToClient.StandingIs(is.standing(), 0) : message;
        liar.hears = request -> {
            if (request instanceof ToNode.Fetch fetch && fetch.afterHeight() < branch.size()) {
                say(liar, new ToClient.Fetched(fetch.id(), LOG, branch.get((int) fetch.afterHeight())));
            } else if (request instanceof ToNode.HeadQuery query) {
                say(liar, new ToClient.Heads(query.id(), List.of(new PartitionHeight(LOG, branch.size()))));
            } else if (request instanceof ToNode.Subscribe subscribe) {
                say(liar, new ToClient.Subscribed(subscribe.id()));
                branch.stream()
                        .skip(subscribe.after().get(0).height())
                        .forEach(range -> say(liar, new ToClient.Deliver(range)));
            } else {
                return request;
            }
            return null;
        };
    }

    private static void say(ScriptedNode node, ToClient message) {
        node.sessions.forEach(session -> session.say(message));
    }

    private void assertListsOnlyWhatWasKept() {
        TopicList list = exchange.await(app.engine.listTopics());
        assertThat(list.topics()).extracting(Topic::name).containsExactly(ScriptedExchange.TOPIC);
        assertThat(list.possiblyStale()).isFalse();
    }

    @Test
    void itCannotStepInForAnHonestHomeThatIsSlowForASecond() {
        exchange.log.recover(LOG, keptHeight);
        servesTheLostBranch(exchange.nodes.get(1));
        exchange.home().hears = request -> request instanceof ToNode.Subscribe ? null : request;

        var topic = app.engine.topic(LOST);
        exchange.runFor(1_000);
        exchange.home().hears = request -> request;

        assertThat(exchange.failureOf(topic).failure()).isEqualTo(Failure.NO_SUCH_TOPIC);
    }

    @Test
    void norAsTheHomeGetAQuorumToConfirmIt() {
        exchange.log.recover(LOG, keptHeight);
        servesTheLostBranch(exchange.home());

        assertListsOnlyWhatWasKept();
    }

    @Test
    void norShowItToALookUp() {
        exchange.log.recover(LOG, keptHeight);
        servesTheLostBranch(exchange.home());

        assertThat(exchange.failureOf(app.engine.topic(LOST)).failure()).isEqualTo(Failure.NO_SUCH_TOPIC);
    }

    /** An encrypted topic may have that name by now. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norGetAPublisherToSendItPlainText(boolean areTheOthersCutOff) {
        exchange.log.recover(LOG, keptHeight);
        servesTheLostBranch(exchange.home());
        exchange.nodes.stream().skip(1).forEach(node -> node.isDown = areTheOthersCutOff);

        var sent = app.publisher().send(OutgoingMessage.ofText(LOST, "secret"));
        app.engine.newPublisher(PublisherOptions.DEFAULT).send(OutgoingMessage.ofText(LOST, "secret"));
        exchange.runFor(20_000);
        exchange.nodes.forEach(node -> node.isDown = false);

        assertThat(exchange.failureOf(sent).failure()).isEqualTo(Failure.NO_SUCH_TOPIC);
        assertThat(exchange.slicesReceived()).isZero();
    }

    @Test
    void norToASubscriberOrAQuery() {
        exchange.log.recover(LOG, keptHeight);
        servesTheLostBranch(exchange.home());

        var subscribed = app.subscriber().subscribe(LOST, Start.beginning());
        var span = exchange.app().engine.queries().span(new TopicPartition(LOST, 0));

        assertThat(exchange.failureOf(subscribed).failure()).isEqualTo(Failure.NO_SUCH_TOPIC);
        String outcome = exchange.await(span.handle((found, error) -> String.valueOf(error)));
        assertThat(outcome).contains("There is no topic");
    }

    /** The five that answer first are the liars, two that missed the recovery, and only one that knows. */
    @Test
    void oneMemberThatKnowsOfTheRecoveryMakesTheLookUpWaitForMore() {
        exchange.log.recover(LOG, keptHeight);
        exchange.nodes.subList(0, 4).forEach(this::servesTheLostBranch);
        exchange.nodes.subList(5, 7).forEach(node -> node.handshakeHops = 500);

        assertThat(exchange.failureOf(app.engine.topic(LOST)).failure())
                .isIn(Failure.NO_SUCH_TOPIC, Failure.UNAVAILABLE);
    }

    /** P5. The client sees just what it would if there had been no recovery. */
    @Test
    void withoutAQuorumALookUpIsStaleAndIsNotRememberedAsConfirmed() {
        exchange.log.recover(LOG, keptHeight);
        servesTheLostBranch(exchange.home());
        exchange.nodes.subList(1, 7).forEach(ScriptedNode::crashes);
        assertThat(exchange.await(app.engine.topic(LOST)).name()).isEqualTo(LOST);

        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.runFor(10_000);

        assertThat(exchange.failureOf(app.engine.topic(LOST)).failure()).isEqualTo(Failure.NO_SUCH_TOPIC);
    }

    @Test
    void aTopicThatWasFoundBeforeTheRecoveryIsLookedUpAgain() {
        exchange.await(app.engine.topic(LOST));
        exchange.log.recover(LOG, keptHeight);
        exchange.runFor(100);

        assertThat(exchange.failureOf(app.engine.topic(LOST)).failure()).isEqualTo(Failure.NO_SUCH_TOPIC);
    }

    @Test
    void aLiarThatInventsARecoveryDoesNotDelayASeek() {
        exchange.home().says = message ->
                message instanceof ToClient.StandingIs is ? new ToClient.StandingIs(is.standing(), 1) : message;
        var subscriber = app.subscriber();
        exchange.await(subscriber.seek(ScriptedExchange.FIRST, Start.beginning()));
        exchange.runFor(100);

        exchange.write(ScriptedExchange.FIRST_ID, "passed over");
        subscriber.seek(ScriptedExchange.FIRST, Start.offset(1));
        exchange.runFor(100);

        assertThat(app.texts()).isEmpty();
    }

    @Test
    void aKeptTopicIsStillFound() {
        exchange.log.recover(LOG, keptHeight);
        servesTheLostBranch(exchange.home());

        assertThat(exchange.await(app.engine.topic(ScriptedExchange.TOPIC)).firstPartition())
                .isEqualTo(ScriptedExchange.FIRST_ID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMessageToTheLostTopicFailsAndTheNameIsLookedUpAgain(boolean isFromALiar) {
        if (!isFromALiar) {
            exchange.await(app.engine.topic(LOST));
        }
        exchange.log.recover(LOG, keptHeight);
        exchange.nodes.forEach(
                node -> node.answersInstead = slice -> ToClient.Refused.of(slice.header(), Refusal.UNKNOWN_PARTITION));
        if (isFromALiar) {
            servesTheLostBranch(exchange.home());
            exchange.home().answersInstead = slice -> new ToClient.Pong(0);
        }
        PublisherEngine publisher = app.publisher();

        assertThat(exchange.failureOf(publisher.send(OutgoingMessage.ofText(LOST, "first"))))
                .matches(error -> error.failure() == Failure.NO_SUCH_TOPIC)
                .hasMessageContaining("recovery");
        assertThat(exchange.failureOf(publisher.send(OutgoingMessage.ofText(LOST, "second"))))
                .hasMessageContaining("There is no topic");
        assertThat(exchange.failureOf(app.engine.topic(LOST)).failure()).isEqualTo(Failure.NO_SUCH_TOPIC);
    }

    @Test
    void twoLiarsCannotPassAKeptTopicOffAsLost() {
        exchange.log.recover(LOG, keptHeight);
        for (ScriptedNode liar : exchange.nodes.subList(0, 2)) {
            liar.answersInstead = slice -> ToClient.Refused.of(slice.header(), Refusal.UNKNOWN_PARTITION);
        }

        assertThat(exchange.await(app.publisher().send(ScriptedExchange.text("kept")))
                        .offset())
                .isZero();
    }

    @Test
    void aClientThatHadReadItBeforeTheRecoveryStartsAgain() {
        assertThat(exchange.await(app.engine.listTopics()).topics()).hasSize(2);
        exchange.log.recover(LOG, keptHeight);

        assertListsOnlyWhatWasKept();
        assertThat(app.reasons()).isEmpty();
    }
}
