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
import org.tallystick.config.ConfigException;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.catchup.HistoryServer;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.WaitNotice;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.clients.ClientPort;
import org.tallystick.node.clients.NodeServingHost;
import org.tallystick.node.clients.OpenFiles;
import org.tallystick.node.console.Console;
import org.tallystick.node.console.ConsoleAccess;
import org.tallystick.node.console.TrafficHistory;
import org.tallystick.node.evidence.EvidenceStore;
import org.tallystick.node.http.HttpPort;
import org.tallystick.node.http.HttpRoutes;
import org.tallystick.node.monitor.HealthSampler;
import org.tallystick.node.monitor.Monitoring;
import org.tallystick.node.peers.ChildLinks;
import org.tallystick.node.peers.InboundPeers;
import org.tallystick.node.peers.OutboundPeers;
import org.tallystick.node.peers.ParentLinks;
import org.tallystick.node.peers.PeerLoops;
import org.tallystick.node.peers.PeerSender;
import org.tallystick.node.upkeep.DiskSpaceMonitor;
import org.tallystick.node.upkeep.PublisherIdGauges;
import org.tallystick.node.upkeep.RebuildProgress;
import org.tallystick.node.upkeep.Scrubber;
import org.tallystick.node.upkeep.ShareGauges;
import org.tallystick.node.work.DiskThread;
import org.tallystick.node.work.GracefulStop;
import org.tallystick.node.work.PeerReadPool;
import org.tallystick.node.work.ReaderPool;
import org.tallystick.node.work.ReplicaThread;
import org.tallystick.node.work.Statistics;
import org.tallystick.node.work.TaskScheduler;
import org.tallystick.serving.Serving;
import org.tallystick.serving.ShutdownSequence;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.Store;
import org.tallystick.storage.archive.KeepPolicy;
import org.tallystick.transport.Listener;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.Transport;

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

    private final RosterStore keeper;

    private Node(RosterStore keeper) {
        this.keeper = keeper;
    }

    /**
     * Recovers from the data folder, and returns once the node listens.
     *
     * @param onFailure hears of a broken invariant or a failed write. The node is of no further use: end the process.
     * @throws ConfigException if a port cannot be had
     * @throws StorageException if the data folder cannot be used
     */
    public static Node start(NodeConfig config, Interceptors interceptors, Thread.UncaughtExceptionHandler onFailure) {
        var node = new Node(new RosterStore(config, onFailure));
        try {
            node.assemble(config, interceptors, onFailure);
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

    private void assemble(NodeConfig config, Interceptors interceptors, Thread.UncaughtExceptionHandler onFailure) {
        Seat seat = config.seat();
        NodeConfig.Threads threads = config.threads();
        var self = LocalIdentity.ofNode(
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
                        interceptors.storeSizes().with(KeepPolicy.onDisk(config.diskMibPerSecond())),
                        interceptors::disk,
                        LOG::info),
                Store::close);
        RecoveredState recovered = store.recovered();

        var replicaThread = new ReplicaThread(statistics, onFailure);
        PeerLoops peerLoops = own(new PeerLoops(seat.member(), threads.peers()), PeerLoops::close);
        Transport clientLoops = own(new Transport("clients", threads.clients()), Transport::close);
        var outbound = new OutboundPeers(seat, self, peerLoops, interceptors::peerAddress, statistics);
        PeerSender peers = interceptors.toPeers(outbound);
        var envelopeSigner = new EnvelopeSigner(seat, config.keys().signing(), store);
        DiskThread disk = own(
                new DiskThread(envelopeSigner, peers, replicaThread.newInbox(), statistics, onFailure),
                DiskThread::close);
        ReaderPool readerPool =
                own(new ReaderPool(threads.readers(), config.catchUpMibPerSecond(), statistics), ReaderPool::close);
        var history = new HistoryServer(store, keeper.latest(), readerPool::onDamage);
        PeerReadPool peerReadPool = own(new PeerReadPool(seat.size(), history, peers), PeerReadPool::close);
        ChildLinks children = own(new ChildLinks(history, statistics), ChildLinks::close);
        var parents = new ParentLinks(seat, self, inspector, peerLoops, replicaThread.newInbox(), statistics);
        TaskScheduler watch = own(new TaskScheduler("watch", onFailure), TaskScheduler::close);
        new PublisherIdGauges(seat.size(), replicaThread.newInbox(), statistics).start(watch);
        new DiskSpaceMonitor(store, config.dataFolder(), replicaThread.newInbox(), statistics).start(watch);
        new RebuildProgress(replicaThread.newInbox(), statistics).start(watch);
        new ShareGauges(seat.size(), replicaThread.newInbox(), statistics).start(watch);
        keeper.report(watch, replicaThread.newInbox(), statistics);
        var scrubber = new Scrubber(
                seat,
                store,
                peers,
                config.scrub(),
                own(new TaskScheduler("scrub", onFailure), TaskScheduler::close),
                statistics);
        var inbound = new InboundPeers(
                seat,
                inspector,
                peerLoops,
                outbound,
                children,
                replicaThread,
                scrubber::onReply,
                interceptors::fromPeers,
                statistics);
        var support = new NodeServingHost(replicaThread, readerPool, store::pressure, statistics, waitMillis -> {
            var waitNotice = WaitNotice.sign(seat, config.keys().signing(), System.currentTimeMillis(), waitMillis);
            peers.broadcast(waitNotice);
            return waitNotice.report();
        });
        var serving = new Serving(seat, recovered, inspector, store, support, ClientPort.shardThreads(clientLoops));

        int maxClients = OpenFiles.roomForClients(config.maxClients(), seat.size());
        var clients = new ClientPort(seat, maxClients, clientLoops, serving, interceptors, statistics);
        var evidenceStore = new EvidenceStore(config.dataFolder(), inspector::roster, watch, statistics);
        var effects = new NodeEffects(self, outbound, peers, parents, disk, peerReadPool, evidenceStore, serving);
        var replica = new Replica(seat, config.tuning(), new SecureRandom().nextLong(), recovered, effects);
        evidenceStore.load(seat.groupId()).forEach(replica::onEvidence);
        gracefulStop = new GracefulStop(new ShutdownSequence(serving), replicaThread.newInbox());
        var healthSampler =
                new HealthSampler(seat, replicaThread.newInbox(), disk::waitingMicros, () -> isLeaving, statistics);
        healthSampler.start(watch);
        var trafficHistory = new TrafficHistory(serving, healthSampler);
        trafficHistory.start(watch, statistics);
        var consoleSources = new Console.Sources(
                keeper.latest(),
                store,
                evidenceStore::all,
                replicaThread.newInbox(),
                healthSampler,
                trafficHistory,
                statistics,
                serving);

        listen("peers", config.peerListen(), address -> inbound.listen(address, self));
        Transport handshakes = own(Transport.prompt("handshakes", threads.clients()), Transport::close);
        listen("clients", config.clientListen(), address -> clients.listen(handshakes, address, self));
        outbound.start();
        scrubber.start();
        own(replicaThread, ReplicaThread::close).start(replica, () -> {
            serving.finishTurn();
            trafficHistory.afterTurn();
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
            var routes = new Monitoring(seat, healthSampler, statistics, serving::counters).addTo(new HttpRoutes());
            if (config.console() != ConsoleAccess.OFF) {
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
