package org.tallystick.client.engine.publish;

import static org.tallystick.client.engine.time.ClientTimings.FIRST_PAUSE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.PATIENCE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.metadata.DenialChecker;
import org.tallystick.client.engine.metadata.KeyWatch;
import org.tallystick.client.engine.route.HomeAudition;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.route.RouteUser;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.InFlightSlice;
import org.tallystick.client.engine.verify.ProvenLastSlice;
import org.tallystick.client.engine.verify.Sequencer;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ControlState;
import org.tallystick.client.model.MemberChange;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** One publisher's traffic to one group: it cuts and signs requests, and sends them until there is proof. */
final class Sender implements RouteUser, Sequencer.Listener<PendingMessage> {
    private static final int MAX_REQUEST_BYTES = Limits.MIB;

    /** A member can stall a restarted publisher by revealing the earlier process's slices one at a time. */
    private static final int RENUMBERINGS_TOLERATED = 8;

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Route route;
    private final DenialChecker denials;
    private final IntPredicate mayGetRoomIn;
    private final SendResults results;
    private final Consumer<ClientException> onFatal;
    private final PublisherIds ids;
    private final SliceSigner signer;

    private final Int2ObjectHashMap<Sequencer<PendingMessage>> sequencers = new Int2ObjectHashMap<>();
    private final Map<Integer, ExpiryResolver> resolvers = new TreeMap<>();

    private final PartitionPicker picker = new PartitionPicker();

    /** Partitions whose next ID is not known to be valid yet. While there are any, the members are being asked, or soon will be again. */
    private final Set<Sequencer<PendingMessage>> awaitingClocks = new LinkedHashSet<>(2);

    /** Partitions about which a quorum is being asked on a member's hint, or has just been. */
    private final Set<Sequencer<PendingMessage>> lookingForALoss = new LinkedHashSet<>(0);

    /** Partitions whose next message waits for a quorum to say how far the log goes. */
    private final Set<Sequencer<PendingMessage>> awaitingNumbers = new LinkedHashSet<>(0);

    /** Partitions about which a quorum has been asked before their first slice. */
    private final Set<Sequencer<PendingMessage>> surveyed = new LinkedHashSet<>(0);

    /** Oldest first, which is also each partition's order. */
    private final Map<InFlightSlice<PendingMessage>, Transmission> unanswered = new LinkedHashMap<>(2);

    private final Scheduler.DeferredTask pump;
    private final Scheduler.Alarm pumpLater;
    private final Scheduler.Alarm lookBehindSilence;
    private final PublishHedge hedge;
    private final ProofScreen screen;
    private final LastRecovery lastRecovery;
    private final SendController controller = new SendController();

    private @Nullable Link link;
    private @Nullable ClientException stoppedBy;
    private int inFlightBytes;
    private int thinSlices;
    private @Nullable SliceHeader lastLogged;
    private boolean hasUnsent;

    /** No unanswered slice is signed for an earlier recovery than this. */
    private int signedForRecovery;

    /** Whether the last request was cut short by the window, so that messages have gathered as it is. */
    private boolean isWindowTight;

    private long cutAtMicros;
    private long heldUntilMicros = Long.MIN_VALUE;
    private long holdMicros = FIRST_PAUSE_MICROS;

    Sender(
            Scheduler scheduler,
            TrustedRoster trusted,
            Route route,
            DenialChecker denials,
            IntPredicate mayGetRoomIn,
            IntUnaryOperator recoveryLimit,
            PublisherIds ids,
            SliceSigner signer,
            SendResults results,
            Consumer<ClientException> onFatal) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.route = route;
        this.denials = denials;
        this.mayGetRoomIn = mayGetRoomIn;
        this.ids = ids;
        this.signer = signer;

        this.results = results;
        this.onFatal = onFatal;
        this.pump = scheduler.deferred(this::pump);
        this.pumpLater = scheduler.alarm(this::pump);
        this.lookBehindSilence = scheduler.alarm(this::lookBehindSilence);
        this.hedge = new PublishHedge(scheduler, route, unanswered.values(), this::transmit);
        this.screen = new ProofScreen(scheduler, route, this::takeScreened, this::askEveryone);
        this.lastRecovery = new LastRecovery(scheduler, route, recoveryLimit, pump::request);
        route.add(this);
    }

    Sequencer<PendingMessage> sequencer(int partition) {
        Sequencer<PendingMessage> sequencer = sequencers.get(partition);
        if (sequencer == null) {
            sequencer = new Sequencer<>(partition, trusted, ids, results, this);
            sequencers.put(partition, sequencer);
        }
        return sequencer;
    }

    void add(int partition, PendingMessage message) {
        Sequencer<PendingMessage> sequencer = sequencer(partition);
        sequencer.add(message);
        message.withdrawal = sequencer::withdraw;
        picker.add(sequencer);
        pump.request();
    }

    /** Slices are cut only when they can be sent, so a message that times out before that is known not to be published. */
    private void pump() {
        if (stoppedBy != null) {
            failQueued(stoppedBy);
        }
        if (!isWaiting()) {
            return;
        }
        followRecovery();
        route.wake();
        Link writer = route.writer();
        if (!Objects.equals(writer, link)) {
            link = writer;
            heldUntilMicros = Long.MIN_VALUE;
            for (Transmission sent : unanswered.values()) {
                // A standby that has won need not get its hedges again.
                sent.isSent =
                        writer != null && writer.equals(sent.hedgedOn) && writer.droppedAtMicros() < sent.cutAtMicros;
                sent.hedgedOn = null;
            }
            hasUnsent = !unanswered.isEmpty();
            cutAtMicros = Long.MIN_VALUE;
        }
        if (writer == null) {
            return;
        }
        long gapMicros = controller.gapMicros(isWindowTight || hasUnsent);
        long dueMicros = Math.max(heldUntilMicros, unanswered.isEmpty() ? scheduler.now() : cutAtMicros + gapMicros);
        if (scheduler.now() < dueMicros) {
            pumpLater.setIn(dueMicros - scheduler.now());
            return;
        }
        if (hasUnsent) {
            hasUnsent = false;
            send(
                    writer,
                    unanswered.values().stream().filter(sent -> !sent.isSent).toList());
        }
        List<Transmission> fresh = cut(writer.recovery());
        if (!fresh.isEmpty()) {
            sign(fresh);
            send(writer, fresh);
            controller.onRequest(scheduler.now());
        }
    }

    private void send(Link writer, List<Transmission> toSend) {
        toSend.forEach(sent -> sent.isSent = true);
        transmit(writer, toSend);
        if (!unanswered.isEmpty()) {
            hedge.watch(writer);
        }
    }

    private List<Transmission> cut(int recovery) {
        var fresh = new ArrayList<Transmission>(1);
        boolean wasWindowTight = isWindowTight;
        isWindowTight = false;
        for (Sequencer<PendingMessage> sequencer; (sequencer = nextToCut(wasWindowTight)) != null; ) {
            int neededBytes = sequencer.nextCostBytes();
            int roomBytes = SendController.MAX_WINDOW_BYTES - inFlightBytes;
            if (inFlightBytes >= controller.windowBytes() || neededBytes > roomBytes) {
                isWindowTight = true;
                break;
            }
            picker.remove(sequencer);
            PendingMessage inDoubt =
                    sequencer.nextInDoubt(recovery, ids.mayHaveExpired(sequencer.publisher(), sequencer.partition));
            if (neededBytes > 0 && !maySign(sequencer)) {
                awaitClocks(sequencer);
            } else if (neededBytes > 0 && ids.mayRankBelowAPredecessor() && !surveyed.contains(sequencer)) {
                survey(sequencer);
            } else if (neededBytes > 0 && inDoubt != null) {
                awaitNumbers(sequencer, inDoubt);
            } else if (neededBytes > 0) {
                boolean isThin = PartitionPicker.isThin(sequencer);
                var sent = new Transmission(
                        sequencer.cut(roomBytes, PartitionPicker.SLICE_BYTES), scheduler.now(), isThin);
                cutAtMicros = scheduler.now();
                results.onCut(sent.slice);
                thinSlices += isThin ? 1 : 0;
                inFlightBytes += sent.slice.costBytes();
                unanswered.put(sent.slice, sent);
                if (sent.slice.isPinned()) {
                    screen.onResend(sequencer.partition);
                }
                fresh.add(sent);
                if (sequencer.queuedCount() > 0) {
                    picker.add(sequencer);
                }
            }
        }
        return fresh;
    }

    private boolean maySign(Sequencer<PendingMessage> sequencer) {
        return ids.maySignUnder(sequencer.nextPublisher(), sequencer.partition);
    }

    private void awaitNumbers(Sequencer<PendingMessage> sequencer, PendingMessage inDoubt) {
        if (awaitingNumbers.add(sequencer)) {
            PublisherId publisher = sequencer.publisher();
            QuorumQuery.askForLastSlice(
                    route, () -> new ProvenLastSlice(trusted, publisher, sequencer.partition), asked -> {
                        sequencer.onAskedAbout(inDoubt, asked.kept(), asked.recovery());
                        onNumbers(sequencer);
                    });
        }
    }

    /** A first slice below a trimmed session would look as if it had been logged, overtaken and trimmed. So the session is found out first. */
    private void survey(Sequencer<PendingMessage> sequencer) {
        if (awaitingNumbers.add(sequencer)) {
            askForLastSlice(sequencer, asked -> {
                surveyed.add(sequencer);
                onNumbers(sequencer);
            });
        }
    }

    private void onNumbers(Sequencer<PendingMessage> sequencer) {
        awaitingNumbers.remove(sequencer);
        if (sequencer.queuedCount() > 0) {
            picker.add(sequencer);
            pump.request();
        }
    }

    private void awaitClocks(Sequencer<PendingMessage> sequencer) {
        if (awaitingClocks.isEmpty()) {
            ids.askClocksAbout(sequencer.nextPublisher(), sequencer.partition, route, this::onClocks);
        }
        awaitingClocks.add(sequencer);
    }

    private void onClocks() {
        release(sequencer -> sequencer.queuedCount() == 0 || maySign(sequencer));
        if (!awaitingClocks.isEmpty()) {
            if (ids.areRenewed()) {
                results.blame("the members do not confirm that it is "
                        + Instant.ofEpochMilli(scheduler.wallMillis())
                        + ": check this machine's clock");
                // It may be their clocks that are behind, and a partition's time never falls.
                awaitingClocks.forEach(sequencer -> resolverOf(sequencer).askForTime());
            } else {
                results.blame("too few members answer");
            }
            scheduler.alarm(() -> release(any -> true)).setIn(scheduler.jittered(SLOW_RETRY_MICROS));
        }
    }

    private void release(Predicate<Sequencer<PendingMessage>> isFree) {
        List<Sequencer<PendingMessage>> free =
                awaitingClocks.stream().filter(isFree).toList();
        free.forEach(awaitingClocks::remove);
        free.forEach(picker::add);
        pump.request();
    }

    private @Nullable Sequencer<PendingMessage> nextToCut(boolean wasWindowTight) {
        if (controller.allowsThinSlice(scheduler.now(), thinSlices)) {
            return picker.next(wasWindowTight, true);
        }
        return picker.next(true, hedge.needsSliceAfter(cutAtMicros));
    }

    private void sign(List<Transmission> fresh) {
        List<Submission> signed = signer.sign(
                fresh.stream().map(sent -> sent.slice).toList(), route.group, signedForRecovery, ids.drawNonce());
        for (int i = 0; i < fresh.size(); i++) {
            fresh.get(i).submission = signed.get(i);
            lastRecovery.onSigned(fresh.get(i).slice, signedForRecovery);
        }
    }

    /**
     * P8: members take only slices that are signed for their last recovery. The header stays the same, so at most one of a slice's
     * copies is logged (P4), and a proof of either settles it. A slice that has been denied is not among these, and so stays out (P6).
     */
    private void followRecovery() {
        int before = signedForRecovery;
        signedForRecovery = lastRecovery.number();
        if (signedForRecovery <= before) {
            return;
        }
        List<Transmission> awaited = unanswered.values().stream()
                .filter(sent -> sent.slice.proof() == null)
                .toList();
        if (!awaited.isEmpty()) {
            sign(awaited);
            awaited.forEach(sent -> sent.isSent = false);
            hasUnsent = true;
            heldUntilMicros = Long.MIN_VALUE;
        }
    }

    private void transmit(Link to, List<Transmission> toSend) {
        if (to.recovery() > 0 && !lookBehindSilence.isSet()) {
            lookBehindSilence.setIn(SLOW_RETRY_MICROS);
        }
        var request = new ArrayList<Submission>(toSend.size());
        // A connection loses nothing, so a second copy behind the first would only take up a line that may be slow.
        boolean isLong = inFlightBytes >= SendController.MIN_WINDOW_BYTES;
        int bytes = 0;
        for (Transmission sent : toSend) {
            if (sent.slice.proof() != null || (isLong && !to.offerCopy(sent.slice.header))) {
                continue;
            }
            request.add(Objects.requireNonNull(sent.submission));
            bytes += sent.slice.costBytes();
            if (bytes >= MAX_REQUEST_BYTES) {
                to.send(new ToNode.Publish(request));
                request = new ArrayList<>();
                bytes = 0;
            }
        }
        if (!request.isEmpty()) {
            to.send(new ToNode.Publish(request));
        }
    }

    @Override
    public void onMessage(Link from, ToClient message) throws InvalidProofException {
        if (from.recovery() > 0) {
            lookForALoss(from, message);
        }
        if (message instanceof ToClient.Logged logged && isFromBefore(logged.proof())) {
            screen.hold(from, logged);
        } else if (message instanceof ToClient.SliceTrimmed trimmed && isFromBefore(trimmed.proof())) {
            screen.hold(from, trimmed);
        } else {
            take(from, message);
        }
    }

    /**
     * P8: a resend that a later session has fenced is never refused, and no slice will hold its number if a recovery has lost that.
     * The proof with which a member answers it is only a hint, since a liar could show an early slice of a log that is whole.
     */
    private void lookForALoss(Link from, ToClient message) {
        if (message instanceof ToClient.Logged logged) {
            SliceHeader header = logged.proof().header();
            lookForALoss(from, header.partition(), header.session(), header.nextSequence());
        } else if (message instanceof ToClient.SliceTrimmed trimmed) {
            SequenceProof proof = trimmed.proof();
            lookForALoss(
                    from,
                    proof.trim().partition(),
                    proof.entry().session(),
                    proof.entry().nextSequence());
        }
    }

    private void lookForALoss(Link from, int partition, long session, long nextSequence) {
        Sequencer<PendingMessage> sequencer = sequencers.get(partition);
        if (sequencer != null && sequencer.mayResendALostNumber(session, nextSequence, from.recovery())) {
            lookForALoss(sequencer);
        }
    }

    /** P8: members need not refuse a slice that follows a lost one. They may hold another for its number, and say nothing. */
    private void lookBehindSilence() {
        int recovery =
                route.readableLinks().stream().mapToInt(Link::recovery).max().orElse(0);
        for (Transmission sent : List.copyOf(unanswered.values())) {
            Sequencer<PendingMessage> sequencer = sequencer(sent.slice.header.partition());
            // The log forgets an expired ID, which would look like a loss.
            if (scheduler.now() - sent.cutAtMicros >= SLOW_RETRY_MICROS
                    && sequencer.provenNextSequence() > 0
                    && !ids.mayHaveExpired(sequencer.publisher(), sequencer.partition)
                    && sequencer.mayFollowALoss(sent.slice, recovery)) {
                lookForALoss(sequencer);
            }
        }
        if (!unanswered.isEmpty() && !route.isOffline()) {
            lookBehindSilence.setIn(SLOW_RETRY_MICROS);
        }
    }

    private void lookForALoss(Sequencer<PendingMessage> sequencer) {
        if (lookingForALoss.add(sequencer)) {
            askForLastSlice(
                    sequencer,
                    any -> scheduler
                            .alarm(() -> lookingForALoss.remove(sequencer))
                            .setIn(SLOW_RETRY_MICROS));
        }
    }

    /** The sequencer takes the answer, if there is one, before the caller hears it. */
    void askForLastSlice(Sequencer<PendingMessage> sequencer, Consumer<QuorumQuery.LastSlice> whenDone) {
        PublisherId publisher = sequencer.publisher();
        QuorumQuery.askForLastSlice(
                route, () -> new ProvenLastSlice(trusted, publisher, sequencer.partition), asked -> {
                    if (asked.kept() != null) {
                        sequencer.onLatest(asked.kept(), asked.recovery());
                    }
                    whenDone.accept(asked);
                });
    }

    private boolean isFromBefore(SliceProof logged) throws InvalidProofException {
        Sequencer<PendingMessage> sequencer = sequencers.get(logged.header().partition());
        return sequencer != null && sequencer.mayPredateItsSlices(logged);
    }

    private boolean isFromBefore(SequenceProof trimmed) throws InvalidProofException {
        Sequencer<PendingMessage> sequencer = sequencers.get(trimmed.trim().partition());
        return sequencer != null && sequencer.mayPredateItsSlices(trimmed);
    }

    /** P4: another process may have sealed the same message under a newer key. So a conflict waits until the client has all keys. */
    private boolean awaitsKeys(Link from, ToClient.Logged logged) {
        Sequencer<PendingMessage> sequencer =
                sequencers.get(logged.proof().header().partition());
        PendingMessage message = sequencer == null ? null : sequencer.conflictingWith(logged);
        if (message == null || message.keyWatch == null) {
            return false;
        }
        KeyWatch watch = message.keyWatch;
        Runnable compare = () -> {
            try {
                take(from, logged);
            } catch (InvalidProofException e) {
                from.fail(e);
            }
        };
        Runnable giveUp = () -> {
            if (sequencer.conflictingWith(logged) != null) {
                sequencer.giveUp(ClientException.outcomeUnknown(
                        "Its number is taken, and the keys to compare it with cannot be read"));
            }
        };
        watch.gatherAllKeys(
                () -> {
                    if (watch.keys().mayOverlookAKey() && sequencer.conflictingWith(logged) != null) {
                        LostKeys.recall(from, logged.proof(), watch, compare, giveUp);
                    } else {
                        compare.run();
                    }
                },
                error -> giveUp.run());
        return true;
    }

    private boolean takeScreened(Link from, ToClient proof) throws InvalidProofException {
        if (proof instanceof ToClient.Logged logged && awaitsKeys(from, logged)) {
            return false;
        }
        int before = unanswered.size();
        take(from, proof);
        return unanswered.size() < before;
    }

    private void take(Link from, ToClient message) throws InvalidProofException {
        if (message instanceof ToClient.Logged logged) {
            Sequencer<PendingMessage> sequencer =
                    sequencers.get(logged.proof().header().partition());
            if (sequencer != null) {
                int before = unanswered.size();
                sequencer.onLogged(logged);
                if (unanswered.size() < before) {
                    hedge.onProofFrom(from);
                }
            }
        } else if (message instanceof ToClient.SliceTrimmed trimmed) {
            Sequencer<PendingMessage> sequencer =
                    sequencers.get(trimmed.proof().trim().partition());
            if (sequencer != null) {
                sequencer.onTrimmed(trimmed.proof());
            }
        } else if (message instanceof ToClient.Refused refused) {
            Sequencer<PendingMessage> sequencer = sequencers.get(refused.partition());
            if (sequencer != null && refused.publisher().equals(sequencer.publisher())) {
                sequencer
                        .slices()
                        .filter(slice -> slice.header.firstSequence() == refused.firstSequence())
                        .findFirst()
                        .ifPresent(slice -> onRefused(from, sequencer, transmissionOf(slice), refused.reason()));
            }
        }
    }

    private Transmission transmissionOf(InFlightSlice<PendingMessage> slice) {
        return Objects.requireNonNull(unanswered.get(slice));
    }

    private void onRefused(Link from, Sequencer<PendingMessage> sequencer, Transmission sent, Refusal reason) {
        PublisherId publisher = sent.slice.header.publisher();
        lastRecovery.onNamed(from.recovery());
        if (lastRecovery.number() > signedForRecovery) {
            pump.request();
        }
        // A standby that was sent the slice stands in for the member in use, which may never say a word.
        boolean isStandby = from.equals(sent.hedgedOn);
        if (isStandby) {
            sent.hedgedOn = null;
            sent.isRefusedByStandby = true;
        }
        if (reason == Refusal.ID_EXPIRED && sent.isThin) {
            // It waits for a checkpoint and in no queue, so it must not keep other partitions' slices back.
            sent.isThin = false;
            thinSlices--;
        }
        if (reason == Refusal.DISK_FULL && route.uses(from)) {
            route.suspect(this, MemberChange.Reason.DISK_FULL, "its disk is nearly full, so it takes no publishes");
            results.blame(trusted.memberName(from.member) + " says that its disk is nearly full");
        }
        if (reason == Refusal.FORBIDDEN) {
            denials.check(sequencer.partition, Right.PUBLISH, publisher, sequencer, sequencer::onForbidden);
            // A message times out on this only if the governance log does not bear it out.
            results.blame(trusted.memberName(from.member)
                    + " says that this app may not publish there. If a recovery has lost decisions, the partition may have"
                    + " barred its credential: issue it a new one");
        } else if (reason == Refusal.UNKNOWN_PARTITION && from.recovery() > 0) {
            // Without a recovery, the member has only yet to apply a new topic.
            denials.checkNotLost(sequencer.partition, sequencer, sequencer::onForbidden);
        } else if (reason == Refusal.ID_EXPIRED && ids.mayHaveExpired(publisher, sequencer.partition)) {
            resolverOf(sequencer).ask();
        } else if (reason == Refusal.ID_EXPIRED) {
            // The member in use may be silent, and the time is proven whoever has prompted the question.
            resolverOf(sequencer).askForTime();
            if (route.uses(from)) {
                route.suspect(this, MemberChange.Reason.CANNOT_SERVE, "its clock is far ahead of this machine's");
            }
            // Any number of members' clocks may be wrong for a while, so their word ends no message.
            results.blame(trusted.memberName(from.member)
                    + " says that the publisher ID has expired. Its expiry is "
                    + Instant.ofEpochMilli(publisher.expiresAtMillis())
                    + ": check this machine's clock");
        } else if (reason == Refusal.THROTTLED && route.uses(from)) {
            results.blame(trusted.memberName(from.member)
                    + " says that this app or its member is over its agreed rate: see `tally limit list`");
        } else if (reason == Refusal.OVER_DISK_SHARE && route.uses(from)) {
            results.blame(
                    trusted.memberName(from.member)
                            + " says that this app's member has filled its limit 'retained-bytes', or the app its cap"
                            + " 'app-bytes', or the registers their allowance. There is room again when"
                            + " older messages expire, or once a quorum raises the limit, shortens a retention or deletes a topic");
        }
        boolean tellsOfALoss = reason == Refusal.SEQUENCE_GAP && sequencer.mayFollowALoss(sent.slice, from.recovery());
        if (tellsOfALoss
                ? sequencer.onGapAfterRecovery(sent.slice, from.member)
                : sequencer.onRefused(sent.slice, from.member, reason, route.uses(from) || isStandby)) {
            endHold();
            return;
        }
        if (tellsOfALoss || sequencer.couldBeRefused(sent.slice, reason)) {
            if ((route.uses(from) && sent.isSent) || isStandby) {
                askTheOthers(from, sent);
            }
            holdMicros = PATIENCE_MICROS;
        }
        if (route.uses(from) && sent.isSent) {
            sequencer.slices().forEach(slice -> transmissionOf(slice).isSent = false);
            hasUnsent = true;
            if (scheduler.now() >= heldUntilMicros) {
                heldUntilMicros = scheduler.now() + scheduler.jittered(holdMicros);
                // A home saves up only one second of an agreed rate, so a longer pause would forfeit some of it.
                holdMicros =
                        Math.min(2 * holdMicros, reason == Refusal.THROTTLED ? PATIENCE_MICROS : SLOW_RETRY_MICROS);
            }
            pump.request();
        }
    }

    private void endHold() {
        heldUntilMicros = Long.MIN_VALUE;
        holdMicros = FIRST_PAUSE_MICROS;
    }

    private ExpiryResolver resolverOf(Sequencer<PendingMessage> sequencer) {
        return resolvers.compute(
                sequencer.partition,
                (partition, known) -> known != null && known.isCurrent()
                        ? known
                        : new ExpiryResolver(scheduler, trusted, route, denials, ids, sequencer));
    }

    private void askTheOthers(Link asked, Transmission sent) {
        var request = new ToNode.Publish(List.of(Objects.requireNonNull(sent.submission)));
        for (int member : route.members.all()) {
            if (member != asked.member) {
                route.linkTo(member).send(request);
            }
        }
    }

    /** Later slices of the pipeline would be answered by the same proofs as its first. */
    private void askEveryone(int partition) {
        Sequencer<PendingMessage> sequencer = sequencers.get(partition);
        if (sequencer != null) {
            List<Transmission> asked =
                    sequencer.leadingSlices().map(this::transmissionOf).toList();
            if (!asked.isEmpty()) {
                route.members.all().forEach(member -> transmit(route.linkTo(member), asked));
            }
        }
    }

    @Override
    public void onSettled(InFlightSlice<PendingMessage> slice, boolean isNumberLogged) {
        Transmission sent = Objects.requireNonNull(unanswered.remove(slice));
        inFlightBytes -= sent.slice.costBytes();
        thinSlices -= sent.isThin ? 1 : 0;
        hedge.onSettled(sent, isNumberLogged, controller.leastMicros());
        if (isNumberLogged) {
            holdMicros = FIRST_PAUSE_MICROS;
            lastLogged = slice.header;
            route.withdraw(this);
            route.onProgress();
            if (!slice.isPinned() || slice.proof() != null) {
                long tookMicros = scheduler.now() - sent.sentAtMicros;
                route.delay.onCarried(slice.costBytes(), tookMicros);
                controller.onAcknowledged(scheduler.now(), slice.costBytes(), tookMicros, route.delay.patienceMicros());
            }
        } else {
            // What was refused is out of the way. Otherwise the pauses of many partitions would add up (P8).
            endHold();
        }
        Sequencer<PendingMessage> sequencer = sequencer(slice.header.partition());
        if (sequencer.queuedCount() > 0) {
            picker.add(sequencer);
        }
        if (!picker.isEmpty()) {
            pump.request();
        }
    }

    @Override
    public boolean mayGetRoomIn(int partition) {
        results.blame(
                "the members say that this app or its member has used up its budget of publisher IDs in the partition");
        return mayGetRoomIn.test(partition);
    }

    @Override
    public void onRenumbered(int times) {
        if (times % RENUMBERINGS_TOLERATED == 0) {
            route.suspect(this, MemberChange.Reason.SLOW, "it does not show the publisher's latest sequence number");
        }
    }

    @Override
    public @Nullable HomeAudition audition() {
        SliceHeader last = lastLogged;
        if (last == null) {
            return null;
        }
        return new HomeAudition(
                id -> new ToNode.SequenceQuery(id, last.publisher(), last.partition()),
                answer -> answer instanceof ToClient.Latest latest
                        && (latest.proof() == null
                                ? latest.expired() != null
                                : latest.proof().header().nextSequence() > last.firstSequence()));
    }

    ControlState state() {
        return new ControlState.Sending(
                route.group,
                Scheduler.durationOf(controller.leastMicros()),
                Scheduler.durationOf(controller.gapMicros(isWindowTight)),
                controller.windowBytes(),
                inFlightBytes);
    }

    @Override
    public void onFenced(ClientException error) {
        onFatal.accept(error);
    }

    @Override
    public void onNotAuthentic(ClientException error) {
        giveUpSlices(error);
        onFatal.accept(error);
    }

    @Override
    public void onVoided(ClientException error) {
        onNotAuthentic(error);
    }

    void failQueued(ClientException error) {
        stoppedBy = error;
        List.copyOf(sequencers.values()).forEach(sequencer -> sequencer.failQueued(error));
        picker.clear();
    }

    private void giveUpSlices(ClientException error) {
        List.copyOf(sequencers.values()).forEach(sequencer -> sequencer.giveUp(error));
    }

    void close() {
        giveUpSlices(ClientException.outcomeUnknown("The publisher was closed before the acknowledgement came"));
        route.remove(this);
    }

    @Override
    public boolean isWaiting() {
        return !unanswered.isEmpty() || !picker.isEmpty();
    }

    @Override
    public int bytesInFlight() {
        return inFlightBytes;
    }

    @Override
    public boolean isReader() {
        return false;
    }

    @Override
    public void onMemberMissed(Link standby) {
        hedge.onMemberMissed(standby);
    }

    @Override
    public void onRouteChanged() {
        if (route.writer() == null) {
            // A member that lost its quorum for a moment has dropped what it held.
            link = null;
        }
        pump.request();
    }
}
