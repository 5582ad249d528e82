package org.tallystick.gateway.produce;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponseCollection;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.Publisher;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.wire.App;
import org.tallystick.gateway.wire.Failures;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.InOrder;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.log.Limits;

/** Answers one app's produce requests. An answer without an error means that a certificate has been verified. Thread-safe. */
public final class Produce {
    private static final Logger LOG = LoggerFactory.getLogger(Produce.class);
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Batches stay with the client library after their request has timed out, so this bounds them during an outage. */
    private static final long MAX_UNSETTLED_BYTES = 256L * Limits.MIB;

    private static final long UNKNOWN_OFFSET = -1;

    private final App app;
    private final int plainInstance;
    private final Leases leases;
    private final AtomicLong unsettledBytes = new AtomicLong();
    private @Nullable Publisher plain;

    /** @param gatewayId tells apart the gateways that hold one credential */
    public Produce(App app, int gatewayId, Duration producerIdle) {
        this.app = app;
        this.leases = new Leases(app, gatewayId, producerIdle);
        this.plainInstance = Leases.instanceOf(gatewayId, Leases.MAX_LEASES);
    }

    public static ApiException noTransactions() {
        // The one error at which every client gives up at once.
        return new TransactionalIdAuthorizationException(
                "Tallystick has no transactions. Remove transactional.id: an idempotent producer is exactly-once in each partition.");
    }

    /** The ID means nothing until the producer first sends, so nothing is stored. */
    public static InitProducerIdResponseData newProducerId(InitProducerIdRequest request) {
        return request.data().transactionalId() != null
                ? new InitProducerIdResponseData().setErrorCode(Failures.codeOf(noTransactions()))
                : new InitProducerIdResponseData()
                        .setProducerId(RANDOM.nextLong(1L << 62))
                        .setProducerEpoch((short) 0);
    }

    /** @param order of the connection, whose batches must reach the publishers as they came */
    public CompletableFuture<ProduceResponseData> answer(ProduceRequest request, InOrder order) {
        return Futures.forEach(
                        request.data().topicData(),
                        topic -> Futures.forEach(
                                        topic.partitionData(),
                                        part -> answer(topic.name(), part, request.timeout(), order))
                                .thenApply(parts -> new TopicProduceResponse()
                                        .setName(topic.name())
                                        .setPartitionResponses(parts)))
                .thenApply(
                        topics -> new ProduceResponseData().setResponses(new TopicProduceResponseCollection(topics)));
    }

    private CompletableFuture<PartitionProduceResponse> answer(
            String topic, PartitionProduceData part, int timeoutMillis, InOrder order) {
        var response = new PartitionProduceResponse().setIndex(part.index()).setBaseOffset(UNKNOWN_OFFSET);
        return Futures.attempt(() -> publish(topic, part, order))
                .thenApply(Produce::baseOffsetOf)
                .orTimeout(Math.max(timeoutMillis, 1), TimeUnit.MILLISECONDS)
                .handle((offset, error) -> {
                    if (error == null) {
                        return response.setBaseOffset(offset);
                    }
                    ApiException cause = Failures.asKafkas(error);
                    return response.setErrorCode(Failures.codeOf(cause)).setErrorMessage(cause.getMessage());
                });
    }

    private CompletableFuture<List<Receipt>> publish(String topic, PartitionProduceData part, InOrder order) {
        if (unsettledBytes.get() > MAX_UNSETTLED_BYTES) {
            throw new NotEnoughReplicasException(
                    "The gateway holds all the unacknowledged messages that it can. The exchange may have no quorum.");
        }
        IncomingBatch batch = IncomingBatch.of(part.records());
        unsettledBytes.addAndGet(batch.bytes());
        CompletableFuture<TopicPartition> allowed = app.partition(topic, part.index(), Right.PUBLISH);
        return order.then(() -> allowed.thenApply(partition ->
                        batch.isIdempotent() ? leases.publish(partition, batch) : publishPlainly(partition, batch)))
                .thenCompose(receipts -> receipts)
                .whenComplete((_, error) -> {
                    unsettledBytes.addAndGet(-batch.bytes());
                    if (Failures.is(Failure.FENCED, error)) {
                        LOG.error(
                                "Another gateway publishes as {} with the same --id, and they fence each other. Give each its own.",
                                app.name());
                    }
                });
    }

    /** Producers that are not idempotent share one publisher. */
    private CompletableFuture<List<Receipt>> publishPlainly(TopicPartition partition, IncomingBatch batch) {
        Publisher publisher = plainPublisher();
        return Futures.forEach(publisher.sendTogether(partition, null, batch.contents()), receipt -> receipt)
                .whenComplete((_, error) -> {
                    if (Failures.is(Failure.FENCED, error)) {
                        forget(publisher);
                    }
                });
    }

    private synchronized Publisher plainPublisher() {
        if (plain == null) {
            plain = app.client().newPublisher(PublisherOptions.DEFAULT.withInstance(plainInstance));
        }
        return plain;
    }

    private synchronized void forget(Publisher fenced) {
        fenced.abort();
        plain = fenced.equals(plain) ? null : plain;
    }

    /** Kafka's clients count on from it. A batch too large for one slice may have had others' messages put in between. */
    private static long baseOffsetOf(List<Receipt> receipts) {
        long first = receipts.getFirst().offset();
        return receipts.getLast().offset() == first + receipts.size() - 1 ? first : UNKNOWN_OFFSET;
    }
}
