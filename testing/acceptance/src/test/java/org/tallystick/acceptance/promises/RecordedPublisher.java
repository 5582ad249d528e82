package org.tallystick.acceptance.promises;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.tallystick.checker.history.Fingerprint;
import org.tallystick.checker.history.ObservedMessage;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;

/** An app that publishes through the client library, and records what it sent and what came back. */
final class RecordedPublisher {
    /** One send. The record is written before {@code receipt} completes. */
    record Sent(
            TopicPartition partition,
            OutgoingMessage outgoing,
            ObservedMessage message,
            CompletableFuture<Receipt> receipt) {}

    private final RecordedExchange recordedExchange;
    private final Identity app;
    private final ClientOptions options;
    private final PublisherOptions publisherOptions;
    private final SplittableRandom random = new SplittableRandom();
    private final Map<TopicPartition, Long> nextSequences = new HashMap<>();
    private final Set<Sent> outstanding = ConcurrentHashMap.newKeySet();
    private TallyClient client;
    private Publisher publisher;

    RecordedPublisher(
            RecordedExchange recordedExchange, Identity app, ClientOptions options, PublisherOptions publisherOptions) {
        this.recordedExchange = recordedExchange;
        this.app = app;
        this.options = options;
        // It resends under sequence numbers, and resumes after a restart.
        this.publisherOptions = publisherOptions.withInstance(0);
        this.client = recordedExchange.connect(app, options);
        this.publisher = client.newPublisher(this.publisherOptions);
    }

    Identity app() {
        return app;
    }

    synchronized Publisher library() {
        return publisher;
    }

    synchronized byte[] randomBytes(int length) {
        byte[] value = new byte[length];
        random.nextBytes(value);
        return value;
    }

    Sent send(TopicPartition partition) {
        return send(partition, OutgoingMessage.of(partition.topic(), randomBytes(200)));
    }

    /** The sequence number is counted here and not given to the library, so that the checker tests its counting. */
    synchronized Sent send(TopicPartition partition, OutgoingMessage outgoing) {
        long sequence = nextSequences.merge(partition, 1L, Long::sum) - 1;
        return transmit(partition, outgoing.withPartition(partition.partition()), sequence);
    }

    List<Sent> sendToEach(List<TopicPartition> partitions) {
        return partitions.stream().map(this::send).toList();
    }

    /** Sends one message to each partition, and waits until all are acknowledged. */
    List<Sent> publishToEach(List<TopicPartition> partitions) {
        List<Sent> sent = sendToEach(partitions);
        Wait.onAll(sent.stream().map(Sent::receipt).toList());
        return sent;
    }

    Sent resend(Sent original) {
        long sequence = original.message().sequence();
        return transmit(original.partition(), original.outgoing().withSequence(sequence), sequence);
    }

    /** Sends fresh bytes under a sequence number that must be refused, and returns the refusal. */
    ClientException refusalOf(TopicPartition partition, long sequence) {
        var outgoing = OutgoingMessage.of(partition.topic(), randomBytes(200)).withPartition(partition.partition());
        Sent sent = transmit(partition, outgoing.withSequence(sequence), sequence);
        recordedExchange.recorder.abandoned(sent.message());
        return Wait.onFailure(sent.receipt());
    }

    /** Ends the app without waiting for anything, and starts it again with only its keys. */
    synchronized void restart() {
        outstanding.forEach(sent -> recordedExchange.recorder.abandoned(sent.message()));
        outstanding.clear();
        client.close();
        client = recordedExchange.connect(app, options);
        publisher = client.newPublisher(publisherOptions);
    }

    int outstanding() {
        return outstanding.size();
    }

    void awaitAnswers() {
        Wait.until(
                () -> app.credential().app().name() + " had answers for "
                        + outstanding.stream().limit(10).map(Sent::message).toList(),
                outstanding::isEmpty);
    }

    private synchronized Sent transmit(TopicPartition partition, OutgoingMessage outgoing, long sequence) {
        long content = Fingerprint.ofContent(
                outgoing.content().key(), outgoing.content().value());
        var observedMessage = new ObservedMessage(
                recordedExchange.idOf(partition), Fingerprint.of(publisher.id().encode()), sequence, content);
        var sent = new Sent(partition, outgoing, observedMessage, new CompletableFuture<>());
        outstanding.add(sent);
        recordedExchange.recordSent(observedMessage, partition, app);
        publisher.send(outgoing).whenComplete((receipt, error) -> {
            if (error == null) {
                acknowledged(sent, receipt);
                sent.receipt().complete(receipt);
            } else {
                recordedExchange.recorder.failed(
                        observedMessage, Wait.cause(error).toString());
                sent.receipt().completeExceptionally(Wait.cause(error));
            }
            outstanding.remove(sent);
        });
        return sent;
    }

    private void acknowledged(Sent sent, Receipt receipt) {
        recordedExchange.recordAcknowledged(sent.message(), sent.partition(), receipt, app);
    }
}
