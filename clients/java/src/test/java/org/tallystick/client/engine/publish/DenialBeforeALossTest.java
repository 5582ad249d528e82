package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.knownbugs.KnownBug;

/** A message is denied because another holds its number, and a recovery then loses that other. Every member keeps what it was sent. */
class DenialBeforeALossTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App first = exchange.app();
    private final PublisherEngine older = first.publisher();
    private final PublisherEngine newer = startedLater();

    private PublisherEngine startedLater() {
        exchange.runFor(1_000);
        return exchange.secondProcessOf(first, ClientOptions.DEFAULT.withHome(1))
                .publisher();
    }

    private void membersOfferWhatTheyKept() {
        exchange.nodes.forEach(node -> List.copyOf(node.received).forEach(kept -> exchange.offer(kept.slice())));
    }

    private void denyAndRecover(int keptHeight) {
        exchange.await(older.send(text("first")));
        exchange.await(older.send(text("rival")));
        var denied = newer.send(text("denied").withSequence(1));
        assertThat(exchange.failureOf(denied).failure()).isEqualTo(Failure.SEQUENCE_CONFLICT);
        exchange.home().received.clear();

        exchange.log.recover(FIRST_ID, keptHeight);
        membersOfferWhatTheyKept();
    }

    @Test
    void itStaysOutOfTheLogIfTheRecoveryKeepsItsRival() {
        denyAndRecover(2);

        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("first", "rival");
    }

    @Test
    @KnownBug("NEW-CLIENT-42")
    void andIfItLosesThat() {
        denyAndRecover(1);

        assertThat(exchange.loggedTexts(FIRST_ID)).doesNotContain("denied");
    }
}
