package org.tallystick.simulator;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Message;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.faults.lies.Dice;
import org.tallystick.faults.lies.Lie;
import org.tallystick.faults.lies.RecoveryLies;
import org.tallystick.faults.lies.RetiredKeyLies;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.invariant.InvariantViolation;
import org.tallystick.simulator.lie.KeyThieves;
import org.tallystick.simulator.lie.OldQuorums;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Coverage;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;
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
            @Nullable InvariantViolation violation) {}

    /** How much later data may go while clocks are apart. See "Retention" in docs/reference/protocol.md. */
    private static final long LATER_TRIM_MICROS = 110 * World.SECOND;

    /** How much longer a message takes whose ID has expired: a publisher seeks a trimmed proof for two minutes. */
    private static final long EXPIRY_MICROS = 120 * World.SECOND;

    // The costly kinds of run, as shares of all seeds.
    private static final double LONG_STORMS = 0.1;
    private static final double BULK = 0.015;
    private static final double LONG_OUTAGES = 0.2;
    private static final double FLOODS = 0.02;
    private static final double OUTLASTED_REMOVALS = 0.3;

    /** A liar that tells one of these has nothing left to tell many other lies with, so few seeds draw them. */
    private static final List<Lie> WITHHOLDING = List.of(Lie.ENVELOPES_WITHHELD, Lie.NEWS_WITHHELD);

    private final World world;
    private final Dice dice;
    private final SimulatedExchange exchange;
    private final List<SimulatedExchange> groups;
    private final SimulatedMembers founders;
    private final RandomTraffic traffic;
    private final boolean isStormLong;
    /** Among the changes of the number of members. */
    private final double shareOfLeaves;

    private final Set<Variant> variants;
    private final List<Lie> lies = new ArrayList<>();
    private double eagerness;
    private boolean isCalm;

    /** A liar's node may stay halted after a recovery. So with too few honest voters no leader can lead, and each is accused. */
    private final List<StandingAudit> awaitingVoters = new ArrayList<>();

    private final @Nullable RandomGovernance governance;
    private final @Nullable RandomSecrets secrets;
    private final @Nullable RandomGuests guests;

    /** By group. Empty in the runs in which all history stays on the disks. */
    private List<RandomColdHistory> cold = List.of();

    /** Null in the runs in which the roster stays as it is. */
    private final @Nullable RandomRosterChanges rosterChanges;

    private Simulation(World world, int groupCount, Set<Variant> variants) {
        this.variants = variants;
        boolean hasPolitics = has(Variant.POLITICS);
        this.world = world;
        dice = world.dice();
        isStormLong = dice.chance(LONG_STORMS);
        shareOfLeaves = has(Variant.RESIZES) ? dice.oneOf(List.of(0.0, 0.5, 0.5, 0.9)) : 0;
        exchange = new SimulatedExchange(
                world,
                dice.oneOf(
                        shareOfLeaves > 0.5
                                ? List.of(5, 5, 6, 7, 7, 7, 8, 10)
                                : has(Variant.RESIZES)
                                        ? List.of(4, 4, 4, 4, 5, 6, 6, 7, 9)
                                        : List.of(4, 4, 4, 7, 7, 7, 7, 10)),
                groupCount,
                groupCount == 1 ? 1 : dice.nextInt(1, groupCount + 1),
                drawTuning(dice, dice.chance(isStormLong ? 0.8 : 0.2)));
        groups = exchange.groups();
        founders = exchange.context().founders();
        world.allowEventsFor(founders.size(), groupCount);
        if (recovers()) {
            exchange.awaitPlacements();
        }
        if (shareOfLeaves > 0) {
            chooseHomes();
        }
        traffic = new RandomTraffic(exchange);
        governance = hasPolitics ? new RandomGovernance(exchange) : null;
        secrets = has(Variant.SECRETS) ? new RandomSecrets(exchange) : null;
        guests = has(Variant.GUESTS) ? new RandomGuests(exchange, traffic) : null;
        rosterChanges = has(Variant.ROSTERS) || has(Variant.RESIZES)
                ? new RandomRosterChanges(exchange, !hasPolitics && secrets == null && guests == null)
                : null;
        exchange.setOnNewSeat(this::welcome);
        exchange.setOnLeft(this::seeOff);
    }

    /** The first founder owns the topics of politics and of guests, and an encrypted topic needs more readers than can be away. */
    private void chooseHomes() {
        var homes = new LinkedHashSet<>(has(Variant.POLITICS) || has(Variant.GUESTS) ? List.of(0) : List.<Integer>of());
        homes.addAll(dice.shuffled(founders.members()));
        exchange.context().keyring().setHomes(List.copyOf(homes).subList(0, has(Variant.SECRETS) ? 4 : 2));
    }

    private boolean has(Variant variant) {
        return variants.contains(variant);
    }

    public static Outcome run(long seed, @Nullable Consumer<String> trace) {
        return run(seed, 1, trace);
    }

    /** Each group has a storm of its own, and the same members lie in all. Some groups may be added meanwhile. */
    public static Outcome run(long seed, int groups, @Nullable Consumer<String> trace) {
        return run(seed, groups, Set.of(), trace);
    }

    public static Outcome run(long seed, int groups, Set<Variant> variants, @Nullable Consumer<String> trace) {
        var world = new World(seed, trace);
        var simulation = new Simulation(world, groups, variants);
        InvariantViolation violation = null;
        try {
            simulation.run();
        } catch (InvariantViolation e) {
            violation = e;
        } catch (RuntimeException e) {
            violation = new InvariantViolation(Invariant.NO_CRASH, "the simulator itself stopped: " + e, e);
        }
        return new Outcome(
                seed, simulation.founders.size(), world.nowMicros(), world.fingerprint(), world.coverage(), violation);
    }

    /**
     * The real timers, except that leadership may be handed back soon enough to happen within a storm. The limit on
     * uncertified batches may be a tiny part of the real one, which takes gigabytes and a minute of CPU to reach.
     */
    private static Tuning drawTuning(Dice dice, boolean hasSmallLimit) {
        Tuning real = Tuning.DEFAULT;
        return new Tuning(
                real.paceMicros(),
                real.heartbeatMicros(),
                real.silenceMicros(),
                real.minPatienceMicros(),
                dice.nextBoolean() ? real.probationMicros() : 2 * World.SECOND,
                real.clockToleranceMillis(),
                hasSmallLimit ? dice.anyScale(Limits.KIB, 32 * Limits.KIB) : real.uncertifiedBytes());
    }

    private void run() {
        groups.forEach(group ->
                group.network().setLatency(dice.anyScale(100, (dice.chance(0.2) ? 150 : 20) * World.MILLISECOND)));
        if (has(Variant.EXPIRING_IDS)) {
            traffic.addExpiringIds();
        }
        if (has(Variant.REGISTERS)) {
            traffic.addRegisters();
        }
        recruitLiars();
        if (has(Variant.RESIZES) && dice.nextBoolean()) {
            groups.forEach(group -> new OldQuorums(group.context(), group.conspiracy()));
        }
        if (has(Variant.COLD) || has(Variant.MIRRORS)) {
            cold = groups.stream().map(RandomColdHistory::new).toList();
        }
        if (has(Variant.MIRRORS)) {
            exchange.context().network().openMirrors();
        }
        List<MemoryAudit> memory = groups.stream().map(MemoryAudit::new).toList();
        groups.forEach(SimulatedExchange::startAll);
        groups.forEach(_ -> traffic.addTopic());
        if (!isStormLong && dice.chance(BULK)) {
            traffic.addBulk();
        }
        if (has(Variant.LINKS)) {
            groups.forEach(this::layLinks);
        }
        withPolitics(RandomGovernance::addTopic);
        withSecrets(RandomSecrets::addTopic);
        withGuests(RandomGuests::addTopic);
        if (dice.chance(0.85)) {
            exchange.runUntil(traffic::hasAllTopics);
            if (rosterChanges != null && has(Variant.RESIZES) && dice.chance(0.3)) {
                resizeFirst(rosterChanges);
            }
            if (rosterChanges != null && has(Variant.ROSTERS) && dice.nextBoolean()) {
                retireManyKeys(rosterChanges);
            }
            if (rosterChanges != null && has(Variant.ROSTERS) && dice.chance(0.3)) {
                letOtherSeatsLieFirst(rosterChanges);
            }
        }
        if (!weatherTheStorm()) {
            world.record(Milestone.PROGRESS_NOT_OWED, "storm");
            return;
        }
        isCalm = true;
        if (recovers()) {
            exchange.runUntil(() -> honestMachines().noneMatch(this::needsRebuilding));
        }
        if (!awaitAQuorumOfHonestVoters() || !awaitOneAmongThoseThatStay()) {
            world.record(Milestone.PROGRESS_NOT_OWED, "calm");
            return;
        }
        awaitingVoters.forEach(StandingAudit::begin);
        withSecrets(RandomSecrets::listEnoughReaders);
        if (dice.nextBoolean()) {
            groups.forEach(this::leaveABareQuorum);
        }
        allowForExpiry();
        exchange.await(Invariant.PROGRESS, this::firstPending);
        if (rosterChanges != null) {
            exchange.runUntil(rosterChanges::isComplete);
        }
        if (dice.chance(0.3)) {
            carryOnAsUsual();
        }
        if (secrets != null && dice.chance(OUTLASTED_REMOVALS)) {
            secrets.outlastARemoval();
        }
        if (has(Variant.MIRRORS)) {
            traffic.topics().forEach(_ -> addLateSubscriber());
        }
        traffic.publishEverywhere();
        withPolitics(RandomGovernance::publish);
        withSecrets(RandomSecrets::publish);
        withGuests(RandomGuests::publish);
        allowForExpiry();
        exchange.runUntilAppsAreDone();
        groups.forEach(SimulatedExchange::startAll);
        groups.forEach(group -> group.runUntilCaughtUp(group.honest()));
        if (rosterChanges != null) {
            exchange.runUntil(rosterChanges::isDoneEverywhere);
        }
        world.record(Milestone.PROGRESS_RESUMED, "calm");
        memory.forEach(MemoryAudit::awaitRelease);
        if (dice.chance(0.3)) {

            traffic.topics().stream()
                    .filter(topic -> topic.retention().millis() < 10_000)
                    .forEach(topic ->
                            exchange.runUntilExpired(topic, has(Variant.CLOCKS_APART) ? LATER_TRIM_MICROS : 0));
            groups.forEach(SimulatedExchange::runUntilSpaceIsFreed);
        }
        List<SimulatedMachine> rotten = honestMachines()
                .filter(machine -> machine.storage().owesARepair())
                .toList();
        rotten.forEach(exchange::runUntilMended);
        cold.stream().map(RandomColdHistory::watch).toList().forEach(Runnable::run);
        if (has(Variant.COLD) && dice.chance(0.4)) {
            dice.oneOf(cold).loseOneOnceAllIsCold();
        }
        SimulatedExchange hosts = exchange.group(traffic.topics().getFirst().groupOf(0));
        List<SimulatedMachine> mended =
                rotten.stream().filter(hosts.machines()::contains).toList();
        if (!mended.isEmpty() || dice.chance(0.3)) {
            readFromOneMemberAlone(dice.oneOf(mended.isEmpty() ? hosts.honest() : mended));
        }
    }

    /** It reads from the beginning, and so has a backlog. */
    private void addLateSubscriber() {
        if (!traffic.topics().isEmpty()) {
            exchange.subscriberAt(exchange.context().anyHome(), dice.oneOf(traffic.topics()));
        }
    }

    private void allowForExpiry() {
        if (has(Variant.EXPIRING_IDS)) {
            exchange.reaches(() -> firstPending().isEmpty(), EXPIRY_MICROS);
        }
    }

    /** A link takes the distances of both its ends. The narrowest still carries all of a run's messages within the patience. */
    private void layLinks(SimulatedExchange group) {
        long farthestMicros = dice.oneOf(List.of(10L, 60L, 200L)) * World.MILLISECOND;
        long narrowestBytesPerSecond = traffic.hasLargeMessages() ? 5_000_000 : dice.oneOf(List.of(125_000, 1_250_000));
        List<Long> distances = exchange.context().members().stream()
                .map(_ -> dice.anyScale(farthestMicros / 100, farthestMicros))
                .toList();
        for (SimulatedMachine from : group.machines()) {
            for (SimulatedMachine to : group.machines()) {
                long micros = distances.get(from.member()) + distances.get(to.member());
                long bytesPerSecond = dice.anyScale(narrowestBytesPerSecond, 100 * narrowestBytesPerSecond);
                group.network().shapeLink(from, to, micros, bytesPerSecond);
            }
        }
    }

    /** All that the storm has left undone has one deadline. */
    private Optional<String> firstPending() {
        if (!traffic.hasAllTopics()
                || (governance != null && !governance.isSettled())
                || (secrets != null && !secrets.isSettled())
                || (guests != null && !guests.isSettled())) {
            return Optional.of("a topic or motion is not decided");
        }
        return exchange.apps().stream()
                .flatMap(app -> app.unfinished().stream())
                .findFirst();
    }

    /** Gives the liars time, and batches, to work on with no accident to blame. */
    private void carryOnAsUsual() {
        long untilMicros = world.nowMicros() + dice.anyScale(8 * World.SECOND, 20 * World.SECOND);
        world.repeat(World.SECOND / 2, () -> world.nowMicros() < untilMicros, traffic::burst);
        exchange.runFor(untilMicros - world.nowMicros());
    }

    private void withPolitics(Consumer<RandomGovernance> step) {
        if (governance != null) {
            step.accept(governance);
        }
    }

    private void withGuests(Consumer<RandomGuests> step) {
        if (guests != null) {
            step.accept(guests);
        }
    }

    private void withSecrets(Consumer<RandomSecrets> step) {
        if (secrets != null) {
            step.accept(secrets);
        }
    }

    /** So many that the liars will have a quorum of the first epoch, and that the first certificates need anchors. */
    private void retireManyKeys(RandomRosterChanges members) {
        for (int left = dice.nextInt(founders.maxFaulty() + 1, founders.size() + 1); left > 0; left--) {
            traffic.burst();
            members.changeAny(_ -> {});
            exchange.runUntil(members::isComplete);
        }
    }

    /** So far that the liars may come to have a whole quorum of the founders. */
    private void resizeFirst(RandomRosterChanges members) {
        for (int left = dice.nextInt(1, shareOfLeaves > 0 ? 9 : 7); left > 0 && resize(members); left--) {
            exchange.runUntil(members::isDoneEverywhere);
            recruitALaterLiar(members);
        }
    }

    /** Returns false if nobody may come or leave now. */
    private boolean resize(RandomRosterChanges members) {
        List<Integer> leavers =
                shareOfLeaves > 0 && (secrets == null || secrets.isSettled()) ? members.possibleLeavers() : List.of();
        if (!leavers.isEmpty() && (dice.chance(shareOfLeaves) || !members.mayAddASeat())) {
            letLeave(members, dice.nextBoolean() ? leavers.getFirst() : dice.oneOf(leavers));
        } else if (members.mayAddASeat()) {
            traffic.burst();
            addASeat(members);
        } else {
            return false;
        }
        return true;
    }

    /** Its apps are busy to the last. A liar may never take notice, and an honest member may be gone already, if it can be spared. */
    private void letLeave(RandomRosterChanges members, int leaver) {
        traffic.welcome(leaver);
        traffic.burst();
        boolean isSpare = exchange.honest().size() > exchange.context().quorum();
        if (!exchange.member(leaver).isHonest() && dice.nextBoolean()) {
            groups.forEach(group -> group.member(leaver).hideResizesWhile(() -> true));
        } else if (isSpare && dice.chance(0.3)) {
            groups.forEach(group -> group.member(leaver).cutPower());
        }
        members.letLeave(leaver);
    }

    private void seeOff(int leaver) {
        traffic.dismiss(leaver);
        withSecrets(owner -> owner.onLeft(leaver));
        if (!exchange.member(leaver).isHonest()) {
            world.record(Milestone.LIAR_LEFT, exchange.member(leaver));
        }
    }

    private void addASeat(RandomRosterChanges members) {
        if (dice.nextBoolean()) {
            members.addASeatForACandidate(dice.anyScale(World.SECOND, 30 * World.SECOND));
        } else {
            members.addASeat();
        }
    }

    /** The newcomer starts its nodes at once, or after a while, or in the storm only when that is over. */
    private void welcome(int member) {
        world.allowEventsFor(member + 1, groups.size());
        for (SimulatedExchange group : groups) {
            world.after(dice.anyScale(World.MILLISECOND, 4 * World.SECOND), group.member(member)::start);
            if (!cold.isEmpty()) {
                cold.get(group.context().founders().group()).equip(group.member(member));
            }
        }
        // In the calm it could leave too few honest voters for a node that has yet to rejoin, and P8 would owe nothing.
        if (!isCalm && hasRoomForALiar() && dice.chance(0.3)) {
            recruit(member);
        }
        world.after(0, () -> traffic.welcome(member));
    }

    private boolean hasRoomForALiar() {
        return exchange.context().checker().honestMembers().liarCount()
                < exchange.context().maxFaulty();
    }

    /** The larger f holds for the old seats only once every node has the change's checkpoints. */
    private void recruitALaterLiar(RandomRosterChanges members) {
        if (generation() > 0
                && hasRoomForALiar()
                && members.isDoneEverywhere()
                && honestMachines().noneMatch(machine -> machine.storage().isImpaired())) {
            List<Integer> honest =
                    exchange.honest().stream().map(SimulatedMachine::member).toList();
            int member = dice.nextBoolean() ? honest.getFirst() : dice.oneOf(honest);
            world.record(Milestone.LATER_LIAR, exchange.member(member));
            recruit(member);
        }
    }

    /** At most f seats are faulty at a time, but over the run any number may be. */
    private void letOtherSeatsLieFirst(RandomRosterChanges members) {
        for (int left = dice.nextInt(1, founders.maxFaulty() + 2); left > 0; left--) {
            members.changeAfterATheft();
            exchange.runUntil(members::isDoneEverywhere);
        }
    }

    private void changeRosterDuring(List<RandomFaults> storms, RandomRosterChanges members) {
        groups.forEach(
                group -> new KeyThieves(group.context(), group.conspiracy()).lieInWait(storms.getFirst()::isRaging));
        world.repeat(dice.anyScale(200 * World.MILLISECOND, 4 * World.SECOND), storms.getFirst()::isRaging, () -> {
            if (has(Variant.RESIZES) && (!has(Variant.ROSTERS) || dice.nextBoolean())) {
                if (storms.stream().allMatch(RandomFaults::mayLoseDisks)) {
                    recruitALaterLiar(members);
                    if (resize(members)) {
                        hideTheNextResize(storms.getFirst());
                    }
                }
            } else if (members.isComplete()) {
                traffic.burst();
                members.changeAny(change -> change.nodes().stream()
                        .filter(_ -> dice.chance(0.3))
                        .forEach(node -> storms.get(node.group())
                                .replace(exchange.group(node.group()).member(change.member()))));
            }
        });
    }

    /** They hide only the one, since they could otherwise be a quorum with a node that starts from an old roster. */
    private void hideTheNextResize(RandomFaults storm) {
        int generation = generation();
        long untilMicros = world.nowMicros() + dice.anyScale(World.SECOND, 10 * World.SECOND);
        int epoch = exchange.context().keyring().latest().epoch();
        if (dice.nextBoolean()) {
            groups.stream()
                    .flatMap(group -> group.machines().stream())
                    .filter(machine -> !machine.isHonest() && machine.epochKnown() == epoch)
                    .filter(liar -> exchange.context().checker().honestMembers().isStaying(liar.member()))
                    .forEach(liar -> liar.hideResizesWhile(() ->
                            storm.isRaging() && world.nowMicros() < untilMicros && generation() <= generation + 1));
        }
    }

    private int generation() {
        return exchange.context().checker().honestMembers().generation();
    }

    private Stream<SimulatedMachine> honestMachines() {
        return groups.stream().flatMap(group -> group.honest().stream());
    }

    private void recruitLiars() {
        int liars = dice.oneOf(List.of(0, 1, founders.maxFaulty(), founders.maxFaulty(), founders.maxFaulty()));
        List<Lie> usual = Stream.of(Lie.values())
                .filter(lie -> lie != Lie.FORBIDDEN_SLICE
                        && lie != Lie.FLOOD
                        && lie != Lie.GROWTH_HIDDEN
                        && lie != Lie.NEW_SEAT_HIDDEN
                        && lie != Lie.OLD_QUORUM_FINISHED
                        && lie != Lie.LEAVERS_VOUCH_FOR_A_BASE
                        && !RetiredKeyLies.LIES.contains(lie)
                        && !RecoveryLies.LIES.contains(lie)
                        && lie != Lie.SURVEY_BY_A_STOLEN_KEY
                        && !WITHHOLDING.contains(lie))
                .toList();
        lies.addAll(dice.someOf(usual, dice.oneOf(List.of(0.08, 0.2, 0.5))));
        withPolitics(_ -> lies.add(Lie.FORBIDDEN_SLICE));
        withGuests(_ -> lies.add(Lie.FORBIDDEN_SLICE));
        if (has(Variant.GROWTH)) {
            lies.add(Lie.GROWTH_HIDDEN);
        }
        if (shareOfLeaves > 0) {
            lies.add(Lie.LEAVERS_VOUCH_FOR_A_BASE);
        }
        // These have so many variants that they need more seeds than other lies do.
        lies.addAll(dice.someOf(List.of(Lie.EXTREME_FIELD), 0.25));
        lies.addAll(dice.someOf(List.of(Lie.FLOOD), FLOODS));
        lies.addAll(dice.someOf(WITHHOLDING, 0.05));
        eagerness = dice.oneOf(List.of(0.1, 0.4, 1.0));
        double twinChance = dice.chance(0.25) ? 0.8 : 0;
        // The first topic's first partition is the busiest, and member 1 leads it.
        var order = new LinkedHashSet<>(dice.someOf(List.of(1), 0.5));
        order.addAll(dice.shuffled(founders.members()));
        if (rosterChanges != null) {
            lies.addAll(dice.someOf(RetiredKeyLies.LIES, 0.7));
        }
        if (rosterChanges != null || recovers()) {
            lies.addAll(dice.someOf(RecoveryLies.LIES, 0.5));
        }
        for (int member : List.copyOf(order).subList(0, liars)) {
            if (dice.chance(twinChance)) {
                groups.forEach(group -> group.addTwinOf(member));
            } else {
                recruit(member);
            }
        }
        setLying(false);
    }

    private void recruit(int member) {
        groups.forEach(group -> group.conspiracy().recruit(group.member(member), lies, eagerness));
        world.trace(exchange.member(member), () -> "will tell " + lies + " with eagerness " + eagerness);
    }

    private void setLying(boolean isLying) {
        groups.forEach(group -> group.conspiracy().setLying(isLying));
    }

    /** Returns false if a recovery has lost decisions that the simulator cannot take back. */
    private boolean weatherTheStorm() {
        long durationMicros = isStormLong
                ? dice.anyScale(60 * World.SECOND, 240 * World.SECOND)
                : dice.anyScale(3 * World.SECOND, 20 * World.SECOND);
        List<RandomFaults> storms =
                groups.stream().map(group -> new RandomFaults(group, traffic)).toList();
        RandomFaults randomFaults = storms.getFirst();
        setLying(true);
        pickSides();
        world.repeat(dice.anyScale(World.SECOND, 30 * World.SECOND), () -> true, this::pickSides);
        separateTwins();
        traffic.flow(durationMicros, randomFaults::isRaging);
        withPolitics(members -> members.flow(durationMicros, randomFaults::isRaging));
        withSecrets(owner -> owner.flow(durationMicros, randomFaults::isRaging));
        withGuests(hosts -> hosts.flow(durationMicros, randomFaults::isRaging));
        if (has(Variant.MIRRORS)) {
            world.repeat(durationMicros / dice.nextInt(2, 5), randomFaults::isRaging, this::addLateSubscriber);
        }
        if (has(Variant.GROWTH)) {
            world.repeat(durationMicros / dice.nextInt(2, 7), randomFaults::isRaging, () -> {
                if (secrets != null && dice.nextBoolean()) {
                    secrets.grow(traffic);
                } else {
                    traffic.growAny();
                }
            });
        }
        var stormy = new ArrayList<StandingAudit>();
        for (int group = 0; group < groups.size(); group++) {
            var watch = new StandingAudit(groups.get(group));
            if (has(Variant.COLD)) {
                cold.get(group).failDuring(storms.get(group));
            }
            if (has(Variant.AMNESIA)) {
                storms.get(group).beginAmnesia(durationMicros);
            }
            if (storms.get(group).begin(isStormLong)
                    || rosterChanges != null
                    || has(Variant.AMNESIA)
                    || recovers()
                    || has(Variant.EXPIRING_IDS)) {
                stormy.add(watch);
            } else {
                watch.begin();
            }
        }
        if (rosterChanges != null) {
            changeRosterDuring(storms, rosterChanges);
        }
        world.repeat(World.SECOND / 4, () -> true, this::noteRecoveries);
        if (!recovers()) {
            exchange.runFor(durationMicros);
        } else if (!recoverDuring(storms, durationMicros)) {
            return false;
        }
        if (has(Variant.EXPIRING_IDS) && dice.chance(LONG_OUTAGES)) {
            outlastTheIds(storms);
        }
        cold.forEach(RandomColdHistory::endFailures);
        storms.forEach(storm -> storm.end(has(Variant.CLOCKS_APART) ? 14_000 : 1_000));
        if (recovers()) {
            awaitingVoters.addAll(stormy);
        } else {
            stormy.forEach(StandingAudit::begin);
        }
        separateTwins();
        return true;
    }

    private boolean needsRebuilding(SimulatedMachine machine) {
        return exchange.group(machine.group()).context().checker().needsRebuilding(machine.member());
    }

    private boolean recovers() {
        return has(Variant.RECOVERIES) || has(Variant.LOSSES);
    }

    /** The storm lasts longer by the time that the members take. */
    private boolean recoverDuring(List<RandomFaults> storms, long durationMicros) {
        boolean decidesOnlyTopics =
                groups.size() == 1 && governance == null && secrets == null && guests == null && rosterChanges == null;
        List<RandomRecoveries> recoveries = IntStream.range(0, groups.size())
                .mapToObj(group -> new RandomRecoveries(
                        groups.get(group), traffic, storms.get(group), has(Variant.LOSSES), decidesOnlyTopics))
                .toList();
        int count = dice.oneOf(List.of(1, 1, 2, 3));
        long endMicros = world.nowMicros() + durationMicros;
        for (int left = count; left > 0; left--) {
            exchange.runFor(dice.nextLong(durationMicros / count));
            if (!recoveries
                    .get(dice.nextInt(exchange.context().checker().groupsInLog()))
                    .strike()) {
                return false;
            }
        }
        exchange.runFor(Math.max(endMicros - world.nowMicros(), dice.anyScale(1, 4 * World.SECOND)));
        return true;
    }

    /** Every node is down for minutes, with messages under way. */
    private void outlastTheIds(List<RandomFaults> storms) {
        traffic.burst();
        exchange.runFor(dice.around(6 * exchange.network().latencyMicros()));
        storms.forEach(RandomFaults::cease);
        groups.forEach(SimulatedExchange::cutPowerEverywhere);
        exchange.runFor(dice.nextLong(120 * World.SECOND, 600 * World.SECOND));
    }

    private void separateTwins() {
        groups.forEach(group -> group.network().block(this::separatesTwins));
    }

    /** Chooses the liars' victims, and which of each pair of twins each other machine deals with. */
    private void pickSides() {
        List<Integer> honest =
                dice.shuffled(exchange.context().checker().honestMembers().honest());
        List<Integer> victims = honest.subList(
                0, dice.nextBoolean() ? exchange.context().maxFaulty() : dice.nextInt(1, honest.size() + 1));
        groups.forEach(group -> group.conspiracy().targets(victims));
        world.trace("liars", () -> "target " + victims);
    }

    /** Victims deal with the second twins, and the rest with the first. */
    private boolean separatesTwins(SimulatedMachine from, SimulatedMachine to, PeerMessage message) {
        return exchange.conspiracy().isLying()
                ? (hasTwin(from) || hasTwin(to)) && isOnSecondSide(from) != isOnSecondSide(to)
                : isSecondTwin(from) || isSecondTwin(to);
    }

    private boolean isSecondTwin(SimulatedMachine machine) {
        return !exchange.group(machine.group()).member(machine.member()).equals(machine);
    }

    private boolean hasTwin(SimulatedMachine machine) {
        List<SimulatedMachine> all = exchange.machines();
        return all.subList(exchange.context().size(), all.size()).stream()
                .anyMatch(twin -> twin.member() == machine.member());
    }

    private boolean isOnSecondSide(SimulatedMachine machine) {
        return isSecondTwin(machine) || exchange.conspiracy().isVictim(machine.member());
    }

    private void noteRecoveries() {
        for (SimulatedMachine machine : honestMachines().toList()) {
            if (machine.storage().isDamaged() && machine.isVoting()) {
                machine.storage().markRecovered();
            }
        }
    }

    /**
     * P8 owes progress if a quorum of honest members remember their votes, and then the liars get no pause. With fewer, a
     * member needs a liar's vote to rejoin, so the liars stop until it has. They may have done lasting harm to their own nodes, so the rejoining is owed only if a quorum of nodes vote.
     */
    private boolean awaitAQuorumOfHonestVoters() {
        BooleanSupplier hasQuorum = () -> hasHonestVoters(exchange.context().members());
        if (hasQuorum.getAsBoolean()) {
            return true;
        }
        world.record(Milestone.LIARS_PAUSED_FOR_A_REJOIN, "calm");
        setLying(false);
        boolean isOwed = exchange.reaches(hasQuorum, SimulatedExchange.PATIENCE_MICROS / 2);
        if (!isOwed && groups.stream().allMatch(this::hasAQuorumThatVotes)) {
            exchange.runUntil(hasQuorum);
            isOwed = true;
        }
        setLying(true);
        return isOwed;
    }

    /** A leave that is under way may take one of P8's members away. The leave itself is owed all the same, and the rest is judged after it. */
    private boolean awaitOneAmongThoseThatStay() {
        List<Integer> staying = exchange.context().members().stream()
                .filter(exchange.context().checker().honestMembers()::isStaying)
                .toList();
        if (rosterChanges == null || !rosterChanges.isUnderWay() || hasHonestVoters(staying)) {
            return true;
        }
        int generation = generation();
        exchange.runUntil(() -> generation() > generation || !rosterChanges.isUnderWay());
        return awaitAQuorumOfHonestVoters();
    }

    /** True if in every group a quorum of these members are honest and remember their votes. */
    private boolean hasHonestVoters(List<Integer> members) {
        return groups.stream()
                .allMatch(group -> members.stream()
                                .map(group::member)
                                .filter(machine ->
                                        machine.isHonest() && !machine.storage().hasLostVotes())
                                .count()
                        >= SimulatedMembers.quorumOf(members.size()));
    }

    private boolean hasAQuorumThatVotes(SimulatedExchange group) {
        return exchange.context().members().stream()
                        .filter(member -> group.member(member).isVoting())
                        .count()
                >= exchange.context().quorum();
    }

    /** Those that can be spared stay down, so that nothing can wait for their return. A member that is about to leave is none of the quorum, and a larger one needs the newcomer. */
    private void leaveABareQuorum(SimulatedExchange group) {
        List<SimulatedMachine> sound = dice.shuffled(group.honest()).stream()
                .filter(machine -> !machine.storage().isImpaired())
                .filter(machine -> group.context().checker().honestMembers().isStaying(machine.member()))
                .toList();
        if (group.honest().stream().noneMatch(machine -> machine.storage().mayNeedAWitness())) {
            if (has(Variant.RESIZES) && rosterChanges != null && rosterChanges.isUnderWay()) {
                world.record(Milestone.BARE_QUORUM_IN_A_CHANGE, "members");
            }
            sound.stream().skip(exchange.context().quorum()).forEach(SimulatedMachine::cutPower);
        }
    }

    private void readFromOneMemberAlone(SimulatedMachine alone) {
        exchange.group(alone.group()).machines().stream()
                .filter(machine -> !machine.equals(alone))
                .forEach(SimulatedMachine::cutPower);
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
        // A topic may span groups, and that member's nodes in the others still have their quorums.
        Predicate<Message> isFromThatNode = message -> topic.groupOf(message.partition()) == alone.group();
        BooleanSupplier hasReadAll = () -> IntStream.range(0, topic.partitionCount())
                .allMatch(index -> reader.nextOffset(index) >= endOffsetAt(alone, topic.partitionId(index)));
        Invariant.P5_READABLE_WHEN_CUT_OFF.require(
                exchange.reaches(hasReadAll, SimulatedExchange.PATIENCE_MICROS)
                        && reader.received().stream().filter(isFromThatNode).allMatch(Message::possiblyStale),
                () -> alone + " did not serve all that it holds, or served it as fresh");
        Invariant.P5_NO_ACKNOWLEDGEMENT_WITHOUT_QUORUM.require(
                !hopeless.isAcknowledged(), () -> alone + " alone acknowledged a message");
    }

    private long endOffsetAt(SimulatedMachine machine, int partition) {
        int height = (int) machine.height(partition);
        return height == 0
                ? 0
                : exchange.context()
                        .messageRecord()
                        .log(partition)
                        .get(height - 1)
                        .header()
                        .nextOffset();
    }
}
