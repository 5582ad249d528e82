package org.tallystick.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.config.ConfigException;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.assembly.NodeAssembly;
import org.tallystick.node.assembly.Platform;
import org.tallystick.node.clients.ClientPort;
import org.tallystick.node.clients.OpenFiles;
import org.tallystick.node.console.Console;
import org.tallystick.node.console.ConsoleAccess;
import org.tallystick.node.console.TrafficHistory;
import org.tallystick.node.http.HttpRoutes;
import org.tallystick.node.logs.LogLines;
import org.tallystick.node.monitor.DiskProbe;
import org.tallystick.node.monitor.HealthSampler;
import org.tallystick.node.monitor.Metrics;
import org.tallystick.node.monitor.Monitoring;
import org.tallystick.node.monitor.NodePorts;
import org.tallystick.node.monitor.ReplicaLoad;
import org.tallystick.node.peers.CandidateLinks;
import org.tallystick.node.peers.ChildLinks;
import org.tallystick.node.peers.InboundPeers;
import org.tallystick.node.peers.Introductions;
import org.tallystick.node.upkeep.RebuildProgress;
import org.tallystick.node.upkeep.ShareGauges;
import org.tallystick.node.upkeep.VersionGauges;
import org.tallystick.node.work.ReplicaThread;
import org.tallystick.node.work.Worker;
import org.tallystick.node.work.WorkerShare;
import org.tallystick.serving.AdmissionSizes;
import org.tallystick.serving.Serving;
import org.tallystick.transport.Listener;
import org.tallystick.transport.Transport;

/**
 * One group of a running node: a {@link NodeAssembly} on this machine, its ports, and what it shows its operator. A process has one
 * for each of its {@link HostedGroups}.
 */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final OpenParts parts = new OpenParts();

    private @Nullable NodeAssembly assembly;

    private volatile boolean isLeaving;

    private final RosterStore rosterStore;

    private Node(RosterStore rosterStore) {
        this.rosterStore = rosterStore;
    }

    /**
     * Recovers from the data folder, and returns once the node listens. It shares nothing with any other.
     *
     * @param onFailure hears of a broken invariant or a failed write. The node is of no further use: end the process.
     * @throws ConfigException if a port cannot be had
     * @throws StorageException if the data folder cannot be used
     */
    public static Node start(NodeConfig config, Interceptors interceptors, Thread.UncaughtExceptionHandler onFailure) {
        config.secrets().readIfThere();
        var node = new Node(new RosterStore(config, onFailure));
        var shared = node.parts.add(new SharedParts(config, 1, new NodePorts(), onFailure), SharedParts::close);
        return start(node, config, shared, interceptors, onFailure);
    }

    /** The same for one of a process's groups. */
    static Node start(
            NodeConfig config,
            SharedParts shared,
            Interceptors interceptors,
            Thread.UncaughtExceptionHandler onFailure) {
        return start(new Node(new RosterStore(config, onFailure)), config, shared, interceptors, onFailure);
    }

    private static Node start(
            Node node,
            NodeConfig config,
            SharedParts shared,
            Interceptors interceptors,
            Thread.UncaughtExceptionHandler onFailure) {
        try {
            var mark = new RollbackMark(config, LOG::warn);
            node.assemble(config, shared, mark, interceptors, mark.before(onFailure));
            return node;
        } catch (RuntimeException e) {
            node.close();
            throw e;
        }
    }

    /** Hands its partitions over and sends its clients away. Returns false if the time ran out. Then call {@link #close}. */
    public boolean leave(Duration limit) throws InterruptedException {
        isLeaving = true;
        var over = new CountDownLatch(1);
        if (limit.isPositive()) {
            Objects.requireNonNull(assembly).leave(over::countDown);
        }
        // This thread keeps the time, so that the limit holds even if the replica's is stuck.
        return over.await(limit.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Returns when the roster lists other keys or addresses for this node. Nobody reaches it then: close it. */
    public void awaitReplacement() throws InterruptedException {
        rosterStore.awaitReplacement();
    }

    /** Makes {@link #awaitReplacement} return. */
    void endWait() {
        rosterStore.endWait();
    }

    /** Finishes the flush under way, and closes the store. */
    @Override
    public void close() {
        parts.close();
    }

    private void assemble(
            NodeConfig config,
            SharedParts shared,
            RollbackMark mark,
            Interceptors interceptors,
            Thread.UncaughtExceptionHandler onFailure) {
        Seat seat = config.seat();
        PrometheusMeterRegistry meters = Metrics.newRegistry(seat);
        new FirstStart(config).admit();
        boolean isFolderNew = !Files.exists(config.dataFolder());
        var platform =
                new RealPlatform(config, shared, mark, rosterStore.latest(), interceptors, meters, parts, onFailure);
        if (isFolderNew) {
            config.closeDataFolderToOthers(LOG::warn);
        }
        var settings = new NodeAssembly.Settings(
                seat,
                config.keys(),
                config.tuning(),
                AdmissionSizes.DEFAULT,
                shared.signatures,
                new SecureRandom().nextLong());
        var node = new NodeAssembly(settings, platform, new OperatorLog(config.dataFolder(), meters), meters);
        assembly = node;
        node.replica().rehearseViewChanges();
        Serving serving = node.serving();

        ChildLinks children =
                parts.add(new ChildLinks(config.seat().groupId(), node::answerChild, meters), ChildLinks::close);
        Worker newcomers = parts.add(new WorkerShare(shared.newApps), WorkerShare::close);
        var introductions =
                new Introductions(seat, node.inspector(), platform.peers()::broadcast, newcomers, platform::nowMicros);
        var inbound = new InboundPeers(
                seat,
                node,
                platform.peerLoops,
                platform.outbound,
                children,
                new CandidateLinks(seat, node.candidates(), platform, platform.self, platform.peerLoops),
                introductions,
                platform.replicaThread,
                interceptors::fromPeers,
                meters);
        platform.inbound = inbound;
        int maxClients = OpenFiles.roomForClients(config.maxClients(), shared.filesOfAGroup(), seat.size());
        var clients = new ClientPort(
                seat,
                maxClients,
                shared.heapBytesOfAGroup(),
                platform.clientLoops,
                serving,
                introductions::onConnected,
                interceptors,
                meters);

        Worker watch = platform.worker(Platform.Job.MONITORING);
        new ShareGauges(seat, shared.heapBytesOfAGroup(), platform.newInbox(), meters).start(watch);
        new ReplicaLoad(meters, platform::nowMicros).start(watch);
        Gauge.builder("groups.not-running", shared.httpPorts::groupsNotRunning).register(meters);
        new VersionGauges(meters).start(watch, platform.newInbox());
        rosterStore.report(watch, platform.newInbox(), meters);
        Preflight.warnOfResources(config, shared.groups, watch, node.candidates()::approvedNodes);
        DiskProbe diskProbe = parts.add(new DiskProbe(config.dataFolder()), DiskProbe::close);
        diskProbe.start();
        var healthSampler = new HealthSampler(
                seat,
                platform.newInbox(),
                () -> Math.max(node.flusher().waitingMicros(), diskProbe.waitingMicros()),
                () -> isLeaving,
                meters);
        healthSampler.start(watch);
        new RebuildProgress(platform.newInbox(), meters).start(watch, healthSampler::status);
        var trafficHistory = new TrafficHistory(serving, healthSampler);
        trafficHistory.start(watch, meters);
        var consoleSources = new Console.Sources(
                rosterStore.latest(),
                platform.store(),
                platform.evidence::all,
                platform.newInbox(),
                healthSampler,
                trafficHistory,
                meters,
                serving);

        listen("peers", config.peerListen(), address -> inbound.listen(address, platform.self));
        Transport handshakes = parts.add(shared.handshakes.share(), Transport::close);
        listen("clients", config.clientListen(), address -> clients.listen(handshakes, address, platform.self));
        platform.outbound.start(node.stageTimes());
        node.start();
        Runnable logContext = LogLines.contextForAnotherThread();
        parts.add(platform.replicaThread, ReplicaThread::close).start(inputs -> {
            logContext.run();
            long dueMicros = node.turn(inputs);
            trafficHistory.afterTurn();
            return dueMicros;
        });
        LOG.info(
                "The node of {} in exchange {} listens for peers on {} and for clients on {}, with {}.",
                seat.roster().memberName(seat.member()),
                seat.roster().name(),
                config.peerListen(),
                config.clientListen(),
                platform.clientLoops.describe());
        if (config.httpListen() != null) {
            var routes = new Monitoring(
                            seat,
                            rosterStore.latest(),
                            healthSampler,
                            meters,
                            serving::counters,
                            config.secrets()::isRefused)
                    .addTo(new HttpRoutes());
            routes.getLocally("/stages", uri -> Console.stages(node.stageTimes(), uri));
            if (config.console() != ConsoleAccess.OFF) {
                new Console(seat, config.console(), config.ownNodes(), consoleSources).addTo(routes);
            }
            parts.add(shared.httpPorts.serve(config.httpListen(), seat.groupId(), routes), Runnable::run);
        }
    }

    private interface Port {
        Listener listen(InetSocketAddress address) throws IOException;
    }

    private void listen(String whom, Address address, Port port) {
        try {
            parts.add(port.listen(new InetSocketAddress(address.host(), address.port())), Listener::close);
        } catch (IOException e) {
            throw new BusyPortException(whom, address, e);
        }
    }
}
