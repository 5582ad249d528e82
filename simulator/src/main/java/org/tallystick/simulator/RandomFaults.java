package org.tallystick.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.consensus.DiskSpace;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.simulator.app.SimulatedApp;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.machine.SimulatedNetwork;
import org.tallystick.simulator.machine.SimulatedStorage;
import org.tallystick.simulator.world.Accident;
import org.tallystick.simulator.world.Dice;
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
    private final RandomTraffic randomTraffic;
    private final World world;
    private final Dice dice;
    private final SimulatedNetwork simulatedNetwork;
    private final Map<SimulatedMachine, List<SimulatedStorage.Backup>> backups = new HashMap<>();
    private boolean isRaging = true;

    RandomFaults(SimulatedExchange exchange, RandomTraffic randomTraffic) {
        this.exchange = exchange;
        this.randomTraffic = randomTraffic;
        world = exchange.stage().world();
        dice = world.dice();
        simulatedNetwork = exchange.network();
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
                    randomTraffic.burst();
                }
                duringStorm(dice.around(6 * simulatedNetwork.latencyMicros()), kind);
            });
        }
        return isLong || !drawn.isEmpty();
    }

    void end() {
        isRaging = false;
        world.trace("storm", () -> "ends");
        simulatedNetwork.heal();
        for (SimulatedMachine simulatedMachine : exchange.machines()) {
            simulatedMachine.drives().cancelFailure();
            simulatedMachine.drives().setSyncTime(World.MILLISECOND);
            simulatedMachine.clock().setDateError(dice.nextLong(-1_000, 1_000));
            simulatedMachine.setDiskSpace(DiskSpace.ENOUGH);
            simulatedMachine.setHiddenFromApps(false);
            simulatedMachine.setPaused(false);
            simulatedMachine.start();
        }
    }

    private void duringStorm(long delayMicros, Runnable action) {
        world.after(delayMicros, () -> {
            if (isRaging) {
                action.run();
            }
        });
    }

    private void afterAWhile(Runnable action) {
        duringStorm(dice.anyScale(20 * World.MILLISECOND, 8 * World.SECOND), action);
    }

    private SimulatedMachine anyMachine() {
        return dice.oneOf(exchange.machines());
    }

    private SimulatedMachine aLeader() {
        List<Integer> partitions = exchange.stage().chronicle().partitions();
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
        simulatedNetwork.setWeather(new SimulatedNetwork.Conditions(rate(), rate(), rate() / 4, rate()));
    }

    private double rate() {
        return dice.oneOf(List.of(0.0, 0.0, 0.01, 0.05, 0.3));
    }

    private void partition() {
        List<SimulatedMachine> side = dice.chance(0.3) ? List.of(aLeader()) : someMachines();
        if (dice.chance(0.6)) {
            world.record(Accident.PARTITION, side);
            afterAWhile(simulatedNetwork.isolate(side));
        } else {
            List<SimulatedMachine> others = someMachines();
            boolean isDeaf = dice.nextBoolean();
            List<SimulatedMachine> senders = isDeaf ? others : side;
            List<SimulatedMachine> receivers = isDeaf ? side : others;
            world.record(Accident.ONE_WAY_PARTITION, senders + " to " + receivers);
            afterAWhile(simulatedNetwork.block((from, to, _) -> senders.contains(from) && receivers.contains(to)));
        }
        if (dice.chance(0.3)) {
            side.forEach(simulatedMachine -> simulatedMachine.setHiddenFromApps(true));
            afterAWhile(() -> side.forEach(simulatedMachine -> simulatedMachine.setHiddenFromApps(false)));
        }
    }

    /** Stops many batches at one phase, for some members or all: the states from which a leader change is hardest. */
    private void loseOneKindOfMessage() {
        List<SimulatedMachine> deaf = dice.chance(0.3) ? exchange.machines() : someMachines();
        Object kind = anyKindOfMessage();
        world.record(Accident.ONE_KIND_OF_MESSAGE_LOST, kind + " to " + deaf);
        afterAWhile(simulatedNetwork.block((_, to, message) -> deaf.contains(to) && isOfKind(kind, message)));
    }

    /** Until the storm ends, some links lose one kind of message, or all, in one direction. Whatever that leaves behind piles up. */
    private void loseOneSideForGood() {
        Object kind = dice.chance(0.2) ? "everything" : anyKindOfMessage();
        List<SimulatedMachine> senders = dice.chance(0.7) ? exchange.machines() : someMachines();
        double shareOfLinks = dice.oneOf(List.of(0.3, 0.5, 1.0));
        var deafTo = new LinkedHashMap<SimulatedMachine, List<SimulatedMachine>>();
        senders.forEach(sender -> deafTo.put(sender, dice.someOf(exchange.machines(), shareOfLinks)));
        world.record(Accident.LONG_ONE_SIDED_LOSS, kind + " " + deafTo);
        simulatedNetwork.block(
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
        SimulatedMachine simulatedMachine = dice.nextBoolean() ? aLeader() : anyMachine();
        world.record(Accident.PAUSE, simulatedMachine);
        simulatedMachine.setPaused(true);
        afterAWhile(() -> simulatedMachine.setPaused(false));
    }

    private void slowADisk() {
        SimulatedMachine simulatedMachine = anyMachine();
        world.record(Accident.SLOW_DISK, simulatedMachine);
        simulatedMachine.drives().setSyncTime(dice.anyScale(5 * World.MILLISECOND, World.SECOND));
        afterAWhile(() -> simulatedMachine.drives().setSyncTime(World.MILLISECOND));
    }

    private void fillDisks() {
        List<SimulatedMachine> machines = dice.nextBoolean() ? List.of(aLeader()) : someMachines();
        DiskSpace space = dice.nextBoolean() ? DiskSpace.LOW : DiskSpace.EXHAUSTED;
        world.record(Accident.FULL_DISK, machines);
        machines.forEach(simulatedMachine -> simulatedMachine.setDiskSpace(space));
        afterAWhile(() -> machines.forEach(simulatedMachine -> simulatedMachine.setDiskSpace(DiskSpace.ENOUGH)));
    }

    /** Jumps ahead stay short, so that the true date overtakes any batch that they dated within the patience. */
    private void shiftAClock() {
        SimulatedMachine simulatedMachine = anyMachine();
        boolean jumps = dice.nextBoolean();
        world.record(jumps ? Accident.CLOCK_JUMP : Accident.CLOCK_SKEW, simulatedMachine);
        simulatedMachine
                .clock()
                .setDateError(
                        jumps ? dice.oneOf(List.of(-86_400_000L, -45_000L, 45_000L)) : dice.nextLong(-20_000, 20_000));
    }

    private void crash(SimulatedMachine simulatedMachine) {
        Accident how = dice.oneOf(
                List.of(Accident.POWER_LOSS, Accident.POWER_LOSS, Accident.PROCESS_KILLED, Accident.FAILED_SYNC));
        stop(simulatedMachine, how, dice.chance(0.6) ? 100 * World.MILLISECOND : 0);
    }

    private void stopGracefully() {
        SimulatedMachine simulatedMachine = dice.nextBoolean() ? aLeader() : anyMachine();
        simulatedMachine.askToStop();
        afterAWhile(simulatedMachine::start);
    }

    private void blackOut() {
        world.record(Accident.POWER_LOSS_EVERYWHERE, "everyone");
        long withinMicros = dice.nextBoolean() ? 0 : 4 * simulatedNetwork.latencyMicros();
        exchange.machines().forEach(simulatedMachine -> stop(simulatedMachine, Accident.POWER_LOSS, withinMicros));
    }

    /** Stops it in the midst of a write, if one comes in time. At times the next recovery is cut short too. */
    private void stop(SimulatedMachine simulatedMachine, Accident how, long withinMicros) {
        simulatedMachine.drives().failSoon(how);
        duringStorm(withinMicros, () -> {
            if (how == Accident.PROCESS_KILLED) {
                simulatedMachine.kill();
            } else {
                simulatedMachine.cutPower();
            }
            afterAWhile(() -> {
                if (dice.chance(0.1)) {
                    stop(simulatedMachine, Accident.POWER_LOSS, World.MILLISECOND);
                }
                simulatedMachine.start();
            });
        });
    }

    private void damageADisk() {
        SimulatedMachine simulatedMachine = dice.oneOf(exchange.honest());
        if (dice.chance(0.3)) {
            backups.computeIfAbsent(simulatedMachine, _ -> new ArrayList<>())
                    .add(simulatedMachine.drives().backUp());
            afterAWhile(() -> damage(simulatedMachine));
        } else {
            damage(simulatedMachine);
        }
    }

    /** A new machine with an empty disk takes the place of one whose keys are retired, whether or not that one knows. */
    void replace(SimulatedMachine simulatedMachine) {
        if (isRaging && simulatedMachine.isHonest() && mayDamage(simulatedMachine)) {
            simulatedMachine.cutPower();
            if (simulatedMachine.drives().wipe()) {
                simulatedMachine.drives().keep(exchange.stage().keyring().latest());
                world.record(Milestone.MACHINE_REPLACED, simulatedMachine);
            }
            afterAWhile(simulatedMachine::start);
        }
    }

    private void damage(SimulatedMachine simulatedMachine) {
        SimulatedStorage simulatedStorage = simulatedMachine.drives();
        if (!mayDamage(simulatedMachine)) {
            return;
        }
        if (simulatedMachine.isRunning() && dice.chance(0.15)) {
            simulatedStorage.rot(true);
            return;
        }
        simulatedMachine.cutPower();
        List<SimulatedStorage.Backup> older = backups.getOrDefault(simulatedMachine, List.of());
        if (!older.isEmpty() && dice.chance(0.8)) {
            simulatedStorage.rollBackTo(dice.oneOf(older));
        } else if (dice.nextBoolean()) {
            simulatedStorage.wipe();
        } else {
            simulatedStorage.rot(false);
        }
        afterAWhile(simulatedMachine::start);
    }

    /** At most f at a time, or too few voters would be left for them to rejoin; and never another's only witness. */
    private boolean mayDamage(SimulatedMachine simulatedMachine) {
        List<SimulatedStorage> others = exchange.honest().stream()
                .filter(other -> !other.equals(simulatedMachine))
                .map(SimulatedMachine::drives)
                .toList();
        return others.stream().filter(SimulatedStorage::isImpaired).count()
                        < exchange.stage().founders().maxFaulty()
                && others.stream().noneMatch(SimulatedStorage::mayNeedAWitness);
    }
}
