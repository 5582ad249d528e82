package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RowStock;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** Assigned rows do not come back, so an outage must not use them up (P9). */
class RowsInACutOffGroupTest {
    private static final int MEMBER = 4;

    private final SimulatedExchange exchange = new SimulatedExchange(new World(1, null), 7, 2, Tuning.DEFAULT);
    private final SimulatedExchange group = exchange.group(1);

    @Test
    void aBudgetIsNotDoubledAgainUntilTheGroupHasHeardOfTheLastTime() {
        exchange.groups().forEach(SimulatedExchange::startAll);
        create("in-group-0", 512);
        Topic topic = create("orders", 1);
        assertThat(topic.groupOf(0)).isOne();
        SimulatedMembers.App app = group.newApp(MEMBER, "job");
        for (int run = 0; run < 32; run++) {
            new TestPublisher(group, app, PublisherOptions.DEFAULT)
                    .send(topic, 0, "run " + run)
                    .await();
        }

        Runnable reconnect = group.network().block((_, _, message) -> message instanceof HistoryReply);
        var last = new TestPublisher(group, app, PublisherOptions.DEFAULT).send(topic, 0, "one too many");
        exchange.runFor(40 * World.SECOND);
        assertThat(last.isDone()).isFalse();
        reconnect.run();

        assertThat(last.await().receipts).hasSize(1);
        var catalog = new Catalog(exchange.context().founders().roster());
        exchange.context().messageRecord().log(Catalog.GOVERNANCE_PARTITION).forEach(catalog::apply);
        assertThat(RowStock.ROWS - catalog.rowStock().rowsLeft(MEMBER)).isEqualTo(64);
    }

    private Topic create(String name, int partitions) {
        var created = new ArrayList<Topic>();
        exchange.createTopic(name, partitions, 1, created::add);
        exchange.runUntil(() -> !created.isEmpty());
        return created.getFirst();
    }
}
