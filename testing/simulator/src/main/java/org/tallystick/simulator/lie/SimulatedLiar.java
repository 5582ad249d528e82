package org.tallystick.simulator.lie;

import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.faults.lies.Dice;
import org.tallystick.faults.lies.ExtremeLies;
import org.tallystick.faults.lies.Knowledge;
import org.tallystick.faults.lies.Liar;
import org.tallystick.faults.lies.LiarHost;
import org.tallystick.faults.lies.Lie;
import org.tallystick.faults.lies.NoiseLies;
import org.tallystick.faults.lies.RecoveryLies;
import org.tallystick.faults.lies.RetiredKeyLies;
import org.tallystick.faults.lies.RogueApp;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.World;

/** Runs a {@link Liar} on one simulated machine, with all that only a simulator can give it. */
public final class SimulatedLiar implements LiarHost, ExtremeLies.Probes, RetiredKeyLies.StolenKeys {
    private static final long IMPROVISING_GAP_MICROS = 400 * World.MILLISECOND;

    final Liar liar;
    private final Conspiracy gang;
    private final GroupContext context;
    private final World world;
    private final SimulatedMachine machine;
    private final Set<Lie> repertoire = EnumSet.noneOf(Lie.class);
    private final double eagerness;
    private @Nullable Roster lastRoster;

    SimulatedLiar(
            Conspiracy gang, GroupContext context, SimulatedMachine machine, Collection<Lie> lies, double eagerness) {
        this.gang = gang;
        this.context = context;
        this.machine = machine;
        this.eagerness = eagerness;
        world = context.world();
        repertoire.addAll(lies);
        liar = new Liar(this);
        liar.add(new NoiseLies(liar, (peer, bytes) -> sendBytes(List.of(peer), bytes)));
        liar.add(new RetiredKeyLies(liar, this));
        liar.add(new RecoveryLies(liar, gang::madeUpRecovery));
        liar.add(new ExtremeLies(liar, this));
        world.repeat(IMPROVISING_GAP_MICROS, () -> true, liar::improvise);
    }

    /** Replaces the repertoire. */
    public void turnsTo(Lie... lies) {
        repertoire.clear();
        repertoire.addAll(List.of(lies));
    }

    /** The liar's lies. Besides, it never lets its own node learn that it has signed more than its disk remembers. */
    Behaviour behaviour() {
        return new Behaviour() {
            @Override
            public List<PeerMessage> say(int peer, PeerMessage message) {
                return liar.say(peer, message);
            }

            @Override
            public List<PeerMessage> hear(int peer, PeerMessage message) {
                return liar.hear(peer, message instanceof Heartbeat heartbeat ? withoutCounter(heartbeat) : message);
            }

            @Override
            public Behaviour towards(Consumer<ToClient> client) {
                return liar.towards(client);
            }
        };
    }

    private static Heartbeat withoutCounter(Heartbeat real) {
        Heartbeat.Survey survey = real.survey();
        return survey == null
                ? real
                : new Heartbeat(
                        real.boot(),
                        real.number(),
                        real.fitToLead(),
                        real.wantsSurvey(),
                        new Heartbeat.Survey(survey.askerBoot(), null),
                        real.opinion(),
                        real.heights());
    }

    @Override
    public Seat seat() {
        return new Seat(roster(), machine.group(), machine.member());
    }

    @Override
    public List<Integer> accomplices() {
        return gang.members().stream().filter(roster()::hasSeat).toList();
    }

    @Override
    public SigningKey keyOf(int accomplice) {
        return keyIn(context.keyring().lastWith(accomplice), accomplice);
    }

    @Override
    public List<Envelope> signedByLeavers(Statement statement) {
        return IntStream.range(0, roster().members().size())
                .filter(member -> roster().hasLeft(member)
                        && !context.checker().honestMembers().isHonest(member))
                .mapToObj(leaver -> sign(context.keyring().lastWith(leaver).epoch(), leaver, statement))
                .toList();
    }

    /** One that has left goes on as if it had not. */
    private Roster roster() {
        if (!context.keyring().latest().hasLeft(machine.member())) {
            return context.keyring().latest();
        }
        lastRoster = lastRoster == null ? context.keyring().lastWith(machine.member()) : lastRoster;
        return lastRoster;
    }

    private SigningKey keyIn(Roster roster, int member) {
        return context.keyring().nodeKeys(roster, machine.group(), member).signing();
    }

    @Override
    public RogueApp rogueApp() {
        return gang.rogueApps().own();
    }

    @Override
    public Knowledge knowledge() {
        return gang.knowledge;
    }

    @Override
    public NavigableMap<Integer, Long> views() {
        return new TreeMap<>(machine.views());
    }

    @Override
    public boolean isLying() {
        return gang.isLying();
    }

    @Override
    public double eagerness(Lie lie) {
        return gang.isLying() && repertoire.contains(lie) ? eagerness : 0;
    }

    @Override
    public void onTold(Lie lie) {
        world.record(lie, machine);
    }

    @Override
    public boolean isVictim(int member) {
        return gang.isVictim(member);
    }

    @Override
    public List<Liar> backers() {
        return gang.liars();
    }

    @Override
    public Dice dice() {
        return world.dice();
    }

    @Override
    public long nowMicros() {
        return world.nowMicros();
    }

    @Override
    public long dateMillis() {
        return world.trueDateMillis();
    }

    @Override
    public void after(long delayMicros, Runnable task) {
        world.after(delayMicros, task);
    }

    @Override
    public void send(List<Integer> peers, PeerMessage message) {
        sendBytes(peers, message.encode());
    }

    private void sendBytes(List<Integer> peers, byte[] bytes) {
        if (machine.isRunning()) {
            context.network().send(machine, peers, bytes);
        }
    }

    @Override
    public void sendTogether(int peer, List<PeerMessage> messages) {
        if (machine.isRunning()) {
            context.network().sendTogether(machine, peer, messages);
        }
    }

    @Override
    public void sendAsRogueApp(int home, List<ToNode> requests) {
        gang.rogueApps().send(rogueApp(), home, requests);
    }

    /** It lacks the peer's key for tags, so it goes by signatures. */
    @Override
    public Inspector inspectorAt(int peer) {
        return new Inspector(
                new Seat(roster(), machine.group(), peer),
                this::roster,
                context.keyring()
                        .nodeKeys(roster(), machine.group(), machine.member())
                        .agreement(),
                context.signatures(),
                world::nowMicros);
    }

    @Override
    public int leakedEpochs() {
        return Math.min(context.keyring().leakedEpochs(), roster().epoch() + 1);
    }

    @Override
    public boolean hasLeaked(int epoch, int member) {
        return context.keyring().hasLeaked(epoch, machine.group(), member);
    }

    @Override
    public Envelope sign(int epoch, int member, Statement statement) {
        Roster then = context.rosters().in(epoch);
        return Envelope.sign(then, machine.group(), member, keyIn(then, member), List.of(statement));
    }
}
