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
import org.tallystick.ledger.log.Admission;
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
final class Outbox implements Traffic {
    private static final int MAX_REQUEST_BYTES = Limits.MIB;

    private static final long FIRST_HOLD_MICROS = 10 * Agenda.MILLIS;
    private static final long DISPUTE_HOLD_MICROS = 500 * Agenda.MILLIS;
    /** A busy node must read whatever it refuses, from thousands of publishers. */
    private static final long MAX_HOLD_MICROS = 4 * Agenda.SECONDS;
    /** A home saves up only one second of an agreed rate, so a publisher that waited longer would not get all of it. */
    private static final long MAX_THROTTLED_HOLD_MICROS = 500 * Agenda.MILLIS;

    final PublisherIds ids;

    private final Context context;
    private final Route route;
    private final Denials denials;
    private final Outcomes outcomes;
    private final Consumer<ClientException> onFatal;
    private final long session;
    private final SigningKey signingKey;
    private final Credential credential;
    private final List<TagKey> tagKeys;
    private final Int2ObjectHashMap<Lane> lanes = new Int2ObjectHashMap<>();

    private final Turns turns = new Turns();

    /** Oldest first, which is also each lane's order. */
    private final Line<Flight> flights = new Line<>();

    private final Agenda.Chore pump;
    private final Agenda.Alarm pumpLater;
    private final Lateness lateness;
    private final Pace pace = new Pace();
    private final Gathering gathering = new Gathering();
    private final Congestion congestion = new Congestion();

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

    Outbox(
            Context context,
            Route route,
            Denials denials,
            PublisherIds ids,
            long session,
            Outcomes outcomes,
            Consumer<ClientException> onFatal) {
        this.context = context;
        this.route = route;
        this.denials = denials;
        this.ids = ids;
        this.session = session;
        this.signingKey = context.identity.keys().signing();
        this.credential = context.identity.credential();
        this.tagKeys = context.tagKeys(route.group);
        this.outcomes = outcomes;
        this.onFatal = onFatal;
        this.pump = context.agenda.chore(this::pump);
        this.pumpLater = context.agenda.alarm(this::pump);
        this.lateness = new Lateness(context, route, this, flights, this::sendAllAgain);
        route.add(this);
    }

    Lane lane(int partition) {
        Lane lane = lanes.get(partition);
        if (lane == null) {
            lane = new Lane(this, outcomes, partition, session);
            lanes.put(partition, lane);
        }
        return lane;
    }

    void add(int partition, Pending message) {
        Lane lane = lane(partition);
        message.joinQueue(lane.queue);
        turns.add(lane);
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
            lateness.restart();
            sendAllAgain();
        }
        if (writer == null) {
            return;
        }
        long gapMicros = Math.max(pace.micros(), isWindowTight ? 0 : gathering.micros());
        long dueMicros = Math.max(heldUntilMicros, flights.isEmpty() ? context.now() : signedAtMicros + gapMicros);
        if (context.now() < dueMicros) {
            pumpLater.setIn(dueMicros - context.now());
            return;
        }
        if (hasUnsent) {
            hasUnsent = false;
            transmit(writer, flights.stream().filter(flight -> !flight.isSent).toList());
        }
        List<Flight> fresh = cut();
        if (!fresh.isEmpty()) {
            sign(fresh);
            transmit(writer, fresh);
            lateness.watch();
        }
    }

    private List<Flight> cut() {
        var fresh = new ArrayList<Flight>(1);
        boolean wasWindowTight = isWindowTight;
        isWindowTight = false;
        for (Lane lane; (lane = isCongested() ? turns.nextGathered() : turns.next(wasWindowTight)) != null; ) {
            int neededBytes = lane.nextCostBytes();
            if (inFlightBytes >= window.bytes() || neededBytes > SendWindow.MAX_BYTES - inFlightBytes) {
                isWindowTight = true;
                break;
            }
            turns.remove(lane);
            if (neededBytes > 0) {
                boolean isExtra = isCongested();
                Flight flight = lane.cut(SendWindow.MAX_BYTES - inFlightBytes);
                flight.cutAtMicros = context.now();
                flight.waitingSinceMicros = context.now();
                inFlightBytes += flight.costBytes();
                flight.isExtra = isExtra;
                extraFlights += isExtra ? 1 : 0;
                flights.add(flight);
                fresh.add(flight);
                congestion.onCut(context.now());
                if (!lane.queue.isEmpty()) {
                    turns.add(lane);
                }
            }
        }
        return fresh;
    }

    private boolean isCongested() {
        return congestion.holdsBack(flights.size() - extraFlights, context.now());
    }

    private void sign(List<Flight> fresh) {
        var headers = new ArrayList<SliceHeader>(fresh.size());
        fresh.forEach(flight -> headers.add(flight.header));
        List<Authorship> shares = Authorship.sign(context.roster.exchange(), credential, signingKey, headers);
        for (int i = 0; i < fresh.size(); i++) {
            Flight flight = fresh.get(i);
            var slice = new Slice(flight.header, shares.get(i), flight.records);
            flight.submission = new Submission(slice, Admission.of(tagKeys, slice));
        }
        signedAtMicros = context.now();
    }

    private void transmit(Link to, List<Flight> toSend) {
        var request = new ArrayList<Submission>(toSend.size());
        int bytes = 0;
        long oldestMicros = context.now();
        for (Flight flight : toSend) {
            flight.isSent = true;
            if (flight.logged != null) {
                continue;
            }
            request.add(Objects.requireNonNull(flight.submission));
            bytes += flight.costBytes();
            oldestMicros = Math.min(oldestMicros, flight.messages.get(0).acceptedAtMicros);
            if (bytes >= MAX_REQUEST_BYTES) {
                to.send(new ToNode.Publish(request, millisSince(oldestMicros)));
                oldestMicros = context.now();
                request = new ArrayList<>();
                bytes = 0;
            }
        }
        if (!request.isEmpty()) {
            to.send(new ToNode.Publish(request, millisSince(oldestMicros)));
        }
    }

    private int millisSince(long micros) {
        return (int) Math.min(Integer.MAX_VALUE, (context.now() - micros) / Agenda.MILLIS);
    }

    private void sendAllAgain() {
        flights.forEach(flight -> flight.isSent = false);
        hasUnsent = !flights.isEmpty();
        pump.request();
    }

    @Override
    public void onMessage(Link from, ToClient message) throws InvalidProofException {
        if (message instanceof ToClient.Logged logged) {
            SliceHeader header = logged.proof().header();
            Lane lane = lanes.get(header.partition());
            if (lane != null && header.publisher().equals(lane.publisher()) && lane.wouldLearnFrom(header)) {
                context.verifier.verify(logged.proof());
                lane.onLogged(logged);
            }
        } else if (message instanceof ToClient.Expired expired) {
            SequenceProof proof = expired.proof();
            Lane lane = lanes.get(proof.trim().partition());
            if (lane != null && proof.entry().isOf(lane.publisher())) {
                context.verifier.verify(proof);
                lane.onExpired(proof);
            }
        } else if (message instanceof ToClient.Refused refused) {
            Lane lane = lanes.get(refused.partition());
            Flight flight = lane == null || !refused.publisher().equals(lane.publisher())
                    ? null
                    : lane.flightAt(refused.firstSequence());
            if (flight != null) {
                onRefused(from, flight, refused.reason());
            }
        }
    }

    /** A refusal is one member's word. It ends a slice only if enough give it, and it never renumbers one. */
    private void onRefused(Link from, Flight flight, Refusal reason) {
        if (reason == Refusal.DISK_FULL && route.uses(from)) {
            route.suspect(this, MemberChange.Reason.DISK_FULL, "its disk is nearly full, so it takes no publishes");
            outcomes.blame(context.roster.memberName(from.member) + " says that its disk is nearly full");
        }
        if (reason == Refusal.FORBIDDEN) {
            denials.check(
                    flight.lane.partition,
                    Right.PUBLISH,
                    flight.header.publisher(),
                    flight.lane,
                    flight.lane::onForbidden);
        } else if (reason == Refusal.ID_EXPIRED && mayHaveExpired(flight.header.publisher())) {
            flight.lane
                    .inquiry(lane -> new ExpiryInquiry(context, route, denials, lane))
                    .ask();
        } else if (reason == Refusal.ID_EXPIRED && route.uses(from)) {
            // Any number of members' clocks may be wrong for a while, so their word ends no message.
            outcomes.blame(
                    context.roster.memberName(from.member) + " says that the publisher ID has expired, or expires over"
                            + " an hour from now. Its expiry is "
                            + Instant.ofEpochMilli(flight.header.publisher().expiresAtMillis())
                            + ": check this machine's clock");
        } else if (reason == Refusal.THROTTLED && route.uses(from)) {
            outcomes.blame(context.roster.memberName(from.member)
                    + " says that this app or its member is over its agreed rate: see `tally limit list`");
        } else if (reason == Refusal.OVER_DISK_SHARE && route.uses(from)) {
            outcomes.blame(
                    context.roster.memberName(from.member)
                            + " says that this app's member has filled its limit 'retained-bytes'. There is room again when its"
                            + " older messages expire, or once a quorum raises the limit, shortens a retention or deletes a topic");
        }
        if (flight.lane.couldBeRefused(flight, reason)) {
            boolean isRepeat = route.uses(from) && flight.wasRefusedBy(from.member, reason);
            if (flight.countRefusal(from.member, reason) >= refusalsNeeded(reason, isRepeat)) {
                believe(flight, reason);
                return;
            }
            if (route.uses(from) && flight.isSent) {
                askTheOthers(from, flight);
            }
            holdMicros = DISPUTE_HOLD_MICROS;
        }
        if (route.uses(from) && flight.isSent) {
            flight.lane.markUnsent();
            hasUnsent = true;
            if (context.now() >= heldUntilMicros) {
                heldUntilMicros = context.now() + context.jittered(holdMicros);
                holdMicros = Math.min(
                        2 * holdMicros, reason == Refusal.THROTTLED ? MAX_THROTTLED_HOLD_MICROS : MAX_HOLD_MICROS);
            }
            pump.request();
        }
    }

    /** By this client's clock, allowing for others that run ahead of it. */
    private boolean mayHaveExpired(PublisherId publisher) {
        return publisher.isExpiredAt(context.wallMillis + ExpiryInquiry.MARGIN_MILLIS);
    }

    /** By this client's clock, allowing for others that run behind it. */
    boolean hasSurelyExpired(PublisherId publisher) {
        return publisher.isExpiredAt(context.wallMillis - ExpiryInquiry.MARGIN_MILLIS);
    }

    /**
     * An honest member that is behind sees a gap where there is none. A quorum includes one that holds the whole log.
     *
     * <p>Room comes back at each member at a slightly different moment, so one may have taken the slice that the rest refuse.
     * Unless all refuse it, the member in use must do so again after the hold, by when it would have that room too.
     */
    private int refusalsNeeded(Refusal reason, boolean isRepeat) {
        if (reason == Refusal.OVER_QUOTA && !isRepeat) {
            return context.members().size();
        }
        return reason == Refusal.SEQUENCE_GAP ? context.quorum() : context.maxFaulty() + 1;
    }

    private void askTheOthers(Link asked, Flight flight) {
        var request = new ToNode.Publish(List.of(Objects.requireNonNull(flight.submission)));
        for (int member : context.members()) {
            if (member != asked.member) {
                route.linkTo(member).send(request);
            }
        }
    }

    private void believe(Flight flight, Refusal reason) {
        heldUntilMicros = Long.MIN_VALUE;
        holdMicros = FIRST_HOLD_MICROS;
        if (reason != Refusal.NOT_AUTHENTIC) {
            flight.lane.onRefused(flight, reason);
            return;
        }
        var error = new ClientException(
                Failure.NOT_AUTHENTIC,
                "The members do not accept this app's credential or signature, and this publisher has stopped."
                        + " Check that the profile belongs to this exchange, or ask its member for a new one.");
        abandonFlights(error);
        onFatal.accept(error);
    }

    void onLanded(Flight flight, boolean isAcknowledged) {
        flights.leave(flight);
        inFlightBytes -= flight.costBytes();
        extraFlights -= flight.isExtra ? 1 : 0;
        if (isAcknowledged) {
            holdMicros = FIRST_HOLD_MICROS;
            pace.onAcknowledged(context.now() - flight.waitingSinceMicros);
            congestion.onAcknowledged(context.now() - flight.waitingSinceMicros);
            // A repeat is answered from the log, so its time says nothing of the queue.
            if (!flight.isPinned() || flight.logged != null) {
                long tookMicros = context.now() - flight.cutAtMicros;
                gathering.onAcknowledged(tookMicros);
                // A wait that all members' clients share is not this publisher's doing.
                boolean isShared = window.isQueued(tookMicros) && route.crowding.excuses(tookMicros);
                window.onAcknowledged(flight.costBytes(), tookMicros, isShared);
            }
        }
        lateness.onLanded(flight, isAcknowledged);
        if (!flight.lane.queue.isEmpty()) {
            turns.add(flight.lane);
        }
        if (!turns.isEmpty()) {
            pump.request();
        } else if (flights.isEmpty()) {
            route.rest();
        }
    }

    /** With a random step, so that two processes that overtake the same one do not end up equal. */
    long sessionAbove(long logged) {
        return logged + 1 + context.random.nextInt(PublisherEngine.SESSIONS_PER_MILLI);
    }

    void onRenumbered(int times) {
        lateness.onRenumbered(times);
    }

    void onFatal(ClientException error) {
        onFatal.accept(error);
    }

    void failQueued(ClientException error) {
        stoppedBy = error;
        List.copyOf(lanes.values()).forEach(lane -> outcomes.failAll(lane.queue, error));
        turns.clear();
    }

    private void abandonFlights(ClientException error) {
        List.copyOf(lanes.values()).forEach(lane -> lane.abandonAll(error));
    }

    void close() {
        abandonFlights(Outcomes.unknown("The publisher was closed before the acknowledgement came"));
        route.remove(this);
    }

    @Override
    public boolean isWaiting() {
        return !flights.isEmpty() || !turns.isEmpty();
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
