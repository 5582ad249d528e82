package org.tallystick.stories.rig;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.ParentQuestion;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.assembly.NodeAssembly;
import org.tallystick.node.assembly.NodeObserver;
import org.tallystick.node.assembly.PeerSender;
import org.tallystick.node.assembly.Platform;
import org.tallystick.node.assembly.Scrubber;
import org.tallystick.node.work.ReplicaInbox;
import org.tallystick.node.work.ReplicaQueue;
import org.tallystick.node.work.ReplicaThread;
import org.tallystick.node.work.Worker;
import org.tallystick.serving.AdmissionSizes;
import org.tallystick.serving.ShardThread;
import org.tallystick.simulator.world.World;
import org.tallystick.storage.Store;
import org.tallystick.storage.StoreOptions;
import org.tallystick.storage.device.Disk;

/** One run of a node. It is the platform of a real {@link NodeAssembly}, with a simulated thread for each real one. */
final class TimedNode implements Platform, NodeObserver {
    private static final long WORK_BETWEEN_COLLECTIONS_MICROS = 7 * World.SECOND;
    private static final long COLLECTION_MICROS = 25_000;
    private static final int READERS = 2;

    final Processor processor;
    final TimedLinks links;
    final Processor.TimedThread clients;
    final Processor.TimedThread handshakes;
    final SimpleMeterRegistry meters = new SimpleMeterRegistry();

    private final TimedMachine machine;
    private final Rig rig;
    private final LatestRoster rosters;
    private final ReplicaThread inboxes;
    private final Processor.TimedThread replica;
    private final Map<Job, List<Processor.TimedThread>> workers = new EnumMap<>(Job.class);
    private final List<TimedSocket> sockets = new ArrayList<>();
    private @Nullable Store store;
    private @Nullable NodeAssembly assembly;
    private boolean isListening;
    private boolean isAsleep;
    private final long startMicros;
    private long naps;
    private double nextCollectionMicros;
    private long unsyncedBytes;
    private long nodeChecks;
    private long publisherChecks;

    TimedNode(TimedMachine machine, boolean isCold) {
        this.machine = machine;
        rig = machine.rig;
        processor = new Processor(rig.world, rig.hardware.cores(), isCold);
        startMicros = rig.world.nowMicros();
        rosters = new LatestRoster(machine.seat.roster());
        inboxes = new ReplicaThread(meters, (_, _) -> {}, processor::nowNanos);
        replica = processor.newThread("replica");
        clients = processor.newThread("clients");
        handshakes = processor.newThread("handshakes");
        links = new TimedLinks(this, machine);
        for (Job job : Job.values()) {
            int threads = job == Job.CLIENT_READS || job == Job.PEER_READS ? READERS : 1;
            String name = job.name().toLowerCase(Locale.ROOT).replace('_', '-');
            workers.put(
                    job,
                    Stream.generate(() -> processor.newThread(name))
                            .limit(threads)
                            .toList());
        }
        replica.add(this::open);
        collectGarbage();
    }

    /** Stops every thread for a moment, each time that the node has done so much work. */
    private void collectGarbage() {
        if (processor.usedMicros() >= nextCollectionMicros) {
            nextCollectionMicros = processor.usedMicros()
                    + rig.world
                            .dice()
                            .nextLong(WORK_BETWEEN_COLLECTIONS_MICROS / 2, WORK_BETWEEN_COLLECTIONS_MICROS * 3 / 2);
            processor.freeze();
            rig.world.after(COLLECTION_MICROS, processor::thaw);
        }
        if (!processor.isDead()) {
            rig.world.after(rig.world.dice().around(5 * COLLECTION_MICROS), this::collectGarbage);
        }
    }

    private void open() {
        Processor.TimedThread archive = processor.newThread("archive");
        StoreOptions usual = StoreOptions.DEFAULT;
        // Padding would only fill the simulator's memory.
        var options = new StoreOptions(Disk.SECTOR_BYTES, usual.segmentBytes(), 0, usual.archivePassBytes());
        store = Store.open(
                new ChargedDisk(
                        machine.disk,
                        bytes -> processor.charge(Prices.toRead(bytes)
                                + (processor.isRunning(replica) || processor.isRunning(archive)
                                        ? 0
                                        : rig.prices.toLookUp()))),
                machine.index,
                machine.seat,
                options,
                task -> archive.after(0, task),
                rig.world.dice(),
                this::onNote);
        var settings = new NodeAssembly.Settings(
                machine.seat,
                rig.founders.nodeKeys(machine.member),
                Tuning.DEFAULT,
                AdmissionSizes.DEFAULT,
                rig.signatures,
                rig.world.dice().nextLong());
        assembly = new NodeAssembly(settings, this, this, meters);
        links.listen();
        assembly.start();
        processor.handOff(() -> isListening = true);
        replica.after(0, this::takeTurn);
    }

    boolean isListening() {
        return isListening;
    }

    NodeAssembly assembly() {
        return Objects.requireNonNull(assembly);
    }

    void hangUpOnApps() {
        sockets.forEach(TimedSocket::hangUp);
    }

    void onConnecting(TimedSocket socket) {
        sockets.add(socket);
    }

    /** The loop of {@link ReplicaThread}. */
    private void takeTurn() {
        processor.charge(Prices.TURN);
        long dueMicros = assembly().turn(inboxes::takeShares);
        processor.handOff(() -> {
            if (inboxes.isBehind()) {
                replica.add(this::takeTurn);
            } else {
                rig.world.after(inboxes.restMicros(dueMicros), () -> sleepUntil(dueMicros));
            }
        });
    }

    private void sleepUntil(long dueMicros) {
        isAsleep = true;
        long nap = ++naps;
        if (inboxes.hasInput()) {
            wake();
        } else {
            rig.world.after(Math.min(dueMicros - nowMicros(), World.SECOND), () -> {
                if (nap == naps) {
                    wake();
                }
            });
        }
    }

    private void wake() {
        if (isAsleep) {
            isAsleep = false;
            replica.add(this::takeTurn);
        }
    }

    /** @param charge runs when an input is added, and returns what the replica's thread is to run in its place */
    ReplicaQueue newInbox(int peer, Lane lane, Runnable whenEmpty, UnaryOperator<Consumer<Replica>> charge) {
        return handingOffTo(inboxes.newInbox(peer, lane, whenEmpty), charge);
    }

    private ReplicaQueue handingOffTo(ReplicaInbox inbox, UnaryOperator<Consumer<Replica>> charge) {
        return new ReplicaQueue() {
            @Override
            public void add(Consumer<Replica> input) {
                handOff(inbox::add, charge.apply(input));
            }

            @Override
            public void addWithoutHurry(Consumer<Replica> input) {
                handOff(inbox::addWithoutHurry, charge.apply(input));
            }
        };
    }

    private void handOff(Consumer<Consumer<Replica>> inbox, Consumer<Replica> input) {
        processor.handOff(() -> {
            inbox.accept(input);
            if (inboxes.hasInput()) {
                wake();
            }
        });
    }

    /** Charges the running thread for those that the inspector has checked since the last call. */
    void chargeForSignatures() {
        Inspector inspector = assembly().inspector();
        long ofNodes = inspector.envelopeChecks() + inspector.credentialChecks();
        processor.charge((ofNodes - nodeChecks) * Prices.VERIFY
                + rig.prices.toCheckPublishers(inspector.publisherChecks() - publisherChecks));
        nodeChecks = ofNodes;
        publisherChecks = inspector.publisherChecks();
    }

    /** The time at which the running task began, because the time within one would seem to go back for another thread. */
    @Override
    public long nowMicros() {
        return rig.world.nowMicros() - startMicros;
    }

    /** Within a task, only what that has been charged passes. */
    @Override
    public long processorMicros() {
        return inboxes.nowMicros();
    }

    @Override
    public double cores() {
        return rig.hardware.cores();
    }

    @Override
    public long dateMillis() {
        return rig.world.trueDateMillis();
    }

    @Override
    public ReplicaQueue newInbox() {
        return handingOffTo(inboxes.newInbox(), input -> {
            double price = processor.isRunning(clients) ? rig.prices.toSubmit() : Prices.INPUT;
            return taker -> {
                processor.charge(price);
                input.accept(taker);
            };
        });
    }

    @Override
    public List<ShardThread> shardThreads() {
        return List.of(new ShardThread() {
            @Override
            public void execute(Runnable task) {
                clients.after(0, task);
            }

            @Override
            public void schedule(long delayMicros, Runnable task) {
                clients.after(delayMicros, task);
            }

            @Override
            public long nowMicros() {
                return TimedNode.this.nowMicros();
            }
        });
    }

    @Override
    public Worker worker(Job job) {
        List<Processor.TimedThread> threads = Objects.requireNonNull(workers.get(job));
        return (delayMicros, task) -> processor.handOff(() -> rig.world.after(
                delayMicros,
                () -> Collections.min(threads, Comparator.comparingInt(Processor.TimedThread::waitingTasks))
                        .add(task)));
    }

    @Override
    public Store store() {
        return Objects.requireNonNull(store);
    }

    @Override
    public Journal journal() {
        return records -> {
            processor.charge(Prices.SYNC + Prices.SIGN);
            for (JournalRecord record : JournalRecord.singly(records)) {
                processor.charge(rig.prices.toJournal(record));
                unsyncedBytes +=
                        record instanceof JournalRecord.Held held ? held.batch().sizeBytes() : 0;
            }
            store().appendAndSync(records);
        };
    }

    @Override
    public void afterAppend(Runnable task) {
        worker(Job.FLUSHES).after(machine.drawSyncMicros(unsyncedBytes), task);
        unsyncedBytes = 0;
    }

    /** Next to none, because no story is long enough for it to matter. */
    @Override
    public Scrubber.Rate scrubRate() {
        return new Scrubber.Rate(Limits.KIB, Limits.KIB, Duration.ofHours(1));
    }

    @Override
    public LatestRoster rosters() {
        return rosters;
    }

    @Override
    public List<ProvenOffence> loadEvidence() {
        return List.of();
    }

    @Override
    public void keepEvidence(ProvenOffence offence) {}

    @Override
    public PeerSender peers() {
        return links;
    }

    @Override
    public void redial(int member) {
        links.hangUp(member);
    }

    @Override
    public void setAbsent(long members) {
        links.setAbsent(members);
    }

    @Override
    public void reject(int member, InvalidProofException problem) {
        links.penalize(member);
    }

    @Override
    public void askAncestor(int group, int member, ParentQuestion question, ParentAnswers answers) {
        throw new IllegalStateException("A story has one group, which has no parent");
    }

    @Override
    public void learn(Roster roster) {
        rosters.learn(roster);
    }

    @Override
    public void onCertified(List<Batch> batches, Supplier<CertifiedRange> range) {
        processor.charge(rig.prices.toCertify(batches.size()));
    }

    @Override
    public void onStandingChanged(Standing standing) {
        onNote("is " + standing);
    }

    @Override
    public void onNote(String event) {
        rig.note(machine, event);
    }

    @Override
    public void onDamagedRead(DamagedHistoryException damage) {
        throw new IllegalStateException(machine + " found damage, though no story has any", damage);
    }

    @Override
    public void onDiskSpaceChanged(DiskSpace space, long freeBytes) {}

    @Override
    public void onDamageWaiting(List<Height> places) {}

    @Override
    public void onScrubRoundEnded(int damagedPlaces) {}
}
