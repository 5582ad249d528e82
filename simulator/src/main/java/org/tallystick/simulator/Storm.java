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
import org.tallystick.simulator.app.App;
import org.tallystick.simulator.machine.Drives;
import org.tallystick.simulator.machine.Machine;
import org.tallystick.simulator.machine.Network;
import org.tallystick.simulator.world.Dice;
import org.tallystick.simulator.world.Fault;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

/**
 * Accidents at random. Each seed draws its own few kinds and their strength, as in swarm testing: a run with every kind
 * at once would spend its time recovering, and reach fewer of the deep states.
 */
final class Storm {
    /** A long storm has about as many accidents as a short one, beside its lasting loss. */
    private static final int LONG_STORM_SLOWDOWN = 10;

    private final SimulatedExchange exchange;
    private final Traffic traffic;
    private final World world;
    private final Dice dice;
    private final Network network;
    private final Map<Machine, List<Drives.Backup>> backups = new HashMap<>();
    private boolean isRaging = true;

    Storm(SimulatedExchange exchange, Traffic traffic) {
        this.exchange = exchange;
        this.traffic = traffic;
        world = exchange.stage().world();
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

    void end() {
        isRaging = false;
        world.trace("storm", () -> "ends");
        network.heal();
        for (Machine machine : exchange.machines()) {
            machine.drives().cancelFailure();
            machine.drives().setSyncTime(World.MILLISECOND);
            machine.clock().setDateError(dice.nextLong(-1_000, 1_000));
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

    private void afterAWhile(Runnable action) {
        duringStorm(dice.anyScale(20 * World.MILLISECOND, 8 * World.SECOND), action);
    }

    private Machine anyMachine() {
        return dice.oneOf(exchange.machines());
    }

    private Machine aLeader() {
        List<Integer> partitions = exchange.stage().chronicle().partitions();
        return partitions.isEmpty() ? anyMachine() : exchange.member(exchange.leaderOf(dice.oneOf(partitions)));
    }

    private App anyApp() {
        return dice.oneOf(exchange.apps());
    }

    private List<Machine> someMachines() {
        return dice.shuffled(exchange.machines())
                .subList(0, dice.nextInt(1, exchange.machines().size()));
    }

    private void changeWeather() {
        network.setWeather(new Network.Weather(rate(), rate(), rate() / 4, rate()));
    }

    private double rate() {
        return dice.oneOf(List.of(0.0, 0.0, 0.01, 0.05, 0.3));
    }

    private void partition() {
        List<Machine> side = dice.chance(0.3) ? List.of(aLeader()) : someMachines();
        if (dice.chance(0.6)) {
            world.record(Fault.PARTITION, side);
            afterAWhile(network.isolate(side));
        } else {
            List<Machine> others = someMachines();
            boolean isDeaf = dice.nextBoolean();
            List<Machine> senders = isDeaf ? others : side;
            List<Machine> receivers = isDeaf ? side : others;
            world.record(Fault.ONE_WAY_PARTITION, senders + " to " + receivers);
            afterAWhile(network.block((from, to, _) -> senders.contains(from) && receivers.contains(to)));
        }
        if (dice.chance(0.3)) {
            side.forEach(machine -> machine.setHiddenFromApps(true));
            afterAWhile(() -> side.forEach(machine -> machine.setHiddenFromApps(false)));
        }
    }

    /** Stops many batches at one phase, for some members or all: the states from which a leader change is hardest. */
    private void loseOneKindOfMessage() {
        List<Machine> deaf = dice.chance(0.3) ? exchange.machines() : someMachines();
        Object kind = anyKindOfMessage();
        world.record(Fault.ONE_KIND_OF_MESSAGE_LOST, kind + " to " + deaf);
        afterAWhile(network.block((_, to, message) -> deaf.contains(to) && isOfKind(kind, message)));
    }

    /** Until the storm ends, some links lose one kind of message, or all, in one direction. Whatever that leaves behind piles up. */
    private void loseOneSideForGood() {
        Object kind = dice.chance(0.2) ? "everything" : anyKindOfMessage();
        List<Machine> senders = dice.chance(0.7) ? exchange.machines() : someMachines();
        double shareOfLinks = dice.oneOf(List.of(0.3, 0.5, 1.0));
        var deafTo = new LinkedHashMap<Machine, List<Machine>>();
        senders.forEach(sender -> deafTo.put(sender, dice.someOf(exchange.machines(), shareOfLinks)));
        world.record(Fault.LONG_ONE_SIDED_LOSS, kind + " " + deafTo);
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
        Machine machine = dice.nextBoolean() ? aLeader() : anyMachine();
        world.record(Fault.PAUSE, machine);
        machine.setPaused(true);
        afterAWhile(() -> machine.setPaused(false));
    }

    private void slowADisk() {
        Machine machine = anyMachine();
        world.record(Fault.SLOW_DISK, machine);
        machine.drives().setSyncTime(dice.anyScale(5 * World.MILLISECOND, World.SECOND));
        afterAWhile(() -> machine.drives().setSyncTime(World.MILLISECOND));
    }

    private void fillDisks() {
        List<Machine> machines = dice.nextBoolean() ? List.of(aLeader()) : someMachines();
        DiskSpace space = dice.nextBoolean() ? DiskSpace.LOW : DiskSpace.EXHAUSTED;
        world.record(Fault.FULL_DISK, machines);
        machines.forEach(machine -> machine.setDiskSpace(space));
        afterAWhile(() -> machines.forEach(machine -> machine.setDiskSpace(DiskSpace.ENOUGH)));
    }

    /** Jumps ahead stay short, so that the true date overtakes any batch that they dated within the patience. */
    private void shiftAClock() {
        Machine machine = anyMachine();
        boolean jumps = dice.nextBoolean();
        world.record(jumps ? Fault.CLOCK_JUMP : Fault.CLOCK_SKEW, machine);
        machine.clock()
                .setDateError(
                        jumps ? dice.oneOf(List.of(-86_400_000L, -45_000L, 45_000L)) : dice.nextLong(-20_000, 20_000));
    }

    private void crash(Machine machine) {
        Fault how = dice.oneOf(List.of(Fault.POWER_LOSS, Fault.POWER_LOSS, Fault.PROCESS_KILLED, Fault.FAILED_SYNC));
        stop(machine, how, dice.chance(0.6) ? 100 * World.MILLISECOND : 0);
    }

    private void stopGracefully() {
        Machine machine = dice.nextBoolean() ? aLeader() : anyMachine();
        machine.askToStop();
        afterAWhile(machine::start);
    }

    private void blackOut() {
        world.record(Fault.POWER_LOSS_EVERYWHERE, "everyone");
        long withinMicros = dice.nextBoolean() ? 0 : 4 * network.latencyMicros();
        exchange.machines().forEach(machine -> stop(machine, Fault.POWER_LOSS, withinMicros));
    }

    /** Stops it in the midst of a write, if one comes in time. At times the next recovery is cut short too. */
    private void stop(Machine machine, Fault how, long withinMicros) {
        machine.drives().failSoon(how);
        duringStorm(withinMicros, () -> {
            if (how == Fault.PROCESS_KILLED) {
                machine.kill();
            } else {
                machine.cutPower();
            }
            afterAWhile(() -> {
                if (dice.chance(0.1)) {
                    stop(machine, Fault.POWER_LOSS, World.MILLISECOND);
                }
                machine.start();
            });
        });
    }

    private void damageADisk() {
        Machine machine = dice.oneOf(exchange.honest());
        if (dice.chance(0.3)) {
            backups.computeIfAbsent(machine, _ -> new ArrayList<>())
                    .add(machine.drives().backUp());
            afterAWhile(() -> damage(machine));
        } else {
            damage(machine);
        }
    }

    /** A new machine with an empty disk takes the place of one whose keys are retired, whether or not that one knows. */
    void replace(Machine machine) {
        if (isRaging && machine.isHonest() && mayDamage(machine)) {
            machine.cutPower();
            if (machine.drives().wipe()) {
                machine.drives().keep(exchange.stage().keyring().latest());
                world.record(Milestone.MACHINE_REPLACED, machine);
            }
            afterAWhile(machine::start);
        }
    }

    private void damage(Machine machine) {
        Drives drives = machine.drives();
        if (!mayDamage(machine)) {
            return;
        }
        if (machine.isRunning() && dice.chance(0.15)) {
            drives.rot(true);
            return;
        }
        machine.cutPower();
        List<Drives.Backup> older = backups.getOrDefault(machine, List.of());
        if (!older.isEmpty() && dice.chance(0.8)) {
            drives.rollBackTo(dice.oneOf(older));
        } else if (dice.nextBoolean()) {
            drives.wipe();
        } else {
            drives.rot(false);
        }
        afterAWhile(machine::start);
    }

    /** At most f at a time, or too few voters would be left for them to rejoin; and never another's only witness. */
    private boolean mayDamage(Machine machine) {
        List<Drives> others = exchange.honest().stream()
                .filter(other -> !other.equals(machine))
                .map(Machine::drives)
                .toList();
        return others.stream().filter(Drives::isImpaired).count()
                        < exchange.stage().founders().maxFaulty()
                && others.stream().noneMatch(Drives::mayNeedAWitness);
    }
}
