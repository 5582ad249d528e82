package org.tallystick.simulator.lie;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.machine.Behaviour;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.World;

/** One lying machine: its repertoire, and the families of tactics that act it out. */
public final class Liar implements Behaviour {
    private static final long IMPROVISING_GAP_MICROS = 400 * World.MILLISECOND;

    final Conspiracy gang;
    final VoteLies votes;

    private final SimulatedMachine machine;
    private final Set<Lie> repertoire = new TreeSet<>();
    private final double eagerness;
    private final List<LieFamily> tactics;
    private Statement.Progress progress = new Statement.Progress(0, 0);

    Liar(Conspiracy gang, SimulatedMachine machine, Collection<Lie> lies, double eagerness) {
        this.gang = gang;
        this.machine = machine;
        this.eagerness = eagerness;
        repertoire.addAll(lies);
        votes = new VoteLies(this);
        tactics = List.of(
                new RetentionLies(this),
                new ProposalLies(this),
                new TagLies(this),
                new NewViewLies(this),
                new ViewLies(this),
                votes,
                new CatchUpLies(this),
                new ClientLies(this),
                new RetiredKeyLies(this),
                new FloodLies(this),
                new ExtremeLies(this));
        gang.world.repeat(IMPROVISING_GAP_MICROS, () -> true, () -> tactics.forEach(LieFamily::improvise));
    }

    /** Replaces the repertoire. */
    public void turnsTo(Lie... lies) {
        repertoire.clear();
        repertoire.addAll(List.of(lies));
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        if (message instanceof Envelope envelope
                && envelope.statements().getFirst() instanceof Statement.Progress latest) {
            progress = latest;
        }
        return throughAll(message, (family, next) -> family.say(peer, next));
    }

    @Override
    public List<PeerMessage> hear(int peer, PeerMessage message) {
        return throughAll(message, (family, next) -> family.hear(peer, next));
    }

    @Override
    public List<ToClient> tell(ToClient answer) {
        return throughAll(answer, LieFamily::tell);
    }

    @Override
    public boolean heeds(ToNode request) {
        return tactics.stream().allMatch(family -> family.heeds(request));
    }

    private <T> List<T> throughAll(T message, BiFunction<LieFamily, T, List<T>> step) {
        List<T> messages = List.of(message);
        for (LieFamily family : tactics) {
            var changed = new ArrayList<T>();
            messages.forEach(next -> changed.addAll(step.apply(family, next)));
            messages = changed;
        }
        return messages;
    }

    long boot() {
        return progress.boot();
    }

    int member() {
        return machine.member();
    }

    /** The view of each partition, as its own replica sees it. */
    Map<Integer, Long> views() {
        return new TreeMap<>(machine.views());
    }

    /** For the lies that work only if they are told every time. */
    boolean always(Lie lie) {
        return gang.isLying() && repertoire.contains(lie);
    }

    boolean wants(Lie lie) {
        return always(lie) && gang.dice.chance(eagerness);
    }

    /** Decides on a lie that cannot fail to be told, and counts it. */
    boolean tells(Lie lie) {
        return wants(lie) && told(lie);
    }

    boolean told(Lie lie) {
        gang.world.record(lie, machine);
        return true;
    }

    Envelope sign(List<Statement> statements) {
        return gang.forger.envelope(member(), statements);
    }

    /** Signs statements of its own invention, opened as an honest envelope is. */
    Envelope invent(List<? extends Statement> statements) {
        var all = new ArrayList<Statement>(List.of(progress));
        all.addAll(statements);
        return sign(all);
    }

    List<Integer> peers() {
        return gang.founders.members().stream().filter(peer -> peer != member()).toList();
    }

    void send(int peer, PeerMessage message) {
        sendBytes(peer, message.encode());
    }

    void sendTogether(int peer, List<PeerMessage> messages) {
        if (machine.isRunning()) {
            gang.network.sendTogether(machine, peer, messages);
        }
    }

    void sendBytes(int peer, byte[] bytes) {
        if (machine.isRunning()) {
            gang.network.send(machine, List.of(peer), bytes);
        }
    }

    void broadcast(PeerMessage message) {
        if (machine.isRunning()) {
            gang.network.send(machine, peers(), message.encode());
        }
    }
}
