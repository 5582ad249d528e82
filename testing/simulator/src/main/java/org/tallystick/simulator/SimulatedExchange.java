package org.tallystick.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.GrowTopic;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicCreationRules;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.app.ExpiringIdApp;
import org.tallystick.simulator.app.GovernanceApp;
import org.tallystick.simulator.app.GuestApp;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.app.SeekingApp;
import org.tallystick.simulator.app.SimulatedApp;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.lie.Conspiracy;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.machine.SimulatedCandidate;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.machine.SimulatedNetwork;
import org.tallystick.simulator.world.Accident;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** An exchange and its applications, with verbs to tell a story in. Every invariant is checked all the while. */
public final class SimulatedExchange {
    /** How long anything that must happen may take, in simulated time. */
    public static final long PATIENCE_MICROS = 120 * World.SECOND;

    private static final int PROOF_BYTES = 2 * Limits.KIB;
    private static final int SPARE_BYTES = 64 * Limits.KIB;
    private static final long LOOKING_GAP_MICROS = 20 * World.MILLISECOND;

    private final GroupContext context;
    private final World world;
    private final Conspiracy conspiracy;
    private final List<SimulatedExchange> groups;
    private final List<SimulatedApp> apps;
    /** Those that carry votes on new topics, which a recovery may lose. */
    private final List<AppProcess> topicCouriers = new ArrayList<>();

    private IntConsumer onNewSeat = _ -> {};
    private IntConsumer onLeft = _ -> {};
    private @Nullable SimulatedCandidate candidate;
    private int names;
    private boolean awaitsPlacements;
    private boolean expectsGrowth;

    /** Its machines are not started yet. */
    public SimulatedExchange(World world, int members, Tuning tuning) {
        this(world, members, 1, tuning);
    }

    /** The verbs about machines concern group 0 here. {@link #group} has the same verbs for the others. */
    public SimulatedExchange(World world, int members, int groupCount, Tuning tuning) {
        this(world, members, groupCount, groupCount, tuning);
    }

    /** The groups beyond the first {@code founded} have machines, but no part in the exchange before {@link #addGroup}. */
    public SimulatedExchange(World world, int members, int groupCount, int founded, Tuning tuning) {
        this(
                GroupContext.of(world, members, groupCount, founded, tuning).getFirst(),
                new ArrayList<>(),
                new ArrayList<>());
        groups.add(this);
        while (groups.size() < groupCount) {
            groups.add(new SimulatedExchange(context.group(groups.size()), groups, apps));
        }
        context.keyring().setOnResize(change -> {
            if (change.vacates()) {
                vacate(change.member());
            } else {
                seat(change.member());
            }
        });
    }

    /** Its apps end there and then, with whatever they have under way. Its nodes may not know yet. */
    private void vacate(int member) {
        context.checker().honestMembers().vacate(member);
        apps.removeIf(app -> app.process().member() == member);
        world.record(Milestone.MEMBER_LEFT, member(member));
        onLeft.accept(member);
    }

    void setOnLeft(IntConsumer onLeft) {
        this.onLeft = onLeft;
    }

    /** The newcomer's machines are not started yet. */
    private void seat(int member) {
        context.checker().honestMembers().addSeat();
        for (SimulatedExchange group : groups) {
            var machine = new SimulatedMachine(group.context, member);
            if (group.candidate != null) {
                group.candidate.handDiskTo(machine);
                group.candidate = null;
            }
        }
        world.record(Milestone.SEAT_ADDED, member(member));
        onNewSeat.accept(member);
    }

    /** Starts the future member's nodes. Returns what tells whether they have all caught up. */
    public BooleanSupplier startCandidates(SeatChange change) {
        groups.forEach(group -> group.candidate = new SimulatedCandidate(group.context, change));
        return () -> groups.stream().allMatch(group -> group.candidate != null && group.candidate.isCaughtUp());
    }

    void setOnNewSeat(IntConsumer onNewSeat) {
        this.onNewSeat = onNewSeat;
    }

    private SimulatedExchange(GroupContext context, List<SimulatedExchange> groups, List<SimulatedApp> apps) {
        this.world = context.world();
        this.context = context;
        this.groups = groups;
        this.apps = apps;
        conspiracy = new Conspiracy(context);
        context.founders().members().forEach(member -> new SimulatedMachine(context, member));
    }

    public SimulatedExchange group(int group) {
        return groups.get(group);
    }

    public List<SimulatedExchange> groups() {
        return Collections.unmodifiableList(groups);
    }

    public GroupContext context() {
        return context;
    }

    public SimulatedNetwork network() {
        return context.network();
    }

    public Conspiracy conspiracy() {
        return conspiracy;
    }

    public long count(Enum<?> what) {
        return world.coverage().of(what);
    }

    public List<SimulatedMachine> machines() {
        return network().machines();
    }

    /** Among the present members. */
    public List<SimulatedMachine> honest() {
        return context.members().stream()
                .map(this::member)
                .filter(SimulatedMachine::isHonest)
                .toList();
    }

    public SimulatedMachine member(int member) {
        return machines().get(member);
    }

    public List<SimulatedApp> apps() {
        return Collections.unmodifiableList(apps);
    }

    public void startAll() {
        machines().forEach(SimulatedMachine::start);
    }

    public void cutPowerEverywhere() {
        world.record(Accident.POWER_LOSS_EVERYWHERE, "everyone");
        machines().forEach(SimulatedMachine::cutPower);
    }

    /** Adds a second machine with the member's keys. Each runs the honest code, and knows nothing of the other. */
    public SimulatedMachine addTwinOf(int member) {
        var twin = new SimulatedMachine(context, member);
        conspiracy.recruit(member(member), List.of(), 0);
        conspiracy.recruit(twin, List.of(), 0);
        world.record(Lie.TWINS, twin);
        return twin;
    }

    /** Asks for a topic, and calls back once it exists. */
    public void createTopic(String name, int partitions, int home, Consumer<Topic> whenCreated) {
        createTopic(name, partitions, Retention.DEFAULT, home, whenCreated);
    }

    public void createTopic(String name, int partitions, Retention retention, int home, Consumer<Topic> whenCreated) {
        createTopic(new CreateTopic(name, partitions, retention).with(Access.OPEN), home, whenCreated);
    }

    /** A shared topic with a limit by size must be created with a least age. If the command has none, a quorum then takes it off. */
    public void createTopic(CreateTopic command, int home, Consumer<Topic> whenCreated) {
        Retention asked = command.retention();
        if (!TopicCreationRules.needsLeastAge(
                command, context.keyring().latest().memberName(home))) {
            createAsAsked(command, home, whenCreated);
            return;
        }
        var first = new CreateTopic(
                command.name(),
                command.partitionCount(),
                new Retention(asked.millis(), asked.bytes(), 1000),
                command.checksSignatures(),
                command.spread(),
                command.publishers(),
                command.readers());
        createAsAsked(
                first,
                home,
                topic -> topicCouriers.add(GovernanceApp.enact(
                        context,
                        home,
                        List.of(new SetRetention(topic.name(), asked)),
                        () -> whenCreated.accept(topic))));
    }

    private void createAsAsked(CreateTopic command, int home, Consumer<Topic> whenCreated) {
        var admin = new AppProcess(context, newApp(home, "admin"), ClientOptions.DEFAULT);
        admin.use(client -> admin.whenDone(
                client.createTopic(command),
                creation -> {
                    admin.kill();
                    if (group(0).awaitsPlacements) {
                        whenPlaced(command.name(), command.partitionCount(), whenCreated);
                    } else {
                        whenCreated.accept(creation.topic());
                    }
                },
                admin::onUnexpected));
    }

    /** From now on a topic exists only once it is placed. Until then a recovery may change its partition IDs. */
    void awaitPlacements() {
        awaitsPlacements = true;
    }

    /** From now on subscribers read whole topics, with any partitions that are added. */
    public void expectGrowth() {
        expectsGrowth = true;
    }

    /** Has a quorum add the partitions, and calls back once they are placed. */
    void growTopic(GrowTopic command, int proposer, Consumer<Topic> whenGrown) {
        topicCouriers.add(GovernanceApp.enact(
                context,
                proposer,
                List.of(command),
                () -> whenPlaced(command.topic(), command.partitionCount(), whenGrown)));
    }

    private void whenPlaced(String name, int partitions, Consumer<Topic> action) {
        int generation = context.checker().apps().generation();
        Runnable lookAgain = () -> {
            if (generation == context.checker().apps().generation()) {
                whenPlaced(name, partitions, action);
            }
        };
        context.checker()
                .placedTopic(name)
                .filter(topic -> topic.partitionCount() >= partitions)
                .ifPresentOrElse(action, () -> world.after(LOOKING_GAP_MICROS, lookAgain));
    }

    void dismissApps() {
        apps.forEach(app -> app.process().kill());
        apps.clear();
        topicCouriers.forEach(AppProcess::kill);
        topicCouriers.clear();
    }

    /** Submits the group's charter, and calls back once it is in the exchange. */
    public void addGroup(int group, int home, Runnable whenAdded) {
        Charter charter = Objects.requireNonNull(context.founders().roster().charterOf(group));
        var admin = new AppProcess(context, newApp(home, "admin"), ClientOptions.DEFAULT);
        admin.use(client -> admin.whenDone(
                client.addGroup(charter),
                _ -> {
                    admin.kill();
                    whenAdded.run();
                },
                admin::onUnexpected));
    }

    public PublisherApp publisherAt(int home, boolean keepsAnOutbox) {
        return enrolled(new PublisherApp(context, newApp(home, "pub"), ClientOptions.DEFAULT, keepsAnOutbox));
    }

    ExpiringIdApp expiringIdsAt(int home, ExpiringIdApp.Kind kind) {
        return enrolled(new ExpiringIdApp(context, () -> newApp(home, "run"), kind));
    }

    void readBackFrom(PublisherApp writer) {
        enrolled(writer.addReader());
    }

    public GuestApp guestAt(int home) {
        return enrolled(new GuestApp(context, newApp(home, "guest")));
    }

    /** Proposes the changes, gathers the approvals that they need, and calls back once they have taken effect. */
    public void enact(int proposer, List<Change> changes, Runnable whenEnacted) {
        groups.forEach(group -> changes.forEach(group.context.checker().rights().guests()::onProposed));
        GovernanceApp.enact(context, proposer, changes, whenEnacted);
    }

    public SubscriberApp subscriberAt(int home, Topic topic) {
        return subscriberAs(newApp(home, "sub"), topic);
    }

    SubscriberApp subscriberAs(SimulatedMembers.App identity, Topic topic) {
        return enrolled(new SubscriberApp(context, identity, ClientOptions.DEFAULT, topic, group(0).expectsGrowth));
    }

    /** A subscriber that talks to no other member. Nobody waits for it to finish. */
    public SubscriberApp readerOfOnly(int member, Topic topic) {
        return new SubscriberApp(
                context, newApp(member, "reader"), ClientOptions.DEFAULT.withOnlyMember(member), topic);
    }

    public void browseAt(int home, Topic topic, int partitionIndex) {
        SeekingApp.browse(context, newApp(home, "browser"), topic, partitionIndex);
    }

    SimulatedMembers.App newApp(int home, String kind) {
        return context.app(home, kind + "-" + group(0).names++);
    }

    /** A guest of a founder, which has no right yet. */
    SimulatedMembers.App newGuest(int member, long untilMillis) {
        return context.founders().app(context.founders().roster(), member, "outsider-" + group(0).names++, untilMillis);
    }

    <A extends SimulatedApp> A enrolled(A app) {
        apps.add(app);
        return app;
    }

    public void runFor(long micros) {
        world.runFor(micros);
    }

    /** Looks at the goal only now and then, because a look may cost more than an event. */
    public boolean reaches(BooleanSupplier goal, long limitMicros) {
        for (long spent = 0; spent < limitMicros && !goal.getAsBoolean(); spent += LOOKING_GAP_MICROS) {
            world.runFor(LOOKING_GAP_MICROS);
        }
        return goal.getAsBoolean();
    }

    /** Runs until nothing is unfinished. Failing that within the patience, the invariant is broken. */
    public void await(Invariant invariant, Supplier<Optional<String>> unfinished) {
        invariant.require(
                reaches(() -> unfinished.get().isEmpty(), PATIENCE_MICROS),
                () -> unfinished.get().orElseThrow()
                        + machines().stream()
                                .map(machine -> "\n  " + machine.status())
                                .collect(Collectors.joining()));
    }

    public void runUntil(BooleanSupplier goal) {
        await(Invariant.PROGRESS, () -> goal.getAsBoolean() ? Optional.empty() : Optional.of("the story is stuck"));
    }

    public void runUntilAppsAreDone() {
        await(
                Invariant.PROGRESS,
                () -> apps.stream().flatMap(app -> app.unfinished().stream()).findFirst());
    }

    /** Until each of these votes everywhere, and has on its disk all that anyone has certified. */
    public void runUntilCaughtUp(List<SimulatedMachine> members) {
        await(
                Invariant.P1_NOTHING_IS_LOST,
                () -> members.stream()
                        .flatMap(machine -> lagOf(machine).stream())
                        .findFirst());
        await(
                Invariant.PROGRESS,
                () -> members.stream()
                        .filter(machine -> !machine.isVoting())
                        .findFirst()
                        .map(machine -> machine + " does not vote"));
    }

    private Optional<String> lagOf(SimulatedMachine machine) {
        return context.messageRecord().partitions().stream()
                .filter(context.checker()::holds)
                .filter(partition -> machine.height(partition)
                        < context.messageRecord().log(partition).size())
                .findFirst()
                .map(partition ->
                        machine + " stays at height " + machine.height(partition) + " of partition " + partition);
    }

    /** Until its scrub has been through all of its history, and has left no damage. */
    public void runUntilMended(SimulatedMachine machine) {
        long rounds = machine.scrubRounds();
        await(
                Invariant.ROT_IS_REPAIRED,
                () -> machine.scrubRounds() >= rounds + 2 && !machine.knowsOfDamage()
                        ? Optional.empty()
                        : Optional.of(machine + " is not mended"));
    }

    /** Until every record that the topic has now is trimmed, as it must be if its retention is short. A liar may add more. */
    public void runUntilExpired(Topic topic) {
        runUntilExpired(topic, 0);
    }

    /** @param graceMicros how much longer than the usual patience that may take */
    void runUntilExpired(Topic topic, long graceMicros) {
        Map<Integer, Long> endOffsets = IntStream.range(0, topic.partitionCount())
                .mapToObj(topic::partitionId)
                .collect(Collectors.toMap(
                        partition -> partition, context.checker().apps()::endOffset));
        Supplier<Optional<String>> kept = () -> endOffsets.entrySet().stream()
                .filter(end -> context.messageRecord().trimmedOffsets(end.getKey()) < end.getValue())
                .map(end -> "partition " + end.getKey() + " keeps records that have expired")
                .findFirst();
        if (graceMicros > 0) {
            reaches(() -> kept.get().isEmpty(), graceMicros);
        }
        await(Invariant.EXPIRED_DATA_GOES, kept);
    }

    /** Until no honest member's history files are much larger than what is not trimmed. The journal has a fixed size. */
    public void runUntilSpaceIsFreed() {
        await(Invariant.EXPIRED_DATA_GOES, () -> {
            MessageRecord messageRecord = context.messageRecord();
            long allowedBytes = messageRecord.partitions().stream()
                    .filter(context.checker()::holds)
                    .flatMap(partition ->
                            messageRecord.log(partition).stream().skip(messageRecord.trimmedHeights(partition)))
                    .mapToLong(batch -> 2L * (batch.sizeBytes() + PROOF_BYTES))
                    .sum();
            return honest().stream()
                    .filter(machine -> machine.storage().bytesOfHistory() > allowedBytes + SPARE_BYTES)
                    .findFirst()
                    .map(machine -> machine + " keeps "
                            + machine.storage().bytesOfHistory() + " bytes where " + allowedBytes
                            + " would do");
        });
    }

    /** The leader in the highest view that an honest member is in. */
    public int leaderOf(int partition) {
        long view = honest().stream()
                .mapToLong(machine -> machine.views().getOrDefault(partition, 0L))
                .max()
                .orElseThrow();
        return context.checker().honestMembers().leaderOf(partition, view);
    }
}
