package org.tallystick.gateway.produce;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.batch.BatchOutcome;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.batch.MissingKeys;
import org.tallystick.gateway.batch.PinnedBatch;
import org.tallystick.gateway.batch.RecentBatches;
import org.tallystick.gateway.claim.HandoverLog;
import org.tallystick.gateway.claim.RecoveryDoubt;
import org.tallystick.gateway.kafkajs.Tries;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.StepQueue;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Limits;

/** One idempotent producer in one partition. Its thread does all. */
final class ProducerState {
    /** A producer has up to five batches in flight, each of which may have a run of its own. */
    static final int RUNS_KEPT = 6;

    /** Kafka's numbers have 31 bits, and a successor finds a batch's position from the start of its run. */
    private static final long MAX_RUN_RECORDS = 1 << 29;

    /** A run that has lasted so long is likely to have a batch under way when an outage begins. */
    private static final int BATCHES_TO_KEEP_AN_ID = 16;

    /** What the states of one app share. */
    interface Runs {
        /**
         * Completes once it is certified.
         *
         * @param lateUpTo 0 for a new run, or one that is no longer contested or now keeps its ID. Otherwise see {@link SequenceRun#onSendingLate}
         */
        CompletableFuture<Void> store(ProducerState producer, SequenceRun run, long lateUpTo);

        /** Completes once the next gateway could learn the timestamp of this try, from the log or from {@code TriedStamps}. */
        CompletableFuture<Void> storeStamp(TopicPartition partition, Topic topic, IncomingBatch batch);

        List<Long> storedStamps(TopicPartition partition, IncomingBatch batch);

        /** Completes once the run's {@link Tries} know what earlier gateways have sent. */
        CompletableFuture<Void> inheritTries(ProducerState producer, SequenceRun run);

        /** Completes once no later gateway can find an earlier mark of those {@link Tries}. */
        CompletableFuture<Void> storeTries(ProducerState producer, SequenceRun run, byte[] mark);

        /** Whether a recovery may have lost what another gateway has sent under a run of this producer that is still valid. */
        boolean mayHaveLostTriesOf(long producerId);

        /** Completes once {@link #mayHaveLostTriesOf} is up to date. It fails if another gateway has taken over. */
        CompletableFuture<Void> whenRecoveriesAreKnown();

        RecentBatches.Room room();

        /** Whether clients know of other gateways, at which their batches may be stuck. */
        boolean hasPeers();

        @Nullable
        RecoveryDoubt doubtAbout(long producerId);

        RecoveredLogs recoveredLogs();

        ForgottenRuns forgottenRuns();
    }

    /** Ends an attempt to send a batch, which keeps its turn and is tried again after the search. */
    private static final class AwaitsSearch extends RuntimeException {
        private static final long serialVersionUID = 1;
        private final transient CompletableFuture<?> search;

        AwaitsSearch(CompletableFuture<?> search) {
            this.search = search;
        }
    }

    final long producerId;
    final TopicPartition partition;
    final Refusals refusals = new Refusals();

    private final SharedIds ids;
    private final Runs stored;
    private final Executor thread;
    private final StepQueue order;
    private final List<SequenceRun> runs = new ArrayList<>(1);

    /** Kept until a batch of the present epoch has been found to be a new one. */
    private @Nullable EarlierEpoch earlierEpoch;

    /** Of the present epoch's batches. An earlier gateway's may have had any size. */
    private int largestBatchBytes;

    /** Of the present epoch, if the topic may trim them soon. */
    private RecentBatches recent = new RecentBatches();

    private SoleBatches sole = new SoleBatches();
    private EpochAnswers answers = new EpochAnswers();
    private boolean mayTrimSoon;

    private @Nullable DoubtedBatches doubted;

    /** The checksums of the present epoch's next batch, if that was refused because it may be a retry whose proof is trimmed. */
    private int @Nullable [] refusedAsLate;

    /** Once a search has spared a batch in doubt, each must agree with one until the doubt is over, across further recoveries too. */
    private boolean reliesOnSearch;

    /** As it was when the last batch had its turn. */
    private @Nullable Topic lastTopic;

    /** See {@link SequenceRun#passedDoubt}. */
    private long passedDoubt;

    /** Until this process has logged a slice of it. */
    private boolean isInherited;

    /** When the present epoch's last batch was sent that this process has logged at its first try. */
    private long loggedAsNewAtMillis;

    /** Of the batch whose turn it is. */
    private long arrivedAtMillis;

    /** Of that batch too. */
    private CompletableFuture<Errors> answer = new CompletableFuture<>();

    private short epoch = -1;

    /** The first position that has not been sent, or has failed. No run begins beyond it, so no batch overtakes another. */
    private long nextPosition;

    /** The position after the last batch of the epoch that this process has acknowledged, or -1. */
    private long acknowledgedUpTo = -1;

    /** Whether the log has been found to lack records of the epoch that were acknowledged. */
    private boolean hasLostRecords;

    private short latestEpochSeen = -1;

    /** Of that epoch. Null until a batch has come. */
    private @Nullable FirstSequence firstSeen;

    private boolean hasSeenEpochRise;
    private boolean mustAskTheLog;

    /** Once it has had a run, it has settled all that it sent under forgotten ones. */
    private boolean hasHadARun;

    private int unanswered;
    private int abandonedSequence = -1;

    /** Of the last record that was logged as it came. */
    private @Nullable Long lastStampMillis;

    private long usedAtMillis;

    private CompletableFuture<?> settled = CompletableFuture.completedFuture(null);

    ProducerState(long producerId, TopicPartition partition, SharedIds ids, Runs stored, Executor thread) {
        this.producerId = producerId;
        this.partition = partition;
        this.ids = ids;
        this.stored = stored;
        this.thread = thread;
        this.order = new StepQueue(thread);
    }

    short epoch() {
        return epoch;
    }

    boolean isBusy() {
        return unanswered > 0;
    }

    /** Whether nothing that it could send again would be recognised. */
    boolean isForgotten(long idleSinceMillis) {
        return !isBusy() && usedAtMillis < idleSinceMillis && runs.stream().allMatch(this::isForgotten);
    }

    /** Whether it is past sending anything again. Of one that this gateway has never heard from, only its runs tell that. */
    boolean isIdle(long idleSinceMillis) {
        long nowMillis = ids.nowMillis();
        return !isBusy()
                && (usedAtMillis > 0
                        ? usedAtMillis < idleSinceMillis
                        : runs.stream().noneMatch(run -> ids.mayComeAgain(run, nowMillis)));
    }

    private boolean isForgotten(SequenceRun run) {
        return ids.nowMillis() > ids.forgottenAtMillis(run.id) + HandoverLog.SPARED_FOR.toMillis();
    }

    /** Only a producer that retries without end can still send a batch of it again. */
    private boolean isPastItsTime(SequenceRun run) {
        return ids.nowMillis() > ids.forgottenAtMillis(run.id);
    }

    /** Takes a run of an earlier gateway. They come oldest first. */
    void inherit(short itsEpoch, SequenceRun run) {
        if (itsEpoch != epoch) {
            runs.clear();
        }
        epoch = itsEpoch;
        nextPosition = -1;
        mustAskTheLog = true;
        isInherited = true;
        passedDoubt = run.passedDoubt;
        largestBatchBytes = IncomingBatch.MAX_UNPACKED_BYTES;
        add(run);
    }

    private void add(SequenceRun run) {
        hasHadARun = true;
        runs.forEach(earlier -> earlier.endAt(run.firstPosition));
        runs.add(run);
        if (runs.size() > RUNS_KEPT) {
            runs.removeFirst();
        }
    }

    /**
     * A producer that is unknown may start at any number, as with Kafka: it has been idle for so long that nothing of it is
     * under way. That number is noted before anything can fail, or the batch after a failed one would pass for the first.
     *
     * @param ready fails if the batch must not be sent
     */
    CompletableFuture<List<Receipt>> publish(
            IncomingBatch batch,
            CompletableFuture<Topic> ready,
            WholeRequest.Part part,
            CompletableFuture<Errors> answered,
            long nowMillis) {
        if (isOfAnEarlierEpoch(batch)) {
            return CompletableFuture.failedFuture(
                    new InvalidProducerEpochException("The producer has gone on to a later epoch."));
        }
        if (batch.epoch() > latestEpochSeen) {
            hasSeenEpochRise = latestEpochSeen >= 0;
            latestEpochSeen = batch.epoch();
            firstSeen = new FirstSequence(batch);
        } else {
            firstSeen().onAnother(batch);
        }
        usedAtMillis = nowMillis;
        if (ready.isCompletedExceptionally()) {
            // It may have been refused for lack of memory, so it must not wait for its turn.
            return ready.thenApply(_ -> List.of());
        }
        unanswered++;
        long arrivedAtNanos = System.nanoTime();
        return order.then(() -> Futures.on(thread, ready)
                        .thenCompose(topic -> endRunsIfAbandoned(batch)
                                .thenCompose(_ -> requireNotOfAForgottenRun(topic, batch, nowMillis))
                                .thenCompose(_ -> part.whenItMayBeSent(() -> areNumbersUsed(batch)))
                                .thenCompose(_ -> {
                                    arrivedAtMillis = nowMillis;
                                    answer = answered;
                                    return sendAfterAnySearch(topic, batch);
                                })))
                .thenCompose(receipts -> receipts)
                .whenComplete((_, _) -> {
                    unanswered--;
                    usedAtMillis = nowMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - arrivedAtNanos);
                });
    }

    private CompletableFuture<Void> requireNotOfAForgottenRun(Topic topic, IncomingBatch batch, long nowMillis) {
        if (!runs.isEmpty() && runs.stream().allMatch(this::isForgotten)) {
            hasHadARun = false;
        }
        return hasHadARun || isOfAnEarlierEpoch(batch)
                ? CompletableFuture.completedFuture(null)
                : Futures.on(thread, stored.forgottenRuns().requireNotLogged(topic, partition, batch, nowMillis));
    }

    /** See {@code AbandonedNumbers}. */
    void abandonFrom(int sequence) {
        abandonedSequence = sequence;
    }

    /** The batch then begins a run of its own, in which its numbers are free. */
    private CompletableFuture<Void> endRunsIfAbandoned(IncomingBatch batch) {
        boolean takesThemOver = batch.epoch() == epoch && batch.firstSequence() == abandonedSequence;
        abandonedSequence = -1;
        if (!takesThemOver) {
            return CompletableFuture.completedFuture(null);
        }
        return settled.thenRun(() -> {
            nextPosition = nearest(nextPosition, batch.firstSequence());
            runs.forEach(run -> run.endAt(nextPosition));
            recent = new RecentBatches();
        });
    }

    /** Whether something has been sent under its first number. If so, it can only be found to be a retry, or be refused. */
    private CompletableFuture<Boolean> areNumbersUsed(IncomingBatch batch) {
        if (batch.epoch() != epoch || runs.isEmpty() || isForgotten(runs.getLast())) {
            return CompletableFuture.completedFuture(false);
        }
        SequenceRun run = runs.getLast();
        long position = nearest(run.sentUpTo(), batch.firstSequence());
        if (!run.isOpen() || !isInherited || position < run.sentUpTo()) {
            return CompletableFuture.completedFuture(position < (run.isOpen() ? run.sentUpTo() : run.endPosition()));
        }
        return Futures.on(thread, ids.publisherOf(run.id).nextSequence(partition))
                .thenApply(next -> run.sequenceAt(position) < next);
    }

    private boolean isOfAnEarlierEpoch(IncomingBatch batch) {
        return batch.epoch() < Math.max(epoch, latestEpochSeen);
    }

    private CompletableFuture<CompletableFuture<List<Receipt>>> sendAfterAnySearch(Topic topic, IncomingBatch batch) {
        lastTopic = topic;
        return Futures.attempt(() -> send(topic, batch))
                .exceptionallyCompose(error -> KafkaErrors.causeOf(error) instanceof AwaitsSearch waiting
                        ? waiting.search.thenCompose(_ -> sendAfterAnySearch(topic, batch))
                        : CompletableFuture.failedFuture(error));
    }

    /** Completes when the next batch may follow, with the future of this one's receipts. */
    private CompletableFuture<CompletableFuture<List<Receipt>>> send(Topic topic, IncomingBatch batch) {
        if (isOfAnEarlierEpoch(batch)) {
            // The epoch rose while it waited here. Its producer has renumbered it, and sends it again after this error
            // alone.
            throw outOfOrder();
        }
        DoubtedBatches inDoubt = inDoubt();
        if (inDoubt != null && inDoubt.doubt.hasLostHolder()) {
            requireSearchedOrNew(inDoubt, batch);
        }
        if (!firstSeen().isCertain() && stored.hasPeers() && goesOnFromFirstSeen(batch)) {
            throw Refusals.notYet();
        }
        if (batch.epoch() > epoch) {
            return settled.thenCompose(_ -> {
                // A known producer begins each epoch at 0, as with Kafka. The Java client can send a new batch
                // under the new epoch before those that it has renumbered.
                boolean isKnown = isKnown();
                long unacknowledgedFrom = keepUnacknowledgedNumbers(batch);
                runs.forEach(SequenceRun::end);
                if (!runs.isEmpty()) {
                    earlierEpoch = earlierEpochOf(List.copyOf(runs));
                    earlierEpoch.onUnacknowledgedFrom(unacknowledgedFrom);
                    if (refusedAsLate != null) {
                        earlierEpoch.onRefusedAsLate(refusedAsLate);
                    }
                    largestBatchBytes = 0;
                }
                refusedAsLate = null;
                recent = new RecentBatches();
                sole = new SoleBatches();
                answers = new EpochAnswers();
                loggedAsNewAtMillis = 0;
                acknowledgedUpTo = -1;
                hasLostRecords = false;
                runs.clear();
                epoch = batch.epoch();
                nextPosition = isKnown ? 0 : firstSeen().get();
                return send(topic, batch);
            });
        }
        if (nextPosition < 0) {
            nextPosition = nearest(runs.getLast().firstPosition, firstSeen().get());
        }
        runs.removeIf(this::isForgotten);
        long position = nearest(nextPosition, batch.firstSequence());
        if (!runs.isEmpty()
                && isPastItsTime(runs.getLast())
                && position > runs.getLast().endPosition()) {
            // P8: a recovery may have lost the runs in between.
            runs.clear();
        }
        answers.onSending(position + batch.contents().size(), answer);
        mayTrimSoon = ids.mayTrimSoon(topic.retention());
        if (mayTrimSoon) {
            stored.room().note(recent, position, batch.checksums());
        }
        // If an earlier try has been sent and has not failed, that is the one which the log takes.
        CompletableFuture<Void> stamped = position + batch.contents().size() <= nextPosition
                ? CompletableFuture.completedFuture(null)
                : stored.storeStamp(partition, topic, batch);
        return stamped.thenCompose(_ -> endRunIfBeyondProof(position, batch))
                .thenCompose(_ -> sendFrom(position, batch, 0));
    }

    /**
     * The next epoch may go on from records that are logged and were never acknowledged, so their ID must not be passed on. Returns the
     * number of the first. See {@link EarlierEpoch}.
     */
    private long keepUnacknowledgedNumbers(IncomingBatch next) {
        SequenceRun last = runs.isEmpty() ? null : runs.getLast();
        long position = answers.firstUnacknowledged();
        if (last == null
                || !last.isBegunHere
                || !last.isOpen()
                || position >= last.sentUpTo()
                || next.sender().renumbersWholeBatches()
                || inDoubt() != null) {
            return Long.MAX_VALUE;
        }
        last.keepOpen();
        return last.sequenceAt(Math.max(last.firstPosition, position));
    }

    private FirstSequence firstSeen() {
        return Objects.requireNonNull(firstSeen);
    }

    /** Whether neither a run nor the start of an epoch fixes the producer's next number. */
    private boolean goesOnFromFirstSeen(IncomingBatch batch) {
        return batch.epoch() > epoch
                ? !isKnown()
                : nextPosition < 0 && (isForgotten(runs.getLast()) || ids.isLongExpired(runs.getLast().id));
    }

    private boolean isKnown() {
        return hasSeenEpochRise || !runs.stream().allMatch(this::isForgotten);
    }

    private @Nullable DoubtedBatches inDoubt() {
        RecoveryDoubt doubt = stored.doubtAbout(producerId);
        if (doubt == null || doubt.id() == passedDoubt) {
            doubted = null;
        } else if (doubted == null || doubted.doubt.id() != doubt.id()) {
            doubted = new DoubtedBatches(doubt);
        }
        return doubted;
    }

    private CompletableFuture<Void> storeNew(SequenceRun run) {
        run.passedDoubt = doubted != null && doubted.isOver() ? doubted.doubt.id() : passedDoubt;
        return stored.store(this, run, 0);
    }

    /**
     * P4: a gateway whose takeover is lost went on under the runs that were open, and in a later session than the one that it replaced.
     * It could end such a run only after it had logged a slice there, which fences the replaced one, or once the ID had expired. So that
     * one need doubt only a batch that begins a run under another ID. Nor need it if it has since logged a new batch of that epoch, as
     * the lost gateway then came no further.
     */
    private void requireNotLoggedAfterALostTakeover(IncomingBatch batch) {
        DoubtedBatches inDoubt = inDoubt();
        if (inDoubt != null && loggedAsNewAtMillis <= inDoubt.doubt.sinceMillis()) {
            requireSearchedOrNew(inDoubt, batch);
        }
    }

    /** A batch that a search spares is compared with what that has found once its numbers are known. */
    private void requireSearchedOrNew(DoubtedBatches inDoubt, IncomingBatch batch) {
        if (!inDoubt.isOver() && searchedFor(inDoubt, batch).isPresent()) {
            reliesOnSearch = true;
        } else {
            inDoubt.requireNew(batch, arrivedAtMillis);
        }
    }

    /** A search covers one partition, so it would miss a try in another. */
    private Optional<LoggedRecords> searchedFor(DoubtedBatches inDoubt, IncomingBatch batch) {
        RecoveredLogs logs = stored.recoveredLogs();
        if (inDoubt.isBeyondSearch
                || batch.mayHaveMovedIn(Objects.requireNonNull(lastTopic))
                || !logs.canSearchFor(producerId, Objects.requireNonNull(lastTopic), partition.partition())) {
            return Optional.empty();
        }
        CompletableFuture<Optional<LoggedRecords>> search = logs.search(stretchInDoubt());
        if (!search.isDone()) {
            throw new AwaitsSearch(search);
        }
        inDoubt.isBeyondSearch = search.join().isEmpty();
        return search.join();
    }

    private RecoveredLogs.Stretch stretchInDoubt() {
        SequenceRun last = runs.isEmpty() || isPastItsTime(runs.getLast()) ? null : runs.getLast();
        return new RecoveredLogs.Stretch(partition, ids.firstUseMillis(arrivedAtMillis, last));
    }

    /**
     * P4: each record must either be absent from the partition, or lie under the very number that it is given. P1: that number must
     * certainly be this run's, or the batch could be acknowledged for another producer's equal records.
     */
    private CompletableFuture<BatchOutcome> sendUnlessLoggedElsewhere(
            SequenceRun run, PinnedBatch pinned, IncomingBatch batch) {
        DoubtedBatches inDoubt = doubtLeftToSearches();
        if (inDoubt == null) {
            return pinned.send();
        }
        var asSent = PlacedRecords.of(run.id, pinned.firstSequence(), pinned.contents());
        PlacedRecords placed = batch.mayChange() ? asSent.withAnyStamps() : asSent;
        boolean mayBeAnothers = inDoubt.doubt.hasLostHolder() && run.mayHaveEndedUnseen();
        if (searchedFor(inDoubt, batch)
                .filter(logged -> !logged.wouldBeDoubledBy(placed) && !logged.conflictsWith(placed))
                .filter(logged -> !mayBeAnothers
                        || (run.isContested()
                                ? logged.countUsedNumbers(placed) == 0
                                : logged.showsNoHandoverSince(run.firstSequence, placed)))
                .isEmpty()) {
            inDoubt.isBeyondSearch = true;
            inDoubt.requireNew(batch, arrivedAtMillis);
            return pinned.send();
        }
        CompletableFuture<BatchOutcome> sent = pinned.send();
        stored.recoveredLogs().gate.onSent(stretchInDoubt(), placed, sent);
        return sent;
    }

    private @Nullable DoubtedBatches doubtLeftToSearches() {
        DoubtedBatches inDoubt = reliesOnSearch ? inDoubt() : null;
        reliesOnSearch = inDoubt != null && !inDoubt.isOver();
        return reliesOnSearch ? inDoubt : null;
    }

    /** P8: librdkafka stops for good if it is told that its oldest batch is out of order, which may only mean that a run is lost. */
    <T> CompletableFuture<T> failInDoubt(Throwable error) {
        boolean mayBeOfALostRun = reliesOnSearch
                && KafkaErrors.asKafkas(error) instanceof OutOfOrderSequenceException
                && doubtLeftToSearches() != null;
        return CompletableFuture.failedFuture(mayBeOfALostRun ? DoubtedBatches.unknownOutcome() : error);
    }

    /** Under a contested run the log may hold other records than this epoch's, and in batches of any size. */
    private EarlierEpoch earlierEpochOf(List<SequenceRun> itsRuns) {
        return itsRuns.getLast().isContested()
                ? new EarlierEpoch(
                        partition, itsRuns, IncomingBatch.MAX_UNPACKED_BYTES, new RecentBatches(), ids, thread)
                : new EarlierEpoch(partition, itsRuns, largestBatchBytes, recent, ids, thread);
    }

    /**
     * P8: once the log has trimmed the proof of how far an expired ID came, a run that is still open would hold its producer up. It
     * ends before the producer's next batch. P4: that batch is new only if its timestamps show so. Connect and MirrorMaker retry without end.
     */
    private CompletableFuture<Void> endRunIfBeyondProof(long position, IncomingBatch batch) {
        if (refusedAsLate != null && position > nextPosition) {
            throw outOfOrder();
        }
        SequenceRun run = runAt(position);
        if (run == null
                || !run.isOpen()
                || run.isCertain()
                || position != nextPosition
                || (run.wasSentLate(position) && !isPastItsTime(run))
                || !ids.isLongExpired(run.id)) {
            return CompletableFuture.completedFuture(null);
        }
        return ids.isTrimmedPastExpiry(run.id, partition).thenAccept(isTrimmed -> {
            if (!isTrimmed) {
                return;
            }
            if (run.isOldEnoughFor(batch, ids.nowMillis())) {
                refusedAsLate = batch.checksums();
                throw new UnknownServerException(
                        "An earlier gateway may have logged this batch, and the partition has trimmed what it logged at that time."
                                + " So the batch was not logged again. If this error persists, restart the producer.");
            }
            refusedAsLate = null;
            run.endAt(position);
        });
    }

    private static long nearest(long position, int sequence) {
        return position + ((int) (sequence - position) << 1 >> 1);
    }

    /** A batch lies in one run, unless its ID expired when only a part of it was logged. */
    private CompletableFuture<CompletableFuture<List<Receipt>>> sendFrom(
            long position, IncomingBatch batch, int index) {
        SequenceRun run = runAt(position);
        if (run == null) {
            return settled.isDone()
                    ? beginRun(position, batch, index)
                    : settled.thenCompose(_ -> sendFrom(position, batch, index));
        }
        CompletableFuture<?> obstacle =
                obstacleIn(run, position, position + batch.contents().size() - index);
        if (obstacle != null) {
            return obstacle.thenCompose(_ -> sendFrom(position, batch, index));
        }
        if (isInherited && run.isOpen() && (ids.isPastHalfLife(run.id) || !run.wasUsed())) {
            // No lost gateway has fenced this one. And a run that is unused may have been stored for a batch in doubt.
            requireNotLoggedAfterALostTakeover(batch);
        }
        if (run.isContested()) {
            return overtakeEarlierEpoch(run, position, batch);
        }
        if (run.isCertain() && position > run.sentUpTo()) {
            throw outOfOrder();
        }
        int end = index + (int) Math.min(batch.contents().size() - index, run.endPosition() - position);
        long hash = hashOf(run, position, batch, index, end);
        if (batch.bytes() > Limits.MIB && mayBeAnothers(run, position, batch) && !run.tries.isOnly(position, hash)) {
            // P4: if the first slice is in conflict, the next may have free numbers, and would be logged without it.
            end = index + countInOneSlice(batch.contents().subList(index, end));
            hash = hashOf(run, position, batch, index, end);
        }
        CompletableFuture<Void> marked = markTry(run, position, end - index, hash);
        if (marked != null) {
            return marked.thenCompose(_ -> sendFrom(position, batch, index));
        }
        return followedByTheRest(sendUnder(run, position, batch, index, end, hash), position + end - index, batch, end);
    }

    private long hashOf(SequenceRun run, long position, IncomingBatch batch, int from, int to) {
        return batch.sender().mayLendItsNumbers() && (mayTrimSoon || run.tries.isMarked)
                ? Tries.hashOf(position, batch.contents().subList(from, to), arrivalByItsClock(batch))
                : Tries.NONE;
    }

    /** If this machine's clock is behind the certified time, either may be wrong, so the client may agree with either. */
    private long arrivalByItsClock(IncomingBatch batch) {
        return batch.contents().stream().anyMatch(one -> PinnedBatch.isFresh(one.timestampMillis(), arrivedAtMillis))
                ? arrivedAtMillis
                : arrivedAtMillis + ids.lagMillis();
    }

    /** Returns what must complete before those records are sent, or null. */
    private @Nullable CompletableFuture<Void> markTry(SequenceRun run, long position, int count, long hash) {
        run.tries.onSending(position, position + count, hash);
        byte[] mark = run.tries.unwrittenMark();
        return mark == null ? null : stored.storeTries(this, run, mark);
    }

    /** P1: kafkajs passes the numbers of a batch that it has given up to its next one. */
    private static boolean mayBeAnothers(SequenceRun run, long position, IncomingBatch batch) {
        return batch.sender().mayLendItsNumbers()
                && !run.isContested()
                && (!run.isCertain() || position < run.sentUpTo());
    }

    /** It encodes them all, so one that is too large is refused before any is sent. */
    private static int countInOneSlice(List<Content> records) {
        long bytes = 0;
        int count = 0;
        for (Content one : records) {
            bytes += one.encode(Compression.NONE).length + Limits.MIB / Limits.MAX_SLICE_RECORDS;
            count += bytes <= Limits.MIB ? 1 : 0;
        }
        return Math.max(1, count);
    }

    /** Sends the records from this index on, if there are any, once those before it are acknowledged. */
    private CompletableFuture<CompletableFuture<List<Receipt>>> followedByTheRest(
            CompletableFuture<List<Receipt>> receipts, long position, IncomingBatch batch, int index) {
        if (index == batch.contents().size()) {
            return CompletableFuture.completedFuture(receipts);
        }
        return receipts.thenCompose(head -> sendFrom(position, batch, index)
                .thenApply(rest -> rest.exceptionallyCompose(
                                error -> CompletableFuture.failedFuture(MissingKeys.behindLoggedRecords(error)))
                        .thenApply(tail ->
                                Stream.concat(head.stream(), tail.stream()).toList())));
    }

    private @Nullable SequenceRun runAt(long position) {
        for (SequenceRun run : runs.reversed()) {
            if (position >= run.firstPosition && position < run.endPosition()) {
                return run;
            }
        }
        return null;
    }

    /** What must happen before a batch can be sent under the run, or null. */
    private @Nullable CompletableFuture<?> obstacleIn(SequenceRun run, long position, long end) {
        if (run.tries.mustBeInherited()) {
            return stored.inheritTries(this, run);
        }
        if (!run.isCertain() && mustAskTheLog) {
            // Or the library would take a number that is next for one that skips others.
            return Futures.on(thread, ids.publisherOf(run.id).nextSequence(partition))
                    .thenAccept(next -> {
                        mustAskTheLog = false;
                        run.onLogAsked(next);
                    });
        }
        if (run.isOpen() && !run.isCertain() && ids.isPastHalfLife(run.id) && !ids.isLongExpired(run.id)) {
            // P4: the next gateway must know that this batch can come again after the ID has expired.
            long lateUpTo = run.onSendingLate(end);
            if (lateUpTo > 0) {
                return stored.store(this, run, lateUpTo).thenRun(() -> run.onStoredAsLate(lateUpTo));
            }
        }
        boolean isOld = ids.isPastHalfLife(run.id) || position - run.firstPosition > MAX_RUN_RECORDS;
        return run.isEnding() || (run.isOpen() && run.isCertain() && isOld) ? run.end() : null;
    }

    private CompletableFuture<CompletableFuture<List<Receipt>>> beginRun(
            long position, IncomingBatch batch, int index) {
        if (position != (runs.isEmpty() ? nextPosition : runs.getLast().endPosition())) {
            throw outOfOrder();
        }
        if (earlierEpoch != null) {
            // The logged batches are the first of those that are renumbered, so none follows a new one.
            return earlierEpoch
                    .requireNotLogged(batch, position, arrivedAtMillis)
                    .thenCompose(sequel -> {
                        if (sequel.isEmpty()) {
                            earlierEpoch = null;
                            return beginRun(position, batch, index);
                        }
                        return storeNew(sequel.get()).thenCompose(_ -> {
                            add(sequel.get());
                            return sendFrom(position, batch, index);
                        });
                    });
        }
        requireNotLoggedAfterALostTakeover(batch);
        return ids.beginRun(producerId, Objects.requireNonNull(lastTopic), partition, position, runs.isEmpty(), run -> {
            run.tries.isMarked = batch.sender().mayLendItsNumbers() && mayTrimSoon;
            int end = batch.contents().size();
            long hash = hashOf(run, position, batch, index, end);
            CompletableFuture<Void> begun = storeNew(run);
            CompletableFuture<Void> marked = markTry(run, position, end - index, hash);
            return (marked == null ? begun : CompletableFuture.allOf(begun, marked)).thenApply(_ -> {
                // That write may be the first to show the recovery.
                requireNotLoggedAfterALostTakeover(batch);
                add(run);
                return sendUnder(run, position, batch, index, end, hash);
            });
        });
    }

    /**
     * P4: a member may have kept slices of the earlier epoch, this very batch among them, and could log them after the comparison. So
     * the batch takes their numbers, and the log takes either it or them. If them, it is compared again. Until that is decided nothing
     * else is sent, not even a second slice of the batch, which could be logged behind one of theirs. The handover log says whether
     * it is decided, so the next gateway holds to this too.
     */
    private CompletableFuture<CompletableFuture<List<Receipt>>> overtakeEarlierEpoch(
            SequenceRun run, long position, IncomingBatch batch) {
        if (position != run.firstPosition) {
            throw outOfOrder();
        }
        int count = batch.contents().size();
        int head = batch.fitsOneSlice() ? count : 1;
        CompletableFuture<List<Receipt>> first =
                sendUnder(run, position, batch, 0, head, hashOf(run, position, batch, 0, head));
        return first.handle((_, error) -> error).thenCompose(error -> {
            // P1: numbers that have been used and trimmed do not show whose records took them.
            if (error == null ? first.resultNow().size() < head : KafkaErrors.is(Failure.SEQUENCE_CONFLICT, error)) {
                earlierEpoch = earlierEpoch == null ? earlierEpochOf(List.of(run)) : earlierEpoch;
                runs.clear();
                nextPosition = position;
                return beginRun(position, batch, 0);
            }
            earlierEpoch = null;
            if (error != null) {
                return CompletableFuture.failedFuture(error);
            }
            run.setContested(false);
            return stored.store(this, run, 0).thenCompose(_ -> followedByTheRest(first, position + head, batch, head));
        });
    }

    private CompletableFuture<List<Receipt>> sendUnder(
            SequenceRun run, long position, IncomingBatch batch, int from, int to, long hash) {
        PinnedBatch pinned = ids.pin(
                run.id, partition, run.sequenceAt(position), batch.contents().subList(from, to));
        CompletableFuture<BatchOutcome> sent = sendUnlessLoggedElsewhere(run, pinned, batch);
        largestBatchBytes = Math.max(largestBatchBytes, batch.bytes());
        boolean mayBeAnothers = mayBeAnothers(run, position, batch);
        long arrivalMillis = arrivalByItsClock(batch);
        long newAtMillis = position >= run.sentUpTo() ? ids.nowMillis() : 0;
        long end = position + to - from;
        run.tries.onSending(position, end, hash);
        // The callers judge a contested run's numbers, and the run's tries those of a client without a name.
        SoleBatches.Try attempt = run.isContested()
                ? null
                : sole.onSending(
                        position,
                        Arrays.copyOfRange(batch.checksums(), from, to),
                        mayTrimSoon,
                        run.isUnusedFrom(position));
        nextPosition = position <= nextPosition ? Math.max(nextPosition, end) : nextPosition;
        CompletableFuture<List<Receipt>> receipts = sent.thenComposeAsync(
                        outcome -> {
                            if (outcome.error() != null) {
                                // Under a later epoch's numbers the log may hold an earlier one's records, which differ
                                // in their timestamps alone. Clients that stamp anew never raise their epoch.
                                return batch.epoch() > 0
                                        ? CompletableFuture.completedFuture(outcome)
                                        : Futures.on(
                                                thread, pinned.restampAfter(outcome, guessesFor(batch), arrivalMillis));
                            }
                            lastStampMillis = pinned.contents().getLast().timestampMillis();
                            return CompletableFuture.completedFuture(outcome);
                        },
                        thread)
                .thenCompose(outcome -> onceTriesAreKnown(batch, outcome))
                .thenApply(outcome -> {
                    if (outcome.error() != null) {
                        onFailed(run, position, outcome);
                        requireNoLossBefore(position, batch, outcome.error());
                    } else {
                        acknowledgedUpTo = Math.max(acknowledgedUpTo, end);
                        nextPosition = Math.max(nextPosition, end);
                        if (!outcome.receipts().isEmpty()
                                && ids.isOwn(outcome.receipts().getLast())) {
                            run.onOwnSliceLogged();
                            keepIdIfBusy(run);
                            isInherited = false;
                            loggedAsNewAtMillis = Math.max(loggedAsNewAtMillis, newAtMillis);
                            if (doubted != null && from == 0 && newAtMillis > doubted.doubt.sinceMillis()) {
                                doubted.onLoggedAsNew(batch);
                            }
                        }
                        boolean isTrimmed = outcome.receipts().size() < outcome.logged();
                        // P1: no fence stops numbers that are used, even if a lost successor has used them.
                        boolean mayBeLostTry = isTrimmed
                                && batch.sender().mayLendItsNumbers()
                                && stored.mayHaveLostTriesOf(producerId);
                        if (attempt != null && !batch.sender().mayLendItsNumbers()) {
                            attempt.onNumbersLogged(isTrimmed);
                        }
                        if (mayBeLostTry) {
                            run.tries.forget();
                        }
                        if (isTrimmed && (mayBeAnothers || mayBeLostTry) && !run.tries.isOnly(position, hash)) {
                            throw new TimeoutException(
                                    "The log took records under these numbers and has trimmed them, so nothing shows whether"
                                            + " they were these. Restart the producer.");
                        }
                    }
                    return outcome.receiptsOrThrow();
                });
        run.onSent(end, receipts);
        settled = CompletableFuture.allOf(settled, receipts).handle((_, _) -> null);
        return receipts;
    }

    /** Nothing waits for the write. A successor that does not find it only knows less. */
    private void keepIdIfBusy(SequenceRun run) {
        if (++run.ownBatches == BATCHES_TO_KEEP_AN_ID
                && !run.keepsItsId
                && run.isOpen()
                && !run.isEnding()
                && ids.maySpare(partition, run)) {
            run.keepsItsId = true;
            var _ = storeNew(run);
        }
    }

    /** P1: trimmed numbers may have been a successor's. A batch that has no mark to write has not looked for one yet. */
    private CompletableFuture<BatchOutcome> onceTriesAreKnown(IncomingBatch batch, BatchOutcome outcome) {
        boolean isTrimmed = outcome.error() == null && outcome.receipts().size() < outcome.logged();
        return isTrimmed && batch.sender().mayLendItsNumbers()
                ? stored.whenRecoveriesAreKnown().thenApply(_ -> outcome)
                : CompletableFuture.completedFuture(outcome);
    }

    private List<Long> guessesFor(IncomingBatch batch) {
        return Stream.concat(Stream.ofNullable(lastStampMillis), stored.storedStamps(partition, batch).stream())
                .distinct()
                .toList();
    }

    /** The producer sends the batch again. What is proven absent then begins a new run, and all else keeps its numbers. */
    private void onFailed(SequenceRun run, long position, BatchOutcome outcome) {
        if (KafkaErrors.is(Failure.ID_EXPIRED, outcome.error()) && position <= nextPosition) {
            run.endAt(position + outcome.logged());
        }
        nextPosition = Math.min(nextPosition, position);
        ids.onBatchFailed(partition, outcome.error());
    }

    /**
     * P8: if the oldest unsettled batch skips numbers, a recovery has lost those, and no retry can succeed. A final error makes the
     * producer begin a new epoch. So does "out of order", but that is said only of a batch that was not sent, and stops librdkafka for good.
     */
    private void requireNoLossBefore(long position, IncomingBatch batch, Throwable error) {
        if (!KafkaErrors.is(Failure.SEQUENCE_GAP, error)) {
            return;
        }
        hasLostRecords |= acknowledgedUpTo >= 0
                ? position <= acknowledgedUpTo
                : firstSeen().isCertain()
                        && batch.firstSequence() == firstSeen().get();
        boolean isUnsent = KafkaErrors.asKafkas(error) instanceof OutOfOrderSequenceException;
        if (hasLostRecords && (!isUnsent || batch.sender().stopsAtAGap())) {
            throw new UnknownServerException(
                    "A recovery has lost acknowledged records before this batch, so it cannot follow them."
                            + " `tally recover list` shows what was lost. If this error persists, restart the producer.");
        }
    }

    private static OutOfOrderSequenceException outOfOrder() {
        return new OutOfOrderSequenceException("The batch does not follow the producer's last one.");
    }
}
