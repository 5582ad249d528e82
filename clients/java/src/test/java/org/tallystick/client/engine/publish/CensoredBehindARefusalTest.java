package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.SECOND_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;

/** The app's budget of publisher IDs is used up in one partition, and not in the other. A lying home drops all slices without a word. */
class CensoredBehindARefusalTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();
    private final PublisherEngine publisher = app.publisher();

    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void theMessageToTheOtherPartitionIsLogged(boolean isOverBudget, boolean homeLies) {
        exchange.nodes.forEach(node ->
                node.answersInstead = slice -> isOverBudget && slice.header().partition() == FIRST_ID
                        ? ToClient.Refused.of(slice.header(), Refusal.OVER_QUOTA)
                        : null);
        if (homeLies) {
            exchange.home().answersInstead = slice -> new ToClient.Pong(0);
        }
        var first = publisher.send(text("over budget"));
        exchange.runFor(100);

        publisher.send(text("release").withPartition(1));
        exchange.runFor(3_600_000);

        assertThat(exchange.loggedTexts(SECOND_ID))
                .as(
                        "after an hour, in which it left %s, and the first message ended: %s",
                        app.reasons(), first.isDone())
                .containsExactly("release");
    }

    @Test
    void theMessageThatIsOverBudgetEndsToo() {
        exchange.nodes.forEach(
                node -> node.answersInstead = slice -> ToClient.Refused.of(slice.header(), Refusal.OVER_QUOTA));
        exchange.home().answersInstead = slice -> new ToClient.Pong(0);

        assertThat(exchange.failureOf(publisher.send(text("over budget"))).isDueTo(Failure.OVER_QUOTA))
                .isTrue();
    }

    /** Here the older slice never ends, as its refusal is one that is waited out. */
    @Test
    void theHomeIsLeftThoughTheOldestSliceStaysUnanswered() {
        exchange.nodes.forEach(node -> node.answersInstead = slice ->
                slice.header().partition() == FIRST_ID ? ToClient.Refused.of(slice.header(), Refusal.BUSY) : null);
        exchange.home().answersInstead = slice -> new ToClient.Pong(0);
        publisher.send(text("stuck"));
        exchange.runFor(100);

        for (int i = 0; i < 8; i++) {
            exchange.await(publisher.send(text("release " + i).withPartition(1)));
        }

        assertThat(app.reasons()).startsWith("0 SLOW");
    }
}
