package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;

/** A recovery loses the creation of a topic while it is being read. No honest member knows its partition any more. */
class ReadingALostTopicTest {
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;
    private static final int PARTITION = 3;

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();
    private final int heightBefore = exchange.log.of(LOG).size();

    ReadingALostTopicTest() {
        exchange.createTopic("member-0.lost", 1);
        exchange.await(app.subscriber().subscribe("member-0.lost", Start.beginning()));
        exchange.runFor(100);
    }

    private static void deniesThePartition(ScriptedNode node) {
        node.says = message -> message instanceof ToClient.HeadProof head && head.partition() == PARTITION
                ? new ToClient.Failed(head.id(), PARTITION, QueryError.UNKNOWN_PARTITION)
                : message;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theSubscriberIsTold(boolean hasReadAMessage) {
        if (hasReadAMessage) {
            exchange.write(PARTITION, "lost");
            exchange.runFor(100);
            assertThat(app.texts()).containsExactly("lost");
        }

        exchange.log.recover(LOG, heightBefore);
        exchange.nodes.forEach(ReadingALostTopicTest::deniesThePartition);
        exchange.runFor(30_000);

        assertThat(app.errors)
                .extracting(ClientException::failure)
                .containsExactly(hasReadAMessage ? Failure.DIVERGED : Failure.NO_SUCH_TOPIC);
    }

    @Test
    void membersThatOnlyLagBehindAKeptTopicDoNotStopIt() {
        exchange.log.recover(LOG, exchange.log.of(LOG).size());
        exchange.nodes.forEach(ReadingALostTopicTest::deniesThePartition);
        exchange.runFor(30_000);
        exchange.write(PARTITION, "next");
        exchange.runFor(1_000);

        assertThat(app.errors).isEmpty();
        assertThat(app.texts()).containsExactly("next");
    }
}
