package org.tallystick.client.engine;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** One publisher's messages. It takes all that it is given: bounding that is up to the caller. */
public final class PublisherEngine {
    /** A session is its start time in milliseconds times this, plus a random part, so that two are hardly ever equal. */
    static final int SESSIONS_PER_MILLI = 1 << 16;

    private static final long STICKY_MICROS = Scheduler.MILLIS;
    private static final long RESURVEY_MICROS = Scheduler.SECONDS;

    private final ClientContext clientContext;
    private final Routes routes;
    private final TopicDirectory topicDirectory;
    private final PublisherIds ids;
    private final Compression compression;
    private final long session;
    private final SendResults sendResults;
    private final Map<Integer, Sender> outboxesByGroup = new TreeMap<>();
    private final Map<String, Deque<PendingMessage>> awaitingTopic = new TreeMap<>();
    private final Runnable closer = this::close;
    private @Nullable ClientException stoppedBy;

    /** Most publishers keep to one topic, and so are spared three look-ups. No earlier message still waits for it. */
    private @Nullable Topic lastTopic;

    private @Nullable Sender lastOutbox;
    private int lastGroup;
    private int stickyChoice;
    private long stickySinceMicros;

    PublisherEngine(
            ClientContext clientContext,
            Routes routes,
            TopicDirectory topicDirectory,
            PublisherOptions options,
            IntConsumer onReleased) {
        this.clientContext = clientContext;
        this.routes = routes;
        this.topicDirectory = topicDirectory;
        this.ids = new PublisherIds(clientContext, options.ids());
        this.compression = options.compression();
        this.session = ids.givenSession != 0
                ? ids.givenSession
                : Math.max(1, clientContext.wallMillis) * SESSIONS_PER_MILLI
                        + clientContext.random.nextInt(SESSIONS_PER_MILLI);
        this.sendResults =
                new SendResults(clientContext, topicDirectory.receiptFactory, options.deliveryTimeout(), onReleased);
        this.stickyChoice = clientContext.random.nextInt(Integer.MAX_VALUE);
        this.stoppedBy = clientContext.isClosed ? ClientContext.closed() : null;
        clientContext.closers.add(closer);
    }

    /** The one that new messages go under. */
    public PublisherId id() {
        return ids.current();
    }

    private static ClientException noFixedId() {
        return new ClientException(
                Failure.NO_FIXED_ID,
                "Sequence numbers belong to one publisher ID, and this publisher renews its own, so nothing was"
                        + " published. Give it a named ID, with PublisherOptions.withInstance.");
    }

    public CompletableFuture<Receipt> send(OutgoingMessage message) {
        try {
            return send(PendingMessage.of(message, compression));
        } catch (ClientException tooLarge) {
            return CompletableFuture.failedFuture(tooLarge);
        }
    }

    public CompletableFuture<Receipt> send(PendingMessage message) {
        sendResults.add(message);
        if (message.sequence != null && ids.areRenewed()) {
            sendResults.fail(message, noFixedId());
            return message.receipt;
        }
        if (stoppedBy == null && lastTopic != null && lastTopic.name().equals(message.topic)) {

            assign(lastTopic, message);
            return message.receipt;
        }
        Topic topic = topicDirectory.proven(message.topic);
        if (stoppedBy != null) {
            sendResults.fail(message, stoppedBy);
        } else if (topic == null || awaitingTopic.containsKey(message.topic)) {
            message.joinQueue(awaitingTopic.computeIfAbsent(message.topic, this::lookUp));
        } else {
            lastTopic = topic;
            assign(topic, message);
        }
        return message.receipt;
    }

    /** Completes with the height of the batch that holds it. */
    CompletableFuture<Long> sendCommand(Encodable command) {
        var message = new PendingMessage("", null, null, null, command.encode());
        sendResults.add(message);
        if (stoppedBy != null) {
            sendResults.fail(message, stoppedBy);
        } else {
            outbox(0).add(Catalog.GOVERNANCE_PARTITION, message);
        }
        var height = new CompletableFuture<Long>();
        message.receipt.whenComplete((none, error) -> {
            if (error == null) {
                height.complete(message.loggedAtHeight);
            } else {
                height.completeExceptionally(error);
            }
        });
        return height;
    }

    private Deque<PendingMessage> lookUp(String name) {
        var waiting = new ArrayDeque<PendingMessage>();
        topicDirectory.findProven(
                name,
                ClientEngine.NEVER,
                topic -> {
                    awaitingTopic.remove(name);
                    for (PendingMessage message; (message = waiting.poll()) != null; ) {
                        assign(topic, message);
                    }
                },
                error -> {
                    awaitingTopic.remove(name);
                    sendResults.failAll(waiting, error);
                });
        return waiting;
    }

    private void assign(Topic topic, PendingMessage message) {
        int index = message.partition != null
                ? message.partition
                : (message.keyHash != null ? message.keyHash : stickyChoice()) % topic.partitionCount();
        if (index < topic.partitionCount()) {
            int group = topic.groupOf(index);
            if (lastOutbox == null || group != lastGroup) {
                lastOutbox = outbox(group);
                lastGroup = group;
            }
            lastOutbox.add(topic.partitionId(index), message);
        } else {
            sendResults.fail(message, TopicDirectory.noSuchPartition(topic, index));
        }
    }

    /** Messages without a key that come together go to one partition, where they share a slice. */
    private int stickyChoice() {
        if (clientContext.now() - stickySinceMicros >= STICKY_MICROS) {
            stickySinceMicros = clientContext.now();
            stickyChoice = (stickyChoice + 1) & Integer.MAX_VALUE;
        }
        return stickyChoice;
    }

    private Sender outbox(int group) {
        Sender sender = outboxesByGroup.get(group);
        if (sender == null) {
            sender = new Sender(
                    clientContext,
                    routes.main(group),
                    topicDirectory.denialChecker,
                    ids,
                    session,
                    sendResults,
                    this::stop);
            outboxesByGroup.put(group, sender);
        }
        return sender;
    }

    /** The number that the log expects next, by the newest slice that a quorum of members can prove. */
    public CompletableFuture<Long> nextSequence(TopicPartition partition) {
        if (ids.areRenewed()) {
            return CompletableFuture.failedFuture(noFixedId());
        }
        var result = new CompletableFuture<Long>();
        long deadlineMicros = clientContext.requestDeadline();
        topicDirectory.find(
                partition.topic(),
                deadlineMicros,
                topic -> {
                    if (partition.partition() < topic.partitionCount()) {
                        surveySequence(
                                topic.groupOf(partition.partition()),
                                topic.partitionId(partition.partition()),
                                deadlineMicros,
                                result);
                    } else {
                        result.completeExceptionally(TopicDirectory.noSuchPartition(topic, partition.partition()));
                    }
                },
                result::completeExceptionally);
        return result;
    }

    private void surveySequence(int group, int partition, long deadlineMicros, CompletableFuture<Long> result) {
        if (stoppedBy != null) {
            result.completeExceptionally(stoppedBy);
            return;
        }
        Sequencer sequencer = outbox(group).lane(partition);
        QuorumQuery.run(
                clientContext,
                routes.main(group),
                queryId -> new ToNode.SequenceQuery(queryId, id(), partition),
                (member, answer) -> answer instanceof ToClient.Latest latest && learn(sequencer, latest),
                clientContext.quorum(),
                answers -> {
                    if (answers >= clientContext.quorum() || stoppedBy != null) {
                        completeUnlessStopped(result, sequencer.provenNextSequence());
                    } else if (clientContext.now() >= deadlineMicros) {
                        result.completeExceptionally(new ClientException(
                                Failure.UNAVAILABLE,
                                "Only " + answers + " members answered, too few to be sure of the next sequence"
                                        + " number. Check their status, then try again."));
                    } else {
                        clientContext
                                .scheduler
                                .alarm(() -> surveySequence(group, partition, deadlineMicros, result))
                                .setIn(clientContext.jittered(RESURVEY_MICROS));
                    }
                });
    }

    private void completeUnlessStopped(CompletableFuture<Long> result, long sequence) {
        if (stoppedBy == null) {
            result.complete(sequence);
        } else {
            result.completeExceptionally(stoppedBy);
        }
    }

    private boolean learn(Sequencer sequencer, ToClient.Latest latest) throws InvalidProofException {
        SliceProof slice = latest.proof();
        if (slice != null && slice.header().nextSequence() > sequencer.provenNextSequence()) {
            checkOwn(
                    sequencer,
                    slice.header().publisher().equals(id()),
                    slice.header().partition());
            clientContext.verifier.verify(slice);
            sequencer.learn(slice.header().session(), slice.header().nextSequence());
        }
        SequenceProof expired = latest.expired();
        if (expired != null && expired.entry().nextSequence() > sequencer.provenNextSequence()) {
            checkOwn(sequencer, expired.entry().isOf(id()), expired.trim().partition());
            clientContext.verifier.verify(expired);
            sequencer.learn(expired.entry().session(), expired.entry().nextSequence());
        }
        return true;
    }

    private void checkOwn(Sequencer sequencer, boolean isOwnId, int partition) throws InvalidProofException {
        InvalidProofException.check(
                isOwnId && partition == sequencer.partition, "the proof is for another publisher or partition");
    }

    /** Completes when the future of every message sent so far has, whatever the outcomes. */
    public CompletableFuture<Void> flush() {
        var result = new CompletableFuture<Void>();
        // Outcomes decided in this turn are told first.
        CompletableFuture<Void> untold = sendResults.flush();
        clientContext.scheduler.later(() -> untold.thenRun(() -> result.complete(null)));
        return result;
    }

    /** Fails what has not been sent, and all that comes later. Slices already out still get their proofs. */
    private void stop(ClientException error) {
        stoppedBy = error;
        awaitingTopic.values().forEach(waiting -> sendResults.failAll(waiting, error));
        outboxesByGroup.values().forEach(sender -> sender.failQueued(error));
    }

    /** Fails every message that has no outcome yet. */
    public void close() {
        stop(ClientContext.closed());
        outboxesByGroup.values().forEach(Sender::close);
        sendResults.close();
        clientContext.closers.remove(closer);
    }
}
