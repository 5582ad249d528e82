package org.tallystick.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallystick.cold.ColdSettings;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.invariant.InvariantViolation;
import org.tallystick.simulator.machine.SimulatedBucket;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.TraceFormat;
import org.tallystick.simulator.world.World;
import org.tallystick.storage.Store;

/** Gives one group's members object stores, lets those fail during the storm, and checks afterwards that nothing is lost or kept too long. */
final class RandomColdHistory {
    /** Every partition with records gets a checkpoint within this time, and only what lies before one leaves the disk. */
    private static final long CHECKPOINT_MICROS = 65 * World.SECOND;

    private final SimulatedExchange group;
    private final World world;
    private final Dice dice;
    private final List<SimulatedMachine> machines;
    private final Map<SimulatedMachine, Runnable> backups = new HashMap<>();

    /** Call it before the machines start. */
    RandomColdHistory(SimulatedExchange group) {
        this.group = group;
        world = group.context().world();
        dice = world.dice();
        machines = new ArrayList<>(dice.someOf(group.machines(), dice.oneOf(List.of(0.6, 1.0, 1.0))));
        machines.forEach(machine -> machine.storage().useColdHistory(drawSettings()));
    }

    /** For a new member's machine, before it starts. */
    void equip(SimulatedMachine machine) {
        if (dice.chance(0.8)) {
            machine.storage().useColdHistory(drawSettings());
            machines.add(machine);
        }
    }

    /** A cache holds nothing or everything, because what it would evict does not follow from the seed. */
    private ColdSettings drawSettings() {
        return new ColdSettings(
                dice.anyScale(20, 2000),
                dice.anyScale(200, 1000),
                (int) dice.anyScale(2 * Limits.KIB, 32 * Limits.KIB),
                dice.anyScale(1000, 5000),
                dice.nextBoolean() ? 0 : 1L << 40,
                1);
    }

    private static SimulatedBucket bucketOf(SimulatedMachine machine) {
        return Objects.requireNonNull(machine.storage().bucket());
    }

    void failDuring(RandomFaults storm) {
        List<Consumer<SimulatedMachine>> kinds = List.of(
                machine -> putInto(SimulatedBucket.State.DOWN, Milestone.COLD_STORE_DOWN, machine, storm),
                machine -> putInto(SimulatedBucket.State.FULL, Milestone.COLD_STORE_FULL, machine, storm),
                machine -> putInto(SimulatedBucket.State.SPOILING, Milestone.COLD_UPLOADS_SPOILT, machine, storm),
                machine -> loseObjects(machine, storm));
        for (Consumer<SimulatedMachine> kind : dice.someOf(kinds, machines.isEmpty() ? 0 : 0.5)) {
            world.repeat(
                    dice.anyScale(500 * World.MILLISECOND, 6 * World.SECOND),
                    storm::isRaging,
                    () -> kind.accept(dice.oneOf(machines)));
        }
    }

    /** None of these costs a node any history, so they may befall all members at once. */
    private void putInto(
            SimulatedBucket.State state, Milestone milestone, SimulatedMachine machine, RandomFaults storm) {
        world.record(milestone, machine);
        bucketOf(machine).setState(state);
        storm.afterAWhile(() -> bucketOf(machine).setState(SimulatedBucket.State.SOUND));
    }

    private void loseObjects(SimulatedMachine machine, RandomFaults storm) {
        Runnable rollBack = backups.put(machine, bucketOf(machine).backUp());
        if (machine.isHonest() && storm.mayDamage(machine)) {
            machine.storage().markBucketRotten();
            if (rollBack != null && dice.nextBoolean()) {
                rollBack.run();
            } else {
                bucketOf(machine).spoil(dice.oneOf(List.of(0.05, 0.3, 1.0)));
            }
        }
    }

    void endFailures() {
        machines.forEach(machine -> bucketOf(machine).setState(SimulatedBucket.State.SOUND));
    }

    /** Few storms are long enough for a long retention's history to go cold. So it waits for that, and then a disk or a store is lost. */
    void loseOneOnceAllIsCold() {
        SimulatedMachine machine = dice.oneOf(group.honest());
        if (!machines.contains(machine)
                || group.honest().stream().anyMatch(other -> other.storage().isDamaged())) {
            return;
        }
        group.runFor(CHECKPOINT_MICROS);
        // A member needs a quorum of others to rejoin, and liars do not help.
        if (group.honest().size() > group.context().quorum() && dice.chance(0.7)) {
            machine.cutPower();
            machine.storage().wipe();
            machine.start();
            group.runUntil(machine::isVoting);
        } else {
            machine.storage().markBucketRotten();
            bucketOf(machine).spoil(dice.oneOf(List.of(0.1, 1.0)));
        }
        watch().run();
    }

    /** Returns what waits until each honest node has mended its store unasked. All groups are watched side by side. */
    Runnable watch() {
        List<SimulatedMachine> honest =
                machines.stream().filter(group.honest()::contains).toList();
        List<Supplier<Optional<String>>> mending =
                honest.stream().map(SimulatedMachine::watchColdHistory).toList();
        mending.forEach(watch -> {
            var _ = watch.get();
        });
        return () -> awaitWholeLogs(honest, mending);
    }

    /** Each must then hold no expired segment, and read and search all of its log. */
    private void awaitWholeLogs(List<SimulatedMachine> honest, List<Supplier<Optional<String>>> mending) {
        group.await(
                Invariant.ROT_IS_REPAIRED,
                () -> mending.stream().map(Supplier::get).toList().stream()
                        .flatMap(Optional::stream)
                        .findFirst());
        for (SimulatedMachine machine : honest) {
            List<SegmentName> expired = bucketOf(machine).segments().stream()
                    .filter(name -> name.lastHeight() <= machine.store().startHeight(name.partition()))
                    .toList();
            machine.store().localLog().partitions().forEach(partition -> requireWhole(machine, partition));
            group.await(
                    Invariant.EXPIRED_DATA_GOES,
                    () -> expired.isEmpty()
                            ? Optional.empty()
                            : bucketOf(machine).segments().stream()
                                    .filter(expired::contains)
                                    .findFirst()
                                    .map(name -> machine + " keeps " + name));
        }
    }

    private void requireWhole(SimulatedMachine machine, int partition) {
        Store store = machine.store();
        try {
            for (long reached = store.startHeight(partition); reached < store.height(partition); ) {
                if (store.localLog().nextOnDisk(partition, reached) > reached + 1) {
                    world.coverage().count(Milestone.COLD_HISTORY_READ);
                }
                CertifiedRange range = store.read(partition, reached, 1).orElseThrow();
                Batch batch = dice.oneOf(range.batches());
                Invariant.P2_ONE_LOG.require(
                        range.first().height() == reached + 1
                                && group.context()
                                        .messageRecord()
                                        .isCertified(
                                                partition,
                                                range.last().height(),
                                                range.last().hash())
                                && (batch.isCheckpoint()
                                        || store.heightOfOffset(partition, batch.firstOffset())
                                                .equals(Optional.of(batch.height()))),
                        () -> machine + " holds or finds another batch than " + TraceFormat.batch(batch));
                reached = range.last().height();
            }
        } catch (DamagedHistoryException e) {
            throw new InvariantViolation(Invariant.NOTHING_IS_DROPPED_EARLY, machine + " found: " + e.getMessage(), e);
        }
    }
}
