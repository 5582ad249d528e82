package org.tallystick.gateway.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.ledger.log.Limits;

class PlainProducersTest {
    private static final TopicPartition FIRST = new TopicPartition("orders", 0);
    private static final TopicPartition SECOND = new TopicPartition("orders", 1);
    private static final CompletableFuture<?> ALLOWED = CompletableFuture.completedFuture(null);
    private static final CompletableFuture<?> NO_QUORUM =
            CompletableFuture.failedFuture(new NotEnoughReplicasException());

    private final SequencedMap<String, CompletableFuture<List<Receipt>>> sent = new LinkedHashMap<>();
    private final Map<String, CompletableFuture<Void>> answers = new HashMap<>();
    private final PlainProducers producers = new PlainProducers(
            (_, contents) -> sent.computeIfAbsent(
                    new String(Objects.requireNonNull(contents.getFirst().value()), StandardCharsets.UTF_8),
                    _ -> new CompletableFuture<>()),
            Runnable::run);

    private int hangUps;
    private PlainProducers.Connection connection = connect();
    private Duration timeout = Duration.ofHours(1);
    private int bytes = 1;

    @Test
    void aBatchBehindARefusedOneEndsItsConnectionAndBothAreTakenOnTheNext() {
        publish("a", FIRST, NO_QUORUM);

        assertThat(publish("b", FIRST, ALLOWED)).isFalse();
        assertThat(hangUps).isOne();

        connection = connect();
        publish("a", FIRST, ALLOWED);
        publish("b", FIRST, ALLOWED);
        assertThat(sent.keySet()).containsExactly("a", "b");
    }

    @Test
    void whileOnePartitionIsRefusedTheConnectionServesTheOthers() {
        publish("a", FIRST, NO_QUORUM);
        publish("a", FIRST, NO_QUORUM);
        publish("b", SECOND, ALLOWED);

        assertThat(sent).containsOnlyKeys("b");
        assertThat(hangUps).isZero();
    }

    @Test
    void aBatchThatIsRefusedForGoodHoldsNothingUp() {
        publish("a", FIRST, CompletableFuture.failedFuture(IncomingBatch.tooLarge()));
        publish("b", FIRST, ALLOWED);

        assertThat(sent).containsOnlyKeys("b");
    }

    @Test
    void aBatchThatTimesOutWhileItWaitsIsNeverSentAndNorAreThoseBehindIt() {
        bytes = 5 * Limits.MIB;
        List.of("a", "b", "c").forEach(value -> publish(value, FIRST, ALLOWED));
        connection = connect();
        publish("another's", FIRST, ALLOWED);

        Objects.requireNonNull(answers.get("b")).complete(null);
        acknowledge("a");

        assertThat(sent.keySet()).containsExactly("a", "another's");
        assertThat(hangUps).isOne();
    }

    @Test
    void norIsOneThatHasTimedOutBeforeItsTurn() {
        timeout = Duration.ZERO;

        assertThat(publish("a", FIRST, ALLOWED)).isFalse();
        assertThat(sent).isEmpty();
    }

    @Test
    void retriesDoNotPileUpBehindABatchThatTimedOutAfterItWasSent() throws InterruptedException {
        for (timeout = Duration.ofMillis(10); !publish("first try", FIRST, ALLOWED); connection = connect()) {
            timeout = timeout.multipliedBy(2);
        }
        Thread.sleep(timeout.plusMillis(1));

        timeout = Duration.ofHours(1);
        publish("second try", FIRST, ALLOWED);
        Objects.requireNonNull(answers.get("second try")).complete(null);
        connection = connect();
        publish("third try", FIRST, ALLOWED);
        acknowledge("first try");

        assertThat(sent.keySet()).containsExactly("first try", "third try");
    }

    private PlainProducers.Connection connect() {
        return producers.connect(() -> hangUps++);
    }

    private void acknowledge(String value) {
        Objects.requireNonNull(sent.get(value)).complete(List.of());
    }

    /** Returns false if it has been refused. */
    private boolean publish(String value, TopicPartition partition, CompletableFuture<?> allowed) {
        var content = new Content(null, value.getBytes(StandardCharsets.UTF_8), List.of(), null);
        var answered = new CompletableFuture<Void>();
        answers.put(value, answered);
        return !producers
                .publish(
                        connection,
                        partition,
                        new IncomingBatch(-1, (short) -1, -1, List.of(content), bytes),
                        new Deadline(System.nanoTime(), timeout.toNanos()),
                        allowed.thenApply(_ -> List.of(content)),
                        answered)
                .isCompletedExceptionally();
    }
}
