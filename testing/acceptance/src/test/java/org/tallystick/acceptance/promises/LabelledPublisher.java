package org.tallystick.acceptance.promises;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.tallystick.checker.history.Fingerprint;
import org.tallystick.checker.history.ObservedMessage;
import org.tallystick.client.Publisher;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.PublisherId;

/**
 * A recorded publisher whose IDs expire. Sequence numbers start afresh under each ID, so it writes a label and its own
 * count into every value, and the checker judges exactly-once and order by those.
 */
final class LabelledPublisher {
    private static final AtomicInteger LABELS = new AtomicInteger();

    private final RecordedExchange recordedExchange;
    private final Identity app;
    private final Publisher publisher;
    private final Predicate<ClientException> allowed;
    private final Consumer<String> outcomes;
    private final int label = LABELS.incrementAndGet();
    private final Map<TopicPartition, Long> counts = new HashMap<>();
    private final Set<PublisherId> ids = ConcurrentHashMap.newKeySet();
    private final AtomicInteger outstanding = new AtomicInteger();

    /** Any failure but the {@code allowed} ones breaks a promise. {@code outcomes} is told of those, and of each new ID. */
    LabelledPublisher(
            RecordedExchange recordedExchange,
            Identity app,
            Publisher publisher,
            Predicate<ClientException> allowed,
            Consumer<String> outcomes) {
        this.recordedExchange = recordedExchange;
        this.app = app;
        this.publisher = publisher;
        this.allowed = allowed;
        this.outcomes = outcomes;
    }

    static ObservedMessage messageOf(int partition, byte[] value) {
        var fields = ByteBuffer.wrap(value);
        return new ObservedMessage(partition, fields.getInt(), fields.getLong(), Fingerprint.ofContent(null, value));
    }

    /** Completes once the outcome is recorded, with whether it is an acknowledgement. */
    synchronized CompletableFuture<Boolean> send(TopicPartition partition, int bytes) {
        byte[] value = new byte[bytes];
        ThreadLocalRandom.current().nextBytes(value);
        ByteBuffer.wrap(value).putInt(label).putLong(counts.merge(partition, 1L, Long::sum) - 1);
        ObservedMessage observedMessage = messageOf(recordedExchange.idOf(partition), value);
        long sentMs = System.currentTimeMillis();
        outstanding.incrementAndGet();
        recordedExchange.recordSent(observedMessage, partition, app);
        return publisher
                .send(OutgoingMessage.of(partition.topic(), value).withPartition(partition.partition()))
                .handle((receipt, error) -> {
                    if (error == null) {
                        recordedExchange.recordAcknowledged(observedMessage, partition, receipt, app);
                        noteId(receipt, sentMs);
                    } else {
                        failed(observedMessage, Wait.cause(error));
                    }
                    outstanding.decrementAndGet();
                    return error == null;
                });
    }

    int outstanding() {
        return outstanding.get();
    }

    void close() {
        publisher.abort();
    }

    @Override
    public String toString() {
        return "publisher %d of %s, which awaits %d"
                .formatted(label, app.credential().app(), outstanding());
    }

    private void noteId(Receipt receipt, long sentMs) {
        if (ids.add(receipt.publisher()) && ids.size() > 1) {
            outcomes.accept("renewals");
        }
        // An ID is used for the first half of its life, so this message has waited for a whole ID to expire.
        if (receipt.timeMillis() - sentMs > ExpiringLoad.ID_LIFE.toMillis() / 2
                && ids.stream().anyMatch(id -> id.expiresAtMillis() > sentMs && id.isExpiredAt(receipt.timeMillis()))) {
            outcomes.accept("messages that outlived an ID");
        }
    }

    private void failed(ObservedMessage observedMessage, Throwable error) {
        if (error instanceof ClientException refusal && allowed.test(refusal)) {
            recordedExchange.recorder.givenUp(observedMessage, refusal.failure() != Failure.OUTCOME_UNKNOWN);
            outcomes.accept(refusal.failure().name());
        } else {
            recordedExchange.recorder.failed(observedMessage, error.toString());
        }
    }
}
