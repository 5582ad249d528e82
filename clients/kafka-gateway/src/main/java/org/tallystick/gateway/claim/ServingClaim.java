package org.tallystick.gateway.claim;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.Register;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.positions.StoredValue.Version;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.claim.HandoverLog.Note;
import org.tallystick.gateway.claim.PeerGateways.State;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.ServedElsewhereException;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.roster.Address;

/**
 * Makes this gateway the only one that serves an app's groups and idempotent producers.
 *
 * <p>A register names the holder. It is app-wide, so gateways with different keys of one app exclude each other too, and every write to it is a compare-and-set. A newcomer asks by writing it again as a question.
 * The holder looks every second, and answers with a write of its own, which refuses the newcomer. If it does not answer within
 * {@link #ANSWER_WAIT}, the newcomer takes over. The holder serves only for {@link #VALIDITY} after it last saw no question,
 * which is shorter, so a gateway that wakes from a freeze looks before it serves.
 *
 * <p>A newcomer that finds a question waits for the answer to that one. So only an answer or a takeover ever follows a question,
 * and two newcomers cannot take each other's questions for a dead holder's answers.
 *
 * <p>In a cluster, a newcomer that is refused stands by, and asks again when its clients look for the holder or the holder seems to have
 * stopped. It does not wait out the holder's validity. So there an answer that rests on the claim waits for a look that began after its
 * request came. Only heartbeats do not, and the successor allows for those.
 *
 * <p>Its thread does all the work.
 */
public final class ServingClaim {
    private static final Logger LOG = LoggerFactory.getLogger(ServingClaim.class);
    private static final Duration LOOK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration VALIDITY = Duration.ofSeconds(4);
    private static final Duration ANSWER_WAIT = Duration.ofSeconds(5);

    /** For a holder that does not answer its peers' probes either, or says that it is cut off. It is still enough for one look and one write. */
    private static final Duration SILENT_PEER_WAIT = Duration.ofMillis(1500);

    /** After this long a client is told of a peer that reaches the exchange, or else of this gateway, which can serve readers without a quorum (P5). */
    private static final Duration SEARCH_WAIT = Duration.ofSeconds(4);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final Duration NEW_PRODUCER_WAIT = Duration.ofSeconds(5);
    private static final Duration LAST_WRITE_WAIT = Duration.ofSeconds(60);

    /** A holder that is busy writing makes a newcomer's question fail. So can a dead one's last write, but not this often. */
    private static final int MAX_TRIES = 5;

    private static final String REGISTER = "gateway";

    /** Above every term of format level 1, where each pair of keys counted its own. */
    private static final long FIRST_TERM = 1L << 39;

    /** As in the sessions that the client library takes from its clock. */
    private static final long SESSIONS_PER_MILLI = 1 << 16;

    private static final Duration RENEWAL = Duration.ofDays(1);

    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);
    private static final SecureRandom RANDOM = new SecureRandom();

    /**
     * A time, and the first producer ID that was given out after it.
     *
     * @param storedMillis the same for other gateways, which must not end a doubt early because this one's clock is behind
     */
    private record Moment(long millis, long storedMillis, long nextProducerId) {}

    private final GatewayApp app;
    private final Register register;
    private final ScheduledExecutorService thread;
    private final String socket;
    private final PeerGateways peers;
    private final long key;
    private final long process = RANDOM.nextLong(1, Long.MAX_VALUE);
    private final ProducerIds producerIds = new ProducerIds(process, RANDOM.nextLong());
    private final CheckedClock clock = new CheckedClock(System::currentTimeMillis, System::nanoTime);
    private final HandoverLog handover;
    private final CompletableFuture<ServedElsewhereException> lost = new CompletableFuture<>();
    private volatile long validUntilNanos = System.nanoTime();
    private volatile long validUntilMillis;
    private CompletableFuture<Void> nextConfirmation = new CompletableFuture<>();

    /** Completes with the look after the one that is under way. Null if nobody waits for that. */
    private @Nullable CompletableFuture<Void> nextLook;

    /** The peer that it stands by for, and when it last found that to be the holder. */
    private volatile @Nullable Address servingPeer;

    private long peerFoundAtNanos;
    private volatile boolean hasBeenHeld;
    private volatile int group;

    /** Its last write. Null until it holds the claim. */
    private @Nullable Version own;

    private long writtenAtMillis;
    private long term;
    private long session;

    /** By this gateway's clock, a time after every recovery that it doubts. */
    private long doubtedByMillis;

    private Moment heldSince = new Moment(0, 0, 0);

    /** The end of the last time without a look, in which another gateway could have taken over. */
    private @Nullable Moment lapsedUntil;

    /** What {@link #lapsedUntil} was after the last write. */
    private @Nullable Moment lapsedBeforeWrite;

    private volatile @Nullable ServedElsewhereException stoppingAfterALoss;

    private boolean followsOtherKeys;
    private boolean mustReread;
    private boolean isWorking;
    private @Nullable Future<?> timer;

    /** It does nothing until {@link #confirmed} is first called. */
    public ServingClaim(GatewayApp app, ScheduledExecutorService thread, String socket, PeerGateways peers) {
        this.peers = peers;
        this.app = app;
        this.register = app.client().appWideRegister(REGISTER);
        this.thread = thread;
        this.socket = socket;
        this.key = RowKey.signerOf(app.id().keys().signing());
        this.handover = new HandoverLog(
                offset -> register.valueAt(offset)
                        .thenApply(found ->
                                found.map(value -> ClaimHolder.decode(value).handover())),
                () -> thread.execute(this::work));
        app.revoked().thenAcceptAsync(this::onRevoked, thread);
    }

    /** Whether one of those gateways has last written the claim of the client's app. It writes nothing. */
    public static CompletableFuture<Boolean> isHeldAmong(PeerGateways peers, TallyClient client) {
        return client.appWideRegister(REGISTER)
                .read()
                .thenApply(value -> value.isPresent()
                        && peers.contains(ClaimHolder.decode(value.get()).address()));
    }

    /** Only this claim's thread may use it, and only once the claim has been confirmed. */
    public HandoverLog handover() {
        return handover;
    }

    public CheckedClock clock() {
        return clock;
    }

    /** Higher than that of every earlier holder. Like {@link #handover}, it is for this claim's thread, once confirmed. */
    public long term() {
        return term;
    }

    /** Like {@link #term}, but it also goes by the certified time, and so rises even if a recovery has lost earlier holders' writes. */
    public long session() {
        return session;
    }

    /** The group of nodes that holds it. Any thread may call it, once it {@link #hasBeenHeld}. */
    public int group() {
        return group;
    }

    /** That group's last recovery before the last write. Like {@link #handover}, it is for this claim's thread, once confirmed. */
    public int recovery() {
        return Math.toIntExact(Objects.requireNonNull(own).recovery());
    }

    /** Gives the claim up for good, as if a recovery had lost its writes. It is for this claim's thread. */
    public void abandonAfterALoss() {
        lose(lostInARecovery());
    }

    /** Stops for good, as if the gateway had been killed. Any thread may call it. */
    public void giveUp(ServedElsewhereException reason) {
        thread.execute(() -> lose(reason));
    }

    private void lose(ServedElsewhereException end) {
        validUntilNanos = System.nanoTime();
        lost.complete(end);
        handover.fail(end);
    }

    /** Completes if it is replaced, or refused by a gateway that is not of its cluster. That is final. */
    public CompletableFuture<ServedElsewhereException> lost() {
        return lost;
    }

    /** Null until it finds that a recovery has lost its writes. It makes its last ones before {@link #lost} completes. Thread-safe. */
    public @Nullable ServedElsewhereException stoppingAfterALoss() {
        return stoppingAfterALoss;
    }

    /** For how long after a takeover the last holder may go on answering heartbeats. */
    public Duration overlap() {
        return peers.isCluster() ? VALIDITY : Duration.ZERO;
    }

    public boolean hasPeers() {
        return peers.isCluster();
    }

    /** Any thread may call it. */
    public boolean hasBeenHeld() {
        return hasBeenHeld;
    }

    /** True in a cluster until this gateway holds the claim. Any thread may call it. */
    public boolean standsBy() {
        return peers.isCluster() && !hasBeenHeld;
    }

    /** True if it stands by for a peer that is running. Any thread may call it. */
    public boolean knowsItsHolder() {
        Address peer = servingPeer;
        return standsBy() && peer != null && peers.stateOf(peer).isAlive();
    }

    /** True if it has held the claim, and no quorum has confirmed that lately. Any thread may call it. */
    public boolean hasLapsed() {
        return hasBeenHeld && !isValid() && !app.revoked().isDone();
    }

    /** True if it has lapsed while a peer does reach the exchange. Its clients are better off there. Any thread may call it. */
    public boolean isCutOff() {
        return hasLapsed() && peers.serving().isPresent();
    }

    /** Where the app's clients should go. It takes the claim if nobody else has it. It never fails, and any thread may call it. */
    public CompletableFuture<Address> locate() {
        if (!standsBy()) {
            return CompletableFuture.completedFuture(
                    hasLapsed() ? peers.serving().orElse(peers.own()) : peers.own());
        }
        return DONE.thenComposeAsync(
                        _ -> {
                            if (!knowsItsHolder()) {
                                return confirmedLately();
                            }
                            // Probes do not show every failure of a holder, but its clients then keep coming here.
                            if (System.nanoTime() - peerFoundAtNanos > ANSWER_WAIT.toNanos()) {
                                if (peers.stateOf(Objects.requireNonNull(servingPeer)) == State.UNREACHABLE) {
                                    // P8: no probe would show a freeze, and the client would wait there for a further
                                    // timeout.
                                    return confirmedLately();
                                }
                                work();
                            }
                            return DONE;
                        },
                        thread)
                .orTimeout(SEARCH_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                .handle((_, error) -> {
                    Address peer = servingPeer;
                    boolean isElsewhere = knowsItsHolder()
                            || (error != null && KafkaErrors.causeOf(error) instanceof ServedElsewhereException);
                    if (!standsBy()) {
                        return peers.own();
                    }
                    return isElsewhere && peer != null ? peer : peers.serving().orElse(peers.own());
                });
    }

    /** A peer has stopped running, or reaching the exchange. Any thread may call it. */
    public void onPeerLost() {
        thread.execute(() -> {
            if (standsBy() && (!knowsItsHolder() || hasHolderFailed())) {
                work();
            }
        });
    }

    private boolean hasHolderFailed() {
        Address peer = servingPeer;
        return peer != null && (peers.stateOf(peer) == State.GONE || peers.stateOf(peer) == State.CUT_OFF);
    }

    /** Completes once no other gateway can have been serving the app at this call. Any thread may call it. */
    public CompletableFuture<Void> confirmed() {
        return peers.isCluster() ? afterANewLook() : confirmedLately();
    }

    /** Whether no other gateway had taken over at this call. It waits for no write, but reads the whole value. Any thread may call it. */
    public CompletableFuture<Boolean> isStillInItsRegister() {
        return register.read()
                .thenApply(value -> ClaimHolder.of(value.orElse(null)).process() == process);
    }

    private CompletableFuture<Void> afterANewLook() {
        return DONE.thenComposeAsync(
                _ -> {
                    if (lost.isDone() || app.revoked().isDone()) {
                        return nextConfirmation;
                    }
                    CompletableFuture<Void> look = nextLook == null ? new CompletableFuture<>() : nextLook;
                    nextLook = look;
                    work();
                    return look;
                },
                thread);
    }

    /** The same, which is usually at once. In a cluster, a successor may have been serving for up to {@link #VALIDITY}. */
    public CompletableFuture<Void> confirmedLately() {
        return isValid()
                ? DONE
                : DONE.thenComposeAsync(
                        _ -> {
                            CompletableFuture<Void> confirmation = isValid() ? DONE : nextConfirmation;
                            work();
                            return confirmation;
                        },
                        thread);
    }

    /** The date counts too, because the other clock stands still while a machine is suspended. Any thread may call it. */
    public boolean isValid() {
        return validUntilNanos - System.nanoTime() > 0 && System.currentTimeMillis() < validUntilMillis;
    }

    private void work() {
        if (isWorking || lost.isDone() || app.revoked().isDone()) {
            return;
        }
        isWorking = true;
        if (timer != null) {
            timer.cancel(false);
        }
        Future<?> overdue = thread.schedule(app::askIfRevoked, ANSWER_WAIT.toMillis(), TimeUnit.MILLISECONDS);
        CompletableFuture<Void> look = nextLook;
        nextLook = null;
        Version held = own;
        Futures.attempt(() -> held == null ? acquire(MAX_TRIES) : keep(held))
                .whenCompleteAsync(
                        (_, error) -> {
                            overdue.cancel(false);
                            onWorked(error);
                            settle(look, error);
                        },
                        thread);
    }

    private static void settle(@Nullable CompletableFuture<Void> look, @Nullable Throwable error) {
        if (look != null) {
            var _ = error == null ? look.complete(null) : look.completeExceptionally(error);
        }
    }

    /** No write can succeed any more. Whoever asks from now on gets the error from {@link #nextConfirmation}, which stays. */
    private void onRevoked(ClientException revocation) {
        validUntilNanos = System.nanoTime();
        handover.fail(revocation);
        settle(nextLook, revocation);
        nextConfirmation.completeExceptionally(revocation);
    }

    private void onWorked(@Nullable Throwable error) {
        isWorking = false;
        if (error != null) {
            app.onError(error);
        }
        if (app.revoked().isDone()) {
            onRevoked(app.revoked().resultNow());
            return;
        }
        CompletableFuture<Void> waiting = nextConfirmation;
        if (error == null) {
            timer = thread.schedule(
                    this::work,
                    isValid() && !handover.hasUnwritten() && nextLook == null ? LOOK_INTERVAL.toMillis() : 0,
                    TimeUnit.MILLISECONDS);
            if (isValid()) {
                nextConfirmation = new CompletableFuture<>();
                waiting.complete(null);
            }
            return;
        }
        register.close();
        mustReread = true;
        settle(nextLook, error);
        nextLook = null;
        if (KafkaErrors.causeOf(error) instanceof ServedElsewhereException end && !(own == null && end.isByAPeer())) {
            lose(end);
        } else {
            nextConfirmation = new CompletableFuture<>();
            // The holder may have stopped while it was being asked.
            timer = own == null && !hasHolderFailed()
                    ? null
                    : thread.schedule(this::work, RETRY_PAUSE.toMillis(), TimeUnit.MILLISECONDS);
        }
        waiting.completeExceptionally(error);
    }

    private CompletableFuture<Void> acquire(int triesLeft) {
        return register.latest()
                .thenComposeAsync(
                        found -> {
                            ClaimHolder holder = ClaimHolder.of(found);
                            if (triesLeft == 0) {
                                throw refusedBy(holder);
                            }
                            // Peers on machines of one name have the same socket.
                            boolean isEarlierSelf = holder.socket().equals(socket) && !peers.contains(holder.address());
                            if (found.writes() == 0 || isEarlierSelf || is(State.GONE, holder)) {
                                return takeOver(found);
                            }
                            boolean wasSilent = is(State.SILENT, holder);
                            if ((is(State.SERVING, holder) || is(State.IDLE, holder))
                                    && !Objects.equals(holder.address(), servingPeer)) {
                                throw refusedBy(holder);
                            }
                            return (holder.isQuestion()
                                            ? CompletableFuture.completedFuture(found)
                                            : register.replace(
                                                    found, holder.asQuestion().encode()))
                                    .thenCompose(question -> awaitAnswer(question, System.nanoTime(), wasSilent));
                        },
                        thread)
                .exceptionallyCompose(error -> ifOvertaken(error, () -> afterPause(() -> acquire(triesLeft - 1))));
    }

    private boolean is(State state, ClaimHolder holder) {
        Address address = holder.address();
        return address != null && peers.contains(address) && peers.stateOf(address) == state;
    }

    private Duration patienceWith(ClaimHolder holder) {
        if (is(State.GONE, holder)) {
            return Duration.ZERO;
        }
        return is(State.SILENT, holder) || is(State.UNREACHABLE, holder) || is(State.CUT_OFF, holder)
                ? SILENT_PEER_WAIT
                : ANSWER_WAIT;
    }

    private CompletableFuture<Void> ifOvertaken(Throwable error, Supplier<CompletableFuture<Void>> step) {
        if (!KafkaErrors.is(Failure.SEQUENCE_CONFLICT, error) && !KafkaErrors.is(Failure.FENCED, error)) {
            return CompletableFuture.failedFuture(error);
        }
        register.close();
        return step.get();
    }

    private CompletableFuture<Void> awaitAnswer(Version question, long sinceNanos, boolean wasSilent) {
        return afterPause(register::countWrites).thenCompose(writes -> {
            if (writes > question.writes()) {
                return refuse().whenComplete((_, _) -> {
                    Address asked = ClaimHolder.of(question).address();
                    if (wasSilent && asked != null && asked.equals(servingPeer)) {
                        peers.onAnswerFrom(asked);
                    }
                });
            }
            return System.nanoTime() - sinceNanos
                            < patienceWith(ClaimHolder.of(question)).toNanos()
                    ? awaitAnswer(question, sinceNanos, wasSilent)
                    : takeOver(question).exceptionallyCompose(error -> ifOvertaken(error, this::refuse));
        });
    }

    /** It reads who serves, as that may be another newcomer. */
    private CompletableFuture<Void> refuse() {
        return register.latest()
                .thenComposeAsync(found -> CompletableFuture.failedFuture(refusedBy(ClaimHolder.of(found))), thread);
    }

    private <T> CompletableFuture<T> afterPause(Supplier<CompletableFuture<T>> step) {
        return DONE.thenComposeAsync(
                _ -> step.get(),
                CompletableFuture.delayedExecutor(RETRY_PAUSE.toMillis(), TimeUnit.MILLISECONDS, thread));
    }

    private CompletableFuture<Void> takeOver(Version last) {
        long passedMillis = clock.passedMillis(last.timeMillis());
        handover.forgetUpTo(passedMillis);
        followsOtherKeys = false;
        return inherit(last)
                .thenCompose(_ -> register.group())
                .thenComposeAsync(
                        itsGroup -> {
                            group = itsGroup;
                            List.of(Note.RECOVERY, Note.RECOVERY_OF_MARKS, Note.LOST_TAKEOVER, Note.OTHER_KEYS)
                                    .forEach(note -> spareOwnProducers(note, passedMillis));
                            return write(last);
                        },
                        thread);
    }

    private CompletableFuture<Void> inherit(Version last) {
        if (last.writes() == 0) {
            // At format level 1 the register belonged to the keys. Its writes lie in the same partition.
            return register.formerValue()
                    .thenCompose(former -> former.map(value -> inherit(
                                    ClaimHolder.of(value.bytes()),
                                    value.writer().equals(app.id()),
                                    value.timeMillis()))
                            .orElseGet(() -> inherit(ClaimHolder.UNKNOWN, true, 0)));
        }
        ClaimHolder holder = ClaimHolder.of(last);
        return inherit(holder, holder.key() == key, last.timeMillis());
    }

    private CompletableFuture<Void> inherit(ClaimHolder holder, boolean hadTheseKeys, long timeMillis) {
        return hadTheseKeys
                ? handover.restore(holder.handover(), thread)
                : DONE.thenRunAsync(() -> inheritFromOtherKeys(holder, timeMillis), thread);
    }

    /** The doubt is dated again once this gateway's own write shows the time. */
    private void inheritFromOtherKeys(ClaimHolder holder, long timeMillis) {
        followsOtherKeys = handover.restoreNotes(holder.handover());
        if (followsOtherKeys) {
            doubtOtherKeys(new Moment(clock.millis(), Math.max(clock.millis(), timeMillis), producerIds.peek()));
        }
    }

    /** P4: this key can neither ask about another key's publisher IDs nor fence them, so their runs are as good as lost. */
    private void doubtOtherKeys(Moment since) {
        List.of(Note.RECOVERY, Note.RECOVERY_OF_MARKS, Note.OTHER_KEYS)
                .forEach(
                        note -> doubt(note, LostRuns.decode(handover.note(note)).recovery(), since));
    }

    private void spareOwnProducers(Note note, long passedMillis) {
        LostRuns known = LostRuns.decode(handover.note(note));
        handover.leaveNote(
                note, known.alsoSparing(producerIds.peek(), passedMillis).encode());
    }

    /**
     * A recovery can lose writes, and a successor can then make as many again. So after any time without a look, which a recovery
     * takes, it is not enough to count them.
     */
    private CompletableFuture<Void> keep(Version held) {
        return mustReread || !isValid() ? reread(held) : writeOrLook(held);
    }

    private CompletableFuture<Void> reread(Version held) {
        // Whoever wrote has a later session, so this process needs a new one.
        register.close();
        return register.latest()
                .thenComposeAsync(
                        found -> {
                            if (found.writes() > held.writes()) {
                                ClaimHolder holder = ClaimHolder.of(found);
                                if (holder.process() != process && holder.process() != ClaimHolder.UNKNOWN.process()) {
                                    throw replacedBy(holder);
                                }
                                return write(found);
                            }
                            boolean isOther = found.value() != null && !Arrays.equals(found.value(), held.value());
                            if (found.writes() < held.writes() || isOther) {
                                return stopAfterALoss(found, held);
                            }
                            // No write, as a return to backups from before it would then stop this gateway for nothing.
                            mustReread = false;
                            return writeOrLook(held);
                        },
                        thread);
    }

    private CompletableFuture<Void> writeOrLook(Version held) {
        if (handover.hasUnwritten()
                || clock.needsAWrite()
                || System.currentTimeMillis() - writtenAtMillis > RENEWAL.toMillis()) {
            return write(held);
        }
        long startNanos = System.nanoTime();
        long startMillis = System.currentTimeMillis();
        return register.countWrites()
                .thenComposeAsync(
                        writes -> {
                            if (writes != held.writes()) {
                                return reread(held);
                            }
                            onLooked(startNanos, startMillis);
                            return DONE;
                        },
                        thread);
    }

    /**
     * A quorum's answer covers every certified write. P4: the partitions may have kept batches whose runs are lost, so those are stored
     * again for the next gateway, unless that has come already.
     */
    private CompletableFuture<Void> stopAfterALoss(Version found, Version held) {
        ServedElsewhereException end = lostInARecovery();
        stoppingAfterALoss = end;
        if (found.timeMillis() > held.timeMillis()) {
            throw end;
        }
        handover.onWritesLost(found.offset());
        handover.fail(end);
        return writeAll(found)
                .orTimeout(LAST_WRITE_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                .handle((_, _) -> {
                    throw end;
                });
    }

    private CompletableFuture<Void> writeAll(Version last) {
        return write(last)
                .thenComposeAsync(_ -> handover.hasUnwritten() ? writeAll(Objects.requireNonNull(own)) : DONE, thread);
    }

    private ServedElsewhereException lostInARecovery() {
        return new ServedElsewhereException("A recovery has lost what this gateway had stored for " + app.name()
                + ", so it has stopped serving that app. Acknowledged messages and commits may be"
                + " lost too: see `tally recover list`. Restart the gateway and its idempotent producers.");
    }

    private CompletableFuture<Void> write(Version last) {
        long startNanos = System.nanoTime();
        long startMillis = System.currentTimeMillis();
        long passedMillis = clock.passedMillis(last.timeMillis());
        handover.forgetUpTo(passedMillis);
        noteUnlessDoubted(last, passedMillis);
        var value =
                new ClaimHolder(process, socket, key, handover.encode(), false, peers.isCluster() ? peers.own() : null);
        return register.replace(last, value.encode())
                .thenAcceptAsync(
                        written -> {
                            clock.onWritten(written.timeMillis(), startNanos);
                            Version before = own;
                            if (before == null) {
                                term = FIRST_TERM + written.writes();
                                session = (written.timeMillis() + written.writes()) * SESSIONS_PER_MILLI;
                                heldSince = now();
                                doubtedByMillis = heldSince.millis;
                                if (followsOtherKeys) {
                                    doubtOtherKeys(heldSince);
                                }
                                hasBeenHeld = true;
                                if (peers.isCluster()) {
                                    LOG.info("This gateway serves {} now.", app.name());
                                }
                            }
                            onLooked(startNanos, startMillis);
                            lapsedBeforeWrite = lapsedUntil;
                            own = written;
                            writtenAtMillis = System.currentTimeMillis();
                            mustReread = false;
                            if (before != null && written.recovery() > before.recovery()) {
                                doubtSinceTheLapse(Note.LOST_TAKEOVER);
                            }
                            noteRecovery(Note.RECOVERY, written.recovery(), before == null);
                            handover.onWritten(written.offset());
                        },
                        thread);
    }

    /** The note stands still from a recovery until its doubt has passed. */
    private void noteUnlessDoubted(Version last, long nowMillis) {
        LostRuns known = LostRuns.decode(handover.note(Note.RECOVERY));

        if (last.recovery() <= known.recovery()
                && known.hasPassedAt(nowMillis)
                && LostRuns.decode(handover.note(Note.LOST_TAKEOVER)).hasPassedAt(nowMillis)) {
            handover.noteForNextWrite(
                    Note.LAST_UNDOUBTED_WRITE,
                    new ByteWriter().i64(last.timeMillis()).toArray());
        }
    }

    /** A time before every outage whose recovery is in doubt, or 0. Like {@link #handover}, it is for this claim's thread, once confirmed. */
    public long lastUndoubtedMillis() {
        byte[] note = handover.note(Note.LAST_UNDOUBTED_WRITE);
        return note.length == Long.BYTES ? Math.max(0, new ByteReader(note).i64()) : 0;
    }

    private void onLooked(long startNanos, long startMillis) {
        lapsedUntil = lastLapse();
        validUntilNanos = startNanos + VALIDITY.toNanos();
        validUntilMillis = startMillis + VALIDITY.toMillis();
    }

    private @Nullable Moment lastLapse() {
        return own == null || isValid() ? lapsedUntil : now();
    }

    private Moment now() {
        return new Moment(clock.millis(), clock.latestMillis(), producerIds.peek());
    }

    /** Nothing waits for the note. A successor that does not find it comes to the same doubt by itself. */
    void noteRecovery(Note note, long recovery, boolean isTakeover) {
        LostRuns known = LostRuns.decode(handover.note(note));
        if (recovery <= known.recovery()) {
            return;
        }
        if (isTakeover) {
            // The marks are taken over at their first use, and by then another gateway may have come and gone.
            doubt(note, recovery, Objects.requireNonNullElse(lastLapse(), heldSince));
            return;
        }
        handover.leaveNoteUnlessEntriesWait(
                note, new LostRuns(recovery, known.doubtedSinceMillis(), known.firstSparedIds()).encode());
    }

    /** P4: a recovery may have lost a whole takeover, which to this gateway looks like any other outage. */
    void doubtSinceTheLapse(Note note) {
        Moment lapse = lastLapse();
        LostRuns known = LostRuns.decode(handover.note(note));
        if (lapse != null) {
            doubt(note, known.recovery(), lapse);
        }
    }

    private void doubt(Note note, long recovery, Moment since) {
        doubtedByMillis = Math.max(doubtedByMillis, since.millis);
        handover.leaveNote(note, new LostRuns(recovery, since.storedMillis, List.of(since.nextProducerId)).encode());
    }

    /**
     * P8: it waits briefly for the claim. An ID that is given out without it may reach another gateway before a recovery, and so is in
     * doubt after that. An earlier look would not do, since a quick recovery may lie in between. Any thread may call it.
     */
    public CompletableFuture<Long> newProducerId() {
        return afterANewLook()
                // The look that is under way may be as old as the outage, and fail just before the members are back.
                .exceptionallyCompose(_ -> confirmedLately())
                .orTimeout(NEW_PRODUCER_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                .handle((_, _) -> producerIds.next(clock.latestMillis()));
    }

    /** For a gateway that {@link #standsBy}. Empty if the holder would doubt the ID, as it does all but its own after a recovery. */
    public CompletableFuture<OptionalLong> newProducerIdForTheHolder(Duration recognisedFor) {
        return locate().thenApplyAsync(
                        _ -> {
                            long id = producerIds.next(clock.latestMillis());
                            return doubtAbout(id, recognisedFor) == null && !mayHaveLostMarksOf(id, recognisedFor)
                                    ? OptionalLong.of(id)
                                    : OptionalLong.empty();
                        },
                        thread);
    }

    /**
     * Completes once {@link #doubtAbout} covers every takeover so far. Only a write shows a recovery, so it takes one after a time without
     * a look. It fails if there is a successor, which in a cluster no earlier look rules out. Like {@link #handover}, it is for this claim's
     * thread, once confirmed.
     */
    public CompletableFuture<Void> whenRecoveriesAreKnown() {
        return !peers.isCluster() && isValid() && Objects.equals(lapsedUntil, lapsedBeforeWrite)
                ? DONE
                : handover.writeAgain();
    }

    /**
     * Null if no recovery can have lost a run of this producer, as far as the last write shows. Like {@link #handover}, it is for this
     * claim's thread, once confirmed.
     */
    public @Nullable RecoveryDoubt doubtAbout(long producerId, Duration recognisedFor) {
        long holderMillis = doubtedSince(Note.RECOVERY, producerId, recognisedFor);
        long takeoverMillis = doubtedSince(Note.LOST_TAKEOVER, producerId, recognisedFor);
        return holderMillis == 0 && takeoverMillis == 0
                ? null
                : new RecoveryDoubt(
                        Math.min(doubtedByMillis, Math.max(holderMillis, takeoverMillis)),
                        holderMillis > 0,
                        takeoverMillis > 0,
                        idOfTheDoubt());
    }

    /** Whether a holder with other keys may have begun a run of this producer. Its slices could be logged at any time. */
    public boolean mayHaveHadOtherKeys(long producerId, Duration recognisedFor) {
        return doubtedSince(Note.OTHER_KEYS, producerId, recognisedFor) > 0;
    }

    /** The later of the two times would not do, as they may come from different clocks. */
    private long idOfTheDoubt() {
        return 31 * LostRuns.decode(handover.note(Note.RECOVERY)).doubtedSinceMillis()
                + LostRuns.decode(handover.note(Note.LOST_TAKEOVER)).doubtedSinceMillis();
    }

    /** The same for its {@link Marks}, once those are inherited. Another group may hold them, which has its own recoveries. */
    public boolean mayHaveLostMarksOf(long producerId, Duration recognisedFor) {
        return doubtedSince(Note.RECOVERY_OF_MARKS, producerId, recognisedFor) > 0;
    }

    /** 0 if it is not in doubt. */
    private long doubtedSince(Note note, long producerId, Duration recognisedFor) {
        LostRuns known = LostRuns.decode(handover.note(note));
        return known.doubts(producerId, recognisedFor, clock.millis()) ? known.doubtedSinceMillis() : 0;
    }

    private ServedElsewhereException refusedBy(ClaimHolder holder) {
        if (peers.contains(holder.address())) {
            servingPeer = holder.address();
            peerFoundAtNanos = System.nanoTime();
            handover.restoreNotes(holder.handover());
            return new ServedElsewhereException(
                    "The gateway at " + holder.address() + " serves " + app.name() + ".", true);
        }
        return new ServedElsewhereException("Another gateway already serves " + app.name() + ", at " + holder.socket()
                + ". Two would each run its groups, and every message would be processed twice. Use that gateway,"
                + " stop it first, give both the same --cluster, or give this one another app's credential.");
    }

    private ServedElsewhereException replacedBy(ClaimHolder holder) {
        peers.distrustRefusals();
        return new ServedElsewhereException(
                "The gateway at " + holder.socket() + " has taken over " + app.name()
                        + ", because this one did not answer in time. Nothing is lost."
                        + (peers.contains(holder.address()) ? "" : " Point the clients at that gateway."),
                peers.contains(holder.address()));
    }
}
