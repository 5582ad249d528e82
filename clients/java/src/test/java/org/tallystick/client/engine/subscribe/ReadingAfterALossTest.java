package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.wire.ToClient;

/** A recovery gives up all but the first batch. The home member has kept their certificates. */
class ReadingAfterALossTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();

    ReadingAfterALossTest() {
        exchange.write(FIRST_ID, "kept");
    }

    @Test
    void theEndIsThatOfTheNewLogThoughTheLostOneWasLonger() {
        exchange.write(FIRST_ID, "lost");
        exchange.write(FIRST_ID, "lost too");
        CertifiedHeader lost = CertifiedHeader.of(last(), 0);
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "new");
        exchange.home().says = message -> message instanceof ToClient.HeadProof head && head.partition() == FIRST_ID
                ? new ToClient.HeadProof(head.id(), FIRST_ID, lost)
                : message;

        exchange.await(app.subscriber().seek(FIRST, Start.end()));
        exchange.write(FIRST_ID, "next");
        exchange.runFor(3000);

        assertThat(app.texts()).containsExactly("next");
    }

    @Test
    void theLatestCheckpointIsThatOfTheNewLogToo() {
        exchange.write(FIRST_ID, "lost");
        exchange.checkpoint(FIRST_ID, 0);
        CertifiedCheckpoint lost = CertifiedCheckpoint.of(last(), 0);
        exchange.log.recover(FIRST_ID, 1);
        exchange.checkpoint(FIRST_ID, 0);
        exchange.write(FIRST_ID, "new");
        exchange.home().says = message -> message instanceof ToClient.LatestCheckpoint real
                ? new ToClient.LatestCheckpoint(real.id(), FIRST_ID, lost, null)
                : message;

        app.subscriber().seek(FIRST, Start.latestCheckpoint());
        exchange.runFor(3000);

        assertThat(app.texts()).containsExactly("new");
    }

    @Test
    void aSubscriberThatReadLostMessagesDoesNotJumpToTheNewLogsTrimPointInSilence() {
        exchange.write(FIRST_ID, "lost", "lost too", "and lost");
        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(100);
        app.engine.disconnect();
        exchange.runFor(100);
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "new");
        exchange.write(FIRST_ID, "newer");
        exchange.trimEverything(FIRST_ID);

        app.engine.reconnect();
        exchange.runFor(3000);

        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.DIVERGED);
    }

    @Test
    void aLostCheckpointDoesNotTakeASubscriberOffTheNewLog() {
        for (int i = 0; i < 3; i++) {
            exchange.write(FIRST_ID, "lost");
        }
        exchange.trimEverything(FIRST_ID);
        CertifiedCheckpoint lost = CertifiedCheckpoint.of(last(), 0);
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "new");
        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(100);
        app.engine.disconnect();
        exchange.runFor(100);
        exchange.write(FIRST_ID, "next");
        answerWithTrimPoint(lost);

        app.engine.reconnect();
        exchange.runFor(5000);

        assertThat(app.gaps).isEmpty();
        assertThat(app.texts()).containsExactly("kept", "new", "next");
    }

    @Test
    void theEndIsTheKeptOneBeforeThePartitionHasANewBatch() {
        exchange.write(FIRST_ID, "lost");
        exchange.checkpoint(FIRST_ID, 1);
        CertifiedCheckpoint lost = CertifiedCheckpoint.of(last(), 0);
        exchange.log.recover(FIRST_ID, 1);
        for (ScriptedNode liar : exchange.nodes.subList(0, 2)) {
            liar.says = message -> message instanceof ToClient.HeadProof head && head.partition() == FIRST_ID
                    ? new ToClient.HeadProof(head.id(), FIRST_ID, lost.batch())
                    : message instanceof ToClient.LatestCheckpoint real
                            ? new ToClient.LatestCheckpoint(real.id(), FIRST_ID, lost, null)
                            : message;
        }

        LogSpan span = exchange.await(app.engine.queries().span(FIRST));
        exchange.await(app.subscriber().seek(FIRST, Start.end()));
        exchange.write(FIRST_ID, "next");
        exchange.runFor(3000);

        assertThat(List.of(span.start().nextOffset(), span.end().nextOffset())).containsExactly(0L, 1L);
        assertThat(app.texts()).containsExactly("next");
    }

    @Test
    void twoLiarsCannotHideBatchesByInventingARecovery() {
        var invented = new KeptHead(1, 0, exchange.log.headAt(FIRST_ID, 0).hash());
        for (ScriptedNode liar : exchange.nodes.subList(0, 2)) {
            liar.says = message -> message instanceof ToClient.HeadProof head && head.partition() == FIRST_ID
                    ? new ToClient.HeadProof(head.id(), FIRST_ID, null, invented)
                    : message;
        }

        assertThat(exchange.await(app.engine.queries().span(FIRST)).end().nextOffset())
                .isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(
            value = Start.Landmark.class,
            names = {"END", "LATEST_CHECKPOINT"})
    void aSubscriberFromALandmarkTakesNoLostBatchThatContinuesIt(Start.Landmark start) {
        exchange.write(FIRST_ID, "lost");
        CertifiedRange lost = last();
        exchange.log.recover(FIRST_ID, 1);
        exchange.await(app.subscriber().seek(FIRST, start));
        exchange.runFor(100);

        homeDelivers(lost);
        exchange.write(FIRST_ID, "new");
        exchange.runFor(3000);

        assertThat(app.texts()).endsWith("new").doesNotContain("lost");
    }

    @Test
    void itTakesThatBatchOnceAFurtherRecoveryHasBroughtItBack() {
        exchange.write(FIRST_ID, "found again");
        CertifiedRange lost = last();
        exchange.log.recover(FIRST_ID, 1);
        exchange.await(app.subscriber().seek(FIRST, Start.end()));
        exchange.runFor(100);

        exchange.log.recoverWith(FIRST_ID, List.of(lost));
        exchange.write(FIRST_ID, "new");
        exchange.runFor(5000);

        assertThat(app.texts()).containsExactly("found again", "new");
    }

    /** An offset is located by one member's answer, so only the certificate of the head tells of the recovery. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLostCheckpointDoesNotTakeASubscriberOffTheNewLogsEnd(boolean startsAtAnOffset) {
        for (int i = 0; i < 3; i++) {
            exchange.write(FIRST_ID, "lost");
        }
        exchange.trimEverything(FIRST_ID);
        CertifiedCheckpoint lost = CertifiedCheckpoint.of(last(), 0);
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "new");
        answerWithTrimPoint(lost);

        exchange.await(app.subscriber().seek(FIRST, startsAtAnOffset ? new Start.Offset(2) : Start.end()));
        exchange.runFor(100);
        exchange.write(FIRST_ID, "next");
        exchange.runFor(5000);

        assertThat(app.gaps).isEmpty();
        assertThat(app.texts()).containsExactly("next");
    }

    @Test
    void norOffTheKeptEndBeforeThePartitionHasANewBatch() {
        exchange.write(FIRST_ID, "lost");
        exchange.trimEverything(FIRST_ID);
        CertifiedCheckpoint lost = CertifiedCheckpoint.of(last(), 0);
        exchange.log.recover(FIRST_ID, 1);
        answerWithTrimPoint(lost);

        exchange.await(app.subscriber().seek(FIRST, Start.end()));
        exchange.write(FIRST_ID, "next");
        exchange.runFor(5000);

        assertThat(app.gaps).isEmpty();
        assertThat(app.texts()).containsExactly("next");
    }

    private void homeDelivers(CertifiedRange range) {
        exchange.home().sessions.forEach(session -> session.say(new ToClient.Deliver(range)));
    }

    /** The home member sends this in place of every batch. */
    private void answerWithTrimPoint(CertifiedCheckpoint lost) {
        var subscription = new AtomicLong();
        exchange.home().says = message -> {
            if (message instanceof ToClient.Subscribed subscribed) {
                subscription.set(subscribed.id());
            }
            return message instanceof ToClient.Deliver deliver
                            && deliver.range().partition() == FIRST_ID
                    ? new ToClient.Trimmed(subscription.get(), lost)
                    : message;
        };
    }

    private CertifiedRange last() {
        List<CertifiedRange> log = exchange.log.of(FIRST_ID);
        return log.get(log.size() - 1);
    }
}
