package org.tallystick.simulator.machine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.catchup.HistoryServer;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.consensus.durable.Flush;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.consensus.inspect.InspectedMessage;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.BadSignature;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.WaitNotice;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.WaitReport;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.serving.AdmissionSizes;
import org.tallystick.serving.ClientLink;
import org.tallystick.serving.Serving;
import org.tallystick.serving.ServingEffects;
import org.tallystick.serving.ServingHost;
import org.tallystick.serving.Session;
import org.tallystick.serving.ShardThread;
import org.tallystick.serving.ShutdownSequence;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.world.Keyring;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.TraceFormat;
import org.tallystick.simulator.world.World;
import org.tallystick.storage.Store;

/**
 * One run of a node, from its start to its crash: the real parts, wired as the real node wires them. What would be its
 * threads are events with random delays.
 */
final class SimulatedNode implements ServingEffects {

    private final GroupContext context;
    private final World world;
    private final SimulatedMachine machine;
    private final Seat seat;
    private final PrivateKeys keys;
    private final LatestRoster rosters;
    private final Store store;
    private final Inspector inspector;
    private final EnvelopeSigner envelopeSigner;
    private final HistoryServer historyServer;
    private final SimulatedUpkeep simulatedUpkeep;
    private final Serving serving;
    private final Replica replica;
    private final LoopTimer loopTimer;
    private final List<Integer> peers;
    private final long boot;
    private final long recoveredCounter;
    private final Deque<Runnable> inbox = new ArrayDeque<>();
    private final List<Runnable> frozen = new ArrayList<>();
    private final List<SimulatedConnection> connections = new ArrayList<>();
    private final Map<Integer, Long> heights = new HashMap<>();
    private Standing standing = Standing.CATCHING_UP;
    private boolean isAlive = true;
    private boolean isPaused;
    /** A node takes no connection from a group that it does not know. */
    private int groupsKnown;

    private boolean isLeaving;
    private long absent;

    SimulatedNode(GroupContext context, SimulatedMachine machine) {
        this.context = context;
        this.world = context.world();
        this.machine = machine;
        seat = new Seat(machine.storage().roster(), machine.group(), machine.member());
        rosters = new LatestRoster(seat.roster(), this::keep);
        groupsKnown = seat.roster().groups().size();
        keys = context.keyring().nodeKeys(seat.roster(), seat.groupId(), seat.member());
        peers = context.founders().members().stream()
                .filter(peer -> peer != seat.member())
                .toList();
        loopTimer = new LoopTimer(world, machine, () -> run(this::takeTurn));
        store = machine.storage().openStore(task -> after(machine.storage().drawBackgroundMicros(), task), this::note);
        RecoveredState recovered = store.recovered();
        recoveredCounter = recovered.counter();
        machine.storage().onRecovered(recovered);
        for (RecoveredPartition partition : recovered.partitions()) {
            heights.put(
                    partition.partition(),
                    partition.certified() == null ? 0 : partition.certified().height());
        }
        inspector = new Inspector(
                seat,
                rosters,
                keys.agreement(),
                context.signatures(),
                () -> machine.clock().monotonicMicros());
        envelopeSigner = new EnvelopeSigner(
                seat, keys.signing(), records -> machine.storage().append(store, records));
        historyServer =
                new HistoryServer(store, rosters, damage -> machine.storage().onDamageFound(damage.toString()));
        var host = new Host();
        serving = new Serving(seat, recovered, inspector, store, host, List.of(host));
        boot = context.dice().nextLong();
        replica = new Replica(seat, context.tuning(), boot, recovered, this);
        simulatedUpkeep = new SimulatedUpkeep(context, machine, store);
        loopTimer.ringWithin(0);
        after(SimulatedUpkeep.GAP_MICROS, this::doChores);
    }

    private void keep(Roster roster) {
        context.rosters().onLearned(machine, roster);
        machine.storage().keep(roster);
        world.trace(machine, () -> "learns of epoch " + roster.epoch());
        if (identity().isRetiredIn(roster)) {
            after(context.dice().anyScale(100, World.SECOND), () -> machine.retire(this));
        }
    }

    PresentedIdentity identity() {
        return new PresentedIdentity(
                seat.groupId(), seat.member(), seat.roster().keyEpoch(seat.groupId(), seat.member()), rosters.get());
    }

    void learn(Roster other) {
        if (other.epoch() > rosters.get().epoch()) {
            rosters.learn(Keyring.amend(rosters.get(), other));
        }
    }

    /** What the transport does before it hands a message on. A node whose key is retired is shown that, and no more. */
    private boolean admits(SimulatedMachine from, PresentedIdentity identity) {
        learn(identity.roster());
        Roster known = rosters.get();
        if (known.epoch() > 0 && identity.isRetiredIn(known)) {
            SimulatedNode sender = from.process();
            if (sender != null) {
                sender.after(context.network().drawLatencyMicros(), () -> sender.learn(known));
            }
            return false;
        }
        return known.epoch() == 0 || !identity().isRetiredIn(identity.roster());
    }

    private void doChores() {
        simulatedUpkeep.step().ifPresent(query -> send(context.dice().oneOf(peers), query));
        after(SimulatedUpkeep.GAP_MICROS, this::doChores);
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
            after(0, () -> depart(new ShutdownSequence(serving), exit));
        }
    }

    private void depart(ShutdownSequence shutdownSequence, Runnable exit) {
        give(() -> {
            boolean isOver = shutdownSequence.isOver(replica, machine.clock().monotonicMicros());
            after(ShutdownSequence.STEP_MICROS, isOver ? exit : () -> depart(shutdownSequence, exit));
        });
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
        return serving.shard(0).open(app, link);
    }

    void receive(SimulatedMachine from, PresentedIdentity identity, PeerMessage sent) {
        run(() -> {
            if (admits(from, identity) && machine.storage().admitsSurvey(from.member(), sent, boot, recoveredCounter)) {
                machine.behaviour().hear(from.member(), sent).forEach(message -> inspect(from, message));
            }
        });
    }

    private void inspect(SimulatedMachine from, PeerMessage message) {
        try {
            InspectedMessage inspected = inspector.inspect(from.member(), message);
            if (message instanceof BadSignature badSignature && inspected.isProofOfMalice()) {
                context.checker().onSuspicion(machine.member(), badSignature);
            }
            if (!simulatedUpkeep.take(message)) {
                give(() -> replica.onPeerMessage(inspected));
            }
        } catch (InvalidProofException e) {
            from.onRejected(e);
        }
    }

    private void give(Runnable input) {
        inbox.add(input);
        loopTimer.ringWithin(context.dice().around(100));
    }

    private void takeTurn() {
        SimulatedClock clock = machine.clock();
        replica.setTime(clock.monotonicMicros(), clock.dateMillis());
        replica.setDiskSpace(machine.diskSpace());
        replica.setStoreFull(store.isFull());
        if (machine.isHonest()) {
            context.checker().onHonestClock(clock.dateMillis(), context.tuning().clockToleranceMillis());
        }
        while (!inbox.isEmpty()) {
            inbox.remove().run();
        }
        long next = replica.finishTurn();
        serving.finishTurn();
        loopTimer.ringWithin(clock.trueMicrosUntil(next));
    }

    @Override
    public void absent(long members) {
        absent = members;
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
    public void askParent(int member, long afterHeight) {
        SimulatedMachine parent = context.group(GroupTree.parentOf(machine.group()))
                .network()
                .machines()
                .get(member);
        var question = new HistoryQuery(0, List.of(new Height(Catalog.GOVERNANCE_PARTITION, afterHeight)));
        context.network().sendAcrossGroups(machine, parent, question, () -> {
            SimulatedNode asked = parent.process();
            if (asked != null) {
                asked.answerChild(this, afterHeight);
            }
        });
    }

    private void answerChild(SimulatedNode child, long afterHeight) {
        if (child.machine.group() >= groupsKnown) {
            return;
        }
        if (!admits(child.machine, child.identity())) {
            return;
        }
        machine.costs().onAskedBy(child.machine);
        after(
                machine.storage().drawSyncMicros(),
                () -> historyServer.governanceAfter(afterHeight).ifPresent(reply -> {
                    for (PeerMessage said : machine.behaviour().say(child.machine.member(), reply)) {
                        child.context
                                .network()
                                .sendAcrossGroups(
                                        machine,
                                        child.machine,
                                        said,
                                        () -> child.hearParent(machine, identity(), said));
                    }
                }));
    }

    private void hearParent(SimulatedMachine parent, PresentedIdentity identity, PeerMessage message) {
        run(() -> {
            if (!admits(parent, identity)) {
                return;
            }
            try {
                InspectedMessage answer = inspector.inspectFromParent(parent.member(), message);
                give(() -> replica.onGovernance(answer));
            } catch (InvalidProofException e) {
                parent.onRejected(e);
            }
        });
    }

    @Override
    public void flush(Flush flush) {
        after(machine.storage().drawSyncMicros(), () -> {
            List<Envelope> envelopes = envelopeSigner.syncAndSign(flush);
            long writingMicros = machine.storage().writingMicros();
            if (writingMicros > 0) {
                after(writingMicros, () -> onSealed(envelopes));
            } else {
                onSealed(envelopes);
            }
        });
    }

    private void onSealed(List<Envelope> envelopes) {
        envelopes.forEach(this::broadcast);
        give(() -> replica.onFlushed(envelopes));
    }

    @Override
    public void serveHistory(int member, HistoryQuery query) {
        after(machine.storage().drawSyncMicros(), () -> send(member, historyServer.answer(query)));
    }

    @Override
    public void certified(List<Batch> batches, Supplier<CertifiedRange> range) {
        CertifiedRange certified = range.get();
        world.trace(machine, () -> "certified " + TraceFormat.range(certified));
        context.checker().onCertified(machine.member(), certified);
        context.rosters().onCertified(machine, certified);
        if (certified.certificate().anchor() != null) {
            world.coverage().count(Milestone.ANCHOR_SERVED);
        }
        long before = heights.getOrDefault(certified.partition(), 0L);
        long after = batches.getFirst().height() - 1;
        heights.put(certified.partition(), certified.last().height());
        if (after != before) {
            Invariant.NOTHING_IS_DROPPED_EARLY.require(
                    after > before && after <= context.messageRecord().trimmedHeights(certified.partition()),
                    () -> machine + " announced " + TraceFormat.range(certified) + " after height " + before);
            world.record(Milestone.JUMPED_TO_A_TRIM_POINT, machine);
        }
        serving.certified(batches, range);
    }

    @Override
    public Serving serving() {
        return serving;
    }

    @Override
    public void standingChanged(Standing changed) {
        standing = changed;
        world.trace(machine, () -> "is " + changed);
        if (changed == Standing.CURRENT) {
            context.checker().onCurrent(machine.member(), heights);
        } else if (changed == Standing.CUT_OFF) {
            world.coverage().count(Milestone.CUT_OFF);
        }
        serving.standingChanged(changed);
    }

    @Override
    public void rosterGrew(Roster roster) {
        groupsKnown = Math.max(groupsKnown, roster.groups().size());
    }

    @Override
    public void rosterChanged(Roster roster) {
        learn(roster);
    }

    @Override
    public void note(String event) {
        world.trace(machine, () -> "notes: " + event);
    }

    boolean isAlive() {
        return isAlive;
    }

    Standing standing() {
        return standing;
    }

    Replica replica() {
        return replica;
    }

    SimulatedUpkeep upkeep() {
        return simulatedUpkeep;
    }

    Store store() {
        return store;
    }

    private final class Host implements ServingHost, ShardThread {
        private long shardFreeMicros;

        @Override
        public boolean submit(AuthenticSlice slice) {
            give(() -> replica.onSubmission(slice));
            return true;
        }

        @Override
        public double storePressure() {
            return store.pressure();
        }

        @Override
        public WaitReport announceWait(int waitMillis) {
            var waitNotice =
                    WaitNotice.sign(seat, keys.signing(), machine.clock().dateMillis(), waitMillis);
            broadcast(waitNotice);
            return waitNotice.report();
        }

        @Override
        public AdmissionSizes admissionSizes() {
            return machine.admissionSizes();
        }

        @Override
        public void read(Runnable task) {
            after(machine.storage().drawSyncMicros(), task);
        }

        @Override
        public void withReplica(Consumer<Replica> task) {
            give(() -> task.accept(replica));
        }

        @Override
        public Map<String, Long> counters() {
            return Map.of();
        }

        @Override
        public void onDamage(int partition, DamagedHistoryException damage) {
            machine.storage().onDamageFound(damage.toString());
        }

        @Override
        public void execute(Runnable task) {
            shardFreeMicros =
                    Math.max(shardFreeMicros, world.nowMicros() + context.dice().around(100));
            after(shardFreeMicros - world.nowMicros(), task);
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
