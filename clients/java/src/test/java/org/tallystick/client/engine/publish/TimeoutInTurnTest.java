package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;

/** A publisher that hands over a backlog at once, and whose timeout runs for one message after the other. */
class TimeoutInTurnTest {
    private static final int TIMEOUT_MILLIS = 5_000;
    private static final int BYTES_A_MILLI = 200;

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final PublisherEngine publisher = exchange.app()
            .engine
            .newPublisher(PublisherOptions.DEFAULT.withDeliveryTimeout(Duration.ofMillis(TIMEOUT_MILLIS)));

    /** When the rate has paid for all that was taken. */
    private long paidAtMillis;

    @BeforeEach
    void takeUpTheSecondPartition() {
        publisher.timeOutInTurn();
        exchange.await(publisher.send(text("first").withPartition(1)));
    }

    private List<CompletableFuture<Receipt>> send(int messages, int partition) {
        return IntStream.range(0, messages)
                .mapToObj(any -> publisher.send(text("x".repeat(1_000)).withPartition(partition)))
                .toList();
    }

    /** A partition's second slice waits for the acknowledgement of its first. By then another partition has filled the window. */
    @Test
    void aMessageDoesNotTimeOutBehindLaterOnesThatWereSentBeforeIt() {
        exchange.nodes.forEach(node -> node.answersInstead = slice -> {
            if (paidAtMillis > exchange.wallMillis() + 1_000) {
                return ToClient.Refused.of(slice.header(), Refusal.THROTTLED);
            }
            paidAtMillis = Math.max(paidAtMillis, exchange.wallMillis()) + slice.sizeBytes() / BYTES_A_MILLI;
            return null;
        });

        var earlier = send(100, 0);
        var later = send(4_000, 1);
        exchange.runFor(60_000);

        assertThat(earlier).allSatisfy(receipt -> assertThat(receipt).isCompleted());
        assertThat(later).allSatisfy(receipt -> assertThat(receipt).isCompleted());
    }

    @Test
    void aStuckMessageTimesOutThoughOtherPartitionsGoOn() {
        exchange.orderingMillis = partition -> partition == FIRST_ID ? 60_000 : 0;
        var stuck = send(1, 0).get(0);

        for (int millis = 0; millis <= TIMEOUT_MILLIS + 500; millis += 100) {
            exchange.runFor(100);
            send(1, 1);
        }

        assertThat(stuck).isDone();
        assertThat(exchange.failureOf(stuck).failure()).isEqualTo(Failure.OUTCOME_UNKNOWN);
    }
}
