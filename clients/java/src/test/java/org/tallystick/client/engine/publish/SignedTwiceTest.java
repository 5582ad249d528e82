package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.text;

import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;

class SignedTwiceTest {
    private final ScriptedExchange exchange = new ScriptedExchange();

    /** The first copy is logged after the publisher has signed the second, as when a recovery keeps a lock on it. */
    @Test
    void aProofOfTheFirstCopySettlesItThroughOneMember() {
        PublisherEngine publisher = exchange.app().publisher();
        exchange.await(publisher.send(text("first")));
        exchange.nodes.subList(1, 7).forEach(ScriptedNode::crashes);
        ScriptedNode home = exchange.home();
        home.received.clear();
        home.says = message ->
                message instanceof ToClient.StandingIs is ? new ToClient.StandingIs(is.standing(), 1) : message;
        home.becomes(Standing.CURRENT);
        home.answersInstead = slice -> ToClient.Refused.of(slice.header(), Refusal.BUSY);
        var receipt = publisher.send(text("locked"));
        exchange.runFor(5_000);
        Slice firstCopy = home.received.get(0).slice();
        home.answersInstead = slice -> null;

        assertThat(exchange.offer(firstCopy)).isTrue();
        exchange.runFor(60_000);

        assertThat(receipt).isCompleted();
    }
}
