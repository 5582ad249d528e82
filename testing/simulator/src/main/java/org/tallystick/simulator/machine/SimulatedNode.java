package org.tallystick.simulator.machine;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.ColdHistory;
import org.tallystick.config.NodeSecrets;
import org.tallystick.config.grants.KeyKeeper;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.inspect.InspectedMessage;
import org.tallystick.consensus.joining.CandidateAnswer;
import org.tallystick.consensus.joining.CandidateQuestion;
import org.tallystick.consensus.message.BadSignature;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.ParentQuestion;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.faults.lies.Dice;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.node.assembly.ColdWork;
import org.tallystick.node.assembly.NodeAssembly;
import org.tallystick.node.assembly.PeerSender;
import org.tallystick.node.assembly.Platform;
import org.tallystick.node.assembly.Scrubber;
import org.tallystick.node.stages.StageTimes;
import org.tallystick.node.work.ReplicaQueue;
import org.tallystick.node.work.Worker;
import org.tallystick.serving.ClientLink;
import org.tallystick.serving.NodeDurations;
import org.tallystick.serving.Serving;
import org.tallystick.serving.Session;
import org.tallystick.serving.ShardThread;
import org.tallystick.simulator.world.Keyring;
import org.tallystick.simulator.world.SeededWrapper;
import org.tallystick.simulator.world.World;
import org.tallystick.storage.Store;

/**
 * One run of a node, from its start to its crash. It is the platform of a real {@link NodeAssembly}: what would be threads are
 * events with random delays.
 */
final class SimulatedNode implements Platform, PeerSender {
    private static final int SCRUB_STEP_BYTES = 32 * Limits.KIB;

    /** At the usual step, a round through a few large messages would take longer than a run. */
    private static final int MAX_SCRUB_STEPS_PER_ROUND = 50;

    private final GroupContext context;
    private final World world;
    private final SimulatedMachine machine;
    private final Seat seat;

    private final LatestRoster rosters;
    private final Store store;
    private final @Nullable ColdWork cold;
    private final NodeAudit audit;
    private final NodeAssembly assembly;
    private final LoopTimer loopTimer;
    private final List<Integer> peers;
    private final long boot;

    private final Deque<Consumer<Replica>> inbox = new ArrayDeque<>();
    private final List<Runnable> frozen = new ArrayList<>();
    private final List<SimulatedConnection> connections = new ArrayList<>();

    private boolean isAlive = true;
    private boolean isPaused;
    /** A node takes no connection from a group that it does not know. */
    private int groupsKnown;

    private final KeyKeeper keyKeeper;
    private boolean isLeaving;
    private long absent;

    SimulatedNode(GroupContext context, SimulatedMachine machine) {
        this.context = context;
        this.world = context.world();
        this.machine = machine;
        seat = new Seat(machine.storage().roster(), machine.group(), machine.member());
        rosters = new LatestRoster(seat.roster(), this::keep);
        groupsKnown = seat.roster().groups().size();
        PrivateKeys keys = context.keyring().nodeKeys(seat.roster(), seat.groupId(), seat.member());
        peers = seat.peers().boxed().toList();
        loopTimer = new LoopTimer(world, machine, () -> run(this::takeTurn));
        audit = new NodeAudit(context, machine, () -> replica().epoch());
        store = machine.storage()
                .openStore(task -> after(machine.storage().drawBackgroundMicros(), task), audit::onNote);
        SimulatedBucket bucket = machine.storage().bucket();
        Worker afar =
                (delayMicros, task) -> after(delayMicros + context.dice().anyScale(100, 100 * World.MILLISECOND), task);
        cold = bucket == null
                ? null
                : new ColdWork(new ColdHistory(bucket.open(), seat, store, audit::onNote), afar, afar);
        boot = context.dice().nextLong();
        var secrets = NodeSecrets.of(
                seat.roster().exchange(), List.of(context.founders().authority(seat.member())), Set.of());
        var salts = new Dice(boot);
        keyKeeper = new KeyKeeper(
                seat.roster(), seat.roster().memberName(seat.member()), () -> secrets, salts, new SeededWrapper(salts));
        var settings = new NodeAssembly.Settings(
                seat, keys, context.tuning(), machine.admissionSizes(), context.signatures(), boot);
        assembly = new NodeAssembly(settings, this, audit, new SimpleMeterRegistry());
        assembly.start();
        loopTimer.ringWithin(0);
    }

    private void keep(Roster roster) {
        context.rosters().onLearned(machine, roster);
        if (!hides(roster)) {
            machine.storage().keep(roster);
        }
        world.trace(machine, () -> "learns of epoch " + roster.epoch());
        if (identity().isRetiredIn(roster) || seat.isOutgrownBy(roster)) {
            after(context.dice().anyScale(100, World.SECOND), () -> machine.retire(this));
        }
    }

    private boolean hides(Roster roster) {
        return seat.isOutgrownBy(roster) && machine.hidesResizes();
    }

    PresentedIdentity identity() {
        return new PresentedIdentity(
                seat.groupId(), seat.member(), seat.roster().keyEpoch(seat.groupId(), seat.member()), rosters.get());
    }

    @Override
    public void learn(Roster roster) {
        groupsKnown = Math.max(groupsKnown, roster.groups().size());
        learnOfChanges(roster);
    }

    /** A connection tells of changed seats, and not of new groups. */
    void learnOfChanges(Roster other) {
        if (hides(other)) {
            world.coverage().count(Lie.NEW_SEAT_HIDDEN);
        } else if (other.epoch() > rosters.get().epoch()) {
            rosters.learn(Keyring.amend(rosters.get(), other));
        }
    }

    /** What the transport does before it hands a message on. A node whose key is retired is shown that, and no more. */
    private boolean admits(SimulatedMachine from, PresentedIdentity identity) {
        learnOfChanges(identity.roster());
        Roster known = rosters.get();
        if (from.member() >= seat.size() || hides(identity.roster())) {
            return false;
        }
        if (known.epoch() > 0 && identity.isRetiredIn(known)) {
            SimulatedNode sender = from.process();
            if (sender != null) {
                sender.after(context.network().drawLatencyMicros(), () -> sender.learnOfChanges(known));
            }
            return false;
        }
        return known.epoch() == 0 || !identity().isRetiredIn(identity.roster());
    }

    /** Runs a task of this process later, unless it has died by then. */
    void after(long delayMicros, Runnable task) {
        world.after(delayMicros, () -> run(task));
    }

    private void run(Runnable task) {
        if (isAlive && isPaused) {
            frozen.add(task);
        } else if (isAlive) {
            machine.guard(task);
        }
    }

    void setPaused(boolean pauses) {
        isPaused = pauses;
        while (!isPaused && !frozen.isEmpty()) {
            run(frozen.removeFirst());
        }
    }

    void leave(Runnable exit) {
        if (!isLeaving) {
            isLeaving = true;
            after(0, () -> assembly.leave(() -> after(NodeDurations.STEP_MICROS, exit)));
        }
    }

    boolean isLeaving() {
        return isLeaving;
    }

    void die(boolean closesConnections) {
        isAlive = false;
        if (closesConnections) {
            hangUpOnApps();
        }
    }

    void hangUpOnApps() {
        connections.forEach(connection -> connection.hangUp("connection reset"));
        connections.clear();
    }

    Session accept(AppId app, SimulatedConnection connection, ClientLink link) {
        connections.add(connection);
        return assembly.serving().shard(0).open(app, link);
    }

    void receive(SimulatedMachine from, PresentedIdentity identity, PeerMessage sent) {
        run(() -> {
            if (admits(from, identity)
                    && machine.storage().admitsSurvey(from.member(), sent, boot, audit.recoveredCounter())) {
                if (sent instanceof Heartbeat heartbeat
                        && heartbeat.survey() != null
                        && heartbeat.survey().askerBoot() == boot) {
                    audit.onSurvey(identity);
                }
                machine.behaviour().hear(from.member(), sent).forEach(message -> inspectIfNeeded(from, message));
            }
        });
    }

    /** The connection withholds every change of the roster that this node lacks. */
    void receiveUnderKnownKeyOf(SimulatedMachine owner, LongFunction<PeerMessage> forBoot) {
        Roster known = rosters.get();
        var identity = new PresentedIdentity(
                owner.group(), owner.member(), known.keyEpoch(owner.group(), owner.member()), known);
        receive(owner, identity, ByteReader.decode(forBoot.apply(boot).encode(), PeerMessage::read));
    }

    private void inspectIfNeeded(SimulatedMachine from, PeerMessage message) {
        if (!assembly.setsAside(from.member(), message, () -> after(0, () -> inspect(from, message)))) {
            inspect(from, message);
        }
    }

    private void inspect(SimulatedMachine from, PeerMessage message) {
        try {
            InspectedMessage inspected = assembly.inspector().inspect(from.member(), message);
            if (message instanceof BadSignature badSignature && inspected.isProofOfMalice()) {
                context.checker().onSuspicion(machine.member(), badSignature);
            }
            assembly.deliver(inspected, this::give);
        } catch (InvalidProofException e) {
            from.onRejected(e);
        }
    }

    private void give(Consumer<Replica> input) {
        inbox.add(input);
        loopTimer.ringWithin(context.dice().around(100));
    }

    private void takeTurn() {
        SimulatedClock clock = machine.clock();

        if (machine.isHonest()) {
            context.checker().onHonestClock(clock.dateMillis(), context.tuning().clockToleranceMillis());
        }
        long next = assembly.turn(replica -> {
            while (!inbox.isEmpty()) {
                inbox.remove().accept(replica);
            }
        });
        if (next != NodeAssembly.NO_MORE_TURNS) {
            loopTimer.ringWithin(clock.trueMicrosUntil(next));
        } else if (!seat.isOutgrownBy(rosters.get())) {
            // A liar's replica has itself certified the change that it hides. It has ended in the midst of that turn.
            machine.retire(this);
        }
    }

    @Override
    public void redial(int member) {
        // Its links have no connections, and lose messages of their own accord.
    }

    @Override
    public void setAbsent(long members) {
        absent = members;
    }

    @Override
    public void reject(int member, InvalidProofException problem) {
        context.network().machines().get(member).onRejected(problem);
    }

    private boolean isWanted(int member, PeerMessage message) {
        return (absent >> member & 1) == 0 || !message.isPerishable();
    }

    @Override
    public void send(int member, PeerMessage message) {
        for (PeerMessage said : machine.behaviour().say(member, message)) {
            context.network().send(machine, List.of(member), said.encode());
        }
    }

    @Override
    public void broadcast(PeerMessage message) {
        if (machine.isHonest()) {
            List<Integer> present =
                    peers.stream().filter(peer -> isWanted(peer, message)).toList();
            context.network().send(machine, present, message.encode());
        } else {
            peers.forEach(peer -> send(peer, message));
        }
    }

    @Override
    public void askAncestor(int group, int member, ParentQuestion question, ParentAnswers answers) {
        SimulatedMachine parent = context.group(group).network().machines().get(member);
        var carried = new HistoryQuery(
                Purpose.CATCH_UP,
                question.stamp(),
                List.of(new Height(Catalog.GOVERNANCE_PARTITION, question.afterHeight())));
        context.network().sendAcrossGroups(machine, parent, carried, () -> {
            SimulatedNode asked = parent.process();
            if (asked != null) {
                asked.answerChild(this, question, answers);
            }
        });
    }

    private void answerChild(SimulatedNode child, ParentQuestion question, ParentAnswers answers) {
        if (child.machine.group() >= groupsKnown) {
            return;
        }
        if (!admits(child.machine, child.identity())) {
            return;
        }
        machine.costs().onAskedBy(child.machine);
        after(
                machine.storage().drawSyncMicros(),
                () -> assembly.answerChild(question).ifPresent(reply -> {
                    for (PeerMessage said : machine.behaviour().say(child.machine.member(), reply)) {
                        child.context
                                .network()
                                .sendAcrossGroups(
                                        machine,
                                        child.machine,
                                        said,
                                        () -> child.hearParent(machine, identity(), said, answers));
                    }
                }));
    }

    Optional<CandidateAnswer> answerCandidate(VerifyingKey key, CandidateQuestion question) {
        return assembly.candidates().answer(key, question);
    }

    private void hearParent(
            SimulatedMachine parent, PresentedIdentity identity, PeerMessage message, ParentAnswers answers) {
        run(() -> {
            if (!admits(parent, identity)) {
                return;
            }
            try {
                answers.accept(parent.member(), message);
            } catch (InvalidProofException e) {
                parent.onRejected(e);
            }
        });
    }

    @Override
    public PeerSender peers() {
        return this;
    }

    @Override
    public long nowMicros() {
        return machine.clock().monotonicMicros();
    }

    /** Computing takes no time here. */
    @Override
    public long processorMicros() {
        return 0;
    }

    @Override
    public double cores() {
        return 4;
    }

    @Override
    public long dateMillis() {
        return machine.clock().dateMillis();
    }

    @Override
    public ReplicaQueue newInbox() {
        return this::give;
    }

    @Override
    public List<ShardThread> shardThreads() {
        return List.of(new SimulatedShardThread());
    }

    @Override
    public KeyKeeper keyKeeper() {
        return keyKeeper;
    }

    /** A task that waits for the disk takes as long as a sync. */
    @Override
    public Worker worker(Job job) {
        return switch (job) {
            case FLUSHES, CLIENT_READS, BACKLOG_READS, PEER_READS ->
                (delayMicros, task) -> after(delayMicros + machine.storage().drawSyncMicros(), task);
            case MONITORING, SCRUBBING, KEYS -> this::after;
        };
    }

    @Override
    public Store store() {
        return store;
    }

    @Override
    public @Nullable ColdWork cold() {
        return cold;
    }

    @Override
    public Journal journal() {
        return records -> machine.storage().append(store, records);
    }

    @Override
    public void afterAppend(Runnable task) {
        long writingMicros = machine.storage().writingMicros();
        if (writingMicros > 0) {
            after(writingMicros, task);
        } else {
            task.run();
        }
    }

    /** Two steps a second, without a longer rest. */
    @Override
    public Scrubber.Rate scrubRate() {
        int step = Math.max(SCRUB_STEP_BYTES, (int) (machine.storage().bytesOfHistory() / MAX_SCRUB_STEPS_PER_ROUND));
        SimulatedBucket bucket = machine.storage().bucket();
        step = bucket == null ? step : Math.max(step, (int) (bucket.sizeBytes() / 4));
        return new Scrubber.Rate(2L * step, step, Duration.ofMillis(500));
    }

    @Override
    public LatestRoster rosters() {
        return rosters;
    }

    @Override
    public List<ProvenOffence> loadEvidence() {
        return machine.storage().evidence();
    }

    @Override
    public void keepEvidence(ProvenOffence offence) {
        machine.storage().keep(offence);
    }

    /** Stories change the free space at a moment of their choice, so the node does not wait for its next look. */
    void onDiskSpaceChanged() {
        run(assembly.diskSpace()::look);
    }

    /** Among the members with which it has started. */
    boolean hasSeat(int member) {
        return seat.roster().hasSeat(member);
    }

    boolean isAlive() {
        return isAlive;
    }

    NodeAudit audit() {
        return audit;
    }

    Replica replica() {
        return assembly.replica();
    }

    StageTimes stageTimes() {
        return assembly.stageTimes();
    }

    Serving serving() {
        return assembly.serving();
    }

    private final class SimulatedShardThread implements ShardThread {
        private long freeAtMicros;

        @Override
        public void execute(Runnable task) {
            freeAtMicros =
                    Math.max(freeAtMicros, world.nowMicros() + context.dice().around(100));
            after(freeAtMicros - world.nowMicros(), task);
        }

        @Override
        public void schedule(long delayMicros, Runnable task) {
            after(delayMicros, task);
        }

        @Override
        public long nowMicros() {
            return world.nowMicros();
        }
    }
}
