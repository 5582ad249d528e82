package org.tallystick.simulator.machine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallystick.consensus.HistoryServer;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.Seat;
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
import org.tallystick.ledger.governance.GroupTree;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.LatestRoster;
import org.tallystick.ledger.proof.WaitReport;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;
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

    private final SimulatedGroup simulatedGroup;
    private final World world;
    private final SimulatedMachine simulatedMachine;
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

    SimulatedNode(SimulatedGroup simulatedGroup, SimulatedMachine simulatedMachine) {
        this.simulatedGroup = simulatedGroup;
        this.world = simulatedGroup.world();
        this.simulatedMachine = simulatedMachine;
        seat = new Seat(simulatedMachine.drives().roster(), simulatedMachine.group(), simulatedMachine.member());
        rosters = new LatestRoster(seat.roster(), this::keep);
        groupsKnown = seat.roster().groups().size();
        keys = simulatedGroup.keyring().nodeKeys(seat.roster(), seat.groupId(), seat.member());
        peers = simulatedGroup.founders().members().stream()
                .filter(peer -> peer != seat.member())
                .toList();
        loopTimer = new LoopTimer(world, simulatedMachine, () -> run(this::takeTurn));
        store = simulatedMachine
                .drives()
                .openStore(task -> after(simulatedMachine.drives().drawBackgroundMicros(), task), this::note);
        RecoveredState recovered = store.recovered();
        recoveredCounter = recovered.counter();
        simulatedMachine.drives().onRecovered(recovered);
        for (RecoveredPartition partition : recovered.partitions()) {
            heights.put(
                    partition.partition(),
                    partition.certified() == null ? 0 : partition.certified().height());
        }
        inspector = new Inspector(
                seat,
                rosters,
                keys.agreement(),
                simulatedGroup.signatures(),
                () -> simulatedMachine.clock().monotonicMicros());
        envelopeSigner = new EnvelopeSigner(
                seat, keys.signing(), records -> simulatedMachine.drives().append(store, records));
        historyServer = new HistoryServer(
                store, rosters, damage -> simulatedMachine.drives().onDamageFound(damage.toString()));
        var host = new Host();
        serving = new Serving(seat, recovered, inspector, store, host, List.of(host));
        boot = simulatedGroup.dice().nextLong();
        replica = new Replica(seat, simulatedGroup.tuning(), boot, recovered, this);
        simulatedUpkeep = new SimulatedUpkeep(simulatedGroup, simulatedMachine, store);
        loopTimer.ringWithin(0);
        after(SimulatedUpkeep.GAP_MICROS, this::doChores);
    }

    private void keep(Roster roster) {
        simulatedGroup.rosters().onLearned(simulatedMachine, roster);
        simulatedMachine.drives().keep(roster);
        world.trace(simulatedMachine, () -> "learns of epoch " + roster.epoch());
        if (badge().isRetiredIn(roster)) {
            after(simulatedGroup.dice().anyScale(100, World.SECOND), () -> simulatedMachine.retire(this));
        }
    }

    PresentedIdentity badge() {
        return new PresentedIdentity(
                seat.groupId(), seat.member(), seat.roster().keyEpoch(seat.groupId(), seat.member()), rosters.get());
    }

    void learn(Roster other) {
        if (other.epoch() > rosters.get().epoch()) {
            rosters.learn(Keyring.amend(rosters.get(), other));
        }
    }

    /** What the transport does before it hands a message on. A node whose key is retired is shown that, and no more. */
    private boolean admits(SimulatedMachine from, PresentedIdentity presentedIdentity) {
        learn(presentedIdentity.roster());
        Roster known = rosters.get();
        if (known.epoch() > 0 && presentedIdentity.isRetiredIn(known)) {
            SimulatedNode sender = from.process();
            if (sender != null) {
                sender.after(simulatedGroup.network().drawLatencyMicros(), () -> sender.learn(known));
            }
            return false;
        }
        return known.epoch() == 0 || !badge().isRetiredIn(presentedIdentity.roster());
    }

    private void doChores() {
        simulatedUpkeep.step().ifPresent(query -> send(simulatedGroup.dice().oneOf(peers), query));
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
            simulatedMachine.guard(task);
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
            boolean isOver =
                    shutdownSequence.isOver(replica, simulatedMachine.clock().monotonicMicros());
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

    void receive(SimulatedMachine from, PresentedIdentity presentedIdentity, PeerMessage sent) {
        run(() -> {
            if (admits(from, presentedIdentity)
                    && simulatedMachine.drives().admitsSurvey(from.member(), sent, boot, recoveredCounter)) {
                simulatedMachine.conduct().hear(from.member(), sent).forEach(message -> inspect(from, message));
            }
        });
    }

    private void inspect(SimulatedMachine from, PeerMessage message) {
        try {
            InspectedMessage inspectedMessage = inspector.inspect(from.member(), message);
            if (message instanceof BadSignature badSignature && inspectedMessage.isProofOfMalice()) {
                simulatedGroup.auditor().onSuspicion(simulatedMachine.member(), badSignature);
            }
            if (!simulatedUpkeep.take(message)) {
                give(() -> replica.onPeerMessage(inspectedMessage));
            }
        } catch (InvalidProofException e) {
            from.onRejected(e);
        }
    }

    private void give(Runnable input) {
        inbox.add(input);
        loopTimer.ringWithin(simulatedGroup.dice().around(100));
    }

    private void takeTurn() {
        SimulatedClock simulatedClock = simulatedMachine.clock();
        replica.setTime(simulatedClock.monotonicMicros(), simulatedClock.dateMillis());
        replica.setDiskSpace(simulatedMachine.diskSpace());
        replica.setStoreFull(store.isFull());
        if (simulatedMachine.isHonest()) {
            simulatedGroup
                    .auditor()
                    .onHonestClock(
                            simulatedClock.dateMillis(), simulatedGroup.tuning().clockToleranceMillis());
        }
        while (!inbox.isEmpty()) {
            inbox.remove().run();
        }
        long next = replica.finishTurn();
        serving.finishTurn();
        loopTimer.ringWithin(simulatedClock.trueMicrosUntil(next));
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
        for (PeerMessage said : simulatedMachine.conduct().say(member, message)) {
            simulatedGroup.network().send(simulatedMachine, List.of(member), said.encode());
        }
    }

    @Override
    public void broadcast(PeerMessage message) {
        if (simulatedMachine.isHonest()) {
            List<Integer> present =
                    peers.stream().filter(peer -> isWanted(peer, message)).toList();
            simulatedGroup.network().send(simulatedMachine, present, message.encode());
        } else {
            peers.forEach(peer -> send(peer, message));
        }
    }

    @Override
    public void askParent(int member, long afterHeight) {
        SimulatedMachine parent = simulatedGroup
                .group(GroupTree.parentOf(simulatedMachine.group()))
                .network()
                .machines()
                .get(member);
        var question = new HistoryQuery(0, List.of(new Height(Catalog.GOVERNANCE_PARTITION, afterHeight)));
        simulatedGroup.network().sendAcrossGroups(simulatedMachine, parent, question, () -> {
            SimulatedNode asked = parent.process();
            if (asked != null) {
                asked.answerChild(this, afterHeight);
            }
        });
    }

    private void answerChild(SimulatedNode child, long afterHeight) {
        if (child.simulatedMachine.group() >= groupsKnown) {
            return;
        }
        if (!admits(child.simulatedMachine, child.badge())) {
            return;
        }
        simulatedMachine.costs().onAskedBy(child.simulatedMachine);
        after(
                simulatedMachine.drives().drawSyncMicros(),
                () -> historyServer.governanceAfter(afterHeight).ifPresent(reply -> {
                    for (PeerMessage said : simulatedMachine.conduct().say(child.simulatedMachine.member(), reply)) {
                        child.simulatedGroup
                                .network()
                                .sendAcrossGroups(
                                        simulatedMachine,
                                        child.simulatedMachine,
                                        said,
                                        () -> child.hearParent(simulatedMachine, badge(), said));
                    }
                }));
    }

    private void hearParent(SimulatedMachine parent, PresentedIdentity presentedIdentity, PeerMessage message) {
        run(() -> {
            if (!admits(parent, presentedIdentity)) {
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
        after(simulatedMachine.drives().drawSyncMicros(), () -> {
            List<Envelope> envelopes = envelopeSigner.syncAndSign(flush);
            long writingMicros = simulatedMachine.drives().writingMicros();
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
        after(simulatedMachine.drives().drawSyncMicros(), () -> send(member, historyServer.answer(query)));
    }

    @Override
    public void certified(List<Batch> batches, Supplier<CertifiedRange> range) {
        CertifiedRange certified = range.get();
        world.trace(simulatedMachine, () -> "certified " + TraceFormat.range(certified));
        simulatedGroup.auditor().onCertified(simulatedMachine.member(), certified);
        simulatedGroup.rosters().onCertified(simulatedMachine, certified);
        if (certified.certificate().anchor() != null) {
            world.coverage().count(Milestone.ANCHOR_SERVED);
        }
        long before = heights.getOrDefault(certified.partition(), 0L);
        long after = batches.getFirst().height() - 1;
        heights.put(certified.partition(), certified.last().height());
        if (after != before) {
            Invariant.NOTHING_IS_DROPPED_EARLY.require(
                    after > before && after <= simulatedGroup.chronicle().trimmedHeights(certified.partition()),
                    () -> simulatedMachine + " announced " + TraceFormat.range(certified) + " after height " + before);
            world.record(Milestone.JUMPED_TO_A_TRIM_POINT, simulatedMachine);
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
        world.trace(simulatedMachine, () -> "is " + changed);
        if (changed == Standing.CURRENT) {
            simulatedGroup.auditor().onCurrent(simulatedMachine.member(), heights);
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
        world.trace(simulatedMachine, () -> "notes: " + event);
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
            var waitNotice = WaitNotice.sign(
                    seat, keys.signing(), simulatedMachine.clock().dateMillis(), waitMillis);
            broadcast(waitNotice);
            return waitNotice.report();
        }

        @Override
        public AdmissionSizes admissionSizes() {
            return simulatedMachine.doorSizes();
        }

        @Override
        public void read(Runnable task) {
            after(simulatedMachine.drives().drawSyncMicros(), task);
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
            simulatedMachine.drives().onDamageFound(damage.toString());
        }

        @Override
        public void execute(Runnable task) {
            shardFreeMicros = Math.max(
                    shardFreeMicros, world.nowMicros() + simulatedGroup.dice().around(100));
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
