package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.Failure;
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

    private CompletableFuture<Long> askFiveMembers(Runnable beforeTheLastAnswer) {
        exchange.nodes.subList(5, 7).forEach(ScriptedNode::crashes);
        ScriptedNode last = exchange.nodes.get(4);
        var held = new ArrayList<ToClient>();
        last.says = message -> message instanceof ToClient.Latest && held.add(message) ? null : message;
        CompletableFuture<Long> next = exchange.app().publisher().nextSequence(ScriptedExchange.FIRST);
        exchange.runUntil(() -> !held.isEmpty());
        exchange.runFor(50);

        beforeTheLastAnswer.run();
        last.says = message -> message;
        last.sessions.get(0).say(held.get(0));
        return next;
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
