package org.tallystick.gateway.claim;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.ledger.roster.Address;

/**
 * The other gateways of this one's cluster, and whether each seems to run. That only decides when a claim is taken over, and which brokers
 * clients hear of. The exchange decides who holds it, so a wrong guess costs time and nothing else. Thread-safe.
 */
public final class PeerGateways {
    private static final Logger LOG = LoggerFactory.getLogger(PeerGateways.class);

    /** About as long as Kafka lists a broker that is silent. Beyond it, clients would keep waiting for one that is frozen. */
    private static final Duration LONGEST_STALL = Duration.ofSeconds(10);

    public enum State {
        /** It answers probes, and a quorum confirms its claim to some app. */
        SERVING("is running, and serves an app"),
        /** It answers probes, and holds no claim. */
        IDLE("is running"),
        /** It answers probes, but its claims have lapsed, or it has yet to reach a member. */
        CUT_OFF("reaches no quorum"),
        /** Probes do not reach it, but it has answered a question through the exchange. */
        UNREACHABLE("runs, but this gateway cannot connect to it"),
        /** It is frozen or its machine has vanished, or it has never answered. */
        SILENT("does not answer"),
        /** It has answered before, and now nothing listens on its port. */
        GONE("has stopped");

        private final String description;

        State(String description) {
            this.description = description;
        }

        boolean isWell() {
            return this == SERVING || this == IDLE;
        }

        boolean isAlive() {
            return this != SILENT && this != GONE;
        }
    }

    private final Address own;
    private final List<Address> others;
    private final Map<Address, State> states = new ConcurrentHashMap<>();
    private final Map<Address, Long> wellAtNanos = new ConcurrentHashMap<>();
    /** Those whose failed probes count, because an earlier one has reached them. */
    private final Set<Address> reached = new HashSet<>();

    private final Runnable onLoss;
    private final PeerSights sights = new PeerSights();

    /**
     * @param cluster all of its gateways. Empty for one that runs alone
     * @param onLoss runs when one has stopped running, or reaching the exchange
     */
    public PeerGateways(Address own, List<Address> cluster, Runnable onLoss) {
        this.own = own;
        this.others =
                cluster.stream().filter(one -> !one.equals(own)).distinct().toList();
        this.onLoss = onLoss;
    }

    public List<Address> others() {
        return others;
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

    /** Those that every client is told of. A client keeps that list for minutes, so one that has only stalled stays on it. */
    public List<Address> listed() {
        return others.stream()
                .filter(peer -> switch (stateOf(peer)) {
                    case SERVING, IDLE, UNREACHABLE -> true;
                    case SILENT, CUT_OFF -> wasWellLately(peer);
                    case GONE -> false;
                })
                .toList();
    }

    private boolean wasWellLately(Address peer) {
        Long atNanos = wellAtNanos.get(peer);
        return atNanos != null && System.nanoTime() - atNanos < LONGEST_STALL.toNanos();
    }

    public boolean isAnyWell() {
        return states.values().stream().anyMatch(State::isWell);
    }

    public boolean isAnyCutOff() {
        return states.containsValue(State.CUT_OFF);
    }

    public boolean isServing(Address peer) {
        return stateOf(peer) == State.SERVING;
    }

    /** One that is known to reach the exchange. */
    Optional<Address> serving() {
        return others.stream().filter(peer -> stateOf(peer) == State.SERVING).findFirst();
    }

    /**
     * Call it when a peer has replaced this gateway. A firewall may have begun to refuse the probes. Gateways that each took the other for
     * stopped would then replace each other for ever, so this one asks before it takes a claim again.
     */
    synchronized void distrustRefusals() {
        for (Address peer : others) {
            if (states.replace(peer, State.GONE, State.SILENT)) {
                reached.remove(peer);
            }
        }
    }

    /** A peer that was silent to probes has answered a question about its claim. */
    synchronized void onAnswerFrom(Address peer) {
        if (stateOf(peer) == State.SILENT) {
            reached.remove(peer);
            change(peer, State.UNREACHABLE);
        }
    }

    State stateOf(Address peer) {
        return states.getOrDefault(peer, State.SILENT);
    }

    public PeerSights sights() {
        return sights;
    }

    /** Completes once {@link #sights} covers what the peers that answer probes had seen at this call. */
    public CompletableFuture<?> whenProbedAgain() {
        return Futures.forEach(
                others.stream()
                        .filter(peer -> stateOf(peer).isWell() || stateOf(peer) == State.CUT_OFF)
                        .toList(),
                sights::whenProbedAgain);
    }

    /** Completes once {@link #listed} has every peer that ran at this call. */
    public CompletableFuture<?> whenTheUnlistedAreProbed() {
        List<Address> listed = listed();
        return Futures.forEach(
                others.stream().filter(peer -> !listed.contains(peer)).toList(), sights::whenProbedAgain);
    }

    public void onProbed(Address peer, State found) {
        sights.onProbeEnded(peer);
        if (found.isWell()) {
            wellAtNanos.put(peer, System.nanoTime());
        }
        if (update(peer, found) && !found.isWell()) {
            onLoss.run();
        }
    }

    /** Returns whether that has changed its state. */
    private synchronized boolean update(Address peer, State found) {
        if (found.isAlive()) {
            reached.add(peer);
        }
        // A firewall may refuse a gateway that clients do reach.
        boolean isNews = reached.contains(peer) && found != stateOf(peer);
        if (isNews) {
            change(peer, found);
        }
        return isNews;
    }

    private void change(Address peer, State state) {
        states.put(peer, state);
        LOG.info("The gateway at {} {}.", peer, state.description);
    }
}
