package org.tallystick.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.cold.ColdHistory;
import org.tallystick.cold.ColdStore;
import org.tallystick.config.ConfigException;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.consensus.joining.Candidate;
import org.tallystick.consensus.joining.CandidateAnswer;
import org.tallystick.consensus.joining.CandidateQuestion;
import org.tallystick.consensus.message.Lane;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.node.assembly.ColdWork;
import org.tallystick.node.logs.LogLimiter;
import org.tallystick.node.monitor.NodePorts;
import org.tallystick.node.work.TaskScheduler;
import org.tallystick.node.work.Worker;
import org.tallystick.serving.NodeDurations;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.Store;
import org.tallystick.storage.StoreOptions;
import org.tallystick.storage.archive.KeepPolicy;
import org.tallystick.storage.device.FileDisk;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.journal.FolderStamp;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.Loop;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/**
 * One group of a node whose member has no seat yet: a {@link Candidate} on this machine. It signs nothing, holds its {@link CandidatePorts}, and leaves
 * the permit for its {@link FirstStart} as a member alone.
 */
final class CandidateNode {
    private static final Logger LOG = LoggerFactory.getLogger(CandidateNode.class);

    private static final LinkLimits LIMITS = new LinkLimits(
            Limits.MAX_FRAME_BYTES, 0, 0, Duration.of(NodeDurations.HANDSHAKE_MICROS, ChronoUnit.MICROS));
    private static final long STEP_MILLIS = 50;
    private static final long LOOK_MICROS = 1_000_000;
    private static final int REMEMBERED_SIGNATURES = 1 << 16;

    /** @param answer null if the member's connection has ended */
    private record Heard(int member, CandidateAnswer.@Nullable Verified answer) {}

    private final NodeConfig config;
    private final Seat seat;
    private final BooleanSupplier isCalledOff;
    private final LatestRoster rosters;
    private final LocalIdentity self;
    private final Transport transport;
    private final List<Source> sources;
    private final ProofCache proofs = new ProofCache(REMEMBERED_SIGNATURES);
    private final CandidateReport report;
    private final CandidatePorts ports;

    /** Only the proposal for its seat says where the members will call it. */
    private final Catalog catalog;

    /** Each member has one question open, which bounds it. */
    private final BlockingQueue<Heard> inbox = new LinkedBlockingQueue<>();

    private CandidateNode(NodeConfig config, BooleanSupplier isCalledOff, Transport transport) {
        this.config = config;
        this.isCalledOff = isCalledOff;
        this.transport = transport;
        seat = config.seat();
        rosters = new LatestRoster(seat.roster(), later -> RosterStore.keepIfLater(later, config));
        self = LocalIdentity.ofFutureNode(rosters, seat.groupId(), config.keys().signing());
        sources = IntStream.range(0, seat.size()).mapToObj(Source::new).toList();
        report = new CandidateReport(config);
        ports = new CandidatePorts(config, self, transport, LIMITS);
        catalog = new Catalog(seat.roster());
    }

    /**
     * Fetches the history until a member comes or leaves, which is this one that comes if all is well, or until it is called off.
     *
     * @param groups how many the process hosts
     */
    static void run(
            NodeConfig config,
            int groups,
            NodePorts httpPorts,
            BooleanSupplier isCalledOff,
            Thread.UncaughtExceptionHandler onFailure)
            throws InterruptedException {
        LOG.info(
                "This node has no seat in exchange {} yet. It fetches the history of group {} once a quorum has approved the"
                        + " seat, and votes once that is enacted.",
                config.seat().roster().name(),
                config.seat().groupId());
        var parts = new OpenParts();
        try {
            if (!Files.exists(config.dataFolder())) {
                FileDisk.open(config.dataFolder()).close();
                config.closeDataFolderToOthers(LOG::warn);
            }
            Transport transport =
                    parts.add(new Transport("candidate", config.threads().peers()), Transport::close);
            var node = new CandidateNode(config, isCalledOff, transport);
            parts.add(node.ports, CandidatePorts::close);
            if (config.httpListen() != null) {
                parts.add(
                        httpPorts.serve(config.httpListen(), config.seat().groupId(), node.report.routes()),
                        Runnable::run);
            }
            node.tryItsSeat();
            node.hearAQuorum();
            if (node.goesOn()) {
                node.fetchInto(node.openStore(groups, parts, onFailure));
            }
        } catch (Candidate.StrayedException e) {
            throw mustBeginAgain(config, String.valueOf(e.getMessage()));
        } catch (IOException e) {
            throw StorageException.cannotUse(config.dataFolder().toString(), e);
        } finally {
            parts.close();
        }
    }

    private static ConfigException mustBeginAgain(NodeConfig config, String reason) {
        return new ConfigException(
                reason + " This node has cast no vote. Delete " + config.dataFolder() + ", and start it again.");
    }

    private boolean goesOn() {
        return !isCalledOff.getAsBoolean() && !seat.isOutgrownBy(rosters.get());
    }

    /** A data folder is stamped with its seat, and an old roster file would give it the number of one that is taken. */
    private void hearAQuorum() throws InterruptedException {
        var survey = new CandidateQuestion(false, List.of());
        seat.peers().forEach(member -> sources.get(member).ask(survey));
        var answered = new BitSet();
        while (goesOn() && answered.cardinality() < seat.quorum()) {
            Heard heard = inbox.poll(STEP_MILLIS, TimeUnit.MILLISECONDS);
            if (heard != null && heard.answer != null) {
                answered.set(heard.member);
            } else if (heard != null) {
                Thread.sleep(STEP_MILLIS);
                sources.get(heard.member).ask(survey);
            }
        }
    }

    private Store openStore(int groups, OpenParts parts, Thread.UncaughtExceptionHandler onFailure) throws IOException {
        if (Files.exists(config.dataFolder().resolve(FolderStamp.FILE))
                && !RollbackMark.hasCounted(config.dataFolder())) {
            try (var disk = FileDisk.open(config.dataFolder())) {
                if (FolderStamp.read(disk).member() != seat.member()) {
                    throw mustBeginAgain(config, "Another member has got the seat for which this node began to fetch.");
                }
            }
        }
        StoreOptions options = StoreOptions.DEFAULT
                .with(KeepPolicy.onDisk(config.diskMibPerSecond()))
                .asOneOf(groups);
        Store store = parts.add(
                DataFolder.open(config.dataFolder(), seat, options, UnaryOperator.identity(), LOG::info), Store::close);
        if (config.cold() != null) {
            Worker upkeep =
                    parts.add(new TaskScheduler("cold-upkeep", ColdHistory.CHORES, onFailure), TaskScheduler::close);
            ColdStore cold = parts.add(config.cold().open(), ColdStore::close);
            var history =
                    new ColdHistory(cold, seat, store, warning -> LOG.warn(LogLimiter.onceAPeriod("cold"), warning));
            new ColdWork(parts.add(history, ColdHistory::close), upkeep, upkeep)
                    .startChores(
                            rosters, config::scrub, () -> true, CandidateNode::nowMicros, System::currentTimeMillis);
        }
        return store;
    }

    private void fetchInto(Store store) throws InterruptedException {
        RecoveredState recovered = store.recovered();
        recovered.governance().forEach(catalog::apply);
        var candidate = new Candidate(
                seat,
                rosters,
                recovered,
                store,
                (member, question) -> sources.get(member).ask(question));
        long lookedAt = nowMicros();
        long triedAt = lookedAt - LOOK_MICROS;
        boolean hasRoom = true;
        while (goesOn()) {
            long now = nowMicros();
            if (now - lookedAt >= NodeDurations.UPKEEP_MICROS) {
                hasRoom = store.diskSpace((now - lookedAt) / 1000) == DiskSpace.ENOUGH;
                lookedAt = now;
            }
            if (hasRoom && store.pressure() == 0) {
                candidate.step(now);
            }
            if (now - triedAt >= LOOK_MICROS) {
                triedAt = now;
                followGovernance(store);
                tryItsSeat();
            }
            report.onProgress(candidate.bytesFetched(), candidate.isCaughtUp(now), hasRoom, ports);
            Heard heard = inbox.poll(STEP_MILLIS, TimeUnit.MILLISECONDS);
            if (heard != null && heard.answer != null) {
                candidate.onAnswer(heard.member, heard.answer, nowMicros());
            } else if (heard != null) {
                candidate.onFailure(heard.member, nowMicros());
            }
        }
    }

    private void followGovernance(Store store) {
        while (catalog.head().height() < store.height(Catalog.GOVERNANCE_PARTITION)) {
            store
                    .read(Catalog.GOVERNANCE_PARTITION, catalog.head().height(), Limits.MIB)
                    .orElseThrow()
                    .batches()
                    .stream()
                    .filter(batch -> batch.height() > catalog.head().height())
                    .forEach(catalog::apply);
        }
    }

    /** It goes on fetching whatever the outcome, so that its operator can mend the fault meanwhile. */
    private void tryItsSeat() {
        VerifyingKey own = config.keys().signing().verifyingKey();
        try {
            ports.holdFor(catalog.decisions()
                    .approvedSeatsAt(System.currentTimeMillis())
                    .filter(change -> Stream.ofNullable(change.nodeIn(seat.groupId()))
                            .anyMatch(node -> node.keys().signing().equals(own)))
                    .findFirst()
                    .orElse(null));
            report.onObstacle(null);
        } catch (ConfigException e) {
            report.onObstacle(e.getMessage());
        }
    }

    private static long nowMicros() {
        return System.nanoTime() / 1000;
    }

    /** One member's node. Its state belongs to its loop. */
    private final class Source implements ConnectionHandler {
        private final int member;
        private final Loop loop = transport.nextLoop();
        private @Nullable Connection connection;
        private @Nullable CandidateQuestion open;

        Source(int member) {
            this.member = member;
        }

        void ask(CandidateQuestion question) {
            loop.execute(() -> {
                boolean isOverdue = open != null;
                open = question;
                if (connection == null) {
                    var node = new RemoteIdentity.Node(seat.groupId(), member);
                    Address address =
                            rosters.get().group(seat.groupId()).node(member).peerAddress();
                    connection = transport.connect(loop, self, node, address, Lane.HISTORY.ordinal(), LIMITS, this);
                } else if (isOverdue) {
                    connection.close();
                } else {
                    connection.send(question);
                }
            });
        }

        @Override
        public void onOpen(Connection opened) {
            opened.send(Objects.requireNonNull(open));
        }

        @Override
        public void onFrame(Connection from, ByteBuffer payload) {
            MalformedException.require(open != null, "nothing was asked");
            open = null;
            try {
                CandidateAnswer.Verified verified = ByteReader.decode(payload, CandidateAnswer::read)
                        .verify(new Verifier(rosters.get(), proofs), seat.groupId());
                inbox.add(new Heard(member, verified));
            } catch (InvalidProofException e) {
                if (!e.isOutdated()) {
                    warn(e.getMessage());
                }
                from.close();
            }
        }

        @Override
        public void onClose(Connection closed, TransportException cause) {
            connection = null;
            open = null;
            if (cause.reason() != TransportException.Reason.CLOSED) {
                warn(cause.getMessage());
            }
            inbox.add(new Heard(member, null));
        }

        private void warn(@Nullable String problem) {
            String name = rosters.get().memberName(member);
            LOG.warn(LogLimiter.onceAPeriod("candidate " + name), "Cannot fetch from {}: {}", name, problem);
        }
    }
}
