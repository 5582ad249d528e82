package org.tallystick.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.simulator.app.SimulatedApp;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.machine.SimulatedNetwork;
import org.tallystick.simulator.machine.SimulatedStorage;
import org.tallystick.simulator.world.Accident;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

/**
 * Accidents at random. Each seed draws its own few kinds and their strength, as in swarm testing: a run with every kind
 * at once would spend its time recovering, and reach fewer of the deep states.
 */
final class RandomFaults {
    /** A long storm has about as many accidents as a short one, beside its lasting loss. */
    private static final int LONG_STORM_SLOWDOWN = 10;

    private final SimulatedExchange exchange;
    private final RandomTraffic traffic;
    private final World world;
    private final Dice dice;
    private final SimulatedNetwork network;
    private final Map<SimulatedMachine, List<SimulatedStorage.Backup>> backups = new HashMap<>();
    private boolean isRaging = true;
    private boolean losesDisks = true;

    RandomFaults(SimulatedExchange exchange, RandomTraffic traffic) {
        this.exchange = exchange;
        this.traffic = traffic;
        world = exchange.context().world();
        dice = world.dice();
        network = exchange.network();
    }

    boolean isRaging() {
        return isRaging;
    }

    /** Returns false if it has drawn no kind of accident at all. */
    boolean begin(boolean isLong) {
        List<Runnable> kinds = List.of(
                this::changeWeather,
                this::partition,
                this::loseOneKindOfMessage,
                this::pause,
                this::slowADisk,
                this::fillDisks,
                this::shiftAClock,
                () -> crash(anyMachine()),
                () -> crash(aLeader()),
                this::stopGracefully,
                this::blackOut,
                this::damageADisk,
                () -> anyApp().process().disturb(),
                () -> anyApp().restart());
        List<Runnable> drawn = dice.someOf(kinds, dice.oneOf(List.of(0.1, 0.25, 0.25, 0.5)));
        if (isLong) {
            duringStorm(dice.nextLong(2 * World.SECOND), this::loseOneSideForGood);
        }
        for (Runnable kind : drawn) {
            long gapMicros =
                    dice.anyScale(500 * World.MILLISECOND, 6 * World.SECOND) * (isLong ? LONG_STORM_SLOWDOWN : 1);
            world.repeat(gapMicros, this::isRaging, () -> {
                // A fault does most harm while batches are in flight.
                if (dice.nextBoolean()) {
                    traffic.burst();
                }
                duringStorm(dice.around(6 * network.latencyMicros()), kind);
            });
        }
        return isLong || !drawn.isEmpty();
    }

    /** Disks are lost or rolled back all through the storm, and some of them just after a decision that few have heard of. */
    void beginAmnesia(long durationMicros) {
        world.repeat(durationMicros / dice.nextInt(2, 10), this::isRaging, this::damageADisk);
        for (int i = dice.nextInt(1, 4); i > 0; i--) {
            duringStorm(dice.nextLong(durationMicros), this::forgetADecision);
        }
    }

    /**
     * A topic is created, and the certificates that follow its creation reach only some. One of those loses its disk as soon as it may
     * have voted there. The certificates may then be kept from it too, while all else gets through.
     */
    private void forgetADecision() {
        SimulatedMachine victim = dice.oneOf(exchange.honest());
        var uninformed = new ArrayList<>(dice.someOf(exchange.machines(), dice.oneOf(List.of(0.3, 0.6, 1.0))));
        uninformed.remove(victim);
        long height = victim.height(Catalog.GOVERNANCE_PARTITION);
        if (losesDisks && dice.chance(0.3)) {
            backups.computeIfAbsent(victim, _ -> new ArrayList<>())
                    .add(victim.storage().backUp());
        }
        world.record(Accident.ONE_KIND_OF_MESSAGE_LOST, "certificates to " + uninformed);
        Runnable heal = network.block((_, to, message) -> uninformed.contains(to) && isNewsAbove(height + 1, message));
        traffic.addTopicInHaste(
                victim.member(),
                () -> duringStorm(dice.around(20 * network.latencyMicros() + World.SECOND / 5), () -> {
                    damage(victim);
                    if (dice.nextBoolean()) {
                        uninformed.add(victim);
                    }
                    afterAWhile(heal);
                }));
        duringStorm(10 * World.SECOND, heal);
    }

    /** True if it certifies the governance log above that height, or helps to. */
    private boolean isNewsAbove(long height, PeerMessage message) {
        Stream<Leaf> certified = switch (message) {
            case HistoryReply reply ->
                reply.ranges().stream().map(range -> range.certificate().leaf());
            case LockChain lock
            when lock.proof().phase() == Phase.ATTEST -> Stream.of(lock.proof().leaf());
            case Envelope envelope -> envelope.statements().stream().flatMap(this::attestedBy);
            default -> Stream.empty();
        };
        return certified.anyMatch(leaf -> leaf.partition() == Catalog.GOVERNANCE_PARTITION && leaf.height() > height);
    }

    private Stream<Leaf> attestedBy(Statement statement) {
        MessageRecord sent = exchange.context().messageRecord();
        return statement instanceof Statement.Vote vote
                        && vote.phase() == Phase.ATTEST
                        && sent.bundle(vote.bundle()).isPresent()
                ? sent.leavesOf(vote).stream()
                : Stream.empty();
    }

    /** No disk is lost or backed up during a recovery. A node that has reported must not run from another, and a copy would stay halted. */
    void setLosingDisks(boolean losesDisks) {
        this.losesDisks = losesDisks;
    }

    boolean mayLoseDisks() {
        return losesDisks;
    }

    /** No new accident happens, and none is mended. */
    void cease() {
        isRaging = false;
    }

    void end() {
        end(1_000);
    }

    /** @param clockErrorMillis how wrong each member's clock may stay, either way */
    void end(long clockErrorMillis) {
        isRaging = false;
        world.trace("storm", () -> "ends");
        network.heal();
        for (SimulatedMachine machine : exchange.machines()) {
            machine.storage().cancelFailure();
            machine.storage().setSyncTime(World.MILLISECOND);
            machine.clock().setDateError(dice.nextLong(-clockErrorMillis, clockErrorMillis));
            machine.setDiskSpace(DiskSpace.ENOUGH);
            machine.setHiddenFromApps(false);
            machine.setPaused(false);
            machine.start();
        }
    }

    private void duringStorm(long delayMicros, Runnable action) {
        world.after(delayMicros, () -> {
            if (isRaging) {
                action.run();
            }
        });
    }

    void afterAWhile(Runnable action) {
        duringStorm(dice.anyScale(20 * World.MILLISECOND, 8 * World.SECOND), action);
    }

    private SimulatedMachine anyMachine() {
        return dice.oneOf(exchange.machines());
    }

    private SimulatedMachine aLeader() {
        List<Integer> partitions = exchange.context().messageRecord().partitions();
        return partitions.isEmpty() ? anyMachine() : exchange.member(exchange.leaderOf(dice.oneOf(partitions)));
    }

    private SimulatedApp anyApp() {
        return dice.oneOf(exchange.apps());
    }

    private List<SimulatedMachine> someMachines() {
        return dice.shuffled(exchange.machines())
                .subList(0, dice.nextInt(1, exchange.machines().size()));
    }

    private void changeWeather() {
        network.setWeather(new SimulatedNetwork.Conditions(rate(), rate(), rate() / 4, rate()));
    }

    private double rate() {
        return dice.oneOf(List.of(0.0, 0.0, 0.01, 0.05, 0.3));
    }

    private void partition() {
        List<SimulatedMachine> side = dice.chance(0.3) ? List.of(aLeader()) : someMachines();
        if (dice.chance(0.6)) {
            world.record(Accident.PARTITION, side);
            afterAWhile(network.isolate(side));
        } else {
            List<SimulatedMachine> others = someMachines();
            boolean isDeaf = dice.nextBoolean();
            List<SimulatedMachine> senders = isDeaf ? others : side;
            List<SimulatedMachine> receivers = isDeaf ? side : others;
            world.record(Accident.ONE_WAY_PARTITION, senders + " to " + receivers);
            afterAWhile(network.block((from, to, _) -> senders.contains(from) && receivers.contains(to)));
        }
        if (dice.chance(0.3)) {
            side.forEach(machine -> machine.setHiddenFromApps(true));
            afterAWhile(() -> side.forEach(machine -> machine.setHiddenFromApps(false)));
        }
    }

    /** Stops many batches at one phase, for some members or all: the states from which a leader change is hardest. */
    private void loseOneKindOfMessage() {
        List<SimulatedMachine> deaf = dice.chance(0.3) ? exchange.machines() : someMachines();
        Object kind = anyKindOfMessage();
        world.record(Accident.ONE_KIND_OF_MESSAGE_LOST, kind + " to " + deaf);
        afterAWhile(network.block((_, to, message) -> deaf.contains(to) && isOfKind(kind, message)));
    }

    /** Until the storm ends, some links lose one kind of message, or all, in one direction. Whatever that leaves behind piles up. */
    private void loseOneSideForGood() {
        Object kind = dice.chance(0.2) ? "everything" : anyKindOfMessage();
        List<SimulatedMachine> senders = dice.chance(0.7) ? exchange.machines() : someMachines();
        double shareOfLinks = dice.oneOf(List.of(0.3, 0.5, 1.0));
        var deafTo = new LinkedHashMap<SimulatedMachine, List<SimulatedMachine>>();
        senders.forEach(sender -> deafTo.put(sender, dice.someOf(exchange.machines(), shareOfLinks)));
        world.record(Accident.LONG_ONE_SIDED_LOSS, kind + " " + deafTo);
        network.block(
                (from, to, message) -> deafTo.getOrDefault(from, List.of()).contains(to) && isOfKind(kind, message));
    }

    private Object anyKindOfMessage() {
        return dice.nextBoolean() ? dice.oneOf(List.of(Phase.values())) : dice.oneOf(List.of(Lane.values()));
    }

    private static boolean isOfKind(Object kind, PeerMessage message) {
        return switch (kind) {
            case Phase phase -> VoteFilter.carries(message, phase);
            case Lane lane -> message.lane() == lane;
            default -> true;
        };
    }

    private void pause() {
        SimulatedMachine machine = dice.nextBoolean() ? aLeader() : anyMachine();
        world.record(Accident.PAUSE, machine);
        machine.setPaused(true);
        afterAWhile(() -> machine.setPaused(false));
    }

    private void slowADisk() {
        SimulatedMachine machine = anyMachine();
        world.record(Accident.SLOW_DISK, machine);
        machine.storage().setSyncTime(dice.anyScale(5 * World.MILLISECOND, World.SECOND));
        afterAWhile(() -> machine.storage().setSyncTime(World.MILLISECOND));
    }

    private void fillDisks() {
        List<SimulatedMachine> machines = dice.nextBoolean() ? List.of(aLeader()) : someMachines();
        DiskSpace space = dice.nextBoolean() ? DiskSpace.LOW : DiskSpace.EXHAUSTED;
        world.record(Accident.FULL_DISK, machines);
        machines.forEach(machine -> machine.setDiskSpace(space));
        afterAWhile(() -> machines.forEach(machine -> machine.setDiskSpace(DiskSpace.ENOUGH)));
    }

    /** Jumps ahead stay short, so that the true date overtakes any batch that they dated within the patience. */
    private void shiftAClock() {
        SimulatedMachine machine = anyMachine();
        boolean jumps = dice.nextBoolean();
        world.record(jumps ? Accident.CLOCK_JUMP : Accident.CLOCK_SKEW, machine);
        machine.clock()
                .setDateError(
                        jumps ? dice.oneOf(List.of(-86_400_000L, -45_000L, 45_000L)) : dice.nextLong(-20_000, 20_000));
    }

    private void crash(SimulatedMachine machine) {
        Accident how = dice.oneOf(
                List.of(Accident.POWER_LOSS, Accident.POWER_LOSS, Accident.PROCESS_KILLED, Accident.FAILED_SYNC));
        stop(machine, how, dice.chance(0.6) ? 100 * World.MILLISECOND : 0);
    }

    private void stopGracefully() {
        SimulatedMachine machine = dice.nextBoolean() ? aLeader() : anyMachine();
        machine.askToStop();
        afterAWhile(machine::start);
    }

    private void blackOut() {
        world.record(Accident.POWER_LOSS_EVERYWHERE, "everyone");
        long withinMicros = dice.nextBoolean() ? 0 : 4 * network.latencyMicros();
        exchange.machines().forEach(machine -> stop(machine, Accident.POWER_LOSS, withinMicros));
    }

    /** Stops it in the midst of a write, if one comes in time. At times the next recovery is cut short too. */
    private void stop(SimulatedMachine machine, Accident how, long withinMicros) {
        machine.storage().failSoon(how);
        duringStorm(withinMicros, () -> {
            if (how == Accident.PROCESS_KILLED) {
                machine.kill();
            } else {
                machine.cutPower();
            }
            afterAWhile(() -> {
                if (dice.chance(0.1)) {
                    stop(machine, Accident.POWER_LOSS, World.MILLISECOND);
                }
                machine.start();
            });
        });
    }

    private void damageADisk() {
        SimulatedMachine machine = dice.oneOf(exchange.honest());
        if (losesDisks && dice.chance(0.3)) {
            backups.computeIfAbsent(machine, _ -> new ArrayList<>())
                    .add(machine.storage().backUp());
            afterAWhile(() -> damage(machine));
        } else {
            damage(machine);
        }
    }

    /** A new machine with an empty disk takes the place of one whose keys are retired, whether or not that one knows. */
    void replace(SimulatedMachine machine) {
        if (isRaging && machine.isHonest() && mayDamage(machine)) {
            machine.cutPower();
            if (machine.storage().wipe()) {
                machine.storage().keep(exchange.context().keyring().latest());
                world.record(Milestone.MACHINE_REPLACED, machine);
            }
            afterAWhile(machine::start);
        }
    }

    private void damage(SimulatedMachine machine) {
        SimulatedStorage storage = machine.storage();
        if (!mayDamage(machine)) {
            return;
        }
        if (machine.isRunning() && dice.chance(0.15)) {
            storage.rot(true);
            return;
        }
        machine.cutPower();
        List<SimulatedStorage.Backup> older = backups.getOrDefault(machine, List.of());
        if (!older.isEmpty() && dice.chance(0.8)) {
            storage.rollBackTo(dice.oneOf(older));
        } else if (dice.nextBoolean()) {
            storage.wipe();
        } else {
            storage.rot(false);
        }
        afterAWhile(machine::start);
    }

    /** At most f at a time, or too few voters would be left for them to rejoin; and never another's only witness. */
    boolean mayDamage(SimulatedMachine machine) {
        List<SimulatedStorage> others = exchange.honest().stream()
                .filter(other -> !other.equals(machine))
                .map(SimulatedMachine::storage)
                .toList();
        return losesDisks
                && others.stream().filter(SimulatedStorage::isImpaired).count()
                        < exchange.context().maxFaulty()
                && others.stream().noneMatch(SimulatedStorage::mayNeedAWitness);
    }
}
