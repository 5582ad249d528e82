package org.tallystick.client.engine.publish;

import static org.tallystick.client.engine.time.ClientTimings.FIRST_PAUSE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.REQUEST_GAP_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.keys.TopicKeys;
import org.tallystick.client.engine.metadata.TopicDirectory;
import org.tallystick.client.engine.route.Routes;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.Sequencer;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.ControlState;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.RecoveryLimit;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.log.PublisherId;

/** One publisher's messages. It takes all that it is given: bounding that is up to the caller. */
public final class PublisherEngine {
    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Routes routes;
    private final TopicDirectory topics;
    private final IntPredicate mayGetRoomIn;
    private final PublisherIds ids;
    private final Compression compression;
    private final SliceSigner signer;
    private final SendResults results;
    private final Map<Integer, Sender> sendersByGroup = new TreeMap<>();

    /** P2: each is in the order of sending, also for a message that comes back to it after waiting for its partition. */
    private final Map<String, Queue<PendingMessage>> awaitingTopic = new TreeMap<>();

    private final Set<PendingMessage> awaitingPartition = new LinkedHashSet<>(0);
    private final Consumer<PublisherEngine> onClosed;
    private RecoveryLimit recoveryLimit = (group, recovery) -> recovery;
    private @Nullable ClientException stoppedBy;

    /** Most publishers keep to one topic, and so are spared its look-up. */
    private @Nullable TopicLayout lastTopic;

    private int lastRevision;
    private @Nullable Sender lastSender;
    private int lastGroup;
    private int stickyChoice;
    private long stickySinceMicros;

    public PublisherEngine(
            Scheduler scheduler,
            TrustedRoster trusted,
            SliceSigner signer,
            Routes routes,
            TopicDirectory topics,
            IntPredicate mayGetRoomIn,
            PublisherOptions options,
            IntConsumer onReleased,
            Consumer<PublisherEngine> onClosed) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.routes = routes;
        this.topics = topics;
        this.mayGetRoomIn = mayGetRoomIn;
        this.ids = new PublisherIds(scheduler, routes.clocks, signer.app(), options.ids());
        this.compression = options.compression();
        this.signer = signer;
        this.results = new SendResults(scheduler, topics, options.deliveryTimeout(), onReleased);
        this.stickyChoice = scheduler.random().nextInt(Integer.MAX_VALUE);
        this.onClosed = onClosed;
    }

    public void limitRecoveries(RecoveryLimit limit) {
        recoveryLimit = limit;
    }

    public void timeOutInTurn() {
        results.timesOutInTurn = true;
    }

    /** The one that new messages go under. */
    public PublisherId id() {
        return ids.current();
    }

    /** Its send controllers, one for each group that it has published to. */
    public List<ControlState> controls() {
        return sendersByGroup.values().stream().map(Sender::state).toList();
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
        results.add(message);
        if (message.isPinned() && ids.areRenewed()) {
            results.fail(message, noFixedId());
        } else {
            dispatch(message);
        }
        return message.receipt;
    }

    private void dispatch(PendingMessage message) {
        if (stoppedBy == null
                && lastTopic != null
                && lastTopic.name().equals(message.topic)
                && lastRevision == topics.revision()
                && mayGoAtOnce(lastTopic, message)) {

            assign(lastTopic, message);
            return;
        }
        TopicLayout topic = topics.known(message.topic);
        if (stoppedBy != null) {
            results.fail(message, stoppedBy);
        } else if (topic == null || topics.isLost(topic) || !mayGoAtOnce(topic, message)) {
            awaitTopic(message);
        } else {
            lastTopic = topic;
            lastRevision = topics.revision();
            assign(topic, message);
        }
    }

    private boolean mayGoAtOnce(TopicLayout topic, PendingMessage message) {
        return !awaitingTopic.containsKey(topic.name()) && topics.publishing.isGiven(topic, goesByKey(message));
    }

    private static boolean goesByKey(PendingMessage message) {
        return message.partition == null && message.key != null;
    }

    /** The height of the batch that holds a command, and the last recovery before that was certified. */
    public record LoggedCommand(long height, long recovery) {}

    public CompletableFuture<LoggedCommand> sendCommand(Encodable command) {
        var message = new PendingMessage("", null, null, null, command.encode());
        results.add(message);
        if (stoppedBy != null) {
            results.fail(message, stoppedBy);
        } else {
            sender(0).add(Catalog.GOVERNANCE_PARTITION, message);
        }
        var logged = new CompletableFuture<LoggedCommand>();
        message.receipt.whenComplete((none, error) -> {
            if (error == null) {
                logged.complete(new LoggedCommand(message.loggedAtHeight, message.loggedInRecovery));
            } else {
                logged.completeExceptionally(error);
            }
        });
        return logged;
    }

    private void awaitTopic(PendingMessage message) {
        boolean isFirst = !awaitingTopic.containsKey(message.topic);
        Queue<PendingMessage> waiting = awaitingTopic.computeIfAbsent(
                message.topic, any -> new PriorityQueue<>(Comparator.comparingLong(one -> one.ordinal)));
        waiting.add(message);
        message.withdrawal = waiting::remove;
        if (isFirst) {
            lookUp(message.topic, waiting);
        }
    }

    private void lookUp(String name, Queue<PendingMessage> waiting) {
        lookUp(name, waiting, FIRST_PAUSE_MICROS);
    }

    /** @param pauseMicros before the next try, if too few members answer */
    private void lookUp(String name, Queue<PendingMessage> waiting, long pauseMicros) {
        if (waiting.isEmpty()) {
            awaitingTopic.remove(name);
            return;
        }
        long startMicros = scheduler.now();
        topics.publishing.await(
                name,
                () -> waiting.stream().anyMatch(PublisherEngine::goesByKey),
                topic -> {
                    awaitingTopic.remove(name);
                    for (PendingMessage message; (message = waiting.poll()) != null; ) {
                        assign(topics.grown(topic), message);
                    }
                },
                error -> {
                    boolean isOutage = error.failure() == Failure.UNAVAILABLE;
                    if (isOutage || (error.failure() == Failure.NO_KEY && topics.awaitsItsOwner(name))) {
                        results.blame(String.valueOf(error.getMessage()));
                        scheduler
                                .alarm(() -> lookUp(name, waiting, Math.min(2 * pauseMicros, RETRY_MICROS)))
                                .setIn(scheduler.jittered(isOutage ? pauseMicros : SLOW_RETRY_MICROS));
                        return;
                    }
                    // A later message may have been sent after the topic's creation, and these answers given before it.
                    boolean isDenial = error.failure() == Failure.NO_SUCH_TOPIC;
                    while (!waiting.isEmpty() && (!isDenial || waiting.element().acceptedAtMicros <= startMicros)) {
                        results.fail(waiting.remove(), error);
                    }
                    lookUp(name, waiting);
                });
    }

    /** P4: a message is given its partition once, so no growth can make a resend go to another. */
    private void assign(TopicLayout topic, PendingMessage message) {
        if (message.partition != null && message.partition >= topic.partitionCount()) {
            awaitPartition(message, message.partition);
            return;
        }
        TopicKeys keys = null;
        if (topic.isEncrypted()) {
            // Every message of a topic passes here before a sender has it, so none leaves unsealed.
            message.keyWatch = topics.keysOf(topic);
            keys = message.keyWatch.keys();
            if (!message.sealWith(message.keyWatch.sealer())) {
                results.fail(
                        message,
                        new ClientException(
                                Failure.TOO_LARGE,
                                "The message was not published. Encryption adds " + SealedRecord.OVERHEAD_BYTES
                                        + " bytes, which makes it, or one that was sent with it, too large."));
                return;
            }
        }
        int index = message.partition != null ? message.partition : partitionFor(message.key, topic, keys);
        int group = topic.groupOf(index);
        if (lastSender == null || group != lastGroup) {
            lastSender = sender(group);
            lastGroup = group;
        }
        lastSender.add(topic.partitionId(index), message);
    }

    /** The topic may have grown. Its other partitions take messages meanwhile. */
    private void awaitPartition(PendingMessage message, int index) {
        awaitingPartition.add(message);
        BooleanSupplier cancel = topics.growth.awaitPartitionWithoutDeadline(
                message.topic,
                index,
                grown -> {
                    awaitingPartition.remove(message);
                    dispatch(message);
                },
                error -> {
                    awaitingPartition.remove(message);
                    results.fail(message, error);
                });
        message.withdrawal = any -> awaitingPartition.remove(message) && cancel.getAsBoolean();
    }

    private int partitionFor(byte @Nullable [] key, TopicLayout topic, @Nullable TopicKeys keys) {
        if (key == null) {
            return stickyChoice() % topic.partitionCount();
        }
        int hash = PendingMessage.kafkaHashOf(key);
        return keys == null ? hash % topic.partitionCount() : keys.partitionFor(key, hash, topic);
    }

    /** Messages without a key that come together go to one partition, where they share a slice. */
    private int stickyChoice() {
        if (scheduler.now() - stickySinceMicros >= REQUEST_GAP_MICROS) {
            stickySinceMicros = scheduler.now();
            stickyChoice = (stickyChoice + 1) & Integer.MAX_VALUE;
        }
        return stickyChoice;
    }

    private Sender sender(int group) {
        Sender sender = sendersByGroup.get(group);
        if (sender == null) {
            sender = new Sender(
                    scheduler,
                    trusted,
                    routes.main(group),
                    topics.denials,
                    mayGetRoomIn,
                    recovery -> recoveryLimit.latestToSignFor(group, recovery),
                    ids,
                    signer,
                    results,
                    this::stop);
            sendersByGroup.put(group, sender);
        }
        return sender;
    }

    /** The number that the log expects next, by the newest slice that a quorum of members can prove. */
    public CompletableFuture<Long> nextSequence(TopicPartition partition) {
        if (ids.areRenewed()) {
            return CompletableFuture.failedFuture(noFixedId());
        }
        var result = new CompletableFuture<Long>();
        long deadlineMicros = routes.requestDeadline();
        topics.locate(
                partition,
                place -> askForSequence(place.group(), place.partition(), deadlineMicros, result),
                result::completeExceptionally);
        return result;
    }

    public CompletableFuture<Void> beginSession(TopicPartition partition) {
        if (!ids.isSessionFixed()) {
            return CompletableFuture.failedFuture(
                    new IllegalStateException("Only a publisher that was given its session can begin another."));
        }
        var result = new CompletableFuture<Void>();
        topics.locate(
                partition,
                place -> {
                    if (stoppedBy != null) {
                        result.completeExceptionally(stoppedBy);
                    } else {
                        sender(place.group()).sequencer(place.partition()).beginSession();
                        result.complete(null);
                    }
                },
                result::completeExceptionally);
        return result;
    }

    private void askForSequence(int group, int partition, long deadlineMicros, CompletableFuture<Long> result) {
        if (stoppedBy != null) {
            result.completeExceptionally(stoppedBy);
            return;
        }
        Sequencer<PendingMessage> sequencer = sender(group).sequencer(partition);
        sender(group).askForLastSlice(sequencer, asked -> {
            if (asked.kept() != null || stoppedBy != null) {
                completeUnlessStopped(result, sequencer.provenNextSequence());
            } else if (scheduler.now() >= deadlineMicros) {
                String cause = asked.heard() < trusted.members.quorum() || asked.recovery() == 0
                        ? "Only " + asked.answers() + " members answered, too few"
                        : "Too few members say what the last recovery kept";
                result.completeExceptionally(new ClientException(
                        Failure.UNAVAILABLE,
                        cause + " to be sure of the next sequence number. "
                                + routes.main(group).adviceWithoutAQuorum()));
            } else {
                scheduler
                        .alarm(() -> askForSequence(group, partition, deadlineMicros, result))
                        .setIn(scheduler.jittered(RETRY_MICROS));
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

    /** Completes when the future of every message sent so far has, whatever the outcomes. */
    public CompletableFuture<Void> flush() {
        var result = new CompletableFuture<Void>();
        // Outcomes decided in this turn are told first.
        CompletableFuture<Void> untold = results.flush();
        scheduler.later(() -> untold.thenRun(() -> result.complete(null)));
        return result;
    }

    /** Fails what has not been sent, and all that comes later. Slices already out still get their proofs. */
    private void stop(ClientException error) {
        stoppedBy = error;
        awaitingTopic.values().forEach(waiting -> results.failAll(waiting, error));
        for (PendingMessage message : List.copyOf(awaitingPartition)) {
            if (message.withdrawal.test(message)) {
                results.fail(message, error);
            }
        }
        sendersByGroup.values().forEach(sender -> sender.failQueued(error));
    }

    /** Fails every message that has no outcome yet. */
    public void close() {
        stop(ClientException.closed());
        sendersByGroup.values().forEach(Sender::close);
        results.close();
        onClosed.accept(this);
    }
}
