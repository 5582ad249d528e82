package org.tallystick.client.engine.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.SECOND;
import static org.tallystick.client.engine.ScriptedExchange.SECOND_ID;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.wire.ToNode;

class ReceiptFactoryTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();

    @Test
    void aReceiptForAnotherAppsMessageProvesItsTopicAndThatAppsCredential() throws InvalidProofException {
        exchange.write(SECOND_ID, List.of(new byte[] {1}, new byte[] {2}));

        Receipt fetched =
                exchange.await(app.engine.queries().receiptAt(SECOND, 1)).orElseThrow();
        Receipt receipt = Receipt.verified(fetched.encode(), exchange.log.roster);

        assertThat(receipt.topicPartition()).isEqualTo(SECOND);
        assertThat(receipt.publisherMember(exchange.log.roster)).isEqualTo("member-0");
        assertThat(receipt.publisher().app().name()).isEqualTo("author");
    }

    @Test
    void aTopicsReceiptsShareOneProofOfIt() {
        PublisherEngine publisher = app.publisher();

        Receipt first = exchange.await(publisher.send(to(TOPIC).withPartition(0)));
        Receipt second = exchange.await(publisher.send(to(TOPIC).withPartition(1)));

        assertThat(second.provenance().proof()).isSameAs(first.provenance().proof());
    }

    @Test
    void aRenewedProofOfTheTopicIsInTheNextReceipt() {
        Receipt first = exchange.await(app.publisher().send(ScriptedExchange.text("first")));
        PlacementProof old = first.provenance().proof();
        CertifiedHeader stating = old.checkpoint().batch();
        BatchHeader was = stating.header();
        var later = new BatchHeader(
                was.group(),
                was.level(),
                was.epoch() + 1,
                was.partition(),
                was.height(),
                was.firstOffset(),
                was.recordCount(),
                was.sliceCount(),
                was.timeMillis(),
                was.governanceHeight(),
                was.slicesRoot(),
                was.parent());
        var renewed = new PlacementProof(
                old.placement(),
                old.path(),
                new CertifiedCheckpoint(
                        old.checkpoint().checkpoint(), new CertifiedHeader(List.of(later), stating.certificate())));
        var receipts = new ReceiptFactory(new TrustedRoster(
                exchange.log.roster,
                MemberSet.of(app.identity, ClientOptions.DEFAULT),
                new ProofCache(64),
                known -> known,
                grown -> {}));
        var logged = new LoggedRecord(first.record(), first.path(), first.proof());
        receipts.learn(old);
        assertThat(receipts.make(logged).provenance().proof()).isEqualTo(old);

        receipts.learn(renewed);

        assertThat(receipts.make(logged).provenance().proof()).isEqualTo(renewed);
    }

    @Test
    void publishingAndReadingWaitForTheTopicsCheckpoint() throws InvalidProofException {
        exchange.offersShortcuts = false;
        exchange.statesPlacements = false;
        exchange.await(app.engine.createTopic("fresh", 1));
        CompletableFuture<Receipt> sent = app.publisher().send(to("fresh"));
        CompletableFuture<?> subscribed = app.subscriber().subscribe("fresh", Start.beginning());
        var surveys = new AtomicInteger();
        exchange.nodes.get(3).hears = request -> {
            surveys.addAndGet(request instanceof ToNode.HeadProofQuery ? 1 : 0);
            return request;
        };

        exchange.runFor(5_000);

        assertThat(List.of(sent, subscribed)).noneMatch(CompletableFuture::isDone);
        assertThat(surveys).hasValueBetween(1, 6);

        exchange.statePlacements();

        exchange.await(subscribed);
        assertThat(Receipt.verified(exchange.await(sent).encode(), exchange.log.roster)
                        .topic())
                .isEqualTo("fresh");
    }

    @Test
    void aCheckpointThatTheHomeHidesIsFound() {
        exchange.statesPlacements = false;
        exchange.createTopic("fresh", 1);
        CompletableFuture<Receipt> sent = app.publisher().send(to("fresh"));
        exchange.runFor(1_000);

        exchange.home().hidesNewBatchesOf(Catalog.GOVERNANCE_PARTITION);
        exchange.statePlacements();

        assertThat(exchange.await(sent).topic()).isEqualTo("fresh");
        assertThat(app.reasons()).startsWith("0 STALE");
    }

    private static OutgoingMessage to(String topic) {
        return OutgoingMessage.ofText(topic, "Release MSKU-4711");
    }
}
