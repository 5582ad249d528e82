package org.tallystick.gateway.claim;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.ledger.roster.Address;

/**
 * The other gateways of this one's cluster, and whether each seems to run. That only decides when a claim is taken over, and which brokers
 * clients hear of. The exchange decides who holds it, so a wrong guess costs time and nothing else. Thread-safe.
 */
public final class PeerGateways implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerGateways.class);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);
    private static final int PROBE_TIMEOUT_MILLIS = 700;

    enum State {
        RUNNING,
        /** It is frozen or cut off, or has never answered. */
        SILENT,
        /** It has answered before, and now nothing listens on its port. */
        GONE
    }

    private final Address own;
    private final List<Address> others;
    private final Map<Address, State> states = new ConcurrentHashMap<>();
    private final List<Thread> probes;

    /**
     * @param cluster all of its gateways. Empty for one that runs alone
     * @param onLoss runs when one has stopped running
     */
    public PeerGateways(Address own, List<Address> cluster, Runnable onLoss) {
        this.own = own;
        this.others =
                cluster.stream().filter(one -> !one.equals(own)).distinct().toList();
        this.probes = others.stream()
                .map(peer -> Thread.ofVirtual().name("probe " + peer).start(() -> watch(peer, onLoss)))
                .toList();
    }

    /** The address by which clients reach this gateway. */
    public Address own() {
        return own;
    }

    public boolean isCluster() {
        return !others.isEmpty();
    }

    public boolean contains(@Nullable Address gateway) {
        return gateway != null && others.contains(gateway);
    }

    public List<Address> running() {
        return others.stream().filter(peer -> stateOf(peer) == State.RUNNING).toList();
    }

    State stateOf(Address peer) {
        return states.getOrDefault(peer, State.SILENT);
    }

    private void watch(Address peer, Runnable onLoss) {
        boolean hasRun = false;
        try {
            while (true) {
                State found = probe(peer);
                if (Thread.currentThread().isInterrupted()) {
                    return;
                }
                hasRun |= found == State.RUNNING;
                // A firewall may refuse a gateway that clients do reach.
                State now = hasRun ? found : State.SILENT;
                State before = stateOf(peer);
                states.put(peer, now);
                if (now != before) {
                    LOG.info("The gateway at {} {}.", peer, describe(now));
                    if (now != State.RUNNING) {
                        onLoss.run();
                    }
                }
                Thread.sleep(PROBE_INTERVAL);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private static String describe(State state) {
        return switch (state) {
            case RUNNING -> "is running";
            case SILENT -> "does not answer";
            case GONE -> "has stopped";
        };
    }

    /** The kernel accepts connections for a frozen process too, but only a running one closes them. That needs neither TLS nor a login. */
    private static State probe(Address peer) {
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(peer.host(), peer.port()), PROBE_TIMEOUT_MILLIS);
            socket.setSoTimeout(PROBE_TIMEOUT_MILLIS);
            socket.shutdownOutput();
            socket.getInputStream().read();
            return State.RUNNING;
        } catch (ConnectException refused) {
            return State.GONE;
        } catch (IOException e) {
            return State.SILENT;
        }
    }

    @Override
    public void close() {
        probes.forEach(Thread::interrupt);
    }
}
