package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.ToClient;

/**
 * A recovery's base was a lock, and so has been certified in the new views. Two liars show that certificate to a subscriber which
 * reaches nobody else, and then the lost batch that followed the base before the recovery.
 */
class LostBatchAfterARenewedBaseTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void itsReaderStopsOnceItHearsWhatWasKept(int newBatches) {
        exchange.write(FIRST_ID, "kept");
        exchange.write(FIRST_ID, "lost");
        List<CertifiedRange> log = exchange.log.of(FIRST_ID);
        CertifiedRange lost = log.get(1);
        exchange.log.recover(FIRST_ID, 1);
        log.set(0, exchange.log.certify(log.get(0).first(), LeaderSchedule.firstViewOf(1, 7), 0, 5));
        for (ScriptedNode liar : exchange.nodes.subList(0, 2)) {
            liar.says = message -> deniesTheRecovery(message);
        }
        exchange.nodes.subList(2, 7).forEach(ScriptedNode::crashes);

        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(5000);
        exchange.home().sessions.forEach(session -> session.say(new ToClient.Deliver(lost)));
        exchange.runFor(100);
        assertThat(app.texts()).containsExactly("kept", "lost");
        assertThat(app.messages).allMatch(Message::possiblyStale);

        for (int i = 0; i < newBatches; i++) {
            exchange.write(FIRST_ID, "new");
        }
        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.runFor(30_000);
        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.DIVERGED);
    }

    private static ToClient deniesTheRecovery(ToClient message) {
        if (message instanceof ToClient.StandingIs real) {
            return new ToClient.StandingIs(real.standing());
        }
        return message instanceof ToClient.HeadProof head && head.partition() == FIRST_ID
                ? new ToClient.HeadProof(head.id(), FIRST_ID, null)
                : message;
    }
}
