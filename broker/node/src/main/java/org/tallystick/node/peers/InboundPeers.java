package org.tallystick.node.peers;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.consensus.inspect.InspectedMessage;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.Introduction;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.assembly.NodeAssembly;
import org.tallystick.node.logs.LogLimiter;
import org.tallystick.node.work.Meters;
import org.tallystick.node.work.Offences;
import org.tallystick.node.work.RejectedConnections;
import org.tallystick.node.work.ReplicaThread;
import org.tallystick.serving.NodeDurations;
import org.tallystick.transport.Acceptor;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.Listener;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.Loop;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;
import org.tallystick.transport.TransportException.Reason;

/** Accepts peers' connections, then decodes and inspects their messages on the network threads. */
public final class InboundPeers implements Acceptor {
    private static final Logger LOG = LoggerFactory.getLogger(InboundPeers.class);

    private static final LinkLimits LIMITS = new LinkLimits(
            Limits.MAX_FRAME_BYTES, 0, 0, Duration.of(NodeDurations.HANDSHAKE_MICROS, ChronoUnit.MICROS));

    /** Proposals come first in a turn, so that votes find the bundles that they are for. */
    private static final List<Lane> LANES_IN_TURN =
            List.of(Lane.PROPOSALS, Lane.VOTES, Lane.REQUESTS, Lane.VIEWS, Lane.HISTORY);

    /**
     * A lane pauses this long for each bad signature on a slice, which is twenty times what finding one costs. It is not a
     * rejection, because an honest peer passes on a few before it has been told of them.
     */
    private static final long PAUSE_PER_BAD_SIGNATURE_NANOS = 1_000_000;

    private record Sender(Map<Lane, InboundLink> links, Counter rejected, Offences offences) {
        InboundLink link(Lane lane) {
            return Objects.requireNonNull(links.get(lane));
        }
    }

    private final Seat seat;
    private final Inspector inspector;
    private final PeerLoops loops;
    private final OutboundPeers outbound;
    private final ChildLinks children;
    private final CandidateLinks candidates;
    private final Introductions introductions;
    private final NodeAssembly assembly;
    private final Map<Integer, Sender> senders = new TreeMap<>();
    private final PeerReceiver receiver;
    private final RejectedConnections rejectedConnections;
    private final Counter bytesReceived;

    /** Idle in steady state. Each link has at most one task here, which bounds the threads. */
    private final Executor signatureThreads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("signatures-", 0).daemon().factory());

    public InboundPeers(
            Seat seat,
            NodeAssembly assembly,
            PeerLoops loops,
            OutboundPeers outbound,
            ChildLinks children,
            CandidateLinks candidates,
            Introductions introductions,
            ReplicaThread replica,
            UnaryOperator<PeerReceiver> interceptor,
            MeterRegistry meters) {
        this.seat = seat;
        this.assembly = assembly;
        inspector = assembly.inspector();
        this.loops = loops;
        this.outbound = outbound;
        this.children = children;
        this.candidates = candidates;
        this.introductions = introductions;

        rejectedConnections = new RejectedConnections(meters, "peers.connections-refused");
        bytesReceived = meters.counter("peers.bytes-received");
        for (int member = 0; member < seat.size(); member++) {
            if (seat.hasPeer(member)) {
                Counter rejected = meters.counter("peers.messages-rejected", Meters.about(member));
                senders.put(member, new Sender(new EnumMap<>(Lane.class), rejected, new Offences()));
            }
        }
        for (Lane lane : LANES_IN_TURN) {
            senders.forEach((member, sender) ->
                    sender.links.put(lane, new InboundLink(member, lane, loops.forReceiving(member, lane), replica)));
        }
        receiver = interceptor.apply(this::inspectIfNeeded);
    }

    /** Room for every lane of every peer, for the child groups' nodes, for each one's replacement, and for further descendants. */
    public static int maxConnections(int members) {
        return 2 * members * (Lane.values().length + GroupTree.MAX_CHILDREN)
                + members * ChildLinks.MAX_FURTHER_DESCENDANTS;
    }

    public Listener listen(InetSocketAddress address, LocalIdentity self) throws IOException {
        Transport handshakes = loops.forHandshakes();
        Listener listener = handshakes.listen(address, self, LIMITS, maxConnections(seat.size()), this);
        seat.group()
                .presentNodes()
                .forEach(node -> listener.expectCallsFrom(node.peerAddress(), handshakes.nextLoop()));
        return listener;
    }

    @Override
    public void check(RemoteIdentity peer, int lane) throws TransportException {
        if (peer instanceof RemoteIdentity.FutureNode future) {
            candidates.check(future);
            return;
        }
        if (peer instanceof RemoteIdentity.Node node && node.member() >= seat.size()) {
            throw new TransportException(Reason.UNREACHABLE, "it is about to start again with more members.");
        }
        if (isDescendant(peer)) {
            return;
        }
        if (!(peer instanceof RemoteIdentity.Node node)
                || node.group() != seat.groupId()
                || node.member() == seat.member()) {
            throw new TransportException(
                    Reason.WRONG_PEER,
                    "this port is for the other nodes of the group, and of the groups below it. Apps use the client address.");
        }
        if (lane >= Lane.values().length) {
            throw new TransportException(Reason.MALFORMED, "there is no lane " + lane);
        }
    }

    private boolean isDescendant(RemoteIdentity peer) {
        return peer instanceof RemoteIdentity.Node node
                && GroupTree.ancestorsOf(node.group()).contains(seat.groupId());
    }

    /** Peers are few, so their frames are bounded anyway, and a liar could use up a shared budget. */
    @Override
    public long frameBudgetBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public Loop loopFor(RemoteIdentity peer, int lane, Loop present) {
        if (isDescendant(peer) || peer instanceof RemoteIdentity.FutureNode) {
            return present;
        }
        return sender(((RemoteIdentity.Node) peer).member()).link(Lane.values()[lane]).loop;
    }

    @Override
    public ConnectionHandler accept(Connection connection) {
        if (connection.peer() instanceof RemoteIdentity.FutureNode future) {
            return candidates.accept(connection, future);
        }
        if (isDescendant(connection.peer())) {
            return children.accept(connection);
        }
        int member = ((RemoteIdentity.Node) connection.peer()).member();
        Lane lane = Lane.values()[connection.lane()];
        sender(member).link(lane).attach(connection);
        outbound.onHeardFrom(member, lane);
        return new ConnectionHandler() {
            @Override
            public void onFrame(Connection from, ByteBuffer payload) {
                decode(from, member, lane, payload);
            }

            // Large proposals arrive in parts, and fresh memory for each would hasten the collector.
            @Override
            public int reusedBufferBytes() {
                return lane == Lane.PROPOSALS ? 2 * Limits.MIB : 0;
            }

            @Override
            public void onClose(Connection closed, TransportException cause) {
                if (cause.reason() == Reason.MALFORMED) {
                    reject(member, cause.getMessage(), null);
                }
            }
        };
    }

    @Override
    public void onRefused(String remoteAddress, TransportException cause) {
        rejectedConnections.record("Refused a connection to the peer port from " + remoteAddress, cause);
    }

    private void decode(Connection from, int member, Lane lane, ByteBuffer payload) {
        int frameBytes = payload.remaining();
        bytesReceived.increment(frameBytes);
        if (!sender(member).offences.mayOpen(nowMicros())) {
            return;
        }
        try {
            PeerMessage message = ByteReader.decode(payload, PeerMessage::read);
            MalformedException.require(message.lane() == lane, "a message is in the wrong lane");
            receiver.receive(member, message);
        } catch (MalformedException e) {
            if (from.excuses(e)) {
                passOver(member, e);
            } else {
                reject(member, e.getMessage(), null);
            }
        } catch (RuntimeException e) {
            reject(member, "checking it failed, which is a bug in this node", e);
        }
        sender(member).link(lane).charge(frameBytes);
    }

    private void inspectIfNeeded(int member, PeerMessage message) {
        InboundLink link = sender(member).link(message.lane());
        if (!assembly.setsAside(member, message, link.putOff(() -> inspect(member, message)))) {
            inspect(member, message);
        }
    }

    private void inspect(int member, PeerMessage message) {
        try {
            InspectedMessage inspected = inspector.inspectByTags(member, message);
            if (inspected == null) {
                sender(member)
                        .link(message.lane())
                        .doAside(signatureThreads, () -> inspectBySignatures(member, message));
            } else {
                deliver(inspected);
            }
        } catch (InvalidProofException e) {
            onInvalid(member, e);
        }
    }

    private void inspectBySignatures(int member, PeerMessage message) {
        try {
            InspectedMessage inspected = inspector.inspect(member, message);
            deliver(inspected);
            LockSupport.parkNanos(inspected.badSignatures().size() * PAUSE_PER_BAD_SIGNATURE_NANOS);
        } catch (InvalidProofException e) {
            onInvalid(member, e);
        } catch (RuntimeException e) {
            reject(member, "checking it failed, which is a bug in this node", e);
        }
    }

    /** The key may have been retired while the frame was decoded. The replica would then take its words for the next key's. */
    private void deliver(InspectedMessage inspected) {
        Sender sender = sender(inspected.sender());
        InboundLink link = sender.link(inspected.message().lane());
        if (!sender.offences.isIgnored(nowMicros()) && link.isKeyCurrent()) {
            if (inspected.message() instanceof Introduction introduction) {
                introductions.onIntroduction(inspected.sender(), introduction);
            } else {
                assembly.deliver(inspected, link.inbox);
            }
        }
    }

    /** A peer that has yet to hear of a change of the roster is no liar. */
    public void onInvalid(int member, InvalidProofException problem) {
        if (!problem.isOutdated()) {
            reject(member, problem.getMessage(), null);
        }
    }

    /** It is not held against the peer, but anybody can claim a later release, so a flood of these is ignored like any other. */
    private void passOver(int member, MalformedException problem) {
        countWaste(member);
        LOG.warn(
                LogLimiter.onceAPeriod("later member " + member),
                "Cannot read a message from {}, which runs a later release: {}. If the members have voted that level in, upgrade this node.",
                inspector.roster().memberName(member),
                problem.getMessage());
    }

    private void countWaste(int member) {
        Sender sender = sender(member);
        if (sender.offences.add(nowMicros())) {
            // Otherwise it would seem to be alive for as long as the replica took to work through its inboxes.
            sender.links.values().forEach(link -> link.inbox.clear());
            sender.link(Lane.VOTES).inbox.add(replica -> replica.onIgnored(member));
            LOG.warn(
                    "Ignoring {} as if it were down, until 20 s after its flood of bad messages has ended.",
                    inspector.roster().memberName(member));
        }
    }

    private void reject(int member, @Nullable String problem, @Nullable Throwable cause) {
        sender(member).rejected.increment();
        countWaste(member);
        LOG.warn(
                LogLimiter.onceAPeriod("member " + member),
                "Rejected a message from " + inspector.roster().memberName(member) + ": " + problem
                        + ". It had no effect. An honest node never sends this, so tell that member's operator.",
                cause);
    }

    private static long nowMicros() {
        return System.nanoTime() / 1000;
    }

    private Sender sender(int member) {
        return Objects.requireNonNull(senders.get(member));
    }
}
