package org.tallystick.gateway.produce;

import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.batch.RecentBatches;
import org.tallystick.gateway.claim.HandoverLog;
import org.tallystick.gateway.claim.HandoverLog.Note;
import org.tallystick.gateway.claim.Marks;
import org.tallystick.gateway.claim.RecoveryDoubt;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.kafkajs.AbandonedNumbers;
import org.tallystick.gateway.kafkajs.MovedRetries;
import org.tallystick.gateway.kafkajs.TriedStamps;
import org.tallystick.gateway.produce.StoredRuns.Pair;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Records;

/** One app's idempotent producers, and their {@link SequenceRun}s in the handover log. Any thread may call it, and the claim's does the work. */
final class IdempotentProducers implements ProducerState.Runs, MovedRetries.Store {
    private static final Logger LOG = LoggerFactory.getLogger(IdempotentProducers.class);

    /** At about 1 KiB each, a sixteenth of the heap. Beyond it, newcomers wait for room. */
    private static final long MAX_STATES =
            Math.min(HandoverLog.MAX_ENTRIES / 2, Runtime.getRuntime().maxMemory() / 16 / Limits.KIB);

    private static final long RECENT_BATCHES_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private final GatewayApp app;
    private final ServingClaim claim;
    private final Executor thread;
    private final Duration idle;
    private final RecoveredLogs recoveredLogs;
    private final ForgottenRuns forgottenRuns;
    private final SharedIds ids;
    private final StoredRuns stored;
    private final Marks marks;
    private final Doubts doubts;
    private final TriedStamps stamps;
    private final RecentBatches.Room room = new RecentBatches.Room(RECENT_BATCHES_BYTES);

    /** The one that was used the longest ago comes first. */
    private final Map<Pair, ProducerState> states = new LinkedHashMap<>(16, 0.75f, true);

    /** Those for which there is no room yet. Nothing of theirs has been sent, but their next batch must not pass for their first. */
    private final SequencedMap<Pair, ProducerState> waiting = new LinkedHashMap<>(16, 0.75f, true);

    /** The topic of the marks cannot be created, so there are none. */
    private boolean hasNoMarks;

    private CompletableFuture<Void> inherited = CompletableFuture.failedFuture(new IllegalStateException());

    IdempotentProducers(GatewayApp app, ServingClaim claim, Executor thread, Duration idle) {
        this.app = app;
        this.claim = claim;
        this.thread = thread;
        this.idle = idle;
        this.recoveredLogs = new RecoveredLogs(app, claim, thread, idle);
        this.forgottenRuns = new ForgottenRuns(app, claim, new SearchLanes(thread), idle);
        this.ids = new SharedIds(app, claim, recoveredLogs.gate, thread, idle);
        this.stored = new StoredRuns(claim.handover()::append, ids::forgottenAtMillis, ids::nowMillis);
        claim.handover().whenEntriesAreLost(stored::restateAll);
        this.marks = new Marks(
                app.client().briefRegister("gateway"), app.client().secretFor("gateway-marks"), claim, thread);
        this.doubts = new Doubts(thread, idle);
        this.stamps = new TriedStamps(idle, app.client()::secretFor);
    }

    /**
     * @param allowed fails if the batch must not be sent
     * @param whole nothing happens before that has ended
     * @param answered completes when the batch is answered
     */
    CompletableFuture<List<Receipt>> publish(
            TopicPartition partition,
            IncomingBatch batch,
            CompletableFuture<Topic> allowed,
            WholeRequest whole,
            CompletableFuture<Errors> answered) {
        return whole.add(partition, batch, part -> {
            CompletableFuture<Void> loaded = whenRunsAreInherited();
            forgetIdle();
            var key = new Pair(batch.producerId(), partition);
            boolean hasRoom = states.size() < MAX_STATES || states.containsKey(key);
            ProducerState state = hasRoom ? stateOf(key) : waitingStateOf(key);
            CompletableFuture<Topic> ready = hasRoom
                    ? allowed.thenCompose(
                            topic -> loaded.thenApplyAsync(_ -> unlessOverfull(unlessInDoubt(batch, topic)), thread))
                    : CompletableFuture.failedFuture(noRoom());
            CompletableFuture<List<Receipt>> outcome = part.conclude(
                            state.publish(batch, ready, part, answered, ids.nowMillis()))
                    .exceptionallyCompose(this::failAsTheHolder);
            if (!batch.sender().renumbersOnePartitionUnasked()) {
                outcome = doubts.putOffIfEarly(partition, batch, outcome, answered)
                        .exceptionallyCompose(state::failInDoubt);
            }
            return state.refusals.putOffIfEarly(batch, outcome, answered);
        });
    }

    /**
     * P4: only the claim's holder may say that a batch is out of order. The producer takes that for proof that it is not logged, and
     * renumbers it, while a gateway that has been replaced does not know what its successor has logged.
     */
    private <T> CompletableFuture<T> failAsTheHolder(Throwable error) {
        return KafkaErrors.asKafkas(error) instanceof OutOfOrderSequenceException
                ? asTheHolder().thenCompose(_ -> CompletableFuture.failedFuture(error))
                : CompletableFuture.failedFuture(error);
    }

    /**
     * P4: an error of the claim speaks of the claim's register. A producer would take a conflict there for one of its batch, and a
     * trimmed write for its acknowledgement, so it is only told to retry. If the register cannot even be created, no gateway has
     * ever sent its batch, and it is told why.
     */
    private CompletableFuture<Void> asTheHolder() {
        return withErrorsForProducers(claim.confirmed());
    }

    private static CompletableFuture<Void> withErrorsForProducers(CompletableFuture<Void> step) {
        return step.exceptionally(error -> {
            ApiException cause = KafkaErrors.asKafkas(error);
            throw cause instanceof RetriableException || cause instanceof PolicyViolationException
                    ? cause
                    : new TimeoutException(
                            "This gateway cannot tell whether it still serves the app. " + cause.getMessage());
        });
    }

    /** P4: the error is final, or a producer that tries for ever would have its batch logged once the doubt has passed. */
    private Topic unlessInDoubt(IncomingBatch batch, Topic topic) {
        if (batch.mayHaveMovedIn(topic) && claim.mayHaveLostMarksOf(batch.producerId(), idle)) {
            throw DoubtedBatches.unknownOutcome();
        }
        return topic;
    }

    @Override
    public @Nullable RecoveryDoubt doubtAbout(long producerId) {
        return claim.doubtAbout(producerId, idle);
    }

    /** P4: further runs would push inherited ones out of the handover log, so they wait until enough of those are past their time. */
    private Topic unlessOverfull(Topic topic) {
        if (stored.isOverfull()) {
            throw noRoom();
        }
        return topic;
    }

    private ProducerState stateOf(Pair key) {
        return states.computeIfAbsent(
                key, _ -> Objects.requireNonNullElseGet(waiting.remove(key), () -> newState(key)));
    }

    private ProducerState waitingStateOf(Pair key) {
        if (waiting.size() > MAX_STATES / 4) {
            Pair oldest = waiting.pollFirstEntry().getKey();
            doubts.forget(oldest.producerId(), oldest.partition());
        }
        return waiting.computeIfAbsent(key, this::newState);
    }

    private ProducerState newState(Pair key) {
        return new ProducerState(key.producerId(), key.partition(), ids, this, thread);
    }

    private NotEnoughReplicasException noRoom() {
        return new NotEnoughReplicasException("This gateway has room for " + MAX_STATES
                + " pairs of an idempotent producer and a partition, and all have been in use within "
                + idle.toSeconds()
                + " s. Use fewer producers, or give the gateway more heap.");
    }

    /** P4: one that may yet send a batch again is never forgotten to make room, as that batch would pass for a new one. */
    private void forgetIdle() {
        long idleSinceMillis = ids.nowMillis() - idle.toMillis();
        for (Iterator<ProducerState> oldestFirst = states.values().iterator(); oldestFirst.hasNext(); ) {
            ProducerState state = oldestFirst.next();
            if (states.size() < MAX_STATES ? state.isForgotten(idleSinceMillis) : state.isIdle(idleSinceMillis)) {
                if (states.size() >= MAX_STATES) {
                    forgottenRuns.onEvicted(idleSinceMillis);
                }
                oldestFirst.remove();
                stored.forget(new Pair(state.producerId, state.partition));
                doubts.forget(state.producerId, state.partition);
            } else {
                return;
            }
        }
    }

    @Override
    public CompletableFuture<Void> store(ProducerState producer, SequenceRun run, long lateUpTo) {
        return stored.store(new Pair(producer.producerId, producer.partition), producer.epoch(), run, lateUpTo);
    }

    @Override
    public CompletableFuture<Void> storeStamp(TopicPartition partition, Topic topic, IncomingBatch batch) {
        return !batch.sender().mayChangeARetry() || app.allows(topic, Right.READ)
                ? CompletableFuture.completedFuture(null)
                : claim.handover().setNote(Note.STAMPS, stamps.add(partition, batch, ids.nowMillis()));
    }

    @Override
    public CompletableFuture<Void> inheritTries(ProducerState producer, SequenceRun run) {
        return whenMarksAreKnown()
                .thenRun(() -> run.tries.inherit(
                        hasNoMarks || claim.mayHaveLostMarksOf(producer.producerId, idle)
                                ? null
                                : marks.get(markOf(producer, run))));
    }

    @Override
    public CompletableFuture<Void> storeTries(ProducerState producer, SequenceRun run, byte[] mark) {
        long key = markOf(producer, run);
        return whenMarksAreKnown()
                .thenCompose(_ -> setMarkIfPossible(key, mark))
                .thenRun(() -> run.tries.onWritten(mark));
    }

    @Override
    public CompletableFuture<Void> whenRecoveriesAreKnown() {
        return withErrorsForProducers(claim.whenRecoveriesAreKnown());
    }

    /** A run's ID lives twice as long as a retry is recognised. */
    @Override
    public boolean mayHaveLostTriesOf(long producerId) {
        Duration life = idle.multipliedBy(2);
        return claim.mayHaveLostMarksOf(producerId, life) || claim.doubtAbout(producerId, life) != null;
    }

    private CompletableFuture<Void> whenMarksAreKnown() {
        return hasNoMarks
                ? CompletableFuture.completedFuture(null)
                : marks.whenInherited().exceptionallyCompose(error -> {
                    hasNoMarks |= KafkaErrors.causeOf(error) instanceof PolicyViolationException;
                    return hasNoMarks ? CompletableFuture.completedFuture(null) : CompletableFuture.failedFuture(error);
                });
    }

    private static long markOf(ProducerState producer, SequenceRun run) {
        var out =
                new ByteWriter().i64(producer.producerId).i64(run.id.instance()).i64(run.firstSequence);
        return Records.hashOf(out.string(producer.partition.topic())
                        .u32(producer.partition.partition())
                        .toArray())
                .a();
    }

    @Override
    public RecentBatches.Room room() {
        return room;
    }

    @Override
    public RecoveredLogs recoveredLogs() {
        return recoveredLogs;
    }

    @Override
    public ForgottenRuns forgottenRuns() {
        return forgottenRuns;
    }

    @Override
    public boolean hasPeers() {
        return claim.hasPeers();
    }

    @Override
    public List<Long> storedStamps(TopicPartition partition, IncomingBatch batch) {
        return stamps.of(partition, batch);
    }

    @Override
    public CompletableFuture<Void> whenInherited() {
        return whenRunsAreInherited().thenComposeAsync(_ -> marks.whenInherited(), thread);
    }

    @Override
    public CompletableFuture<Void> whenInheritedIfAny() {
        return whenRunsAreInherited().thenComposeAsync(_ -> whenMarksAreKnown(), thread);
    }

    @Override
    public void abandonNumbers(TopicPartition partition, AbandonedNumbers.NumberedBatch next) {
        ProducerState state = states.get(new Pair(next.producerId(), partition));
        if (state != null) {
            state.abandonFrom(next.firstSequence());
            LOG.warn(
                    "A producer of {} gave up on an answer and sent the records again elsewhere, so its last batch in {} is logged twice."
                            + " The gateway's guide shows how a kafkajs app prevents that.",
                    app.name(),
                    partition);
        }
    }

    /** The claim need not be confirmed again: a gateway that has been replaced can begin no run. */
    private CompletableFuture<Void> whenRunsAreInherited() {
        if (inherited.isCompletedExceptionally()) {
            inherited = asTheHolder().thenRunAsync(this::inherit, thread);
        }
        return inherited;
    }

    @Override
    public boolean isClaimValid() {
        return claim.isValid();
    }

    @Override
    public byte @Nullable [] mark(long key) {
        return marks.get(key);
    }

    /** P4: none is dropped to make room, as its request could then be logged again. */
    @Override
    public CompletableFuture<Void> setMark(long key, byte[] value) {
        if (!marks.hasRoomFor(key)) {
            throw new NotEnoughReplicasException("Within " + idle.toSeconds() + " s, " + Marks.MAX_MARKS
                    + " answers for records without a key may have been lost, as any may that a long pause"
                    + " or the end of its connection follows. Give the records keys, or use fewer producers.");
        }
        return marks.set(key, value, claim.clock().latestMillis() + idle.toMillis());
    }

    @Override
    public CompletableFuture<Void> setMarkIfPossible(long key, byte[] value) {
        return hasNoMarks || !marks.hasSpareRoomFor(key)
                ? CompletableFuture.completedFuture(null)
                : setMark(key, value);
    }

    @Override
    public void removeMark(long key) {
        marks.remove(key);
    }

    private void inherit() {
        recoveredLogs.start();
        stamps.inherit(claim.handover().note(Note.STAMPS));
        for (StoredRuns.Inherited one : stored.inherit(claim.handover().takeInherited())) {
            ProducerState state = stateOf(one.key());
            one.runs().forEach(run -> state.inherit(one.epoch(), run));
        }
    }
}
