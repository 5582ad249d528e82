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

    private static final long STICKY_MICROS = Agenda.MILLIS;
    private static final long RESURVEY_MICROS = Agenda.SECONDS;

    private final Context context;
    private final Routes routes;
    private final Topics topics;
    private final PublisherIds ids;
    private final Compression compression;
    private final long session;
    private final Outcomes outcomes;
    private final Map<Integer, Outbox> outboxesByGroup = new TreeMap<>();
    private final Map<String, Deque<Pending>> awaitingTopic = new TreeMap<>();
    private final Runnable closer = this::close;
    private @Nullable ClientException stoppedBy;

    /** Most publishers keep to one topic, and so are spared three look-ups. No earlier message still waits for it. */
    private @Nullable Topic lastTopic;

    private @Nullable Outbox lastOutbox;
    private int lastGroup;
    private int stickyChoice;
    private long stickySinceMicros;

    PublisherEngine(Context context, Routes routes, Topics topics, PublisherOptions options, IntConsumer onReleased) {
        this.context = context;
        this.routes = routes;
        this.topics = topics;
        this.ids = new PublisherIds(context, options.ids());
        this.compression = options.compression();
        this.session = ids.givenSession != 0
                ? ids.givenSession
                : Math.max(1, context.wallMillis) * SESSIONS_PER_MILLI + context.random.nextInt(SESSIONS_PER_MILLI);
        this.outcomes = new Outcomes(context, topics.receipts, options.deliveryTimeout(), onReleased);
        this.stickyChoice = context.random.nextInt(Integer.MAX_VALUE);
        this.stoppedBy = context.isClosed ? Context.closed() : null;
        context.closers.add(closer);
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
            return send(Pending.of(message, compression));
        } catch (ClientException tooLarge) {
            return CompletableFuture.failedFuture(tooLarge);
        }
    }

    public CompletableFuture<Receipt> send(Pending message) {
        outcomes.add(message);
        if (message.sequence != null && ids.areRenewed()) {
            outcomes.fail(message, noFixedId());
            return message.receipt;
        }
        if (stoppedBy == null && lastTopic != null && lastTopic.name().equals(message.topic)) {

            assign(lastTopic, message);
            return message.receipt;
        }
        Topic topic = topics.proven(message.topic);
        if (stoppedBy != null) {
            outcomes.fail(message, stoppedBy);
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
        var message = new Pending("", null, null, null, command.encode());
        outcomes.add(message);
        if (stoppedBy != null) {
            outcomes.fail(message, stoppedBy);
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

    private Deque<Pending> lookUp(String name) {
        var waiting = new ArrayDeque<Pending>();
        topics.findProven(
                name,
                ClientEngine.NEVER,
                topic -> {
                    awaitingTopic.remove(name);
                    for (Pending message; (message = waiting.poll()) != null; ) {
                        assign(topic, message);
                    }
                },
                error -> {
                    awaitingTopic.remove(name);
                    outcomes.failAll(waiting, error);
                });
        return waiting;
    }

    private void assign(Topic topic, Pending message) {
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
            outcomes.fail(message, Topics.noSuchPartition(topic, index));
        }
    }

    /** Messages without a key that come together go to one partition, where they share a slice. */
    private int stickyChoice() {
        if (context.now() - stickySinceMicros >= STICKY_MICROS) {
            stickySinceMicros = context.now();
            stickyChoice = (stickyChoice + 1) & Integer.MAX_VALUE;
        }
        return stickyChoice;
    }

    private Outbox outbox(int group) {
        Outbox outbox = outboxesByGroup.get(group);
        if (outbox == null) {
            outbox = new Outbox(context, routes.main(group), topics.denials, ids, session, outcomes, this::stop);
            outboxesByGroup.put(group, outbox);
        }
        return outbox;
    }

    /** The number that the log expects next, by the newest slice that a quorum of members can prove. */
    public CompletableFuture<Long> nextSequence(TopicPartition partition) {
        if (ids.areRenewed()) {
            return CompletableFuture.failedFuture(noFixedId());
        }
        var result = new CompletableFuture<Long>();
        long deadlineMicros = context.requestDeadline();
        topics.find(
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
                        result.completeExceptionally(Topics.noSuchPartition(topic, partition.partition()));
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
        Lane lane = outbox(group).lane(partition);
        Survey.run(
                context,
                routes.main(group),
                queryId -> new ToNode.SequenceQuery(queryId, id(), partition),
                (member, answer) -> answer instanceof ToClient.Latest latest && learn(lane, latest),
                context.quorum(),
                answers -> {
                    if (answers >= context.quorum() || stoppedBy != null) {
                        completeUnlessStopped(result, lane.provenNextSequence());
                    } else if (context.now() >= deadlineMicros) {
                        result.completeExceptionally(new ClientException(
                                Failure.UNAVAILABLE,
                                "Only " + answers + " members answered, too few to be sure of the next sequence"
                                        + " number. Check their status, then try again."));
                    } else {
                        context.agenda
                                .alarm(() -> surveySequence(group, partition, deadlineMicros, result))
                                .setIn(context.jittered(RESURVEY_MICROS));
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

    private boolean learn(Lane lane, ToClient.Latest latest) throws InvalidProofException {
        SliceProof slice = latest.proof();
        if (slice != null && slice.header().nextSequence() > lane.provenNextSequence()) {
            checkOwn(
                    lane,
                    slice.header().publisher().equals(id()),
                    slice.header().partition());
            context.verifier.verify(slice);
            lane.learn(slice.header().session(), slice.header().nextSequence());
        }
        SequenceProof expired = latest.expired();
        if (expired != null && expired.entry().nextSequence() > lane.provenNextSequence()) {
            checkOwn(lane, expired.entry().isOf(id()), expired.trim().partition());
            context.verifier.verify(expired);
            lane.learn(expired.entry().session(), expired.entry().nextSequence());
        }
        return true;
    }

    private void checkOwn(Lane lane, boolean isOwnId, int partition) throws InvalidProofException {
        InvalidProofException.check(
                isOwnId && partition == lane.partition, "the proof is for another publisher or partition");
    }

    /** Completes when the future of every message sent so far has, whatever the outcomes. */
    public CompletableFuture<Void> flush() {
        var result = new CompletableFuture<Void>();
        // Outcomes decided in this turn are told first.
        CompletableFuture<Void> untold = outcomes.flush();
        context.agenda.later(() -> untold.thenRun(() -> result.complete(null)));
        return result;
    }

    /** Fails what has not been sent, and all that comes later. Slices already out still get their proofs. */
    private void stop(ClientException error) {
        stoppedBy = error;
        awaitingTopic.values().forEach(waiting -> outcomes.failAll(waiting, error));
        outboxesByGroup.values().forEach(outbox -> outbox.failQueued(error));
    }

    /** Fails every message that has no outcome yet. */
    public void close() {
        stop(Context.closed());
        outboxesByGroup.values().forEach(Outbox::close);
        outcomes.close();
        context.closers.remove(closer);
    }
}
