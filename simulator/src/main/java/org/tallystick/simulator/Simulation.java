package org.tallystick.simulator;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Message;
import org.tallystick.consensus.Tuning;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.invariant.Violation;
import org.tallystick.simulator.lie.Lie;
import org.tallystick.simulator.machine.Machine;
import org.tallystick.simulator.world.Coverage;
import org.tallystick.simulator.world.Dice;
import org.tallystick.simulator.world.Founders;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

/** One random run: a storm of faults and lies, then a calm in which everything must come right. */
public final class Simulation {
    /** @param violation null if every invariant held */
    public record Outcome(
            long seed,
            int members,
            long simulatedMicros,
            long fingerprint,
            Coverage coverage,
            @Nullable Violation violation) {}

    private final World world;
    private final Dice dice;
    private final SimulatedExchange exchange;
    private final Founders founders;
    private final Traffic traffic;

    private Simulation(World world) {
        this.world = world;
        dice = world.dice();
        exchange = new SimulatedExchange(world, dice.oneOf(List.of(4, 4, 4, 7, 7, 7, 7, 10)), drawTuning(dice));
        founders = exchange.stage().founders();
        traffic = new Traffic(exchange);
    }

    public static Outcome run(long seed, @Nullable Consumer<String> trace) {
        var world = new World(seed, trace);
        var simulation = new Simulation(world);
        Violation violation = null;
        try {
            simulation.run();
        } catch (Violation e) {
            violation = e;
        }
        return new Outcome(
                seed, simulation.founders.size(), world.nowMicros(), world.fingerprint(), world.coverage(), violation);
    }

    /** The real timers, except that leadership may be handed back soon enough to happen within a storm. */
    private static Tuning drawTuning(Dice dice) {
        Tuning real = Tuning.DEFAULT;
        return new Tuning(
                real.paceMicros(),
                real.heartbeatMicros(),
                real.silenceMicros(),
                real.minPatienceMicros(),
                dice.nextBoolean() ? real.probationMicros() : 2 * World.SECOND,
                real.clockToleranceMillis());
    }

    private void run() {
        exchange.network().setLatency(dice.anyScale(100, (dice.chance(0.2) ? 150 : 20) * World.MILLISECOND));
        recruitLiars();
        exchange.startAll();
        traffic.addTopic();
        if (dice.chance(0.85)) {
            exchange.runUntil(traffic::hasAllTopics);
        }
        weatherTheStorm();
        if (!awaitAQuorumOfHonestVoters()) {
            world.record(Milestone.PROGRESS_NOT_OWED, "calm");
            return;
        }
        if (dice.nextBoolean()) {
            leaveABareQuorum();
        }
        exchange.runUntil(traffic::hasAllTopics);
        exchange.runUntilAppsAreDone();
        traffic.publishEverywhere();
        exchange.runUntilAppsAreDone();
        exchange.startAll();
        exchange.runUntilCaughtUp(exchange.honest());
        world.record(Milestone.PROGRESS_RESUMED, "calm");
        if (dice.chance(0.3)) {
            traffic.topics().stream()
                    .filter(topic -> topic.retention().millis() < 10_000)
                    .forEach(exchange::runUntilExpired);
            exchange.runUntilSpaceIsFreed();
        }
        List<Machine> rotten = exchange.honest().stream()
                .filter(machine -> machine.drives().isRotten())
                .toList();
        rotten.forEach(exchange::runUntilMended);
        if (!rotten.isEmpty() || dice.chance(0.3)) {
            readFromOneMemberAlone(dice.oneOf(rotten.isEmpty() ? exchange.honest() : rotten));
        }
    }

    private void recruitLiars() {
        int liars = dice.oneOf(List.of(0, 1, founders.maxFaulty(), founders.maxFaulty(), founders.maxFaulty()));
        List<Lie> lies = dice.someOf(List.of(Lie.values()), dice.oneOf(List.of(0.08, 0.2, 0.5)));
        double eagerness = dice.oneOf(List.of(0.1, 0.4, 1.0));
        double twinChance = dice.chance(0.25) ? 0.8 : 0;
        // The first topic's first partition is the busiest, and member 1 leads it.
        var order = new LinkedHashSet<>(dice.someOf(List.of(1), 0.5));
        order.addAll(dice.shuffled(founders.members()));
        for (int member : List.copyOf(order).subList(0, liars)) {
            if (dice.chance(twinChance)) {
                exchange.addTwinOf(member);
            } else {
                exchange.conspiracy().recruit(exchange.member(member), lies, eagerness);
                world.trace(exchange.member(member), () -> "will tell " + lies + " with eagerness " + eagerness);
            }
        }
        exchange.conspiracy().setLying(false);
    }

    private void weatherTheStorm() {
        long durationMicros = dice.anyScale(3 * World.SECOND, 20 * World.SECOND);
        var storm = new Storm(exchange, traffic);
        exchange.conspiracy().setLying(true);
        pickSides();
        world.repeat(dice.anyScale(World.SECOND, 30 * World.SECOND), storm::isRaging, this::pickSides);
        exchange.network().block(this::separatesTwins);
        traffic.flow(durationMicros, storm::isRaging);
        storm.begin();
        world.repeat(World.SECOND / 4, () -> true, this::noteRecoveries);
        exchange.runFor(durationMicros);
        storm.end();
        exchange.network().block(this::separatesTwins);
    }

    /** Chooses the liars' victims, and which of each pair of twins each other machine deals with. */
    private void pickSides() {
        List<Integer> honest = dice.shuffled(exchange.stage().auditor().cast().honest());
        List<Integer> victims =
                honest.subList(0, dice.nextBoolean() ? founders.maxFaulty() : dice.nextInt(1, honest.size() + 1));
        exchange.conspiracy().targets(victims);
        world.trace("liars", () -> "target " + victims);
    }

    /** Victims deal with the second twins, and the rest with the first. */
    private boolean separatesTwins(Machine from, Machine to, PeerMessage message) {
        return exchange.conspiracy().isLying()
                ? (hasTwin(from) || hasTwin(to)) && isOnSecondSide(from) != isOnSecondSide(to)
                : isSecondTwin(from) || isSecondTwin(to);
    }

    private boolean isSecondTwin(Machine machine) {
        return !exchange.member(machine.member()).equals(machine);
    }

    private boolean hasTwin(Machine machine) {
        List<Machine> all = exchange.machines();
        return all.subList(founders.size(), all.size()).stream().anyMatch(twin -> twin.member() == machine.member());
    }

    private boolean isOnSecondSide(Machine machine) {
        return isSecondTwin(machine) || exchange.conspiracy().isVictim(machine.member());
    }

    private void noteRecoveries() {
        for (Machine machine : exchange.honest()) {
            if (machine.drives().isDamaged() && machine.isVoting()) {
                machine.drives().markRecovered();
            }
        }
    }

    /**
     * A member that has lost its disk needs a quorum of others to rejoin. If that takes a liar's vote, the liars stop for a
     * while. They may have done lasting harm to their own nodes, so nothing is owed unless that works.
     */
    private boolean awaitAQuorumOfHonestVoters() {
        BooleanSupplier hasQuorum = () -> exchange.honest().stream()
                        .filter(machine -> !machine.drives().isDamaged())
                        .count()
                >= founders.quorum();
        exchange.conspiracy().setLying(false);
        boolean isOwed = exchange.reaches(hasQuorum, SimulatedExchange.PATIENCE_MICROS / 2);
        exchange.conspiracy().setLying(true);
        return isOwed;
    }

    /** Those that can be spared stay down, so that nothing can wait for their return. */
    private void leaveABareQuorum() {
        List<Machine> sound = dice.shuffled(exchange.honest()).stream()
                .filter(machine -> !machine.drives().isImpaired())
                .toList();
        if (exchange.honest().stream().noneMatch(machine -> machine.drives().mayNeedAWitness())) {
            sound.stream().skip(founders.quorum()).forEach(Machine::cutPower);
        }
    }

    private void readFromOneMemberAlone(Machine alone) {
        exchange.machines().stream().filter(machine -> !machine.equals(alone)).forEach(Machine::cutPower);
        if (dice.nextBoolean()) {
            alone.cutPower();
            alone.start();
        }
        Publication hopeless = traffic.publishOne();
        Invariant.P5_READABLE_WHEN_CUT_OFF.require(
                exchange.reaches(() -> alone.is(Standing.CUT_OFF), SimulatedExchange.PATIENCE_MICROS),
                () -> alone + " does not say that it is cut off");
        Topic topic = traffic.topics().getFirst();
        SubscriberApp reader = exchange.readerOfOnly(alone.member(), topic);
        BooleanSupplier hasReadAll = () -> IntStream.range(0, topic.partitionCount())
                .allMatch(index -> reader.nextOffset(index) >= endOffsetAt(alone, topic.partitionId(index)));
        Invariant.P5_READABLE_WHEN_CUT_OFF.require(
                exchange.reaches(hasReadAll, SimulatedExchange.PATIENCE_MICROS)
                        && reader.received().stream().allMatch(Message::possiblyStale),
                () -> alone + " did not serve all that it holds, or served it as fresh");
        Invariant.P5_NO_ACKNOWLEDGEMENT_WITHOUT_QUORUM.require(
                !hopeless.isAcknowledged(), () -> alone + " alone acknowledged a message");
    }

    private long endOffsetAt(Machine machine, int partition) {
        int height = (int) machine.height(partition);
        return height == 0
                ? 0
                : exchange.stage()
                        .chronicle()
                        .log(partition)
                        .get(height - 1)
                        .header()
                        .nextOffset();
    }
}
