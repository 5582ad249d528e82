package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;

/** Group 5 reads the governance log from group 1, which reads it from group 0. */
class SilentParentTest {
    private static final int GRANDCHILD = 5;
    private static final int PARTITION = 6;
    private static final List<Integer> ALL = IntStream.range(0, MEMBERS).boxed().toList();

    private final MemoryExchange exchange = new MemoryExchange(6);
    private final Node home = exchange.node(GRANDCHILD, 0);

    SilentParentTest() {
        exchange.govern(new CreateTopic("topic", 6, new Retention(10_000, Retention.UNLIMITED), false, 6));
        exchange.runFor(SECOND);
        home.submit(message("desk", 0));
        exchange.runUntil(() -> home.height(PARTITION) > 0);
    }

    @Test
    void aGroupBelowADeadOneHearsOfARevocationAndTrims() {
        stop(1, ALL);
        MissedDecisionsTest.decide(exchange, new Revoke("member-0", "desk", null));
        exchange.runFor(5 * SECOND);

        home.submit(message("desk", 1));
        home.submit(message("clerk", 0));
        exchange.runFor(15 * SECOND);

        assertThat(home.timesLogged(message("desk", 1))).isZero();
        assertThat(home.timesLogged(message("clerk", 0))).isOne();
        assertThat(home.isTrimmed(PARTITION)).isTrue();
    }

    @Test
    void itLeavesTheFurtherAncestorAloneOnceAQuorumOfItsParentIsBack() {
        stop(1, List.of(0, 1, 2));
        exchange.runUntil(() -> home.ancestorsHeard.get(0));

        exchange.start(1, 2, exchange.node(1, 2).journal());
        exchange.runFor(2 * SECOND);
        home.ancestorsHeard.clear();

        assertThat(exchange.happensWithin(5 * SECOND, () -> home.ancestorsHeard.get(0)))
                .isFalse();
    }

    @Test
    void aParentThatIsOnlyCutOffIsNotPassedOver() {
        stop(0, List.of(0, 1, 2));

        assertThat(exchange.happensWithin(10 * SECOND, () -> home.ancestorsHeard.get(0)))
                .isFalse();
    }

    private void stop(int group, List<Integer> members) {
        exchange.nodes(group, members).forEach(node -> node.isUp = false);
    }

    private Submission message(String app, long sequence) {
        return exchange.slice(GRANDCHILD, PARTITION, exchange.app(0, app), 0, sequence, new byte[1]);
    }
}
