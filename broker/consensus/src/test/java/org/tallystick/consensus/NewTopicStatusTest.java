package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Retention;

/** Operators take a node that abstains for one that has lost its votes, and a group of such nodes for one that needs a recovery. */
class NewTopicStatusTest {
    private static final int GROUP = 1;

    private final MemoryExchange exchange = new MemoryExchange(2);

    @Test
    void noNodeOfAFollowingGroupSeemsToAbstainWhileANewTopicSpreads() {
        exchange.runFor(5 * SECOND);
        var topic = new CreateTopic("topic", 2, Retention.DEFAULT, false, 2);
        exchange.node(0, 0)
                .submit(exchange.slice(0, Catalog.GOVERNANCE_PARTITION, exchange.app(0, "desk"), 0, 0, topic.encode()));

        boolean abstains = exchange.happensWithin(
                3 * SECOND,
                () -> !IntStream.range(0, MEMBERS)
                        .allMatch(member -> node(member).votesEverywhere()));

        assertThat(abstains).isFalse();
        assertThat(node(0).replica.status().partitions()).isOne();
    }

    private Node node(int member) {
        return exchange.node(GROUP, member);
    }
}
