package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.ToClient;

/** P4 for a publisher that cannot tell which of its unacknowledged messages a recovery has kept. */
class PublishingAcrossALossTest {
    private final ScriptedExchange exchange = new ScriptedExchange();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void everyRetriedMessageIsLoggedOnceAndInOrder(int keptHeight) {
        PublisherEngine publisher = exchange.app().publisher();
        exchange.await(publisher.send(text("a")));
        exchange.nodes.forEach(node -> node.says = message -> message instanceof ToClient.Logged ? null : message);
        var receipts = new ArrayList<CompletableFuture<Receipt>>();
        for (String value : List.of("b", "c", "d")) {
            receipts.add(publisher.send(text(value)));
            exchange.runUntil(() -> exchange.loggedTexts(FIRST_ID).contains(value));
        }
        List<Slice> hoarded =
                exchange.home().received.stream().map(Submission::slice).toList();
        assertThat(receipts).noneMatch(CompletableFuture::isDone);

        exchange.nodes.forEach(ScriptedNode::crashes);
        exchange.log.recover(FIRST_ID, keptHeight);
        // It takes an offset that one of the lost messages had.
        exchange.write(FIRST_ID, "other");
        for (ScriptedNode node : exchange.nodes) {
            node.says = message -> message;
            node.isDown = false;
        }
        exchange.await(publisher.send(text("e")));
        hoarded.forEach(exchange::offer);

        List<String> logged = exchange.loggedTexts(FIRST_ID);
        assertThat(logged).filteredOn(value -> !value.equals("other")).containsExactly("a", "b", "c", "d", "e");
        assertThat(receipts)
                .map(receipt -> logged.get((int) exchange.await(receipt).offset()))
                .containsExactly("b", "c", "d");
    }
}
