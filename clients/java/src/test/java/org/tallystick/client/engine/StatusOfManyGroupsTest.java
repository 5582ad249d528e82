package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;

/** A client that is connected in one group asks all nodes at once. With a thousand, its own handshakes take seconds. */
class StatusOfManyGroupsTest {
    private static final int HOPS_A_SECOND = 2_000;
    private static final NodeStatus WELL =
            new NodeStatus(Standing.CURRENT, 1, 0, 0, 7, 0, 0, 0, 0, List.of(), List.of(), Map.of(), Map.of());

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.appOfTwoGroups();

    @BeforeEach
    void connectInGroupZero() {
        exchange.nodes.forEach(node -> node.status = WELL);
        exchange.await(app.engine.listTopics());
        assertThat(exchange.connectionsAccepted()).isEqualTo(1);
    }

    @Test
    void theNodeThatNeedsNoHandshakeDoesNotHurryTheRestOfItsGroup() {
        exchange.nodes.forEach(node -> node.handshakeHops = 3 * HOPS_A_SECOND);

        assertThat(exchange.await(app.engine.status(false))).hasSize(14).allMatch(node -> node.status() != null);
    }

    @Test
    void nodesAreWaitedForWhileAnswersKeepComing() {
        for (int member = 0; member < exchange.nodes.size(); member++) {
            exchange.nodes.get(member).handshakeHops = member * HOPS_A_SECOND;
        }

        assertThat(exchange.await(app.engine.status(false))).hasSize(14).allMatch(node -> node.status() != null);
    }

    @Test
    void aFrozenMemberCostsTwoSecondsInAll() {
        exchange.nodes.get(4).isFrozen = true;

        CompletableFuture<List<MemberStatus>> status = app.engine.status(false);

        assertThat(exchange.runUntil(status::isDone)).isLessThan(2_200);
        assertThat(status.join())
                .filteredOn(node -> node.status() == null)
                .extracting(MemberStatus::member)
                .containsExactly(4, 4);
    }
}
