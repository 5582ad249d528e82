package org.tallystick.client;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Identity;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.RosterMemory;
import org.tallystick.transport.Loop;
import org.tallystick.transport.Transport;

/** The threads that any number of clients share. Each client stays on one of them. Thread-safe. */
public final class ClientRuntime implements AutoCloseable {
    private static final int MAX_HELPERS = 8;

    /** They start when large ranges arrive, and end when none do. Each connection bounds what it gives them. */
    private final ThreadPoolExecutor helpers;

    private final Transport transport;
    private final List<SharedTimers> timers;
    private final AtomicInteger connections = new AtomicInteger();
    private final Set<TallyClient> clients = ConcurrentHashMap.newKeySet();

    public ClientRuntime(int threads) {
        transport = new Transport("tallystick-client", threads);
        timers = transport.loops().stream().map(SharedTimers::new).toList();
        int helperCount =
                Math.max(threads, Math.min(MAX_HELPERS, Runtime.getRuntime().availableProcessors()));
        helpers = new ThreadPoolExecutor(
                helperCount, helperCount, 1, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), task -> {
                    var thread = new Thread(task, "tallystick-client-verifier");
                    thread.setDaemon(true);
                    return thread;
                });
        helpers.allowCoreThreadTimeOut(true);
    }

    /** Sockets and TLS are over half of a fast reader's serial work, so a lone client has a second thread for them. */
    static ClientRuntime forOneClient() {
        return new ClientRuntime(2);
    }

    /** Returns at once. Connections are made when there is work. To override addresses, change the profile's roster. */
    public TallyClient connect(ClientProfile profile, ClientOptions options) {
        return connect(identityOf(profile), profile.rosterMemory(), homedBy(profile, options), false);
    }

    /** @throws ClientException if the credential is not valid under the roster, or is not for these keys */
    public TallyClient connect(Identity identity, ClientOptions options) {
        return connect(identity, RosterMemory.NONE, options, false);
    }

    /**
     * The same for one of a few busy clients. Its connections are dealt to the other threads, which decrypt and hash what arrives. That
     * leaves its own thread about half of the work, and costs each frame a hop between threads.
     */
    public TallyClient connectSpread(ClientProfile profile, ClientOptions options) {
        return connect(identityOf(profile), profile.rosterMemory(), homedBy(profile, options), false, true);
    }

    TallyClient connect(Identity identity, RosterMemory memory, ClientOptions options, boolean ownsRuntime) {
        return connect(identity, memory, options, ownsRuntime, ownsRuntime);
    }

    private TallyClient connect(
            Identity identity, RosterMemory memory, ClientOptions options, boolean ownsRuntime, boolean isSpread) {
        if (!identity.credential().app().keys().equals(identity.keys().publicKeys())
                || !identity.credential().isValidIn(identity.roster())) {
            throw new ClientException(
                    Failure.NOT_AUTHENTIC,
                    "The credential of app '" + identity.credential().app().name() + "' is not valid in exchange '"
                            + identity.roster().name() + "', or is for other keys. Ask its member for a new profile.");
        }
        Loop loop = transport.nextLoop();
        boolean ownsSockets = !isSpread || transport.loops().size() == 1;
        Supplier<Loop> sockets = ownsSockets ? () -> loop : () -> nextLoopBeside(loop);
        var driver = new EngineDriver(
                timers.get(loop.index()),
                ownsSockets,
                (itself, proofs) -> new TlsNetwork(
                        transport,
                        sockets,
                        identity,
                        memory,
                        (roster, receiver) -> new FrameReader(itself, receiver, helpers, roster, proofs)),
                identity,
                options);
        var client = new TallyClient(this, ownsRuntime, identity, driver);
        clients.add(client);
        return client;
    }

    /** Connections take turns of their own, so that clients still come to the threads in turn. */
    private Loop nextLoopBeside(Loop own) {
        List<Loop> loops = transport.loops();
        return loops.get(
                (own.index() + 1 + Math.floorMod(connections.getAndIncrement(), loops.size() - 1)) % loops.size());
    }

    static Identity identityOf(ClientProfile profile) {
        return new Identity(
                profile.roster(), profile.credential(), profile.keys(), profile.keyring(), profile.mirrors());
    }

    static ClientOptions homedBy(ClientProfile profile, ClientOptions options) {
        return options.home() == null ? options.withHome(profile.home()) : options;
    }

    boolean isOwnThread() {
        for (Loop loop : transport.loops()) {
            if (loop.isCurrentThread()) {
                return true;
            }
        }
        return false;
    }

    void forget(TallyClient client) {
        clients.remove(client);
    }

    /** Closes the clients that are still open, and ends the threads. */
    @Override
    public void close() {
        var closed = CompletableFuture.allOf(
                clients.stream().map(TallyClient::shutDown).toArray(CompletableFuture<?>[]::new));
        if (isOwnThread()) {
            closed.thenRun(transport::close);
        } else {
            CloseWait.atMost(closed, CloseWait.CLOSE_WAIT);
            transport.close();
        }
    }
}
