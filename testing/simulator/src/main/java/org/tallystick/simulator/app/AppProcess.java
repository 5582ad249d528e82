package org.tallystick.simulator.app;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.tallystick.client.engine.ClientEngine;
import org.tallystick.client.engine.route.Network;
import org.tallystick.client.engine.route.Network.Connection;
import org.tallystick.client.engine.route.Network.Receiver;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.MemberListener;
import org.tallystick.config.MirrorAddress;
import org.tallystick.config.TopicKeyring;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.invariant.InvariantViolation;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.machine.LoopTimer;
import org.tallystick.simulator.machine.SimulatedClock;
import org.tallystick.simulator.machine.SimulatedConnection;
import org.tallystick.simulator.machine.SimulatedCopy;
import org.tallystick.simulator.machine.SimulatedMirror;
import org.tallystick.simulator.world.Accident;
import org.tallystick.simulator.world.Keyring;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** One run of an application: a client engine, its clock and its connections. */
public final class AppProcess {
    private final GroupContext context;
    private final SimulatedMembers.App app;
    private final SimulatedClock clock;
    private final LoopTimer loopTimer;
    private final LatestRoster rosters;
    private final ClientEngine engine;
    private final List<SimulatedConnection> connections = new ArrayList<>();
    /** Those that it knows, and has found nothing wrong with. */
    private final Set<SimulatedCopy> soundCopies;

    private final int generation;
    private final long startedAtMicros;
    private boolean isAlive = true;
    private IntPredicate isReached = _ -> true;
    private Predicate<ToClient> isLost = _ -> false;

    public AppProcess(GroupContext context, SimulatedMembers.App app, ClientOptions options) {
        this(context, app, options, Duration.ofHours(1));
    }

    /** For a story in which it matters that a request times out. */
    public AppProcess(GroupContext context, SimulatedMembers.App app, ClientOptions options, Duration requestTimeout) {
        this(
                context,
                app,
                options,
                requestTimeout,
                firstRosterOf(app.credential().app().member(), context));
    }

    private static Roster firstRosterOf(int member, GroupContext context) {
        Roster founding = context.founders().roster().asFounded();
        return member < founding.members().size()
                ? founding
                : Keyring.amend(founding, context.keyring().latest());
    }

    /** For an app whose roster file is later than the founding. */
    public AppProcess(
            GroupContext context,
            SimulatedMembers.App app,
            ClientOptions options,
            Duration requestTimeout,
            Roster roster) {
        this.context = context;
        this.app = app;
        startedAtMicros = context.world().nowMicros();
        generation = context.checker().apps().generation();
        clock = new SimulatedClock(context.world(), 1);
        clock.setDateError(context.dice().nextLong(-60_000, 60_000));
        loopTimer = new LoopTimer(context.world(), this, this::takeTurn);
        rosters = new LatestRoster(roster);
        boolean knowsCopies =
                context.group(0).network().hasMirrors() && context.dice().chance(0.7);
        soundCopies = EnumSet.noneOf(SimulatedCopy.class);
        if (knowsCopies && !options.homeOnly()) {
            soundCopies.addAll(List.of(SimulatedCopy.values()));
        }
        engine = new ClientEngine(
                new Identity(
                        rosters.get(),
                        app.credential(),
                        app.keys(),
                        context.checker().apps().secrets().isInUse()
                                ? context.founders().keyringOf(app)
                                : TopicKeyring.EMPTY,
                        context.group(0).network().hasMirrors()
                                ? SimulatedMirror.allOf(roster, knowsCopies)
                                : List.of()),
                options.withProofs(new ProofCache(context.signatures()))
                        .withRequestTimeout(requestTimeout)
                        .withListener(new MemberListener() {
                            @Override
                            public void onLeft(MemberChange change) {
                                AppProcess.this.onLeft(change);
                            }

                            @Override
                            public void onMirrorFailed(String why) {
                                AppProcess.this.onMirrorFailed(why);
                            }
                        }),
                new Network() {
                    @Override
                    public Connection connect(int group, int member, Receiver receiver) {
                        return AppProcess.this.connect(group, member, receiver);
                    }

                    @Override
                    public Connection connect(MirrorAddress mirror, Receiver receiver) {
                        return new SimulatedMirror(context, mirror, asInputs(receiver, _ -> true));
                    }

                    @Override
                    public Roster latest(Roster known) {
                        return rosters.get();
                    }

                    @Override
                    public void rosterGrew(Roster roster) {
                        rosters.learn(roster);
                    }
                },
                context.dice());
    }

    long dateMillis() {
        return clock.dateMillis();
    }

    public SimulatedClock clock() {
        return clock;
    }

    /** Gives the engine an input. */
    public void use(Consumer<ClientEngine> input) {
        guard(() -> input.accept(engine));
        loopTimer.ringWithin(context.dice().around(200));
    }

    /** Handles a future's outcome in an event of its own, where no future can swallow a violation. */
    public <T> void whenDone(CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<ClientException> onFailure) {
        future.whenComplete((value, thrown) -> context.world().after(0, () -> {
            if (!isRunning()) {
                return;
            }
            if (thrown == null) {
                onSuccess.accept(value);
            } else if ((thrown instanceof ClientException ? thrown : thrown.getCause()) instanceof ClientException e) {
                context.world().trace(this, () -> "is told: " + e.getMessage());
                onFailure.accept(e);
            } else {
                throw new InvariantViolation(Invariant.NO_CRASH, this + " failed with " + thrown, thrown);
            }
        }));
    }

    /** For the calls that have no true reason to fail. */
    public void onUnexpected(ClientException failure) {
        Invariant.P6_NO_FALSE_FAILURE.require(false, () -> this + " was told: " + failure.getMessage());
    }

    private void takeTurn() {
        guard(() -> loopTimer.ringWithin(clock.trueMicrosUntil(engine.finishTurn())));
    }

    private boolean isRunning() {
        return isAlive
                && generation == context.checker().apps().generation()
                && !context.keyring().latest().hasLeft(member());
    }

    public int member() {
        return app.credential().app().member();
    }

    private void guard(Runnable productCode) {
        if (!isRunning()) {
            return;
        }
        try {
            engine.setTime(clock.monotonicMicros(), clock.dateMillis());
            productCode.run();
        } catch (RuntimeException e) {
            throw new InvariantViolation(Invariant.NO_CRASH, this + " stopped: " + e, e);
        }
    }

    private void onMirrorFailed(String why) {
        context.world().record(Milestone.MIRROR_LEFT, why);
        for (SimulatedCopy copy : SimulatedCopy.values()) {
            if (copy.isNamedIn(why)) {
                soundCopies.remove(copy);
                context.world()
                        .after(0, () -> Invariant.MIRRORS_COST_ONLY_TIME.require(!why.contains("it sent"), () -> why));
            }
        }
    }

    /** Only a recovery can make a batch of a sound copy useless in silence. */
    void auditGap(int partition, Gap gap) {
        for (SimulatedCopy copy : soundCopies) {
            Invariant.MIRRORS_COST_ONLY_TIME.require(
                    !copy.holdsAnyMessage(context.messageRecord(), partition, gap.fromOffset(), gap.toOffset())
                            || !context.messageRecord().lostBatches(partition).isEmpty(),
                    () -> "the copy " + copy + " holds some of this: " + gap);
        }
        if (gap.toOffset() < gap.proof().checkpoint().start().head().nextOffset()) {
            context.world().coverage().count(Milestone.GAP_ENDED_IN_A_COPY);
        }
    }

    private void onLeft(MemberChange change) {
        context.world().trace(this, change::toString);
        context.world().after(0, () -> context.checker().apps().onMemberLeft(change));
    }

    private Connection connect(int group, int member, Receiver receiver) {
        var connection = new SimulatedConnection(
                context.group(group),
                app.credential().app(),
                rosters,
                member,
                asInputs(receiver, message -> isReached.test(member) && !isLost.test(message)));
        connections.removeIf(SimulatedConnection::isClosed);
        connections.add(connection);
        return connection;
    }

    private Receiver asInputs(Receiver receiver, Predicate<ToClient> arrives) {
        return new Receiver() {
            @Override
            public void onMessage(ToClient message) {
                if (arrives.test(message)) {
                    use(_ -> receiver.onMessage(message));
                }
            }

            @Override
            public void onMalformed(String problem) {
                use(_ -> receiver.onMalformed(problem));
            }

            @Override
            public void onClosed(String reason) {
                use(_ -> receiver.onClosed(reason));
            }

            @Override
            public void onRefused(String reason) {
                use(_ -> receiver.onRefused(reason));
            }
        };
    }

    long startedAtMicros() {
        return startedAtMicros;
    }

    /** The groups to which it has a connection open. */
    public Set<Integer> groupsInUse() {
        return connections.stream()
                .filter(connection -> !connection.isClosed())
                .map(SimulatedConnection::group)
                .collect(Collectors.toSet());
    }

    /** From now on it hears no such answers, from any member. */
    public void loseAnswers(Predicate<ToClient> which) {
        isLost = which;
    }

    /** As behind a firewall that drops all other members' traffic. */
    public void reachOnly(int member) {
        isReached = other -> other == member;
    }

    /** Breaks or stalls some of its connections. */
    public void disturb() {
        for (SimulatedConnection connection : context.dice().someOf(connections, 0.7)) {
            context.world().record(Accident.CONNECTION_BROKEN, this);
            if (context.dice().nextBoolean()) {
                connection.breakWith("connection reset");
            } else {
                connection.stall(context.dice().anyScale(50 * World.MILLISECOND, 5 * World.SECOND));
            }
        }
    }

    /** What it has sent may still arrive. */
    public void kill() {
        isAlive = false;
        connections.forEach(SimulatedConnection::close);
    }

    @Override
    public String toString() {
        return app.credential().app().name();
    }
}
