package org.tallystick.gateway.claim;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.tallystick.gateway.claim.PeerGateways.State;
import org.tallystick.gateway.wire.ProbeReport;
import org.tallystick.ledger.roster.Address;

/** Finds out five times a second how each of the {@link PeerGateways} is. */
public final class PeerProbes implements AutoCloseable {
    public static final Duration INTERVAL = Duration.ofMillis(200);
    public static final int TIMEOUT_MILLIS = 700;

    private final List<Thread> threads;

    public PeerProbes(PeerGateways peers) {
        this.threads = peers.others().stream()
                .map(peer -> Thread.ofVirtual().name("probe " + peer).start(() -> watch(peer, peers)))
                .toList();
    }

    private static void watch(Address peer, PeerGateways peers) {
        try {
            for (State found = probe(peer, peers);
                    !Thread.currentThread().isInterrupted();
                    found = probe(peer, peers)) {
                peers.onProbed(peer, found);
                Thread.sleep(INTERVAL);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    /** The kernel accepts connections for a frozen process too, but only a running one answers. That needs neither TLS nor a login. */
    private static State probe(Address peer, PeerGateways peers) {
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(peer.host(), peer.port()), TIMEOUT_MILLIS);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            socket.shutdownOutput();
            var report = ProbeReport.readFrom(socket.getInputStream());
            peers.sights().onReported(peer, report.grownAtHeight());
            return switch (report.standing()) {
                case SERVING -> State.SERVING;
                case IDLE -> State.IDLE;
                case CUT_OFF -> State.CUT_OFF;
            };
        } catch (ConnectException refused) {
            return State.GONE;
        } catch (IOException e) {
            return State.SILENT;
        }
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }
}
