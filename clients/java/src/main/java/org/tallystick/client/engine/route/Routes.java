package org.tallystick.client.engine.route;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.ControlState;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.MemberListener;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.wire.ToClient;

/** The client's routes. Each group has a main one, and a further one for each subscriber after the first. */
public final class Routes {
    public final MemberClocks clocks;
    public final Contact contact;
    final Mirrors mirrors;

    final Scheduler scheduler;
    final TrustedRoster trusted;
    final Network network;
    final MemberListener listener;
    final CredentialWatch credentialWatch;
    final RecoveryFetcher recoveries;

    private final Identity identity;
    private final long requestTimeoutMicros;
    private final Map<Integer, Route> mainByGroup = new TreeMap<>();
    private final List<Route> all = new ArrayList<>(1);
    private final List<Route> takenByReaders = new ArrayList<>();
    BiConsumer<Link, ToClient.Grown> onGrown = (link, notice) -> {};
    private boolean isOffline;
    private long lastId;

    public Routes(
            Scheduler scheduler, TrustedRoster trusted, Network network, ClientOptions options, Identity identity) {
        this.identity = identity;
        this.credentialWatch = new CredentialWatch(
                scheduler, identity.credential(), trusted.roster().epoch());
        this.scheduler = scheduler;
        this.clocks = new MemberClocks(scheduler);
        this.contact = new Contact(scheduler);
        this.trusted = trusted;
        this.recoveries = new RecoveryFetcher(scheduler, trusted);
        this.network = network;
        this.listener = options.listener();
        this.mirrors = new Mirrors(scheduler, network, listener, options.homeOnly() ? List.of() : identity.mirrors());
        this.requestTimeoutMicros = Scheduler.microsOf(options.requestTimeout());
    }

    /** By when a request of the application that starts now must be answered. */
    public long requestDeadline() {
        return scheduler.now() + requestTimeoutMicros;
    }

    /** Names who hears these notices, from any link of any route. */
    public void whenGrown(BiConsumer<Link, ToClient.Grown> listener) {
        onGrown = listener;
    }

    void onLinksLost() {
        if (all.stream().allMatch(route -> route.readableLinks().isEmpty())) {
            contact.onLost();
        }
    }

    boolean isOffline() {
        return isOffline;
    }

    /** Members see other numbers from the same generator, and could work out the next. They cannot foresee a signature on it. */
    Digest drawNonce() {
        byte[] seed = SignaturePurpose.NONCE.message(
                trusted.roster().exchange(),
                out -> out.i64(scheduler.random().nextLong()).i64(scheduler.wallMillis()));
        return MerkleTree.leafHash(identity.keys().signing().sign(seed));
    }

    public long nextId() {
        return ++lastId;
    }

    public Route main(int group) {
        return mainByGroup.computeIfAbsent(group, ignored -> open(group, new MemberRanking(scheduler, trusted)));
    }

    /** Subscriptions and credit belong to a connection, so two subscribers cannot share one. */
    public Route takeForReading(int group) {
        Route main = main(group);
        Route route = takenByReaders.contains(main) ? open(group, main.ranking) : main;
        takenByReaders.add(route);
        return route;
    }

    /** Disconnects, so that nothing of this reader's subscriptions or credit reaches the next. */
    public void giveBack(Route route) {
        takenByReaders.remove(route);
        if (route.equals(main(route.group))) {
            route.startAfresh();
            route.wake();
        } else {
            route.abandon();
            all.remove(route);
        }
    }

    private Route open(int group, MemberRanking ranking) {
        var route = new Route(this, group, ranking);
        all.add(route);
        return route;
    }

    public List<ControlState> states() {
        return all.stream().map(Route::state).toList();
    }

    public void disconnect() {
        isOffline = true;
        all.forEach(Route::disconnect);
    }

    public void reconnect() {
        isOffline = false;
        all.forEach(Route::wake);
    }
}
