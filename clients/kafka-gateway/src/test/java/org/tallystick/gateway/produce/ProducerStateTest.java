package org.tallystick.gateway.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;

class ProducerStateTest {
    private static final Topic ORDERS = new Topic(
            "orders",
            List.of(new Placement("orders", 0, 1, 1, List.of(0))),
            1,
            Retention.DEFAULT,
            false,
            false,
            "customs",
            "customs",
            Access.OPEN,
            false);

    /** It has no IDs and nowhere to store runs, so a batch that it tried to send would fail with another error. */
    @SuppressWarnings("NullAway")
    private final ProducerState producer =
            new ProducerState(7, new TopicPartition("orders", 0), null, null, Runnable::run);

    private CompletableFuture<List<Receipt>> publish(int epoch, CompletableFuture<Topic> ready) {
        var record = new Content(null, new byte[1], List.of(), null);
        var batch = new IncomingBatch(7, (short) epoch, 0, List.of(record), 1);
        var alone = new WholeRequest();
        CompletableFuture<List<Receipt>> receipts = alone.add(
                producer.partition, batch, part -> producer.publish(batch, ready, part, new CompletableFuture<>(), 1));
        alone.end(Runnable::run, () -> false);
        return receipts;
    }

    /** The Java client has renumbered that batch. It sends it again after the one error, and fails it after the other. */
    @Test
    void aBatchWhoseEpochRoseWhileItWaitedIsOutOfOrderAndOnlyOneThatCameLaterIsStale() {
        var claimed = new CompletableFuture<Topic>();
        CompletableFuture<List<Receipt>> waiting = publish(0, claimed);
        var _ = publish(1, new CompletableFuture<>());
        CompletableFuture<List<Receipt>> late = publish(0, claimed);

        claimed.complete(ORDERS);

        assertThat(waiting.exceptionNow()).isInstanceOf(OutOfOrderSequenceException.class);
        assertThat(late.exceptionNow()).isInstanceOf(InvalidProducerEpochException.class);
    }
}
