package org.tallystick.client.engine.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.GrowTopic;

/** The topic grows while a quiet publisher can get no notice of that. */
class MissedGrowthTest {
    private final ScriptedExchange exchange = new ScriptedExchange();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsNextKeysGoByTheNewCount(boolean isLossUnseen) {
        PublisherEngine quiet = exchange.app().publisher();
        partitionsOfKeys(quiet);
        if (isLossUnseen) {
            exchange.runFor(20_000);
        } else {
            exchange.nodes.forEach(ScriptedNode::crashes);
            exchange.nodes.forEach(node -> node.isDown = false);
            exchange.runFor(100);
        }
        exchange.enact(new GrowTopic(TOPIC, 7));

        assertThat(partitionsOfKeys(quiet))
                .isEqualTo(partitionsOfKeys(exchange.app().publisher()));
    }

    @ParameterizedTest
    @CsvSource({"false, 5000", "true, 5000", "true, 45000"})
    void aHomeCannotHideAGrowthFromANewClient(boolean reachesOnlyItsHome, int forMillis) {
        growBehindTheHomesBack();
        List<Integer> right =
                partitionsOfKeys(exchange.app(ClientOptions.DEFAULT.withHome(1)).publisher());
        exchange.nodes.stream().skip(1).forEach(node -> node.refusesClients = reachesOnlyItsHome);
        PublisherEngine sender = exchange.app().publisher();
        var sent = sendKeys(sender);
        exchange.runFor(forMillis);
        exchange.nodes.forEach(node -> node.refusesClients = false);

        assertThat(partitionsOf(sent)).isEqualTo(right);
    }

    @Test
    void norShowItOldTerms() {
        growBehindTheHomesBack();

        assertThat(exchange.await(exchange.app().engine.topic(TOPIC)).partitionCount())
                .isEqualTo(7);
    }

    private void growBehindTheHomesBack() {
        exchange.home().hidesNewBatchesOf(Catalog.GOVERNANCE_PARTITION);
        exchange.enact(new GrowTopic(TOPIC, 7));
    }

    private List<Integer> partitionsOfKeys(PublisherEngine sender) {
        return partitionsOf(sendKeys(sender));
    }

    private static List<CompletableFuture<Receipt>> sendKeys(PublisherEngine sender) {
        return IntStream.range(0, 12)
                .mapToObj(key -> sender.send(OutgoingMessage.ofText(TOPIC, "").withKey(new byte[] {(byte) key})))
                .toList();
    }

    private List<Integer> partitionsOf(List<CompletableFuture<Receipt>> sent) {
        return sent.stream().map(receipt -> exchange.await(receipt).partition()).toList();
    }
}
