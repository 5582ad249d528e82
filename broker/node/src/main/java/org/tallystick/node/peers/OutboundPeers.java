package org.tallystick.node.peers;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.assembly.PeerSender;
import org.tallystick.node.stages.Sampler;
import org.tallystick.node.stages.Stage;
import org.tallystick.node.stages.StageTimes;
import org.tallystick.serving.NodeDurations;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.Loop;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.WireFrame;

/** Sends to peers. Each message is encoded once, on its lane's loop, so the caller pays only for the hand-over. */
public final class OutboundPeers implements PeerSender {
    private static final int EVERYONE = -1;
    private static final int MAX_UNENCODED_MESSAGES = 16_384;
    private static final Duration HANDSHAKE_TIMEOUT = Duration.of(NodeDurations.HANDSHAKE_MICROS, ChronoUnit.MICROS);

    /** @param unencoded how many messages wait for the loop */
    private record Route(Loop loop, Map<Integer, OutboundLink> links, AtomicInteger unencoded) {}

    private final List<Route> routes = new ArrayList<>();
    private final Counter bytesSent;
    private final Counter dropped;
    private final LongSupplier clock;
    private final Sampler sampler;
    private volatile LongConsumer sendTimes = _ -> {};
    private volatile long absent;

    public OutboundPeers(
            Seat seat, LocalIdentity self, PeerLoops loops, LongSupplier clockMicros, MeterRegistry meters) {
        clock = clockMicros;
        sampler = new Sampler(clock);
        bytesSent = meters.counter("peers.bytes-sent");
        dropped = meters.counter("peers.messages-dropped");
        for (Lane lane : Lane.values()) {
            Transport transport = loops.forSending(lane);
            Loop loop = transport.nextLoop();
            // Each link keeps to the lane's own bound, beside which it may have a survey.
            var limits = new LinkLimits(
                    0, maxQueuedBytes(lane), maxQueuedBytes(lane) + Limits.MAX_FRAME_BYTES, HANDSHAKE_TIMEOUT);
            var links = new TreeMap<Integer, OutboundLink>();
            for (int member = 0; member < seat.size(); member++) {
                if (seat.hasPeer(member)) {
                    var peer = new RemoteIdentity.Node(seat.groupId(), member);
                    // The address is looked up at each attempt, because a change of the roster may have moved the peer.
                    Consumer<ConnectionHandler> dial = handler -> transport.connect(
                            loop,
                            self,
                            peer,
                            self.roster()
                                    .group(peer.group())
                                    .node(peer.member())
                                    .peerAddress(),
                            lane.ordinal(),
                            limits,
                            handler);
                    links.put(
                            member,
                            new OutboundLink(
                                    lane,
                                    maxQueuedBytes(lane),
                                    () -> self.roster().memberName(peer.member())
                                            + (seat.groupId() == 0 ? "" : " in group " + seat.groupId()),
                                    loop,
                                    dial));
                }
            }
            routes.add(new Route(loop, links, new AtomicInteger()));
        }
    }

    /** What may pile up for a peer that is not reading. Beyond it, catching up is cheaper than working through it. */
    private static int maxQueuedBytes(Lane lane) {
        return switch (lane) {
            case VOTES -> 8 * Limits.MIB;
            case REQUESTS, VIEWS, HISTORY -> 16 * Limits.MIB;
            case PROPOSALS -> 32 * Limits.MIB;
        };
    }

    public void start(StageTimes stageTimes) {
        sendTimes = micros -> stageTimes.record(Stage.PEER_SEND, micros);
        routes.forEach(route -> route.links.values().forEach(OutboundLink::start));
    }

    /** Closes every connection, and so drops all that the peers have yet to read. Each is then made anew. */
    public void hangUp() {
        routes.forEach(route -> route.links.values().forEach(OutboundLink::hangUp));
    }

    /** The same for one peer. */
    public void hangUp(int member) {
        routes.forEach(route -> Objects.requireNonNull(route.links.get(member)).hangUp());
    }

    /** See {@link org.tallystick.consensus.Effects#absent}. */
    public void setAbsent(long members) {
        absent = members;
    }

    /** The peer has connected to this node, so it is worth connecting to it now. */
    void onHeardFrom(int member, Lane lane) {
        Objects.requireNonNull(routes.get(lane.ordinal()).links.get(member)).hurry();
    }

    @Override
    public void send(int member, PeerMessage message) {
        Route route = routes.get(message.lane().ordinal());
        if (route.unencoded.get() >= MAX_UNENCODED_MESSAGES) {
            dropped.increment();
            return;
        }
        route.unencoded.incrementAndGet();
        Runnable whenWritten = sampler.picks() ? timeFrom(clock.getAsLong()) : null;
        route.loop.execute(() -> {
            route.unencoded.decrementAndGet();
            WireFrame frame = route.loop.encodeForNow(message);
            long skipped = message.isPerishable() ? absent : 0;
            boolean isSurvey = message instanceof Heartbeat heartbeat && heartbeat.survey() != null;
            route.links.forEach((peer, outboundLink) -> {
                if ((member == EVERYONE || member == peer) && (skipped >> peer & 1) == 0) {
                    write(outboundLink, frame, isSurvey, whenWritten);
                }
            });
        });
    }

    @Override
    public void broadcast(PeerMessage message) {
        send(EVERYONE, message);
    }

    private Runnable timeFrom(long sentAtMicros) {
        return () -> sendTimes.accept(clock.getAsLong() - sentAtMicros);
    }

    private void write(OutboundLink outboundLink, WireFrame frame, boolean isSurvey, @Nullable Runnable whenWritten) {
        if (outboundLink.send(frame, isSurvey, whenWritten)) {
            bytesSent.increment(frame.sizeBytes());
        } else {
            dropped.increment();
        }
    }
}
