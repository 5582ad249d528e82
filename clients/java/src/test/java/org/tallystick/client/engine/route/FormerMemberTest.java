package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.wire.ToClient;

/** A client has the roster of seven, whose quorum is five. One member leaves, and its node goes on answering. Then the quorum is four. */
class FormerMemberTest {
    private static final int LEAVER = 1;

    private final ScriptedExchange exchange = new ScriptedExchange();

    @Test
    void theSmallerQuorumOfThoseWhoStayIsEnough() {
        exchange.nodes.subList(5, 7).forEach(ScriptedNode::crashes);
        exchange.nodes.get(LEAVER).crashes();
        exchange.vacateSeatOf(LEAVER);

        assertThat(exchange.await(exchange.app().engine.hasQuorum(0))).isTrue();
    }

    @Test
    void anAnswerFromBeforeTheProofIsNoPartOfIt() {
        exchange.nodes.subList(4, 7).forEach(ScriptedNode::crashes);
        ScriptedNode last = exchange.nodes.get(3);
        var held = new ArrayList<ToClient>();
        last.says = message -> message instanceof ToClient.ClockReading && held.add(message) ? null : message;
        CompletableFuture<Boolean> hasQuorum = exchange.app().engine.hasQuorum(0);
        exchange.runUntil(() -> !held.isEmpty());
        exchange.runFor(50);

        exchange.vacateSeatOf(LEAVER);
        last.says = message -> message;
        held.forEach(last.sessions.get(0)::say);

        assertThat(exchange.await(hasQuorum)).isFalse();
    }

    @Test
    void aSubscriberWhoseHomeLeavesGoesOnAtItsOwnMemberAndNeverCallsTheOtherAgain() {
        ScriptedExchange.App app = exchange.app(ClientOptions.DEFAULT.withHome(LEAVER));
        exchange.await(app.subscriber().seek(ScriptedExchange.FIRST, Start.beginning()));
        expectTwoMinutesToEndAt(app, LEAVER);

        exchange.vacateSeatOf(LEAVER);
        List<MemberStatus> members = exchange.await(app.engine.statusOf(0, false));
        int calls = exchange.nodes.get(LEAVER).connectionsAccepted;
        expectTwoMinutesToEndAt(app, ScriptedExchange.HOME);

        assertThat(members).extracting(MemberStatus::member).containsExactly(0, 2, 3, 4, 5, 6);
        assertThat(exchange.nodes.get(LEAVER).connectionsAccepted).isEqualTo(calls);
        assertThat(app.texts()).isEqualTo(exchange.loggedTexts(ScriptedExchange.FIRST_ID));
    }

    private void expectTwoMinutesToEndAt(ScriptedExchange.App app, int memberInUse) {
        for (int second = 0; second < 120; second++) {
            exchange.write(ScriptedExchange.FIRST_ID, "news " + app.messages.size());
            exchange.runFor(1000);
        }
        assertThat(app.member).isEqualTo(memberInUse);
    }
}
