package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.SECOND_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.ledger.wire.ToNode;

class CongestionWindowTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final PublisherEngine publisher = exchange.app().publisher();

    @Test
    void whileNothingIsAcknowledgedMessagesGatherIntoFewSlices() {
        exchange.await(publisher.send(text("0")));
        exchange.isOrdering = false;
        for (int i = 1; i < 30; i++) {
            publisher.send(text("" + i));
            exchange.runFor(200);
        }
        exchange.isOrdering = true;
        exchange.await(publisher.send(text("30")));

        assertThat(exchange.loggedTexts(FIRST_ID))
                .isEqualTo(
                        IntStream.rangeClosed(0, 30).mapToObj(String::valueOf).toList());
        assertThat(exchange.log.of(FIRST_ID)).hasSize(1 + 4 + 1);
    }

    @Test
    void aPartitionWhoseMessagesHaveGatheredDoesNotWaitForTheWindow() {
        exchange.await(publisher.send(text("0")));
        exchange.home().hears = message -> message instanceof ToNode.Publish publish
                        && publish.submissions().get(0).header().partition() == FIRST_ID
                ? null
                : message;
        for (int i = 0; i < 4; i++) {
            publisher.send(text("stuck"));
            exchange.runFor(200);
        }
        for (int i = 0; i < 4; i++) {
            assertThat(exchange.loggedTexts(SECOND_ID)).isEmpty();
            publisher.send(text("gathers").withPartition(1));
            exchange.runFor(50);
        }

        assertThat(exchange.loggedTexts(SECOND_ID)).hasSize(4);
        assertThat(exchange.log.of(SECOND_ID)).hasSize(1);
    }

    @Test
    void whenTheWindowIsFullTheOldestMessagesGoFirstWhateverTheirPartition() {
        exchange.await(publisher.send(text("first")));
        exchange.await(publisher.send(text("first").withPartition(1)));
        String large = "x".repeat(60_000);
        exchange.isOrdering = false;
        for (int i = 0; i < 100; i++) {
            publisher.send(text(large));
        }
        exchange.runFor(10);
        for (int i = 0; i < 20; i++) {
            publisher.send(text(large).withPartition(1));
        }
        exchange.runFor(10);
        exchange.isOrdering = true;
        exchange.runUntil(() -> exchange.log.of(SECOND_ID).size() > 1);

        assertThat(exchange.nodes.stream()
                        .flatMap(node -> node.received.stream())
                        .skip(2)
                        .map(submission -> submission.header())
                        .distinct()
                        .takeWhile(header -> header.partition() == FIRST_ID))
                .hasSize(100);
    }

    @Test
    void oneStuckPartitionDoesNotHoldUpTheOthers() {
        exchange.await(publisher.send(text("first")));
        exchange.home().hears = message -> message instanceof ToNode.Publish publish
                        && publish.submissions().get(0).header().partition() == FIRST_ID
                ? null
                : message;
        for (int i = 1; i <= 15; i++) {
            publisher.send(text("stuck"));
            exchange.runFor(50);
            publisher.send(text("free").withPartition(1));
            exchange.runFor(50);
            assertThat(exchange.loggedTexts(SECOND_ID)).hasSize(i);
        }
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("first");
    }
}
