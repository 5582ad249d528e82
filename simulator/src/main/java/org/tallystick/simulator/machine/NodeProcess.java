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
import org.tallystick.consensus.durable.Flush;
import org.tallystick.consensus.durable.Notary;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.inspect.Authentic;
import org.tallystick.consensus.inspect.Inspected;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.Doubt;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Waiting;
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
import org.tallystick.serving.ClientLink;
import org.tallystick.serving.Departure;
import org.tallystick.serving.DoorSizes;
import org.tallystick.serving.Serving;
import org.tallystick.serving.ServingEffects;
import org.tallystick.serving.ServingHost;
import org.tallystick.serving.Session;
import org.tallystick.serving.ShardThread;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.world.Describe;
import org.tallystick.simulator.world.Keyring;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;
import org.tallystick.storage.Store;

/**
 * One run of a node, from its start to its crash: the real parts, wired as the real node wires them. What would be its
 * threads are events with random delays.
 */
final class NodeProcess implements ServingEffects {

    private final Stage stage;
    private final World world;
    private final Machine machine;
    private final Seat seat;
    private final PrivateKeys keys;
    private final LatestRoster rosters;
    private final Store store;
    private final Inspector inspector;
    private final Notary notary;
    private final HistoryServer historyServer;
    private final Upkeep upkeep;
    private final Serving serving;
    private final Replica replica;
    private final Alarm alarm;
    private final List<Integer> peers;
    private final long boot;
    private final long recoveredCounter;
    private final Deque<Runnable> inbox = new ArrayDeque<>();
    private final List<Runnable> frozen = new ArrayList<>();
    private final List<ClientConnection> connections = new ArrayList<>();
    private final Map<Integer, Long> heights = new HashMap<>();
    private Standing standing = Standing.CATCHING_UP;
    private boolean isAlive = true;
    private boolean isPaused;
    /** A node takes no connection from a group that it does not know. */
    private int groupsKnown;

    private boolean isLeaving;
    private long absent;

    NodeProcess(Stage stage, Machine machine) {
        this.stage = stage;
        this.world = stage.world();
        this.machine = machine;
        seat = new Seat(machine.drives().roster(), machine.group(), machine.member());
        rosters = new LatestRoster(seat.roster(), this::keep);
        groupsKnown = seat.roster().groups().size();
        keys = stage.keyring().nodeKeys(seat.roster(), seat.groupId(), seat.member());
        peers = stage.founders().members().stream()
                .filter(peer -> peer != seat.member())
                .toList();
        alarm = new Alarm(world, machine, () -> run(this::takeTurn));
        store = machine.drives().openStore(task -> after(machine.drives().drawBackgroundMicros(), task), this::note);
        RecoveredState recovered = store.recovered();
        recoveredCounter = recovered.counter();
        machine.drives().onRecovered(recovered);
        for (RecoveredPartition partition : recovered.partitions()) {
            heights.put(
                    partition.partition(),
                    partition.certified() == null ? 0 : partition.certified().height());
        }
        inspector = new Inspector(
                seat,
                rosters,
                keys.agreement(),
                stage.signatures(),
                () -> machine.clock().monotonicMicros());
        notary = new Notary(seat, keys.signing(), records -> machine.drives().append(store, records));
        historyServer =
                new HistoryServer(store, rosters, damage -> machine.drives().onDamageFound(damage.toString()));
        var host = new Host();
        serving = new Serving(seat, recovered, inspector, store, host, List.of(host));
        boot = stage.dice().nextLong();
        replica = new Replica(seat, stage.tuning(), boot, recovered, this);
        upkeep = new Upkeep(stage, machine, store);
        alarm.ringWithin(0);
        after(Upkeep.GAP_MICROS, this::doChores);
    }

    private void keep(Roster roster) {
        stage.rosters().onLearned(machine, roster);
        machine.drives().keep(roster);
        world.trace(machine, () -> "learns of epoch " + roster.epoch());
        if (badge().isRetiredIn(roster)) {
            after(stage.dice().anyScale(100, World.SECOND), () -> machine.retire(this));
        }
    }

    Badge badge() {
        return new Badge(
                seat.groupId(), seat.member(), seat.roster().keyEpoch(seat.groupId(), seat.member()), rosters.get());
    }

    void learn(Roster other) {
        if (other.epoch() > rosters.get().epoch()) {
            rosters.learn(Keyring.amend(rosters.get(), other));
        }
    }

    /** What the transport does before it hands a message on. A node whose key is retired is shown that, and no more. */
    private boolean admits(Machine from, Badge badge) {
        learn(badge.roster());
        Roster known = rosters.get();
        if (known.epoch() > 0 && badge.isRetiredIn(known)) {
            NodeProcess sender = from.process();
            if (sender != null) {
                sender.after(stage.network().drawLatencyMicros(), () -> sender.learn(known));
            }
            return false;
        }
        return known.epoch() == 0 || !badge().isRetiredIn(badge.roster());
    }

    private void doChores() {
        upkeep.step().ifPresent(query -> send(stage.dice().oneOf(peers), query));
        after(Upkeep.GAP_MICROS, this::doChores);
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
            after(0, () -> depart(new Departure(serving), exit));
        }
    }

    private void depart(Departure departure, Runnable exit) {
        give(() -> {
            boolean isOver = departure.isOver(replica, machine.clock().monotonicMicros());
            after(Departure.STEP_MICROS, isOver ? exit : () -> depart(departure, exit));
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

    Session accept(AppId app, ClientConnection connection, ClientLink link) {
        connections.add(connection);
        return serving.shard(0).open(app, link);
    }

    void receive(Machine from, Badge badge, PeerMessage sent) {
        run(() -> {
            if (admits(from, badge) && machine.drives().admitsSurvey(from.member(), sent, boot, recoveredCounter)) {
                machine.conduct().hear(from.member(), sent).forEach(message -> inspect(from, message));
            }
        });
    }

    private void inspect(Machine from, PeerMessage message) {
        try {
            Inspected inspected = inspector.inspect(from.member(), message);
            if (message instanceof Doubt doubt && inspected.isProofOfMalice()) {
                stage.auditor().onSuspicion(machine.member(), doubt);
            }
            if (!upkeep.take(message)) {
                give(() -> replica.onPeerMessage(inspected));
            }
        } catch (InvalidProofException e) {
            from.onRejected(e);
        }
    }

    private void give(Runnable input) {
        inbox.add(input);
        alarm.ringWithin(stage.dice().around(100));
    }

    private void takeTurn() {
        Clock clock = machine.clock();
        replica.setTime(clock.monotonicMicros(), clock.dateMillis());
        replica.setDiskSpace(machine.diskSpace());
        replica.setStoreFull(store.isFull());
        if (machine.isHonest()) {
            stage.auditor().onHonestClock(clock.dateMillis(), stage.tuning().clockToleranceMillis());
        }
        while (!inbox.isEmpty()) {
            inbox.remove().run();
        }
        long next = replica.finishTurn();
        serving.finishTurn();
        alarm.ringWithin(clock.trueMicrosUntil(next));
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
        for (PeerMessage said : machine.conduct().say(member, message)) {
            stage.network().send(machine, List.of(member), said.encode());
        }
    }

    @Override
    public void broadcast(PeerMessage message) {
        if (machine.isHonest()) {
            List<Integer> present =
                    peers.stream().filter(peer -> isWanted(peer, message)).toList();
            stage.network().send(machine, present, message.encode());
        } else {
            peers.forEach(peer -> send(peer, message));
        }
    }

    @Override
    public void askParent(int member, long afterHeight) {
        Machine parent = stage.group(GroupTree.parentOf(machine.group()))
                .network()
                .machines()
                .get(member);
        var question = new HistoryQuery(0, List.of(new Height(Catalog.GOVERNANCE_PARTITION, afterHeight)));
        stage.network().sendAcrossGroups(machine, parent, question, () -> {
            NodeProcess asked = parent.process();
            if (asked != null) {
                asked.answerChild(this, afterHeight);
            }
        });
    }

    private void answerChild(NodeProcess child, long afterHeight) {
        if (child.machine.group() >= groupsKnown) {
            return;
        }
        if (!admits(child.machine, child.badge())) {
            return;
        }
        machine.costs().onAskedBy(child.machine);
        after(
                machine.drives().drawSyncMicros(),
                () -> historyServer.governanceAfter(afterHeight).ifPresent(reply -> {
                    for (PeerMessage said : machine.conduct().say(child.machine.member(), reply)) {
                        child.stage
                                .network()
                                .sendAcrossGroups(
                                        machine, child.machine, said, () -> child.hearParent(machine, badge(), said));
                    }
                }));
    }

    private void hearParent(Machine parent, Badge badge, PeerMessage message) {
        run(() -> {
            if (!admits(parent, badge)) {
                return;
            }
            try {
                Inspected answer = inspector.inspectFromParent(parent.member(), message);
                give(() -> replica.onGovernance(answer));
            } catch (InvalidProofException e) {
                parent.onRejected(e);
            }
        });
    }

    @Override
    public void flush(Flush flush) {
        after(machine.drives().drawSyncMicros(), () -> {
            List<Envelope> envelopes = notary.seal(flush);
            long writingMicros = machine.drives().writingMicros();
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
        after(machine.drives().drawSyncMicros(), () -> send(member, historyServer.answer(query)));
    }

    @Override
    public void certified(List<Batch> batches, Supplier<CertifiedRange> range) {
        CertifiedRange certified = range.get();
        world.trace(machine, () -> "certified " + Describe.range(certified));
        stage.auditor().onCertified(machine.member(), certified);
        stage.rosters().onCertified(machine, certified);
        if (certified.certificate().anchor() != null) {
            world.coverage().count(Milestone.ANCHOR_SERVED);
        }
        long before = heights.getOrDefault(certified.partition(), 0L);
        long after = batches.getFirst().height() - 1;
        heights.put(certified.partition(), certified.last().height());
        if (after != before) {
            Invariant.NOTHING_IS_DROPPED_EARLY.require(
                    after > before && after <= stage.chronicle().trimmedHeights(certified.partition()),
                    () -> machine + " announced " + Describe.range(certified) + " after height " + before);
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
            stage.auditor().onCurrent(machine.member(), heights);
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

    Upkeep upkeep() {
        return upkeep;
    }

    Store store() {
        return store;
    }

    private final class Host implements ServingHost, ShardThread {
        private long shardFreeMicros;

        @Override
        public boolean submit(Authentic slice) {
            give(() -> replica.onSubmission(slice));
            return true;
        }

        @Override
        public double storePressure() {
            return store.pressure();
        }

        @Override
        public WaitReport announceWait(int waitMillis) {
            var waiting = Waiting.sign(seat, keys.signing(), machine.clock().dateMillis(), waitMillis);
            broadcast(waiting);
            return waiting.report();
        }

        @Override
        public DoorSizes doorSizes() {
            return machine.doorSizes();
        }

        @Override
        public void read(Runnable task) {
            after(machine.drives().drawSyncMicros(), task);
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
            machine.drives().onDamageFound(damage.toString());
        }

        @Override
        public void execute(Runnable task) {
            shardFreeMicros =
                    Math.max(shardFreeMicros, world.nowMicros() + stage.dice().around(100));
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
