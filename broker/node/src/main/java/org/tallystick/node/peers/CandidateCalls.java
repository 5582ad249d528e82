package org.tallystick.node.peers;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.assembly.CandidateServer;
import org.tallystick.node.logs.LogLimiter;
import org.tallystick.serving.NodeDurations;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/**
 * Calls a candidate at the peer address that a quorum has approved. A member hears only from those that call it, so one that the others
 * cannot reach would never vote. Thread-safe.
 */
final class CandidateCalls {
    private static final Logger LOG = LoggerFactory.getLogger(CandidateCalls.class);

    private static final LinkLimits LIMITS = new LinkLimits(
            Limits.MAX_FRAME_BYTES, 0, 0, Duration.of(NodeDurations.HANDSHAKE_MICROS, ChronoUnit.MICROS));

    /** So that a candidate gets no more handshakes by asking more (P9). */
    private static final long GAP_NANOS = 500_000_000;

    private final CandidateServer server;
    private final LocalIdentity self;
    private final Transport transport;
    private final Map<RemoteIdentity, Call> lastCalls = new HashMap<>();

    CandidateCalls(CandidateServer server, LocalIdentity self, Transport transport) {
        this.server = server;
        this.self = self;
        this.transport = transport;
    }

    synchronized void callIfDue(RemoteIdentity.FutureNode candidate) {
        Call last = lastCalls.get(candidate);
        if (last == null || (last.hasEnded && System.nanoTime() - last.startNanos >= GAP_NANOS)) {
            server.nodeWith(candidate.key()).ifPresent(node -> {
                var call = new Call(node.peerAddress());
                lastCalls.put(candidate, call);
                transport.connect(transport.nextLoop(), self, candidate, call.address, LIMITS, call);
            });
        }
    }

    private final class Call implements ConnectionHandler {
        private final Address address;
        private final long startNanos = System.nanoTime();
        private boolean hasOpened;
        private volatile boolean hasEnded;

        Call(Address address) {
            this.address = address;
        }

        @Override
        public void onOpen(Connection connection) {
            hasOpened = true;
            connection.close();
        }

        @Override
        public void onFrame(Connection connection, ByteBuffer payload) {}

        @Override
        public void onClose(Connection connection, TransportException cause) {
            server.onCalled(hasOpened);
            if (!hasOpened && cause.reason() != TransportException.Reason.CLOSED) {
                LOG.warn(
                        LogLimiter.onceAPeriod("candidate-call"),
                        "The future member's node has the history, but could not vote, since it does not answer at {}: {}",
                        address,
                        cause.getMessage());
            }
            hasEnded = true;
        }
    }
}
