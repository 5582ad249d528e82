package org.tallystick.simulator.app;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.ClientEngine;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.simulator.invariant.AppAudit;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.world.Accident;
import org.tallystick.simulator.world.SimulatedMembers;

/** Publishes messages, and after a restart either sends the unacknowledged ones again or forgets them. */
public final class PublisherApp implements SimulatedApp {
    /** Its questions have no deadline, so without a bound a long outage would use up the run's events. */
    private static final int MAX_OPEN_QUESTIONS = 16;

    private final GroupContext context;
    private final AppAudit audit;
    private final SimulatedMembers.App identity;
    private final ClientOptions options;
    private final boolean keepsAnOutbox;
    private final Map<Integer, List<Publication>> byPartition = new TreeMap<>();
    private final Set<Publication> waiting = new LinkedHashSet<>();
    private AppProcess process;
    private @Nullable RegisterApp reader;
    private @Nullable PublisherEngine engine;

    private int openQuestions;
    private boolean hasForgotten;
    private boolean hasMetALoss;
    private long latestDateMillis;
    private boolean isBehindAnEarlierRun;

    /** @param keepsAnOutbox if so, it knows each message's sequence number, and resends under it */
    public PublisherApp(
            GroupContext context, SimulatedMembers.App identity, ClientOptions options, boolean keepsAnOutbox) {
        this.context = context;
        this.audit = context.checker().apps();
        this.identity = identity;
        this.options = options;
        this.keepsAnOutbox = keepsAnOutbox;
        process = new AppProcess(context, identity, options);
    }

    public AppId id() {
        return identity.credential().app();
    }

    /** From now on another process of this app reads its acknowledged messages back. */
    public RegisterApp addReader() {
        reader = new RegisterApp(context, identity);
        return reader;
    }

    public Publication publish(Topic topic, int partitionIndex, String text, int paddingBytes) {
        var publication = new Publication(text, topic, partitionIndex, paddingBytes);
        byPartition
                .computeIfAbsent(publication.partition(), _ -> new ArrayList<>())
                .add(publication);
        if (keepsAnOutbox && isBehindAnEarlierRun) {
            resend(publication);
        } else {
            send(publication, publication.message());
        }
        return publication;
    }

    /** Sends a message again under its first sequence number. It must get its first offset. */
    public void resend(Publication publication) {
        long sequence = publication.isAcknowledged()
                ? publication.receipt().sequence()
                : byPartition.getOrDefault(publication.partition(), List.of()).indexOf(publication);
        send(publication, publication.message().withSequence(sequence));
    }

    public void resendAnOldMessage() {
        List<Publication> old = byPartition.values().stream()
                .flatMap(List::stream)
                .filter(Publication::isAcknowledged)
                .toList();
        if (!old.isEmpty()) {
            resend(context.dice().oneOf(old));
        }
    }

    private void send(Publication publication, OutgoingMessage message) {
        waiting.add(publication);
        process.use(client -> {
            audit.onSent(engineOf(client).id(), publication.text);
            process.whenDone(
                    engineOf(client).send(message),
                    receipt -> onReceipt(publication, receipt),
                    failure -> onFailure(publication, failure));
        });
    }

    /** Asks for the next sequence number in a partition. */
    public void askForSequence(Topic topic, int partitionIndex, LongConsumer answer) {
        if (openQuestions == MAX_OPEN_QUESTIONS) {
            return;
        }
        openQuestions++;
        long acknowledged = byPartition.getOrDefault(topic.partitionId(partitionIndex), List.of()).stream()
                .filter(Publication::isAcknowledged)
                .mapToLong(publication -> publication.receipt().sequence() + 1)
                .max()
                .orElse(0);
        process.use(client -> {
            PublisherEngine publisher = engineOf(client);
            process.whenDone(
                    publisher.nextSequence(new TopicPartition(topic.name(), partitionIndex)),
                    next -> {
                        openQuestions--;
                        audit.onNextSequence(publisher.id(), topic.partitionId(partitionIndex), next);
                        Invariant.NO_QUORUM_DENIES_AN_ACKNOWLEDGEMENT.require(
                                next >= acknowledged,
                                () -> "number " + next + " is said to be next, after " + acknowledged
                                        + " were acknowledged");
                        answer.accept(next);
                    },
                    process::onUnexpected);
        });
    }

    private PublisherEngine engineOf(ClientEngine client) {
        if (engine == null) {
            engine = client.newPublisher(PublisherOptions.DEFAULT.withInstance(0));
        }
        return engine;
    }

    private void onReceipt(Publication publication, Receipt receipt) {
        context.world().trace(process, () -> "'" + publication.text + "' is at offset " + receipt.offset());
        if (!audit.onAcknowledged(publication.text, publication.partition(), receipt)) {
            // Its operator finds the receipt among the losses.
            audit.onLostBatchAcknowledged(publication.text, process.startedAtMicros());
            onLoss();
            return;
        }
        publication.receipt = receipt;
        waiting.remove(publication);
        if (reader != null) {
            reader.readBack(publication);
        }
    }

    /** A receipt may expire, and a message of its earlier run may take the number. Nothing else is a reason to fail. */
    private void onFailure(Publication publication, ClientException failure) {

        if (failure.failure() == Failure.RECEIPT_EXPIRED) {
            audit.onExpired(publication.text, publication.partition());
            publication.hasExpired = true;
            waiting.remove(publication);
            return;
        }
        boolean isFenced = failure.isDueTo(Failure.FENCED);
        boolean isUnknown = failure.failure() == Failure.OUTCOME_UNKNOWN && !isFenced;
        if (isUnknown && isBehindAnEarlierRun && !keepsAnOutbox) {
            // An earlier run with a later date looks like a successor, and what it logged can no longer be compared.
            audit.requireTrimmedSliceOf(Objects.requireNonNull(engine).id(), publication.partition());
            waiting.remove(publication);
            return;
        }
        if (isUnknown && hasMetALoss && audit.mayNotKnowOfALoss(process.startedAtMicros())) {
            // It was shown a lost number, and has found that it is ahead of the log.
            restart();
            return;
        }
        if (isFenced && hasMetALoss && keepsAnOutbox && isBehindAnEarlierRun) {
            // A run with a later clock had gone on from a lost number, and its next slice has now found its place.
            restart();
            return;
        }
        if (!hasForgotten || (failure.failure() != Failure.SEQUENCE_CONFLICT && !isFenced)) {
            process.onUnexpected(failure);
        }
        if (failure.failure() != Failure.OUTCOME_UNKNOWN) {
            audit.onDisowned(publication.text);
        }
        waiting.remove(publication);
    }

    /** With an outbox, it sends the lost messages again under their numbers. */
    @Override
    public void onLoss() {
        hasMetALoss = true;
        for (Publication publication :
                byPartition.values().stream().flatMap(List::stream).toList()) {
            if (publication.isAcknowledged()
                    && context.messageRecord().isLost(publication.receipt().chainHash())) {
                publication.receipt = null;
                waiting.add(publication);
            } else if (publication.hasExpired) {
                publication.hasExpired = false;
                waiting.add(publication);
            }
        }
        restart();
    }

    @Override
    public void restart() {
        context.world().record(Accident.APP_RESTART, process);
        latestDateMillis = Math.max(latestDateMillis, process.dateMillis());
        process.kill();
        process = new AppProcess(context, identity, options);
        isBehindAnEarlierRun = process.dateMillis() <= latestDateMillis;
        engine = null;
        openQuestions = 0;
        List<Publication> unacknowledged = List.copyOf(waiting);
        waiting.clear();
        if (keepsAnOutbox) {
            byPartition
                    .values()
                    .forEach(sent ->
                            sent.stream().filter(unacknowledged::contains).forEach(this::resend));
        } else {
            hasForgotten |= !unacknowledged.isEmpty();
        }
    }

    @Override
    public AppProcess process() {
        return process;
    }

    @Override
    public Optional<String> unfinished() {
        return waiting.stream()
                .findFirst()
                .map(first -> "'" + first.text + "' is not acknowledged in partition " + first.partition());
    }
}
