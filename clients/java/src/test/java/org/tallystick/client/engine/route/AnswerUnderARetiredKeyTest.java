package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.wire.ToClient;

/** A client has an old roster. Four members answer it, and the fifth proves that one of those used a retired key. */
class AnswerUnderARetiredKeyTest {
    private static final int THIEF = 1;

    private final ScriptedExchange exchange = new ScriptedExchange();

    @Test
    void thatAnswerIsNoPartOfAQuorum() {
        assertThat(exchange.failureOf(askFiveMembers(this::retireThiefsKey)).failure())
                .isEqualTo(Failure.UNAVAILABLE);
    }

    @Test
    void itIsIfNoKeyHasChanged() {
        assertThat(exchange.await(askFiveMembers(exchange.nodes.get(THIEF)::crashes)))
                .isZero();
    }

    /** The thief, two liars and two members that have missed a recovery would otherwise rule that out. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesItMakeASubscriberSureThatNothingWasLost(boolean isRetired) {
        exchange.offersShortcuts = false;
        ScriptedExchange.App app = exchange.app();
        exchange.await(app.engine.topic(ScriptedExchange.TOPIC));
        exchange.write(ScriptedExchange.FIRST_ID, "perhaps lost");

        CompletableFuture<Void> started = askFiveMembers(
                ToClient.Pong.class,
                () -> app.subscriber().seek(ScriptedExchange.FIRST, Start.beginning()),
                isRetired ? this::retireThiefsKey : exchange.nodes.get(THIEF)::crashes);
        exchange.await(started);
        exchange.runUntil(() -> !app.messages.isEmpty());

        assertThat(app.messages).extracting(Message::possiblyStale).containsExactly(isRetired);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesItShowThatADecisionIsInForce(boolean isRetired) {
        CompletableFuture<List<Integer>> behind = askFiveMembers(
                ToClient.HeadProof.class,
                () -> exchange.app().engine.admin().decisionSpread().groupsBehind(Duration.ofSeconds(1)),
                isRetired ? this::retireThiefsKey : exchange.nodes.get(THIEF)::crashes);

        assertThat(exchange.await(behind)).isEqualTo(isRetired ? List.of(0) : List.of());
    }

    /** Only the thief and two liars say that the recovery has kept the first try. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesItVouchForAProofFromBeforeARecovery(boolean isRetired) {
        exchange.offersShortcuts = false;
        ScriptedExchange.App app = exchange.app();
        exchange.await(app.publisher().send(ScriptedExchange.text("first try")));
        exchange.log.recover(ScriptedExchange.FIRST_ID, 1);
        var held = new ArrayList<Runnable>();
        for (ScriptedNode honest : exchange.nodes.subList(3, 7)) {
            honest.answersInstead = slice -> new ToClient.Pong(0);
            honest.says = message -> {
                ScriptedNode.Session session = honest.sessions.get(honest.sessions.size() - 1);
                return message instanceof ToClient.Pong && held.add(() -> session.say(message)) ? null : message;
            };
        }
        CompletableFuture<?> resent = exchange.secondProcessOf(app, ClientOptions.DEFAULT)
                .publisher()
                .send(ScriptedExchange.text("first try").withSequence(0));
        exchange.runUntil(() -> held.size() >= 4);
        ToClient proof = exchange.log.shown(exchange.log
                .lastLogged(ScriptedExchange.FIRST_ID, header -> true)
                .orElseThrow());
        exchange.nodes.subList(0, 3).forEach(liar -> liar.sessions.forEach(session -> session.say(proof)));
        exchange.runFor(50);
        assertThat(resent).isNotDone();

        if (isRetired) {
            retireThiefsKey();
        }
        exchange.nodes.forEach(node -> node.says = message -> message);
        held.forEach(Runnable::run);
        exchange.runFor(500);

        assertThat(resent.isDone()).isEqualTo(!isRetired);
    }

    private CompletableFuture<Long> askFiveMembers(Runnable beforeTheLastAnswer) {
        return askFiveMembers(
                ToClient.Latest.class,
                () -> exchange.app().publisher().nextSequence(ScriptedExchange.FIRST),
                beforeTheLastAnswer);
    }

    private <T> T askFiveMembers(Class<? extends ToClient> answers, Supplier<T> asks, Runnable beforeTheLastAnswer) {
        exchange.nodes.subList(5, 7).forEach(ScriptedNode::crashes);
        ScriptedNode last = exchange.nodes.get(4);
        var held = new ArrayList<ToClient>();
        last.says = message -> answers.isInstance(message) && held.add(message) ? null : message;
        T outcome = asks.get();
        exchange.runUntil(() -> !held.isEmpty());
        exchange.runFor(50);

        beforeTheLastAnswer.run();
        last.says = message -> message;
        held.forEach(last.sessions.get(0)::say);
        return outcome;
    }

    private void retireThiefsKey() {
        Roster founding = exchange.log.roster;
        NodeEntry old = founding.group(0).node(THIEF);
        var next = new NodeEntry(
                PrivateKeys.generate(new SplittableRandom(77)).publicKeys(), old.peerAddress(), old.clientAddress());
        var change =
                new SeatChange(1, THIEF, founding.members().get(THIEF), true, List.of(new SeatChange.Node(0, next)));
        exchange.latestRoster = founding.with(new Amendment(change, 1_000, out -> {}));
        exchange.nodes.get(THIEF).crashes();
    }
}
