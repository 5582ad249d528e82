package org.tallystick.client.engine.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicList;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

class TopicDirectoryTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();

    @Test
    void creatingATopicTwiceSaysThatItExistsAndLogsNothing() {
        TopicCreation first = exchange.await(app.engine.createTopic("cargo", 3));
        TopicCreation second = exchange.await(exchange.app().engine.createTopic("cargo", 3));

        assertThat(first.alreadyExisted()).isFalse();
        assertThat(second).isEqualTo(new TopicCreation(first.topic(), true));
        assertThat(exchange.log.slices(Catalog.GOVERNANCE_PARTITION)).hasSize(2);
        assertThat(exchange.await(app.engine.listTopics()))
                .isEqualTo(new TopicList(exchange.log.catalog.topics(), false));
    }

    @Test
    void ofTwoRivalCreationsOneWins() {
        var one = app.engine.createTopic("cargo", 3);
        var other = exchange.app().engine.createTopic("cargo", 3);

        assertThat(exchange.await(one).alreadyExisted())
                .isNotEqualTo(exchange.await(other).alreadyExisted());
    }

    @Test
    void aTopicThatTheHomeHidesIsFound() {
        exchange.home().hidesNewBatchesOf(Catalog.GOVERNANCE_PARTITION);
        exchange.nodes.get(1).hidesNewBatchesOf(Catalog.GOVERNANCE_PARTITION);
        exchange.createTopic("hidden", 1);

        assertThat(exchange.await(app.engine.topic("hidden")).name()).isEqualTo("hidden");
        assertThat(app.reasons()).startsWith("0 STALE");
    }

    @Test
    void noSuchTopicTakesAQuorum() {
        exchange.nodes.subList(5, 7).forEach(ScriptedNode::crashes);
        assertThat(exchange.failureOf(app.engine.topic("typo")).failure()).isEqualTo(Failure.NO_SUCH_TOPIC);

        exchange.nodes.get(4).crashes();
        assertThat(exchange.failureOf(app.engine.topic("typo")).failure()).isEqualTo(Failure.UNAVAILABLE);
        assertThat(exchange.await(app.engine.listTopics()).possiblyStale()).isTrue();
        assertThat(exchange.await(app.engine.topic(TOPIC)).partitionCount()).isEqualTo(2);
    }

    @Test
    void aTopicCreatedLongAfterTheStartIsFound() {
        exchange.await(app.engine.topic(TOPIC));
        exchange.runFor(60_000);
        exchange.createTopic("late", 1);

        assertThat(exchange.await(app.engine.topic("late")).firstPartition()).isEqualTo(3);
    }

    @Test
    void aHomeCannotHoldAListingWithAHeightThatDoesNotExist() {
        exchange.home().says = message -> message instanceof ToClient.Heads heads
                ? new ToClient.Heads(heads.id(), List.of(new PartitionHeight(Catalog.GOVERNANCE_PARTITION, 1_000)))
                : message;
        exchange.nodes.get(1).isFrozen = true;

        var topics = app.engine.listTopics();

        assertThat(exchange.runUntil(topics::isDone)).isLessThan(1_500);
        assertThat(topics.join()).isEqualTo(new TopicList(exchange.log.catalog.topics(), false));
    }

    @Test
    void membersThatHaveYetToApplyANewTopicAreAskedAgain() {
        exchange.await(app.engine.topic(TOPIC));
        exchange.nodes.subList(5, 7).forEach(ScriptedNode::crashes);
        long knowsAtMillis = exchange.wallMillis() + 300;
        exchange.nodes.get(4).says = message ->
                message instanceof ToClient.Answer answer && exchange.wallMillis() < knowsAtMillis
                        ? new ToClient.Failed(answer.id(), FIRST_ID, QueryError.UNKNOWN_PARTITION)
                        : message;

        assertThat(exchange.await(app.engine.queries().receiptAt(ScriptedExchange.FIRST, 0)))
                .isEmpty();
    }

    @Test
    void twoLongCommandsNeverShareASlice() {
        Charter charter = exchange.log.secondGroup().charter();
        assertThat(charter.encode().length).isGreaterThan(Catalog.MAX_COMMAND_BYTES);

        var one = app.engine.addGroup(charter);
        var other = app.engine.addGroup(charter);
        exchange.runUntil(() -> one.isDone() && other.isDone());

        assertThat(exchange.home().received)
                .isNotEmpty()
                .allMatch(sent -> sent.header().count() == 1);
    }

    /** The part of the log that has been read so far ends before the seat changed hands. */
    @Test
    void aSuccessorsAppIsNotRevokedByTheSeatsEarlierHolder() {
        var revoke = new Revoke("member-0", app.identity.credential().app().name(), null);
        var motion = new Motion(0, 1, exchange.wallMillis() + 60_000, "", List.of(revoke));
        exchange.write(
                Catalog.GOVERNANCE_PARTITION, List.of(exchange.log.open(motion).encode()));
        var newcomer = new Member(
                "railway", SigningKey.generate(new SplittableRandom(7)).verifyingKey());
        var change = new SeatChange(1, ScriptedExchange.HOME, newcomer, false, List.of());
        exchange.latestRoster = exchange.log.roster.with(new Amendment(change, 1_000, out -> {}));

        assertThat(exchange.await(app.engine.topic(TOPIC)).name()).isEqualTo(TOPIC);
    }

    /** An audit lists the topics, and then questions every member for as long as it takes. */
    @Test
    void leavingGroupZeroAfterALookUpCutsNoQuestionShort() {
        exchange.write(
                Catalog.GOVERNANCE_PARTITION, List.of(exchange.log.secondGroup().encode()));
        exchange.await(app.engine.listTopics());
        exchange.runFor(1000);
        var answers = new ArrayList<CompletableFuture<ToClient>>();
        var replies = new ArrayList<Runnable>();
        for (ScriptedNode node : exchange.nodes) {
            node.says = answer -> {
                replies.add(() -> node.sessions.forEach(session -> session.say(answer)));
                return null;
            };
            answers.add(app.engine.ask(0, answers.size(), id -> new ToNode.HeadProofQuery(id, FIRST_ID)));
        }

        exchange.runFor(8000);
        exchange.nodes.forEach(node -> node.says = answer -> answer);
        replies.forEach(Runnable::run);

        answers.forEach(answer -> assertThat(exchange.await(answer)).isInstanceOf(ToClient.HeadProof.class));
        exchange.runFor(15_000);
        assertThat(exchange.nodes).allSatisfy(node -> assertThat(node.sessions).isEmpty());
    }
}
