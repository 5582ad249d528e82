package org.tallystick.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.consensus.HistoryServer;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.Seat;
import org.tallystick.consensus.durable.Notary;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.Waiting;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.clients.ClientPort;
import org.tallystick.node.clients.OpenFiles;
import org.tallystick.node.clients.ServingSupport;
import org.tallystick.node.console.Console;
import org.tallystick.node.console.Disclosure;
import org.tallystick.node.console.Pulse;
import org.tallystick.node.evidence.Locker;
import org.tallystick.node.http.HttpPort;
import org.tallystick.node.http.Routes;
import org.tallystick.node.monitor.Monitoring;
import org.tallystick.node.monitor.Vitals;
import org.tallystick.node.peers.ChildLinks;
import org.tallystick.node.peers.InboundPeers;
import org.tallystick.node.peers.OutboundPeers;
import org.tallystick.node.peers.ParentLinks;
import org.tallystick.node.peers.PeerLoops;
import org.tallystick.node.peers.PeerSender;
import org.tallystick.node.upkeep.PublisherIdGauges;
import org.tallystick.node.upkeep.RebuildProgress;
import org.tallystick.node.upkeep.Scrubber;
import org.tallystick.node.upkeep.ShareGauges;
import org.tallystick.node.upkeep.SpaceWatch;
import org.tallystick.node.work.Chores;
import org.tallystick.node.work.DiskThread;
import org.tallystick.node.work.GracefulStop;
import org.tallystick.node.work.PeerReads;
import org.tallystick.node.work.Readers;
import org.tallystick.node.work.ReplicaThread;
import org.tallystick.node.work.Statistics;
import org.tallystick.serving.Departure;
import org.tallystick.serving.Serving;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.Keeping;
import org.tallystick.storage.Store;
import org.tallystick.transport.Identity;
import org.tallystick.transport.Listener;
import org.tallystick.transport.Transport;
import org.tallystick.transport.config.ConfigException;

/**
 * One running node. This class only assembles it:
 *
 * <pre>
 * peers' loops: decode, inspect ---+                        +--> disk thread: sync, sign --> peers
 *                                  +--> replica's thread ---+--> peers
 * clients' loops: decode, inspect -+                        +--> clients' loops: receipts, deliveries
 * </pre>
 */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final int REMEMBERED_SIGNATURES = 1 << 18;

    /** In the order of closing, which is the reverse of making: nothing outlives what it uses. */
    private final ArrayDeque<Runnable> closers = new ArrayDeque<>();

    private final Statistics statistics = new Statistics();

    private @Nullable GracefulStop gracefulStop;

    private volatile boolean isLeaving;

    private final RosterKeeper keeper;

    private Node(RosterKeeper keeper) {
        this.keeper = keeper;
    }

    /**
     * Recovers from the data folder, and returns once the node listens.
     *
     * @param onFailure hears of a broken invariant or a failed write. The node is of no further use: end the process.
     * @throws ConfigException if a port cannot be had
     * @throws StorageException if the data folder cannot be used
     */
    public static Node start(NodeConfig config, Wiring wiring, Thread.UncaughtExceptionHandler onFailure) {
        var node = new Node(new RosterKeeper(config, onFailure));
        try {
            node.assemble(config, wiring, onFailure);
            return node;
        } catch (RuntimeException e) {
            node.close();
            throw e;
        }
    }

    /** Hands its partitions over and sends its clients away. Returns false if the time ran out. Then call {@link #close}. */
    public boolean leave(Duration limit) throws InterruptedException {
        isLeaving = true;
        return Objects.requireNonNull(gracefulStop).run(limit);
    }

    /** Returns when the roster no longer lists this node's keys. Nobody listens to it then: close it. */
    public void awaitRetirement() throws InterruptedException {
        keeper.awaitRetirement();
    }

    /** Finishes the flush under way, and closes the store. */
    @Override
    public synchronized void close() {
        while (!closers.isEmpty()) {
            closers.pop().run();
        }
    }

    private void assemble(NodeConfig config, Wiring wiring, Thread.UncaughtExceptionHandler onFailure) {
        Seat seat = config.seat();
        NodeConfig.Threads threads = config.threads();
        var self = Identity.ofNode(
                keeper.latest(), seat.groupId(), seat.member(), config.keys().signing());
        var inspector = new Inspector(
                seat,
                keeper.latest(),
                config.keys().agreement(),
                new SignatureCache(REMEMBERED_SIGNATURES),
                () -> System.nanoTime() / 1000);
        statistics.total(
                "signatures.checked",
                () -> inspector.envelopeChecks() + inspector.publisherChecks() + inspector.credentialChecks());
        statistics.total("signatures.envelopes-checked", inspector::envelopeChecks);
        statistics.total("signatures.slices-checked", inspector::publisherChecks);
        statistics.total("signatures.credentials-checked", inspector::credentialChecks);
        statistics.gauge("signatures.members-suspected", inspector::suspectedMembers);
        Store store = own(
                DataFolder.open(
                        config.dataFolder(),
                        seat,
                        wiring.storeSizes().with(Keeping.onDisk(config.diskMibPerSecond())),
                        wiring::disk,
                        LOG::info),
                Store::close);
        RecoveredState recovered = store.recovered();

        var replicaThread = new ReplicaThread(statistics, onFailure);
        PeerLoops peerLoops = own(new PeerLoops(seat.member(), threads.peers()), PeerLoops::close);
        Transport clientLoops = own(new Transport("clients", threads.clients()), Transport::close);
        var outbound = new OutboundPeers(seat, self, peerLoops, wiring::peerAddress, statistics);
        PeerSender peers = wiring.toPeers(outbound);
        var notary = new Notary(seat, config.keys().signing(), store);
        DiskThread disk =
                own(new DiskThread(notary, peers, replicaThread.newInbox(), statistics, onFailure), DiskThread::close);
        Readers readers = own(new Readers(threads.readers(), config.catchUpMibPerSecond(), statistics), Readers::close);
        var history = new HistoryServer(store, keeper.latest(), readers::onDamage);
        PeerReads peerReads = own(new PeerReads(seat.size(), history, peers), PeerReads::close);
        ChildLinks children = own(new ChildLinks(history, statistics), ChildLinks::close);
        var parents = new ParentLinks(seat, self, inspector, peerLoops, replicaThread.newInbox(), statistics);
        Chores watch = own(new Chores("watch", onFailure), Chores::close);
        new PublisherIdGauges(seat.size(), replicaThread.newInbox(), statistics).start(watch);
        new SpaceWatch(store, config.dataFolder(), replicaThread.newInbox(), statistics).start(watch);
        new RebuildProgress(replicaThread.newInbox(), statistics).start(watch);
        new ShareGauges(seat.size(), replicaThread.newInbox(), statistics).start(watch);
        keeper.report(watch, replicaThread.newInbox(), statistics);
        var scrubber = new Scrubber(
                seat, store, peers, config.scrub(), own(new Chores("scrub", onFailure), Chores::close), statistics);
        var inbound = new InboundPeers(
                seat,
                inspector,
                peerLoops,
                outbound,
                children,
                replicaThread,
                scrubber::onReply,
                wiring::fromPeers,
                statistics);
        var support = new ServingSupport(replicaThread, readers, store::pressure, statistics, waitMillis -> {
            var waiting = Waiting.sign(seat, config.keys().signing(), System.currentTimeMillis(), waitMillis);
            peers.broadcast(waiting);
            return waiting.report();
        });
        var serving = new Serving(seat, recovered, inspector, store, support, ClientPort.shardThreads(clientLoops));

        int maxClients = OpenFiles.roomForClients(config.maxClients(), seat.size());
        var clients = new ClientPort(seat, maxClients, clientLoops, serving, wiring, statistics);
        var locker = new Locker(config.dataFolder(), inspector::roster, watch, statistics);
        var effects = new NodeEffects(self, outbound, peers, parents, disk, peerReads, locker, serving);
        var replica = new Replica(seat, config.tuning(), new SecureRandom().nextLong(), recovered, effects);
        locker.load(seat.groupId()).forEach(replica::onEvidence);
        gracefulStop = new GracefulStop(new Departure(serving), replicaThread.newInbox());
        var vitals = new Vitals(seat, replicaThread.newInbox(), disk::waitingMicros, () -> isLeaving, statistics);
        vitals.start(watch);
        var pulse = new Pulse(serving, vitals);
        pulse.start(watch, statistics);
        var consoleSources = new Console.Sources(
                keeper.latest(), store, locker::all, replicaThread.newInbox(), vitals, pulse, statistics, serving);

        listen("peers", config.peerListen(), address -> inbound.listen(address, self));
        Transport handshakes = own(Transport.prompt("handshakes", threads.clients()), Transport::close);
        listen("clients", config.clientListen(), address -> clients.listen(handshakes, address, self));
        outbound.start();
        scrubber.start();
        own(replicaThread, ReplicaThread::close).start(replica, () -> {
            serving.finishTurn();
            pulse.afterTurn();
            replica.setStoreFull(store.isFull());
        });
        LOG.info(
                "The node of {} in exchange {} listens for peers on {} and for clients on {}, with {}.",
                seat.roster().memberName(seat.member()),
                seat.roster().name(),
                config.peerListen(),
                config.clientListen(),
                clientLoops.describe());
        if (config.httpListen() != null) {
            var routes = new Monitoring(seat, vitals, statistics, serving::counters).addTo(new Routes());
            if (config.console() != Disclosure.OFF) {
                new Console(seat, config.console(), consoleSources).addTo(routes);
            }
            own(new HttpPort(config.httpListen(), routes), HttpPort::close).start();
        }
    }

    private interface Port {
        Listener listen(InetSocketAddress address) throws IOException;
    }

    private void listen(String whom, Address address, Port port) {
        try {
            own(port.listen(new InetSocketAddress(address.host(), address.port())), Listener::close);
        } catch (IOException e) {
            throw new ConfigException(
                    "Cannot listen for " + whom + " on " + address + ": " + e.getMessage()
                            + ". No data was changed. If another program uses the port, stop it. If the address is not this"
                            + " machine's, set \"peerListen\" and \"clientListen\" in the node's configuration.",
                    e);
        }
    }

    private <T> T own(T part, Consumer<T> close) {
        closers.push(() -> close.accept(part));
        return part;
    }
}
