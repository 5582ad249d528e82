package org.tallystick.gateway.produce;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponseCollection;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Publisher;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.wire.ClientSoftware;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.MemoryShare;
import org.tallystick.gateway.wire.ServedElsewhereException;
import org.tallystick.gateway.wire.StepQueue;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.Names;

/** Answers one app's produce requests. An answer without an error means that a certificate has been verified. Thread-safe. */
public final class ProduceHandler {
    private static final int MAX_PARTITIONS = 16_384;

    /** The Java client knows this value alone. */
    private static final long UNKNOWN_OFFSET = -1;

    /** Other clients count on from whatever they are given, so theirs stays negative over the largest batch. */
    private static final long UNKNOWN_OFFSETS = -1_000_000;

    /**
     * The connection on which a request came.
     *
     * @param order its batches must reach the publishers as they came
     */
    public record Caller(ClientSoftware software, MemoryShare memory, StepQueue order, MovedRetries movedRetries) {}

    private final GatewayApp app;
    private final IdempotentProducers idempotent;
    private final ServingClaim claim;
    private final Executor thread;
    private final Duration producerIdle;
    private final LateRequests lateRequests = new LateRequests();
    private final MovedKeys movedKeys;
    private @Nullable Publisher plain;

    /** @param thread the claim's */
    public ProduceHandler(GatewayApp app, ServingClaim claim, Executor thread, Duration producerIdle) {
        this.app = app;
        this.idempotent = new IdempotentProducers(app, claim, thread, producerIdle);
        this.claim = claim;
        this.thread = thread;
        this.producerIdle = producerIdle;
        this.movedKeys = new MovedKeys(producerIdle);
    }

    /** Each connection has its own. */
    public MovedRetries newMovedRetries() {
        return new MovedRetries(idempotent, lateRequests, movedKeys, thread, producerIdle, System::currentTimeMillis);
    }

    public static ApiException noTransactions() {
        // The one error at which every client gives up at once.
        return new TransactionalIdAuthorizationException(
                "Tallystick has no transactions. Remove transactional.id: an idempotent producer is exactly-once in each partition.");
    }

    /** The ID means nothing until the producer first sends, so nothing is stored. */
    public CompletableFuture<InitProducerIdResponseData> newProducerId(InitProducerIdRequest request) {
        var response = new InitProducerIdResponseData();
        return request.data().transactionalId() != null
                ? CompletableFuture.completedFuture(response.setErrorCode(KafkaErrors.codeOf(noTransactions())))
                : claim.newProducerId()
                        .thenApply(id -> response.setProducerId(id).setProducerEpoch((short) 0));
    }

    public CompletableFuture<ProduceResponseData> answer(ProduceRequest request, Caller caller) {
        if (request.data().topicData().stream()
                        .mapToLong(topic -> Math.max(1, topic.partitionData().size()))
                        .sum()
                > MAX_PARTITIONS) {
            throw new InvalidRequestException("a produce request names too many partitions");
        }
        MovedRetries.Request whole = caller.movedRetries().begin(request.timeout());
        CompletableFuture<List<TopicProduceResponse>> answers = Futures.forEach(
                request.data().topicData(),
                topic -> Futures.forEach(
                                topic.partitionData(),
                                part -> answer(topic.name(), part, request.timeout(), caller, whole))
                        .thenApply(parts ->
                                new TopicProduceResponse().setName(topic.name()).setPartitionResponses(parts)));
        caller.movedRetries().end(whole);
        return answers.thenApply(topics -> {
            List<Errors> errors = topics.stream()
                    .flatMap(topic -> topic.partitionResponses().stream())
                    .map(part -> Errors.forCode(part.errorCode()))
                    .filter(error -> error != Errors.NONE)
                    .toList();
            boolean asksForARetry = errors.stream().anyMatch(error -> error.exception() instanceof RetriableException);
            if (errors.isEmpty() || asksForARetry) {
                whole.onAnswered(asksForARetry);
            } else {
                whole.onFailed();
            }
            return new ProduceResponseData().setResponses(new TopicProduceResponseCollection(topics));
        });
    }

    private CompletableFuture<PartitionProduceResponse> answer(
            String topic, PartitionProduceData part, int timeoutMillis, Caller caller, MovedRetries.Request whole) {
        long unknown = caller.software() == ClientSoftware.JAVA ? UNKNOWN_OFFSET : UNKNOWN_OFFSETS;
        var response = new PartitionProduceResponse().setIndex(part.index()).setBaseOffset(unknown);
        var answered = new CompletableFuture<Errors>();
        return Futures.attempt(() -> publish(topic, part, caller, whole, answered))
                .thenApply(base -> base.orElse(unknown))
                .orTimeout(Math.max(timeoutMillis, 1), TimeUnit.MILLISECONDS)
                .handle((offset, error) -> {
                    ApiException cause = error == null ? null : answerFor(error);
                    answered.complete(cause == null ? Errors.NONE : Errors.forException(cause));
                    if (cause == null) {
                        return response.setBaseOffset(offset);
                    }
                    return response.setErrorCode(KafkaErrors.codeOf(cause)).setErrorMessage(cause.getMessage());
                });
    }

    /**
     * A batch that was under way when the app lost its right may still be logged, so its outcome is unknown. Only a batch that
     * {@link GatewayApp#partition} stops is refused for good.
     *
     * <p>The last writes of a gateway that is stopping after a loss put producers in doubt. It leaves that final error to the next gateway,
     * and says why it stops, as it does just before those writes and just after them.
     */
    private ApiException answerFor(Throwable error) {
        ApiException cause = KafkaErrors.asKafkas(error);
        app.onError(error);
        ServedElsewhereException end = claim.stoppingAfterALoss();
        if (end != null && cause instanceof UnknownServerException) {
            return KafkaErrors.asKafkas(end);
        }
        boolean wasUnderWay = KafkaErrors.causeOf(error) instanceof ClientException;
        return wasUnderWay && cause instanceof AuthorizationException
                ? new TimeoutException("The batch may or may not be logged. " + cause.getMessage())
                : cause;
    }

    /** A batch stays with the client library after its request has timed out or its connection has closed, and is charged as long. */
    private CompletableFuture<OptionalLong> publish(
            String topic,
            PartitionProduceData part,
            Caller caller,
            MovedRetries.Request whole,
            CompletableFuture<Errors> answered) {
        MemoryShare memory = caller.memory();
        IncomingBatch batch = IncomingBatch.of(part.records(), caller.software(), memory.unpacking());
        ApiException refusal = ReceiptTopics.isReceiptsTopic(topic)
                ? new InvalidTopicException(
                        "The gateway keeps names that begin so for receipts, which can only be read.")
                : batch.refusal();
        boolean isTaken = refusal == null && memory.takeForBatch(batch.bytes());
        int charged = isTaken ? batch.bytes() : 0;
        CompletableFuture<TopicPartition> allowed = isTaken
                ? app.partition(topic, part.index(), Right.PUBLISH)
                : CompletableFuture.failedFuture(
                        refusal != null ? refusal : new NotEnoughReplicasException(memory.describeLack()));
        // Even a batch that is refused must be noted, as its producer's next one may not overtake it.
        CompletableFuture<List<Receipt>> receipts = batch.isIdempotent() && Names.isValid(topic) && part.index() >= 0
                ? publishOnce(
                        new TopicPartition(topic, part.index()),
                        batch,
                        allowed.thenCompose(_ -> app.topic(topic)),
                        whole,
                        answered)
                : caller.order()
                        .then(() -> allowed.thenApply(partition -> publishPlainly(partition, batch)))
                        .thenCompose(sent -> sent);
        int count = batch.contents().size();
        return receipts.whenComplete((_, _) -> memory.give(charged)).thenApply(logged -> baseOffsetOf(logged, count));
    }

    /** Of the clients that are tested, only kafkajs deals a retry's records anew, and it gives no name. */
    private CompletableFuture<List<Receipt>> publishOnce(
            TopicPartition partition,
            IncomingBatch batch,
            CompletableFuture<Topic> allowed,
            MovedRetries.Request whole,
            CompletableFuture<Errors> answered) {
        boolean mayMove = batch.sender() == ClientSoftware.UNNAMED;
        return idempotent.publish(partition, batch, mayMove ? whole.add(partition, batch, allowed) : allowed, answered);
    }

    /** Producers that are not idempotent share one publisher, whose IDs the client library draws and renews. */
    private CompletableFuture<List<Receipt>> publishPlainly(TopicPartition partition, IncomingBatch batch) {
        return BatchOutcome.of(plainPublisher().sendTogether(partition, null, batch.contents()))
                .thenApply(BatchOutcome::receiptsOrThrow);
    }

    private synchronized Publisher plainPublisher() {
        if (plain == null) {
            plain = app.client().newPublisher(PublisherOptions.DEFAULT);
        }
        return plain;
    }

    /**
     * Kafka's clients count on from it. A batch too large for one slice may have had others' messages put in between, and records
     * that have been trimmed have no receipts.
     */
    private static OptionalLong baseOffsetOf(List<Receipt> receipts, int count) {
        return receipts.size() == count
                        && receipts.getLast().offset() == receipts.getFirst().offset() + count - 1
                ? OptionalLong.of(receipts.getFirst().offset())
                : OptionalLong.empty();
    }
}
