package org.tallystick.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tallystick.faults.lies.Dice;
import org.tallystick.simulator.invariant.HonestMembers;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.machine.SimulatedStorage;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** Loses more disks of one group than it can bear, and has the members recover, while the storm goes on around them. */
final class RandomRecoveries {
    private final SimulatedExchange group;
    private final RandomTraffic traffic;
    private final RandomFaults storm;
    private final World world;
    private final Dice dice;
    private final boolean mayLose;
    private final boolean outlivesLostDecisions;
    private final Map<SimulatedMachine, List<SimulatedStorage.Backup>> backups = new HashMap<>();
    private int number;

    /** @param outlivesLostDecisions false if the run has decisions other than new topics, which the simulator cannot take back */
    RandomRecoveries(
            SimulatedExchange group,
            RandomTraffic traffic,
            RandomFaults storm,
            boolean mayLose,
            boolean outlivesLostDecisions) {
        this.outlivesLostDecisions = outlivesLostDecisions;
        this.group = group;
        this.traffic = traffic;
        this.storm = storm;
        this.mayLose = mayLose;
        world = group.context().world();
        dice = world.dice();
        backUpSome();
        world.repeat(3 * World.SECOND, storm::isRaging, this::backUpSome);
        world.repeat(World.SECOND, () -> true, this::rebuildAStrayedNode);
    }

    private List<SimulatedMachine> members() {
        return group.context().members().stream().map(group::member).toList();
    }

    private void backUpSome() {
        for (SimulatedMachine machine : dice.someOf(members(), 0.5)) {
            if (!machine.storage().isRotten()) {
                backups.computeIfAbsent(machine, _ -> new ArrayList<>())
                        .add(machine.storage().backUp());
            }
        }
    }

    /** As the guide tells the operator of a node that holds lost messages. */
    private void rebuildAStrayedNode() {
        for (SimulatedMachine machine : group.honest()) {
            if (storm.mayLoseDisks() && group.context().checker().needsRebuilding(machine.member())) {
                group.context().checker().excuseIfSilent(machine.member());
                machine.kill();
                if (machine.storage().wipe()) {
                    world.record(Milestone.STRAYED_NODE_REBUILT, machine);
                }
                machine.start();
            }
        }
    }

    /** Returns false if the run cannot go on, because the members have lost decisions that the simulator cannot take back. */
    boolean strike() {
        storm.setLosingDisks(false);
        List<SimulatedMachine> unimpaired = dice.shuffled(group.honest()).stream()
                .filter(machine -> !machine.storage().isImpaired() && isStaying(machine))
                .toList();
        int spare = Math.max(
                0,
                (int) group.honest().stream().filter(this::isStaying).count()
                        - group.context().quorum());
        int room = mayLose ? unimpaired.size() : unimpaired.size() - keepers();
        room = Math.max(0, room);
        int missingCount = dice.chance(0.3) ? dice.nextInt(Math.min(spare, room) + 1) : 0;
        int lostCount = dice.chance(0.7) ? room - missingCount : dice.nextInt(room - missingCount + 1);
        if (mayLose && dice.chance(0.6)) {
            lostCount = Math.max(0, lostCount - dice.nextInt(1, group.context().maxFaulty() + 1));
        }
        if (mayLose && unimpaired.size() - missingCount - lostCount < keepers()) {
            members().forEach(machine -> machine.storage().mayComeToHoldTheOnlyCopy());
        }
        List<SimulatedMachine> missing = unimpaired.subList(0, missingCount);
        List<SimulatedMachine> lost = unimpaired.subList(missingCount, missingCount + lostCount);
        leaveBehind(unimpaired.subList(missingCount + lostCount, unimpaired.size()));
        Stream.concat(
                        lost.stream(),
                        group.honest().stream()
                                .filter(machine -> machine.storage().isRotten()))
                .forEach(this::loseDisk);
        boolean goesOn = recover(missing);
        storm.setLosingDisks(true);
        return goesOn;
    }

    /**
     * So many honest members are neither lost nor missing that any quorum holds one of them, also one from before the last member came or left. Among
     * 3f + 1 founders that is f + 1.
     */
    private int keepers() {
        HonestMembers members = group.context().checker().honestMembers();
        List<Integer> before = members.seatsOf(Math.max(0, members.generation() - 1));
        int stayed =
                SimulatedMembers.quorumOf(before.size()) - (members.present().containsAll(before) ? 0 : 1);
        return members.present().size() - Math.min(stayed, group.context().quorum()) + 1;
    }

    private boolean isStaying(SimulatedMachine machine) {
        return group.context().checker().honestMembers().isStaying(machine.member());
    }

    /** Up to f of the survivors miss the last batches before the disks are lost, so that few hold those. */
    private void leaveBehind(List<SimulatedMachine> survivors) {
        List<SimulatedMachine> behind = survivors.subList(
                0, dice.chance(0.7) ? Math.min(survivors.size(), group.context().maxFaulty()) : 0);
        Runnable heal = group.network().isolate(behind);
        for (int bursts = dice.nextInt(1, 6); bursts > 0; bursts--) {
            traffic.burst();
            group.runFor(dice.anyScale(group.network().latencyMicros(), 2 * World.SECOND));
        }
        if (dice.nextBoolean()) {
            group.cutPowerEverywhere();
            group.machines().forEach(this::startSoon);
        } else {
            behind.forEach(SimulatedMachine::cutPower);
            behind.forEach(this::startSoon);
        }
        world.after(mayLose ? dice.anyScale(1, 10 * World.SECOND) : 0, heal);
    }

    private void startSoon(SimulatedMachine machine) {
        world.after(dice.anyScale(10 * World.MILLISECOND, 4 * World.SECOND), () -> {
            if (storm.isRaging()) {
                machine.start();
            }
        });
    }

    private void loseDisk(SimulatedMachine machine) {
        machine.cutPower();
        List<SimulatedStorage.Backup> older = backups.getOrDefault(machine, List.of());
        if (!older.isEmpty() && dice.chance(0.6)) {
            machine.storage().loseAllSince(dice.oneOf(older));
        } else {
            machine.storage().loseAll();
        }
        startSoon(machine);
    }

    /** An attempt may be given up after some have reported, or after some have enacted it. */
    private boolean recover(List<SimulatedMachine> missing) {
        while (true) {
            pause();
            var attempt = new RecoveryAttempt(group, ++number);
            int seats = group.context().size();
            var present = new ArrayList<>(dice.shuffled(members()));
            present.removeAll(missing);
            boolean endsEarly = dice.chance(0.1);
            for (SimulatedMachine machine :
                    present.subList(0, endsEarly ? dice.nextInt(present.size()) : present.size())) {
                report(attempt, machine);
                moveOn(machine);
            }
            if (endsEarly) {
                continue;
            }
            // A seat that was proposed before the loss may have been added since.
            for (; seats < group.context().size(); seats++) {
                present.add(group.member(seats));
                report(attempt, group.member(seats));
            }
            if (!attempt.plan(mayLose) || (attempt.losesDecisions() && !outlivesLostDecisions)) {
                return false;
            }
            if (attempt.losesDecisions()) {
                traffic.startAfresh();
            }
            List<SimulatedMachine> enactors = dice.shuffled(members()).stream()
                    .filter(machine -> machine.isHonest() ? present.contains(machine) : dice.nextBoolean())
                    .toList();
            endsEarly = dice.chance(0.1);
            for (SimulatedMachine machine :
                    enactors.subList(0, endsEarly ? dice.nextInt(enactors.size()) : enactors.size())) {
                attempt.enact(machine);
                moveOn(machine);
            }
            if (!endsEarly) {
                attempt.onEnactedEverywhere();
                members().stream()
                        .filter(machine -> mayLose && !machine.isHonest())
                        .findFirst()
                        .ifPresent(liar -> world.after(1, () -> traffic.revisitAt(liar.member())));
                return true;
            }
        }
    }

    /** A liar may keep silent, report from an old backup, or go on voting from a copy of the disk that it had before. */
    private void report(RecoveryAttempt attempt, SimulatedMachine machine) {
        if (machine.isHonest()) {
            attempt.report(machine);
        } else if (dice.chance(0.7)) {
            machine.kill();
            SimulatedStorage.Backup before = machine.storage().backUp();
            List<SimulatedStorage.Backup> older = backups.getOrDefault(machine, List.of());
            if (!older.isEmpty() && dice.chance(0.3)) {
                machine.storage().loseAllSince(dice.oneOf(older));
            }
            attempt.reportFalsely(machine);
            if (dice.nextBoolean()) {
                machine.storage().loseAllSince(before);
            }
        }
    }

    private void moveOn(SimulatedMachine machine) {
        if (dice.chance(0.7)) {
            machine.start();
        } else {
            startSoon(machine);
        }
        pause();
    }

    private void pause() {
        if (dice.nextBoolean()) {
            group.runFor(dice.anyScale(World.MILLISECOND, 2 * World.SECOND));
        }
    }
}
