package org.tallystick.client.engine;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.MemberChange;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** One publisher's traffic to one group: it cuts and signs requests, and sends them until there is proof. */
final class Sender implements RouteUser {
    private static final int MAX_REQUEST_BYTES = Limits.MIB;

    private static final long FIRST_HOLD_MICROS = 10 * Scheduler.MILLIS;
    private static final long DISPUTE_HOLD_MICROS = 500 * Scheduler.MILLIS;
    /** A busy node must read whatever it refuses, from thousands of publishers. */
    private static final long MAX_HOLD_MICROS = 4 * Scheduler.SECONDS;
    /** A home saves up only one second of an agreed rate, so a publisher that waited longer would not get all of it. */
    private static final long MAX_THROTTLED_HOLD_MICROS = 500 * Scheduler.MILLIS;

    final PublisherIds ids;

    private final ClientContext clientContext;
    private final Route route;
    private final DenialChecker denialChecker;
    private final SendResults sendResults;
    private final Consumer<ClientException> onFatal;
    private final long session;
    private final SigningKey signingKey;
    private final Credential credential;
    private final List<TagKey> tagKeys;
    private final Int2ObjectHashMap<Sequencer> lanes = new Int2ObjectHashMap<>();

    private final PartitionPicker partitionPicker = new PartitionPicker();

    /** Oldest first, which is also each lane's order. */
    private final IntrusiveQueue<InFlightSlice> flights = new IntrusiveQueue<>();

    private final Scheduler.DeferredTask pump;
    private final Scheduler.Alarm pumpLater;
    private final AckTimeout ackTimeout;
    private final RequestPacer requestPacer = new RequestPacer();
    private final AdaptiveLinger adaptiveLinger = new AdaptiveLinger();
    private final CongestionWindow congestionWindow = new CongestionWindow();

    private final SendWindow window = new SendWindow();
    private @Nullable Link link;
    private @Nullable ClientException stoppedBy;
    private int inFlightBytes;
    private int extraFlights;
    private boolean hasUnsent;
    /** Whether the last request was cut short by the window, so that messages have gathered as it is. */
    private boolean isWindowTight;

    private long signedAtMicros;
    private long heldUntilMicros = Long.MIN_VALUE;
    private long holdMicros = FIRST_HOLD_MICROS;

    Sender(
            ClientContext clientContext,
            Route route,
            DenialChecker denialChecker,
            PublisherIds ids,
            long session,
            SendResults sendResults,
            Consumer<ClientException> onFatal) {
        this.clientContext = clientContext;
        this.route = route;
        this.denialChecker = denialChecker;
        this.ids = ids;
        this.session = session;
        this.signingKey = clientContext.identity.keys().signing();
        this.credential = clientContext.identity.credential();
        this.tagKeys = clientContext.tagKeys(route.group);
        this.sendResults = sendResults;
        this.onFatal = onFatal;
        this.pump = clientContext.scheduler.deferred(this::pump);
        this.pumpLater = clientContext.scheduler.alarm(this::pump);
        this.ackTimeout = new AckTimeout(clientContext, route, this, flights, this::sendAllAgain);
        route.add(this);
    }

    Sequencer lane(int partition) {
        Sequencer sequencer = lanes.get(partition);
        if (sequencer == null) {
            sequencer = new Sequencer(this, sendResults, partition, session);
            lanes.put(partition, sequencer);
        }
        return sequencer;
    }

    void add(int partition, PendingMessage message) {
        Sequencer sequencer = lane(partition);
        message.joinQueue(sequencer.queue);
        partitionPicker.add(sequencer);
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
        long gapMicros = Math.max(requestPacer.micros(), isWindowTight ? 0 : adaptiveLinger.micros());
        long dueMicros =
                Math.max(heldUntilMicros, flights.isEmpty() ? clientContext.now() : signedAtMicros + gapMicros);
        if (clientContext.now() < dueMicros) {
            pumpLater.setIn(dueMicros - clientContext.now());
            return;
        }
        if (hasUnsent) {
            hasUnsent = false;
            transmit(
                    writer,
                    flights.stream()
                            .filter(inFlightSlice -> !inFlightSlice.isSent)
                            .toList());
        }
        List<InFlightSlice> fresh = cut();
        if (!fresh.isEmpty()) {
            sign(fresh);
            transmit(writer, fresh);
            ackTimeout.watch();
        }
    }

    private List<InFlightSlice> cut() {
        var fresh = new ArrayList<InFlightSlice>(1);
        boolean wasWindowTight = isWindowTight;
        isWindowTight = false;
        for (Sequencer sequencer;
                (sequencer = isCongested() ? partitionPicker.nextGathered() : partitionPicker.next(wasWindowTight))
                        != null; ) {
            int neededBytes = sequencer.nextCostBytes();
            if (inFlightBytes >= window.bytes() || neededBytes > SendWindow.MAX_BYTES - inFlightBytes) {
                isWindowTight = true;
                break;
            }
            partitionPicker.remove(sequencer);
            if (neededBytes > 0) {
                boolean isExtra = isCongested();
                InFlightSlice inFlightSlice = sequencer.cut(SendWindow.MAX_BYTES - inFlightBytes);
                inFlightSlice.cutAtMicros = clientContext.now();
                inFlightSlice.waitingSinceMicros = clientContext.now();
                inFlightBytes += inFlightSlice.costBytes();
                inFlightSlice.isExtra = isExtra;
                extraFlights += isExtra ? 1 : 0;
                flights.add(inFlightSlice);
                fresh.add(inFlightSlice);
                congestionWindow.onCut(clientContext.now());
                if (!sequencer.queue.isEmpty()) {
                    partitionPicker.add(sequencer);
                }
            }
        }
        return fresh;
    }

    private boolean isCongested() {
        return congestionWindow.holdsBack(flights.size() - extraFlights, clientContext.now());
    }

    private void sign(List<InFlightSlice> fresh) {
        var headers = new ArrayList<SliceHeader>(fresh.size());
        fresh.forEach(inFlightSlice -> headers.add(inFlightSlice.header));
        List<Authorship> shares = Authorship.sign(clientContext.roster.exchange(), credential, signingKey, headers);
        for (int i = 0; i < fresh.size(); i++) {
            InFlightSlice inFlightSlice = fresh.get(i);
            var slice = new Slice(inFlightSlice.header, shares.get(i), inFlightSlice.records);
            inFlightSlice.submission = new Submission(slice, Authenticator.of(tagKeys, slice));
        }
        signedAtMicros = clientContext.now();
    }

    private void transmit(Link to, List<InFlightSlice> toSend) {
        var request = new ArrayList<Submission>(toSend.size());
        int bytes = 0;
        long oldestMicros = clientContext.now();
        for (InFlightSlice inFlightSlice : toSend) {
            inFlightSlice.isSent = true;
            if (inFlightSlice.logged != null) {
                continue;
            }
            request.add(Objects.requireNonNull(inFlightSlice.submission));
            bytes += inFlightSlice.costBytes();
            oldestMicros = Math.min(oldestMicros, inFlightSlice.messages.get(0).acceptedAtMicros);
            if (bytes >= MAX_REQUEST_BYTES) {
                to.send(new ToNode.Publish(request, millisSince(oldestMicros)));
                oldestMicros = clientContext.now();
                request = new ArrayList<>();
                bytes = 0;
            }
        }
        if (!request.isEmpty()) {
            to.send(new ToNode.Publish(request, millisSince(oldestMicros)));
        }
    }

    private int millisSince(long micros) {
        return (int) Math.min(Integer.MAX_VALUE, (clientContext.now() - micros) / Scheduler.MILLIS);
    }

    private void sendAllAgain() {
        flights.forEach(inFlightSlice -> inFlightSlice.isSent = false);
        hasUnsent = !flights.isEmpty();
        pump.request();
    }

    @Override
    public void onMessage(Link from, ToClient message) throws InvalidProofException {
        if (message instanceof ToClient.Logged logged) {
            SliceHeader header = logged.proof().header();
            Sequencer sequencer = lanes.get(header.partition());
            if (sequencer != null
                    && header.publisher().equals(sequencer.publisher())
                    && sequencer.wouldLearnFrom(header)) {
                clientContext.verifier.verify(logged.proof());
                sequencer.onLogged(logged);
            }
        } else if (message instanceof ToClient.Expired expired) {
            SequenceProof proof = expired.proof();
            Sequencer sequencer = lanes.get(proof.trim().partition());
            if (sequencer != null && proof.entry().isOf(sequencer.publisher())) {
                clientContext.verifier.verify(proof);
                sequencer.onExpired(proof);
            }
        } else if (message instanceof ToClient.Refused refused) {
            Sequencer sequencer = lanes.get(refused.partition());
            InFlightSlice inFlightSlice =
                    sequencer == null || !refused.publisher().equals(sequencer.publisher())
                            ? null
                            : sequencer.flightAt(refused.firstSequence());
            if (inFlightSlice != null) {
                onRefused(from, inFlightSlice, refused.reason());
            }
        }
    }

    /** A refusal is one member's word. It ends a slice only if enough give it, and it never renumbers one. */
    private void onRefused(Link from, InFlightSlice inFlightSlice, Refusal reason) {
        if (reason == Refusal.DISK_FULL && route.uses(from)) {
            route.suspect(this, MemberChange.Reason.DISK_FULL, "its disk is nearly full, so it takes no publishes");
            sendResults.blame(clientContext.roster.memberName(from.member) + " says that its disk is nearly full");
        }
        if (reason == Refusal.FORBIDDEN) {
            denialChecker.check(
                    inFlightSlice.sequencer.partition,
                    Right.PUBLISH,
                    inFlightSlice.header.publisher(),
                    inFlightSlice.sequencer,
                    inFlightSlice.sequencer::onForbidden);
        } else if (reason == Refusal.ID_EXPIRED && mayHaveExpired(inFlightSlice.header.publisher())) {
            inFlightSlice
                    .sequencer
                    .inquiry(sequencer -> new ExpiryResolver(clientContext, route, denialChecker, sequencer))
                    .ask();
        } else if (reason == Refusal.ID_EXPIRED && route.uses(from)) {
            // Any number of members' clocks may be wrong for a while, so their word ends no message.
            sendResults.blame(clientContext.roster.memberName(from.member)
                    + " says that the publisher ID has expired, or expires over"
                    + " an hour from now. Its expiry is "
                    + Instant.ofEpochMilli(inFlightSlice.header.publisher().expiresAtMillis())
                    + ": check this machine's clock");
        } else if (reason == Refusal.THROTTLED && route.uses(from)) {
            sendResults.blame(clientContext.roster.memberName(from.member)
                    + " says that this app or its member is over its agreed rate: see `tally limit list`");
        } else if (reason == Refusal.OVER_DISK_SHARE && route.uses(from)) {
            sendResults.blame(
                    clientContext.roster.memberName(from.member)
                            + " says that this app's member has filled its limit 'retained-bytes'. There is room again when its"
                            + " older messages expire, or once a quorum raises the limit, shortens a retention or deletes a topic");
        }
        if (inFlightSlice.sequencer.couldBeRefused(inFlightSlice, reason)) {
            boolean isRepeat = route.uses(from) && inFlightSlice.wasRefusedBy(from.member, reason);
            if (inFlightSlice.countRefusal(from.member, reason) >= refusalsNeeded(reason, isRepeat)) {
                believe(inFlightSlice, reason);
                return;
            }
            if (route.uses(from) && inFlightSlice.isSent) {
                askTheOthers(from, inFlightSlice);
            }
            holdMicros = DISPUTE_HOLD_MICROS;
        }
        if (route.uses(from) && inFlightSlice.isSent) {
            inFlightSlice.sequencer.markUnsent();
            hasUnsent = true;
            if (clientContext.now() >= heldUntilMicros) {
                heldUntilMicros = clientContext.now() + clientContext.jittered(holdMicros);
                holdMicros = Math.min(
                        2 * holdMicros, reason == Refusal.THROTTLED ? MAX_THROTTLED_HOLD_MICROS : MAX_HOLD_MICROS);
            }
            pump.request();
        }
    }

    /** By this client's clock, allowing for others that run ahead of it. */
    private boolean mayHaveExpired(PublisherId publisher) {
        return publisher.isExpiredAt(clientContext.wallMillis + ExpiryResolver.MARGIN_MILLIS);
    }

    /** By this client's clock, allowing for others that run behind it. */
    boolean hasSurelyExpired(PublisherId publisher) {
        return publisher.isExpiredAt(clientContext.wallMillis - ExpiryResolver.MARGIN_MILLIS);
    }

    /**
     * An honest member that is behind sees a gap where there is none. A quorum includes one that holds the whole log.
     *
     * <p>Room comes back at each member at a slightly different moment, so one may have taken the slice that the rest refuse.
     * Unless all refuse it, the member in use must do so again after the hold, by when it would have that room too.
     */
    private int refusalsNeeded(Refusal reason, boolean isRepeat) {
        if (reason == Refusal.OVER_QUOTA && !isRepeat) {
            return clientContext.members().size();
        }
        return reason == Refusal.SEQUENCE_GAP ? clientContext.quorum() : clientContext.maxFaulty() + 1;
    }

    private void askTheOthers(Link asked, InFlightSlice inFlightSlice) {
        var request = new ToNode.Publish(List.of(Objects.requireNonNull(inFlightSlice.submission)));
        for (int member : clientContext.members()) {
            if (member != asked.member) {
                route.linkTo(member).send(request);
            }
        }
    }

    private void believe(InFlightSlice inFlightSlice, Refusal reason) {
        heldUntilMicros = Long.MIN_VALUE;
        holdMicros = FIRST_HOLD_MICROS;
        if (reason != Refusal.NOT_AUTHENTIC) {
            inFlightSlice.sequencer.onRefused(inFlightSlice, reason);
            return;
        }
        var error = new ClientException(
                Failure.NOT_AUTHENTIC,
                "The members do not accept this app's credential or signature, and this publisher has stopped."
                        + " Check that the profile belongs to this exchange, or ask its member for a new one.");
        abandonFlights(error);
        onFatal.accept(error);
    }

    void onLanded(InFlightSlice inFlightSlice, boolean isAcknowledged) {
        flights.leave(inFlightSlice);
        inFlightBytes -= inFlightSlice.costBytes();
        extraFlights -= inFlightSlice.isExtra ? 1 : 0;
        if (isAcknowledged) {
            holdMicros = FIRST_HOLD_MICROS;
            requestPacer.onAcknowledged(clientContext.now() - inFlightSlice.waitingSinceMicros);
            congestionWindow.onAcknowledged(clientContext.now() - inFlightSlice.waitingSinceMicros);
            // A repeat is answered from the log, so its time says nothing of the queue.
            if (!inFlightSlice.isPinned() || inFlightSlice.logged != null) {
                long tookMicros = clientContext.now() - inFlightSlice.cutAtMicros;
                adaptiveLinger.onAcknowledged(tookMicros);
                // A wait that all members' clients share is not this publisher's doing.
                boolean isShared = window.isQueued(tookMicros) && route.overloadAllowance.excuses(tookMicros);
                window.onAcknowledged(inFlightSlice.costBytes(), tookMicros, isShared);
            }
        }
        ackTimeout.onLanded(inFlightSlice, isAcknowledged);
        if (!inFlightSlice.sequencer.queue.isEmpty()) {
            partitionPicker.add(inFlightSlice.sequencer);
        }
        if (!partitionPicker.isEmpty()) {
            pump.request();
        } else if (flights.isEmpty()) {
            route.rest();
        }
    }

    /** With a random step, so that two processes that overtake the same one do not end up equal. */
    long sessionAbove(long logged) {
        return logged + 1 + clientContext.random.nextInt(PublisherEngine.SESSIONS_PER_MILLI);
    }

    void onRenumbered(int times) {
        ackTimeout.onRenumbered(times);
    }

    void onFatal(ClientException error) {
        onFatal.accept(error);
    }

    void failQueued(ClientException error) {
        stoppedBy = error;
        List.copyOf(lanes.values()).forEach(sequencer -> sendResults.failAll(sequencer.queue, error));
        partitionPicker.clear();
    }

    private void abandonFlights(ClientException error) {
        List.copyOf(lanes.values()).forEach(sequencer -> sequencer.abandonAll(error));
    }

    void close() {
        abandonFlights(SendResults.unknown("The publisher was closed before the acknowledgement came"));
        route.remove(this);
    }

    @Override
    public boolean isWaiting() {
        return !flights.isEmpty() || !partitionPicker.isEmpty();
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
