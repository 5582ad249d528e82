package org.tallystick.node;

import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.cold.ColdHistory;
import org.tallystick.cold.ColdStore;
import org.tallystick.config.KeyWrapping;
import org.tallystick.config.grants.KeyKeeper;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.message.ParentQuestion;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.node.assembly.ColdWork;
import org.tallystick.node.assembly.PeerSender;
import org.tallystick.node.assembly.Platform;
import org.tallystick.node.assembly.Scrubber;
import org.tallystick.node.clients.ClientPort;
import org.tallystick.node.evidence.EvidenceStore;
import org.tallystick.node.logs.LogLimiter;
import org.tallystick.node.peers.InboundPeers;
import org.tallystick.node.peers.OutboundPeers;
import org.tallystick.node.peers.ParentLinks;
import org.tallystick.node.peers.PeerLoops;
import org.tallystick.node.work.ReplicaInbox;
import org.tallystick.node.work.ReplicaThread;
import org.tallystick.node.work.TaskScheduler;
import org.tallystick.node.work.Urgency;
import org.tallystick.node.work.Worker;
import org.tallystick.node.work.WorkerShare;
import org.tallystick.serving.ShardThread;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.Store;
import org.tallystick.storage.StoreOptions;
import org.tallystick.storage.archive.KeepPolicy;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.Transport;

/** This machine's clocks, threads, disk and network. */
final class RealPlatform implements Platform {
    private static final Logger LOG = LoggerFactory.getLogger(RealPlatform.class);

    final LocalIdentity self;
    final ReplicaThread replicaThread;
    final PeerLoops peerLoops;
    final Transport clientLoops;
    final OutboundPeers outbound;
    final EvidenceStore evidence;
    private final KeyKeeper keyKeeper;

    /** It needs the assembly, so it is set later, but before the replica takes its first turn. */
    @Nullable
    InboundPeers inbound;

    private final NodeConfig config;
    private final double cores;
    private final RollbackMark mark;
    private final LatestRoster rosters;
    private final InstantSource clock;
    private final Store store;
    private final @Nullable ColdWork cold;
    private final OpenParts parts;
    private final Thread.UncaughtExceptionHandler onFailure;
    private final PeerSender peers;
    private final ParentLinks parents;
    private final Map<Job, Worker> workers = new EnumMap<>(Job.class);

    /** Opens the data folder. Whatever must be closed again goes to {@code parts}. */
    RealPlatform(
            NodeConfig config,
            SharedParts shared,
            RollbackMark mark,
            LatestRoster rosters,
            Interceptors interceptors,
            MeterRegistry meters,
            OpenParts parts,
            Thread.UncaughtExceptionHandler onFailure) {
        this.config = config;
        this.mark = mark;
        cores = (double) Runtime.getRuntime().availableProcessors() / shared.groups;
        this.rosters = rosters;
        this.parts = parts;
        this.onFailure = onFailure;
        clock = interceptors.clock(InstantSource.system());
        Seat seat = config.seat();
        StoreOptions options = interceptors
                .storeSizes()
                .with(KeepPolicy.onDisk(config.diskMibPerSecond()))
                .asOneOf(shared.groups);
        store = parts.add(
                DataFolder.open(
                        config.dataFolder(),
                        seat,
                        options,
                        interceptors::disk,
                        Urgency.BULK::takeOnThisThread,
                        LOG::info),
                Store::close);
        config.keepRosterInDataFolder();

        self = LocalIdentity.ofNode(
                rosters, seat.groupId(), seat.member(), config.keys().signing());
        peerLoops = shared.sharePeerLoops(seat.member(), parts);
        clientLoops = parts.add(shared.clientLoops.share(), Transport::close);
        replicaThread = new ReplicaThread(
                meters, onFailure, System::nanoTime, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
        outbound = new OutboundPeers(seat, self, peerLoops, replicaThread::nowMicros, meters);
        peers = interceptors.toPeers(outbound);
        parents = new ParentLinks(seat.groupId(), self, peerLoops, meters);

        for (Job job : Job.values()) {
            Worker ofNode = shared.workerFor(job);
            // A group's votes wait for its own syncs only, and its health is judged by its own thread.
            workers.put(
                    job,
                    ofNode != null
                            ? parts.add(new WorkerShare(ofNode), WorkerShare::close)
                            : parts.add(
                                    job == Job.FLUSHES
                                            ? TaskScheduler.forVotes("disk", onFailure)
                                            : new TaskScheduler("watch", 1, onFailure),
                                    TaskScheduler::close));
        }
        cold = config.cold() == null ? null : openCold(config.cold().open(), shared);
        keyKeeper = new KeyKeeper(
                seat.roster(),
                seat.roster().memberName(seat.member()),
                config.secrets(),
                new SecureRandom(),
                KeyWrapping::wrap);
        evidence = new EvidenceStore(config.dataFolder(), rosters, worker(Job.MONITORING), meters);
    }

    /** The history and its store are closed before the threads, so that none of those waits for an answer. */
    private ColdWork openCold(ColdStore cold, SharedParts shared) {
        Worker reads = parts.add(new WorkerShare(shared.coldReads), WorkerShare::close);
        Worker upkeep =
                parts.add(new TaskScheduler("cold-upkeep", ColdHistory.CHORES, onFailure), TaskScheduler::close);
        parts.add(cold, ColdStore::close);
        var history = new ColdHistory(
                cold, config.seat(), store, warning -> LOG.warn(LogLimiter.onceAPeriod("cold"), warning));
        LOG.info("Old history goes to the {}.", cold.objects());
        return new ColdWork(parts.add(history, ColdHistory::close), reads, upkeep);
    }

    @Override
    public @Nullable ColdWork cold() {
        return cold;
    }

    @Override
    public long nowMicros() {
        return replicaThread.nowMicros();
    }

    @Override
    public long processorMicros() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1000;
    }

    @Override
    public double cores() {
        return cores;
    }

    @Override
    public long dateMillis() {
        return clock.millis();
    }

    @Override
    public ReplicaInbox newInbox() {
        return replicaThread.newInbox();
    }

    @Override
    public List<ShardThread> shardThreads() {
        return ClientPort.shardThreads(clientLoops);
    }

    @Override
    public KeyKeeper keyKeeper() {
        return keyKeeper;
    }

    @Override
    public Worker worker(Job job) {
        return Objects.requireNonNull(workers.get(job));
    }

    @Override
    public RecoveredState stateToStartFrom(RecoveredState stored) {
        new ReportMark(config).requireKnownTo(stored.recovery());
        RecoveredState state = mark.settle(store, stored);
        parts.add(mark.followEachSync(store), RollbackMark.Following::close);
        parts.add(mark, RollbackMark::advance);
        parts.add(new TaskScheduler("mark", 1, onFailure), TaskScheduler::close).every(RollbackMark.PERIOD, () -> {
            mark.advance();
            store.checkOpenFiles();
        });
        return state;
    }

    @Override
    public Store store() {
        return store;
    }

    @Override
    public Scrubber.Rate scrubRate() {
        return config.scrub();
    }

    @Override
    public LatestRoster rosters() {
        return rosters;
    }

    @Override
    public List<ProvenOffence> loadEvidence() {
        return evidence.load(config.seat().groupId());
    }

    @Override
    public void keepEvidence(ProvenOffence offence) {
        evidence.keep(offence);
    }

    @Override
    public PeerSender peers() {
        return peers;
    }

    @Override
    public void redial(int member) {
        outbound.hangUp(member);
    }

    @Override
    public void setAbsent(long members) {
        outbound.setAbsent(members);
    }

    @Override
    public void reject(int member, InvalidProofException problem) {
        Objects.requireNonNull(inbound).onInvalid(member, problem);
    }

    @Override
    public void askAncestor(int group, int member, ParentQuestion question, ParentAnswers answers) {
        parents.ask(group, member, question, answers);
    }

    @Override
    public void learn(Roster roster) {
        rosters.learn(roster);
    }
}
