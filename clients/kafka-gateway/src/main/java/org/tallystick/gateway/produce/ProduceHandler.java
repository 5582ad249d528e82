package org.tallystick.gateway.produce;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.InvalidRequiredAcksException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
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
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.GroupWaits;
import org.tallystick.gateway.app.PlainCopies;
import org.tallystick.gateway.app.QuorumCheck;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.batch.MissingKeys;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.habits.UnnamedLibrary;
import org.tallystick.gateway.kafkajs.LateRequests;
import org.tallystick.gateway.kafkajs.ListingOrder;
import org.tallystick.gateway.kafkajs.MovedKeys;
import org.tallystick.gateway.kafkajs.MovedRetries;
import org.tallystick.gateway.wire.ConnectionHandle;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.Inflow;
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
    static final long LEAST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** What the batches of one request share. */
    private record Call(
            ClientSoftware software,
            UnnamedLibrary library,
            String clientId,
            Deadline deadline,
            MovedRetries.Request moves,
            WholeRequest whole,
            List<CompletableFuture<?>> outcomes) {}

    private final GatewayApp app;
    private final IdempotentProducers idempotent;
    private final ServingClaim claim;
    private final ClaimCheck claimCheck;
    private final PlainPublisher plainPublisher;
    private final PlainProducers plain;

    private final ScheduledExecutorService thread;
    private final Duration producerIdle;
    private final LateRequests lateRequests = new LateRequests();
    private final MovedKeys movedKeys;
    private final SecretReaders secretReaders;
    private final FirstKeys firstKeys;
    private final MissingKeys missingKeys;

    /** @param thread the claim's */
    public ProduceHandler(GatewayApp app, ServingClaim claim, ScheduledExecutorService thread, Duration producerIdle) {
        this.app = app;
        this.idempotent = new IdempotentProducers(app, claim, thread, producerIdle);
        this.plainPublisher = new PlainPublisher(app.client(), claim, thread);
        this.plain = new PlainProducers(plainPublisher::publish, thread);
        this.claim = claim;
        this.claimCheck = new ClaimCheck(app, claim);
        this.thread = thread;
        this.producerIdle = producerIdle;
        this.movedKeys = new MovedKeys(producerIdle);
        this.secretReaders = new SecretReaders(app, claim);
        this.firstKeys = new FirstKeys(app, thread);
        this.missingKeys = new MissingKeys(app.name());
    }

    public SecretReaders secretReaders() {
        return secretReaders;
    }

    /** @param itsThread the connection's */
    public Connection connect(MemoryShare memory, ScheduledExecutorService itsThread, Inflow inflow, GroupWaits waits) {
        return new Connection(memory, itsThread, inflow, waits);
    }

    public static boolean isFromKafkajs(ProduceRequest request, String clientId) {
        return UnnamedLibrary.of(request, clientId) == UnnamedLibrary.KAFKAJS;
    }

    /** The ID means nothing until the producer first sends, so nothing is stored. */
    public CompletableFuture<InitProducerIdResponseData> newProducerId(InitProducerIdRequest request) {
        var response = new InitProducerIdResponseData();
        return request.data().transactionalId() != null
                ? CompletableFuture.completedFuture(
                        response.setErrorCode(KafkaErrors.codeOf(KafkaErrors.noTransactions())))
                : claim.newProducerId()
                        .thenApply(id -> response.setProducerId(id).setProducerEpoch((short) 0));
    }

    /** Clients ask any broker for an ID. No error sends them to another, but a closed connection does. */
    public CompletableFuture<InitProducerIdResponseData> newProducerIdForTheHolder(
            InitProducerIdRequest request, ConnectionHandle connection) {
        if (request.data().transactionalId() != null) {
            return newProducerId(request);
        }
        return claim.newProducerIdForTheHolder(producerIdle).thenApply(id -> {
            if (id.isEmpty()) {
                connection.close().run();
                throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
            }
            return new InitProducerIdResponseData()
                    .setProducerId(id.getAsLong())
                    .setProducerEpoch((short) 0);
        });
    }

    /** One connection's produce requests. Its thread calls it. */
    public final class Connection {
        private final String user;
        private final BatchIntake intake;
        private final Inflow inflow;
        private final GroupWaits waits;
        private final ScheduledExecutorService itsThread;
        private final PlainProducers.Connection plainOrder;
        private final MovedRetries movedRetries =
                new MovedRetries(idempotent, lateRequests, movedKeys, thread, producerIdle, claim.clock()::millis);

        /** Its batches must reach the publishers as they came. */
        private final StepQueue order;

        private Connection(MemoryShare memory, ScheduledExecutorService itsThread, Inflow inflow, GroupWaits waits) {
            this.user = memory.user();
            this.waits = waits;
            this.itsThread = itsThread;
            this.intake = new BatchIntake(
                    memory, app.policy().timestampLead(), claim.clock()::millisForTimestamps, itsThread);
            this.inflow = inflow;
            this.plainOrder = plain.connect(inflow::hangUp);
            this.order = new StepQueue(itsThread);
        }

        public ListingOrder partitionOrder() {
            return movedRetries.partitionOrder();
        }

        public CompletableFuture<ProduceResponseData> answer(
                ProduceRequest request, ClientSoftware software, String clientId, long beganAtNanos) {
            if (request.data().topicData().stream()
                            .mapToLong(
                                    topic -> Math.max(1, topic.partitionData().size()))
                            .sum()
                    > MAX_PARTITIONS) {
                throw new InvalidRequestException("a produce request names too many partitions");
            }
            if (Math.abs(request.acks()) > 1) {
                return CompletableFuture.failedFuture(new InvalidRequiredAcksException("acks is 0, 1 or all."));
            }
            UnnamedLibrary library = UnnamedLibrary.of(request, clientId);
            movedRetries.onRequestOf(library);
            var call = new Call(
                    software,
                    library,
                    clientId,
                    Deadline.of(request, beganAtNanos),
                    movedRetries.begin(request.timeout()),
                    new WholeRequest(),
                    new ArrayList<>());
            CompletableFuture<List<TopicProduceResponse>> answers = Futures.forEach(
                    request.data().topicData(),
                    topic -> Futures.forEach(topic.partitionData(), part -> answer(topic.name(), part, call))
                            .thenApply(parts -> new TopicProduceResponse()
                                    .setName(topic.name())
                                    .setPartitionResponses(parts)));
            CompletableFuture<Void> taken = order.then(() -> {
                movedRetries.end(call.moves);
                call.whole.end(thread, call.moves::letGo);
                return CompletableFuture.completedFuture(null);
            });
            inflow.pauseUntil(taken);
            Future<?> timeout = itsThread.schedule(
                    () -> call.outcomes.forEach(late -> late.completeExceptionally(KafkaErrors.timedOut())),
                    Math.max(call.deadline.leftNanos(), LEAST_WAIT_NANOS),
                    TimeUnit.NANOSECONDS);
            return taken.thenCompose(_ -> answers).thenApply(topics -> {
                timeout.cancel(false);
                return responseOf(topics, call);
            });
        }

        private CompletableFuture<PartitionProduceResponse> answer(String topic, PartitionProduceData part, Call call) {
            long unknown = call.software.unknownOffset();
            var response = new PartitionProduceResponse().setIndex(part.index()).setBaseOffset(unknown);
            var answered = new CompletableFuture<Errors>();
            CompletableFuture<Destination> destination =
                    Destination.of(app.partitions(), topic, part.index(), call.deadline);
            CompletableFuture<Long> outcome = order.then(() -> Futures.on(itsThread, destination)
                            .thenCompose(to -> intake.take(
                                            part.records(), call.software, call.deadline, call.whole.isEmpty())
                                    .thenApply(batch -> publishCharged(to, batch.from(call.library), call, answered))))
                    .thenCompose(base -> base)
                    .thenApply(base -> base.orElse(unknown));
            call.outcomes.add(outcome);
            if (!destination.isDone()) {
                // It may be waiting for the topic's first key.
                var _ = app.partition(topic, part.index(), Right.PUBLISH)
                        .thenCompose(_ -> app.topic(topic))
                        .thenCompose(its -> firstKeys.onBatchFor(its, user, outcome));
            }
            return outcome.handle((offset, error) -> {
                ApiException cause = error == null ? null : answerFor(error);
                answered.complete(cause == null ? Errors.NONE : Errors.forException(cause));
                if (cause == null) {
                    return response.setBaseOffset(offset);
                }
                return response.setErrorCode(KafkaErrors.codeOf(cause)).setErrorMessage(cause.getMessage());
            });
        }

        /** A batch that has been sent stays with the client library after its request has timed out, and is charged as long. */
        private CompletableFuture<OptionalLong> publishCharged(
                Destination to, IncomingBatch batch, Call call, CompletableFuture<Errors> answered) {
            int bytes = batch.bytes();
            int count = batch.contents().size();
            CompletableFuture<OptionalLong> base = Futures.attempt(() -> publish(to, batch, call, answered))
                    .whenComplete((_, _) -> intake.release(bytes))
                    .thenCompose(logged -> baseOffsetOf(logged, count));
            // P4: any other producer's retry could be logged as well, so it is given all of its time.
            return batch.isIdempotent() && !batch.sender().mayChangeARetry()
                    ? waits.unlessSilent(
                            to.topic(),
                            to.index(),
                            base,
                            () -> new TimeoutException("Too few members answer. `tally status` shows which."))
                    : base;
        }

        private CompletableFuture<List<Receipt>> publish(
                Destination to, IncomingBatch batch, Call call, CompletableFuture<Errors> answered) {
            String topic = to.topic();
            int index = to.index();
            if (to.isNowhere()
                    && !(KafkaErrors.causeOf(to.checked().exceptionNow()) instanceof AuthorizationException)) {
                // P2: the producer sends it again, with all that it has sent since.
                inflow.hangUp();
            }
            CompletableFuture<Topic> allowed = allow(to, batch, call, waits);
            if (!Names.isValid(topic) || index < 0) {
                // No such partition is ever allowed.
                return allowed.thenApply(_ -> List.of());
            }
            // Even a batch that is refused must be noted, as its producer's next one may not overtake it.
            var partition = new TopicPartition(topic, index);
            CompletableFuture<List<Receipt>> receipts = batch.isIdempotent()
                    ? publishOnce(to, batch, allowed, call, answered)
                    : publishPlain(partition, batch, allowed, call, answered);
            CompletableFuture<Boolean> mayGetAKey = allowed.exceptionallyCompose(
                            error -> KafkaErrors.is(Failure.NO_KEY, error) ? app.topic(topic) : allowed)
                    .thenCompose(its -> firstKeys.onBatchFor(its, user, receipts));
            return missingKeys.refuseWithoutAKey(topic, receipts, mayGetAKey).thenApply(logged -> {
                quorumOf(allowed.resultNow(), index).onHeard();
                return logged;
            });
        }

        private CompletableFuture<List<Receipt>> publishPlain(
                TopicPartition partition,
                IncomingBatch batch,
                CompletableFuture<Topic> allowed,
                Call call,
                CompletableFuture<Errors> answered) {
            CompletableFuture<Boolean> isCensored = allowed.thenCompose(
                    topic -> preparePlain(partition, topic.groupOf(partition.partition()), call.deadline)
                            .thenApply(_ -> ConnectorTraces.wouldLeakFrom(batch.contents(), topic, app.policy())));
            return plain.publish(
                            plainOrder,
                            partition,
                            batch,
                            call.deadline,
                            isCensored.thenApply(
                                    isSo -> isSo ? ConnectorTraces.leftOutOf(batch.contents()) : batch.contents()),
                            answered)
                    .thenApply(logged -> {
                        if (isCensored.resultNow()) {
                            throw ConnectorTraces.loggedWithout();
                        }
                        return logged;
                    });
        }

        public void close() {
            intake.close();
            plainOrder.onClosed();
        }
    }

    private static ProduceResponseData responseOf(List<TopicProduceResponse> topics, Call call) {
        List<Errors> errors = topics.stream()
                .flatMap(topic -> topic.partitionResponses().stream())
                .map(part -> Errors.forCode(part.errorCode()))
                .filter(error -> error != Errors.NONE)
                .toList();
        boolean asksForARetry = errors.stream().anyMatch(error -> error.exception() instanceof RetriableException);
        if (errors.isEmpty() || asksForARetry) {
            call.moves.onAnswered(asksForARetry);
        } else {
            call.moves.onFailed();
        }
        return new ProduceResponseData().setResponses(new TopicProduceResponseCollection(topics));
    }

    /**
     * A batch that was under way when the app lost its right may still be logged, so its outcome is unknown. Only a batch that
     * {@link GatewayApp#partition} or {@link MissingKeys} stops is refused for good.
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

    /** Fails if the batch must not be sent. One that wants no answer is kept through an outage, as nobody would send it again. */
    private CompletableFuture<Topic> allow(Destination to, IncomingBatch batch, Call call, GroupWaits waits) {
        String topic = to.topic();
        ApiException refusal = ReceiptTopics.isReceiptsTopic(topic)
                ? new InvalidTopicException(
                        "The gateway keeps names that begin so for receipts, which can only be read.")
                : batch.refusal();
        if (refusal != null) {
            return CompletableFuture.failedFuture(refusal);
        }
        CompletableFuture<Topic> found = to.checked()
                .thenCompose(_ -> app.topic(topic))
                .thenCompose(its -> {
                    ConnectorSettings.requireSafe(batch.contents(), its, app.policy());
                    if (batch.isIdempotent() && ConnectorTraces.wouldLeakFrom(batch.contents(), its, app.policy())) {
                        throw ConnectorTraces.refused();
                    }
                    PlainCopies.requireNoneIn(batch.contents(), batch.sources(), its, call.clientId, app);
                    return secretReaders.requireNoCopyInto(its, call.clientId).thenApply(_ -> its);
                });
        return call.deadline.isNever()
                ? found
                : found.thenCompose(its -> awaitQuorum(its.groupOf(to.index()), batch, call.deadline, waits)
                        .thenApply(_ -> its));
    }

    /**
     * P2: Kafka's Java client sends refused batches again in reverse. So those that no numbers keep in order get all of their time. That holds up
     * no other group, for which this client is shown another broker.
     */
    private CompletableFuture<Void> awaitQuorum(int group, IncomingBatch batch, Deadline deadline, GroupWaits waits) {
        QuorumCheck quorum = app.quorumOf(group, thread);
        return batch.sender().resendsInReverse() && !batch.isIdempotent()
                ? quorum.confirmUnless(deadline::hasPassed)
                : waits.unlessSilent(group, quorum.confirm(), QuorumCheck::notSent);
    }

    private CompletableFuture<Void> preparePlain(TopicPartition partition, int group, Deadline deadline) {
        CompletableFuture<Void> confirmed = claimCheck.confirm(group, deadline);
        return deadline.isNever()
                ? confirmed.thenRunAsync(
                        () -> plainPublisher.holdBackAfterALapse(
                                partition, app.quorumOf(group, thread), claimCheck::isOver),
                        thread)
                : confirmed;
    }

    private QuorumCheck quorumOf(Topic topic, int index) {
        return app.quorumOf(topic.groupOf(index), thread);
    }

    /** Of the clients that are tested, only kafkajs deals a retry's records anew and lends out its numbers, and it gives no name. */
    private CompletableFuture<List<Receipt>> publishOnce(
            Destination to,
            IncomingBatch batch,
            CompletableFuture<Topic> allowed,
            Call call,
            CompletableFuture<Errors> answered) {
        var partition = new TopicPartition(to.topic(), to.index());
        if (batch.sender().mayChangeARetry()) {
            return idempotent.publish(
                    partition, batch, call.moves.add(partition, to.kafkas(), batch, allowed), call.whole, answered);
        }
        var alone = new WholeRequest();
        CompletableFuture<List<Receipt>> receipts = idempotent.publish(partition, batch, allowed, alone, answered);
        alone.end(thread, () -> false);
        return receipts;
    }

    /**
     * Kafka's clients count on from it. A batch too large for one slice may have had others' messages put in between, and records
     * that have been trimmed have no receipts. The batch is logged even if its offset cannot be told.
     */
    private CompletableFuture<OptionalLong> baseOffsetOf(List<Receipt> receipts, int count) {
        if (receipts.size() != count) {
            return CompletableFuture.completedFuture(OptionalLong.empty());
        }
        Receipt first = receipts.getFirst();
        Receipt last = receipts.getLast();
        return app.numbers()
                .ofRecord(first)
                .thenCombine(
                        app.numbers().ofRecord(last),
                        (base, end) -> end == base + count - 1 ? OptionalLong.of(base) : OptionalLong.empty())
                .exceptionally(_ -> OptionalLong.empty());
    }
}
