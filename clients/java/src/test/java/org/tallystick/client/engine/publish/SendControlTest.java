package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.SECOND_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.model.ControlState;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

class SendControlTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final PublisherEngine publisher = exchange.app().publisher();

    @Test
    void whileNothingIsAcknowledgedMessagesGatherIntoFewSlices() {
        exchange.await(publisher.send(text("0")));
        exchange.isOrdering = false;
        for (int i = 1; i < 30; i++) {
            publisher.send(text("" + i));
            exchange.runFor(200);
        }
        exchange.isOrdering = true;
        exchange.await(publisher.send(text("30")));

        assertThat(exchange.loggedTexts(FIRST_ID))
                .isEqualTo(
                        IntStream.rangeClosed(0, 30).mapToObj(String::valueOf).toList());
        assertThat(exchange.log.of(FIRST_ID)).hasSize(1 + 4 + 1);
    }

    @Test
    void aPartitionWhoseMessagesHaveGatheredDoesNotWaitForTheWindow() {
        exchange.await(publisher.send(text("0")));
        everyMemberDropsTheFirstPartition();
        for (int i = 0; i < 4; i++) {
            publisher.send(text("stuck"));
            exchange.runFor(200);
        }
        for (int i = 0; i < 4; i++) {
            assertThat(exchange.loggedTexts(SECOND_ID)).isEmpty();
            publisher.send(text("gathers").withPartition(1));
            exchange.runFor(50);
        }

        assertThat(exchange.loggedTexts(SECOND_ID)).hasSize(4);
        assertThat(exchange.log.of(SECOND_ID)).hasSize(1);
    }

    private void everyMemberDropsTheFirstPartition() {
        exchange.nodes.forEach(node ->
                node.answersInstead = slice -> slice.header().partition() == FIRST_ID ? new ToClient.Pong(0) : null);
    }

    private ControlState.Sending state() {
        return (ControlState.Sending) publisher.controls().get(0);
    }

    /** Publishes to the two partitions in turn, and returns how many slices that took. */
    private int slicesFor(int messages, int everyMillis, String body) {
        int before = exchange.slicesReceived();
        for (int i = 0; i < messages; i++) {
            publisher.send(text(body).withPartition(i % 2));
            exchange.runFor(everyMillis);
        }
        return exchange.slicesReceived() - before;
    }

    @Test
    void messagesGatherWhileSlicesQueueAndStopGatheringWithTheQueue() {
        exchange.orderingMillis = partition -> 10;
        slicesFor(20, 10, "calm");

        exchange.orderingMillis = partition -> 400;
        slicesFor(200, 10, "onset");
        assertThat(slicesFor(200, 10, "queued")).isLessThan(40);

        exchange.await(publisher.flush());
        exchange.orderingMillis = partition -> 10;
        assertThat(slicesFor(100, 5, "calm again")).isGreaterThan(95);
    }

    @Test
    void oneQuickAnswerIsForgottenOnADistantPath() {
        exchange.await(publisher.send(text("quick")));
        exchange.orderingMillis = partition -> 200;
        slicesFor(210, 100, "far");

        assertThat(slicesFor(100, 2, "far")).isEqualTo(100);
        assertThat(state().least()).isGreaterThanOrEqualTo(Duration.ofMillis(200));
    }

    @Test
    void oneLateLeaderCostsTheOthersAFewMillisecondsAtMost() {
        exchange.orderingMillis = partition -> partition == FIRST_ID ? 2_000 : 10;
        for (int i = 0; i < 100; i++) {
            slicesFor(2, 25, "trade");
            assertThat(state().gap()).isLessThan(Duration.ofMillis(10));
            assertThat(state().windowBytes()).isGreaterThan(SendController.MAX_WINDOW_BYTES * 9 / 10);
        }
    }

    @Test
    void aNewPublisherSendsItsWholeWindowAfterOneRoundTrip() {
        exchange.orderingMillis = partition -> 20;
        for (int i = 0; i < 60; i++) {
            publisher.send(text("x".repeat(60_000)));
        }

        assertThat(exchange.runUntil(publisher.flush()::isDone)).isLessThan(60);
    }

    @Test
    void theWindowShrinksWhileSlicesQueueAndRecoversAfterwards() {
        exchange.await(publisher.send(text("quick")));
        String large = "x".repeat(60_000);
        exchange.orderingMillis = partition -> 5_000;
        slicesFor(150, 1, large);
        exchange.await(publisher.flush());
        assertThat(state().windowBytes()).isEqualTo(SendController.MIN_WINDOW_BYTES);

        exchange.orderingMillis = partition -> 0;
        slicesFor(150, 1, large);
        exchange.await(publisher.flush());
        assertThat(state().windowBytes()).isEqualTo(SendController.MAX_WINDOW_BYTES);
    }

    @Test
    void whenTheWindowIsFullTheOldestMessagesGoFirstWhateverTheirPartition() {
        exchange.await(publisher.send(text("first")));
        exchange.await(publisher.send(text("first").withPartition(1)));
        String large = "x".repeat(60_000);
        exchange.isOrdering = false;
        for (int i = 0; i < 100; i++) {
            publisher.send(text(large));
        }
        exchange.runFor(10);
        for (int i = 0; i < 20; i++) {
            publisher.send(text(large).withPartition(1));
        }
        exchange.runFor(10);
        exchange.isOrdering = true;
        exchange.runUntil(() -> exchange.log.of(SECOND_ID).size() > 1);

        assertThat(exchange.nodes.stream()
                        .flatMap(node -> node.received.stream())
                        .skip(2)
                        .map(submission -> submission.header())
                        .distinct()
                        .takeWhile(header -> header.partition() == FIRST_ID))
                .hasSize(100);
    }

    @Test
    void oneStuckPartitionDoesNotHoldUpTheOthers() {
        exchange.await(publisher.send(text("first")));
        everyMemberDropsTheFirstPartition();
        for (int i = 1; i <= 15; i++) {
            publisher.send(text("stuck"));
            exchange.runFor(50);
            publisher.send(text("free").withPartition(1));
            exchange.runFor(50);
            assertThat(exchange.loggedTexts(SECOND_ID)).hasSize(i);
        }
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("first");
    }

    /** It holds each slice for less than the patience, and none is ever hedged. */
    @Test
    void aHomeCannotShrinkTheWindowUntilABulkPublisherFallsBehindForEver() {
        exchange.orderingMillis = partition -> 30;
        String large = "x".repeat(100_000);
        long[] longestMillis = {0};
        long[] promptAtMillis = {0};
        long[] dueMillis = {0};
        exchange.home().hears = message -> {
            if (message instanceof ToNode.Publish) {
                // One quick acknowledgement now and then makes the others look queued.
                long now = exchange.wallMillis();
                if (dueMillis[0] < now && now - promptAtMillis[0] > 9_000) {
                    promptAtMillis[0] = now;
                    dueMillis[0] = now;
                } else if (dueMillis[0] < now || now - promptAtMillis[0] < 8_000) {
                    dueMillis[0] = now + 440;
                }
                exchange.home().relayMillis = dueMillis[0] - now;
            }
            return message;
        };
        for (int i = 0; i < 1_000; i++) {
            long sentMillis = exchange.wallMillis();
            var unused = publisher
                    .send(text(large))
                    .whenComplete((receipt, error) ->
                            longestMillis[0] = Math.max(longestMillis[0], exchange.wallMillis() - sentMillis));
            exchange.runFor(50);
        }

        assertThat(longestMillis[0]).isLessThan(2_000);
    }
}
