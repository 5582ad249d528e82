package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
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

        app.engine.reconnect();
        exchange.runFor(5000);

        assertThat(app.gaps).isEmpty();
        assertThat(app.texts()).containsExactly("kept", "new", "next");
    }

    private CertifiedRange last() {
        List<CertifiedRange> log = exchange.log.of(FIRST_ID);
        return log.get(log.size() - 1);
    }
}
