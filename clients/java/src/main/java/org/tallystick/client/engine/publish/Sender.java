package org.tallystick.client.engine.publish;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.metadata.DenialChecker;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.route.RouteUser;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.InFlightSlice;
import org.tallystick.client.engine.verify.Sequencer;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.MemberChange;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** One publisher's traffic to one group: it cuts and signs requests, and sends them until there is proof. */
final class Sender implements RouteUser, Sequencer.Listener<PendingMessage> {
    private static final int MAX_REQUEST_BYTES = Limits.MIB;

    private static final long FIRST_HOLD_MICROS = 10 * Scheduler.MILLIS;
    private static final long DISPUTE_HOLD_MICROS = 500 * Scheduler.MILLIS;
    /** A busy node must read whatever it refuses, from thousands of publishers. */
    private static final long MAX_HOLD_MICROS = 4 * Scheduler.SECONDS;
    /** A home saves up only one second of an agreed rate, so a publisher that waited longer would not get all of it. */
    private static final long MAX_THROTTLED_HOLD_MICROS = 500 * Scheduler.MILLIS;

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Route route;
    private final DenialChecker denials;
    private final SendResults results;
    private final Consumer<ClientException> onFatal;
    private final PublisherIds ids;
    private final SliceSigner signer;

    private final Int2ObjectHashMap<Sequencer<PendingMessage>> sequencers = new Int2ObjectHashMap<>();
    private final Map<Integer, ExpiryResolver> resolvers = new TreeMap<>();

    private final PartitionPicker picker = new PartitionPicker();

    /** Oldest first, which is also each partition's order. */
    private final Map<InFlightSlice<PendingMessage>, Transmission> unanswered = new LinkedHashMap<>(2);

    private final Scheduler.DeferredTask pump;
    private final Scheduler.Alarm pumpLater;
    private final AckTimeout ackTimeout;
    private final RequestPacer pacer = new RequestPacer();
    private final AdaptiveLinger linger = new AdaptiveLinger();
    private final CongestionWindow congestion = new CongestionWindow();

    private final SendWindow window = new SendWindow();
    private @Nullable Link link;
    private @Nullable ClientException stoppedBy;
    private int inFlightBytes;
    private int extraSlices;
    private boolean hasUnsent;
    /** Whether the last request was cut short by the window, so that messages have gathered as it is. */
    private boolean isWindowTight;

    private long signedAtMicros;
    private long heldUntilMicros = Long.MIN_VALUE;
    private long holdMicros = FIRST_HOLD_MICROS;

    Sender(
            Scheduler scheduler,
            TrustedRoster trusted,
            Route route,
            DenialChecker denials,
            PublisherIds ids,
            SliceSigner signer,
            SendResults results,
            Consumer<ClientException> onFatal) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.route = route;
        this.denials = denials;
        this.ids = ids;
        this.signer = signer;

        this.results = results;
        this.onFatal = onFatal;
        this.pump = scheduler.deferred(this::pump);
        this.pumpLater = scheduler.alarm(this::pump);
        this.ackTimeout = new AckTimeout(scheduler, route, this, unanswered.values(), this::sendAllAgain);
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
        route.wake();
        Link writer = route.writer();
        if (!Objects.equals(writer, link)) {
            link = writer;
            heldUntilMicros = Long.MIN_VALUE;
            ackTimeout.restart();
            sendAllAgain();
        }
        if (writer == null) {
            return;
        }
        long gapMicros = Math.max(pacer.micros(), isWindowTight ? 0 : linger.micros());
        long dueMicros = Math.max(heldUntilMicros, unanswered.isEmpty() ? scheduler.now() : signedAtMicros + gapMicros);
        if (scheduler.now() < dueMicros) {
            pumpLater.setIn(dueMicros - scheduler.now());
            return;
        }
        if (hasUnsent) {
            hasUnsent = false;
            transmit(
                    writer,
                    unanswered.values().stream().filter(sent -> !sent.isSent).toList());
        }
        List<Transmission> fresh = cut();
        if (!fresh.isEmpty()) {
            sign(fresh);
            transmit(writer, fresh);
            ackTimeout.watch();
        }
    }

    private List<Transmission> cut() {
        var fresh = new ArrayList<Transmission>(1);
        boolean wasWindowTight = isWindowTight;
        isWindowTight = false;
        for (Sequencer<PendingMessage> sequencer;
                (sequencer = isCongested() ? picker.nextGathered() : picker.next(wasWindowTight)) != null; ) {
            int neededBytes = sequencer.nextCostBytes();
            if (inFlightBytes >= window.bytes() || neededBytes > SendWindow.MAX_BYTES - inFlightBytes) {
                isWindowTight = true;
                break;
            }
            picker.remove(sequencer);
            if (neededBytes > 0) {
                boolean isExtra = isCongested();
                var sent = new Transmission(
                        sequencer.cut(SendWindow.MAX_BYTES - inFlightBytes, PartitionPicker.SLICE_BYTES),
                        scheduler.now(),
                        isExtra);
                inFlightBytes += sent.slice.costBytes();
                extraSlices += isExtra ? 1 : 0;
                unanswered.put(sent.slice, sent);
                fresh.add(sent);
                congestion.onCut(scheduler.now());
                if (sequencer.queuedCount() > 0) {
                    picker.add(sequencer);
                }
            }
        }
        return fresh;
    }

    private boolean isCongested() {
        return congestion.holdsBack(unanswered.size() - extraSlices, scheduler.now());
    }

    private void sign(List<Transmission> fresh) {
        List<Submission> signed =
                signer.sign(fresh.stream().map(sent -> sent.slice).toList(), route.group);
        for (int i = 0; i < fresh.size(); i++) {
            fresh.get(i).submission = signed.get(i);
        }
        signedAtMicros = scheduler.now();
    }

    private void transmit(Link to, List<Transmission> toSend) {
        var request = new ArrayList<Submission>(toSend.size());
        int bytes = 0;
        long oldestMicros = scheduler.now();
        for (Transmission sent : toSend) {
            sent.isSent = true;
            if (sent.slice.proof() != null) {
                continue;
            }
            request.add(Objects.requireNonNull(sent.submission));
            bytes += sent.slice.costBytes();
            oldestMicros = Math.min(oldestMicros, sent.slice.firstMessage().acceptedAtMicros);
            if (bytes >= MAX_REQUEST_BYTES) {
                to.send(new ToNode.Publish(request, millisSince(oldestMicros)));
                oldestMicros = scheduler.now();
                request = new ArrayList<>();
                bytes = 0;
            }
        }
        if (!request.isEmpty()) {
            to.send(new ToNode.Publish(request, millisSince(oldestMicros)));
        }
    }

    private int millisSince(long micros) {
        return (int) Math.min(Integer.MAX_VALUE, (scheduler.now() - micros) / Scheduler.MILLIS);
    }

    private void sendAllAgain() {
        unanswered.values().forEach(sent -> sent.isSent = false);
        hasUnsent = !unanswered.isEmpty();
        pump.request();
    }

    @Override
    public void onMessage(Link from, ToClient message) throws InvalidProofException {
        if (message instanceof ToClient.Logged logged) {
            Sequencer<PendingMessage> sequencer =
                    sequencers.get(logged.proof().header().partition());
            if (sequencer != null) {
                sequencer.onLogged(logged);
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
        if (reason == Refusal.DISK_FULL && route.uses(from)) {
            route.suspect(this, MemberChange.Reason.DISK_FULL, "its disk is nearly full, so it takes no publishes");
            results.blame(trusted.memberName(from.member) + " says that its disk is nearly full");
        }
        if (reason == Refusal.FORBIDDEN) {
            denials.check(sequencer.partition, Right.PUBLISH, publisher, sequencer, sequencer::onForbidden);
        } else if (reason == Refusal.ID_EXPIRED && ids.mayHaveExpired(publisher, sequencer.partition)) {
            resolverOf(sequencer).ask();
        } else if (reason == Refusal.ID_EXPIRED && route.uses(from)) {
            resolverOf(sequencer).askForTime();
            // Any number of members' clocks may be wrong for a while, so their word ends no message.
            results.blame(trusted.memberName(from.member)
                    + " says that the publisher ID has expired, or expires over"
                    + " an hour from now. Its expiry is "
                    + Instant.ofEpochMilli(publisher.expiresAtMillis())
                    + ": check this machine's clock");
        } else if (reason == Refusal.THROTTLED && route.uses(from)) {
            results.blame(trusted.memberName(from.member)
                    + " says that this app or its member is over its agreed rate: see `tally limit list`");
        } else if (reason == Refusal.OVER_DISK_SHARE && route.uses(from)) {
            results.blame(
                    trusted.memberName(from.member)
                            + " says that this app's member has filled its limit 'retained-bytes'. There is room again when its"
                            + " older messages expire, or once a quorum raises the limit, shortens a retention or deletes a topic");
        }
        if (sequencer.onRefused(sent.slice, from.member, reason, route.uses(from))) {
            heldUntilMicros = Long.MIN_VALUE;
            holdMicros = FIRST_HOLD_MICROS;
            return;
        }
        if (sequencer.couldBeRefused(sent.slice, reason)) {
            if (route.uses(from) && sent.isSent) {
                askTheOthers(from, sent);
            }
            holdMicros = DISPUTE_HOLD_MICROS;
        }
        if (route.uses(from) && sent.isSent) {
            sequencer.slices().forEach(slice -> transmissionOf(slice).isSent = false);
            hasUnsent = true;
            if (scheduler.now() >= heldUntilMicros) {
                heldUntilMicros = scheduler.now() + scheduler.jittered(holdMicros);
                holdMicros = Math.min(
                        2 * holdMicros, reason == Refusal.THROTTLED ? MAX_THROTTLED_HOLD_MICROS : MAX_HOLD_MICROS);
            }
            pump.request();
        }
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

    @Override
    public void onSettled(InFlightSlice<PendingMessage> slice, boolean isNumberLogged) {
        Transmission sent = Objects.requireNonNull(unanswered.remove(slice));
        inFlightBytes -= sent.slice.costBytes();
        extraSlices -= sent.isExtra ? 1 : 0;
        if (isNumberLogged) {
            holdMicros = FIRST_HOLD_MICROS;
            pacer.onAcknowledged(scheduler.now() - sent.waitingSinceMicros);
            congestion.onAcknowledged(scheduler.now() - sent.waitingSinceMicros);
            // A repeat is answered from the log, so its time says nothing of the queue.
            if (!sent.slice.isPinned() || sent.slice.proof() != null) {
                long tookMicros = scheduler.now() - sent.cutAtMicros;
                linger.onAcknowledged(tookMicros);
                // A wait that all members' clients share is not this publisher's doing.
                boolean isShared = window.isQueued(tookMicros) && route.overload.excuses(tookMicros);
                window.onAcknowledged(sent.slice.costBytes(), tookMicros, isShared);
            }
        }
        ackTimeout.onSettled(sent, isNumberLogged);
        Sequencer<PendingMessage> sequencer = sequencer(slice.header.partition());
        if (sequencer.queuedCount() > 0) {
            picker.add(sequencer);
        }
        if (!picker.isEmpty()) {
            pump.request();
        } else if (unanswered.isEmpty()) {
            route.rest();
        }
    }

    @Override
    public void onRenumbered(int times) {
        ackTimeout.onRenumbered(times);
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
    public void onRouteChanged() {
        if (route.writer() == null) {
            // A member that lost its quorum for a moment has dropped what it held.
            link = null;
        }
        pump.request();
    }
}
