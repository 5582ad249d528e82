package org.tallystick.stories.rig;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.faults.lies.Dice;
import org.tallystick.faults.lies.Knowledge;
import org.tallystick.faults.lies.Liar;
import org.tallystick.faults.lies.LiarHost;
import org.tallystick.faults.lies.Lie;
import org.tallystick.faults.lies.RogueApp;
import org.tallystick.faults.node.SwitchedHost;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** Tells the lies of a machine's troubles, as the benchmark's nodes do. Making a lie up costs the liar no time. */
final class TimedLiar implements LiarHost, Knowledge {
    private static final Map<Fault, Trouble.Kind> LIES = new EnumMap<>(Map.of(
            Fault.CENSOR, Trouble.Kind.CENSOR,
            Fault.EQUIVOCATE, Trouble.Kind.EQUIVOCATE,
            Fault.TAMPER, Trouble.Kind.TAMPER,
            Fault.STALE, Trouble.Kind.STALE,
            Fault.WITHHOLD_VOTES, Trouble.Kind.WITHHOLD_VOTES));

    private static final long PIPELINE_MILLIS = 20;
    private static final long VOLLEY_MICROS = 5_000;
    private static final int VOLLEYS_IN_A_LULL = 340;
    private static final int VOLLEYS_IN_A_WAVE = 60;

    private final TimedMachine machine;
    private final World world;
    private final Liar liar;
    private final NavigableMap<Integer, Long> views = new TreeMap<>();

    TimedLiar(TimedMachine machine) {
        this.machine = machine;
        world = machine.rig.world;
        liar = new Liar(this);
    }

    Behaviour towards(Consumer<ToClient> client) {
        return liar.towards(client);
    }

    void overhear(PeerMessage said) {
        liar.overhearSaid(said);
    }

    List<PeerMessage> say(int peer, PeerMessage message) {
        return liar.say(peer, message);
    }

    List<PeerMessage> hear(int peer, PeerMessage message) {
        if (message instanceof Proposal proposal && machine.isIn(Trouble.Kind.SPAM)) {
            proposal.entries().forEach(entry -> views.put(entry.batch().partition(), entry.view()));
            return liar.hear(peer, message);
        }
        Trouble trouble = machine.trouble(Trouble.Kind.SINGLE_OUT);
        if (trouble != null && message instanceof Relay relay) {
            return singleOut(peer, relay, trouble);
        }
        return isLying() ? liar.hear(peer, message) : List.of(message);
    }

    private List<PeerMessage> singleOut(int peer, Relay relay, Trouble trouble) {
        Map<Boolean, List<Submission>> byVictim = relay.submissions().stream()
                .collect(Collectors.partitioningBy(slice -> trouble.others()
                        .contains(slice.header().publisher().app().member())));
        List<Submission> held = byVictim.getOrDefault(true, List.of());
        List<Submission> others = byVictim.getOrDefault(false, List.of());
        if (!held.isEmpty()) {
            machine.node()
                    .orElseThrow()
                    .links
                    .receiveLater(machine.delayMicros(Trouble.Kind.SINGLE_OUT), peer, new Relay(held, relay.isLate()));
        }
        return others.isEmpty() ? List.of() : List.of(new Relay(others, relay.isLate()));
    }

    /** Well-signed demands all the time, and bad signatures in waves. After a wave it hangs up, so as to be heard again. */
    void spam() {
        spam(0);
    }

    private void spam(int volley) {
        TimedNode node = machine.node().orElse(null);
        if (node == null) {
            return;
        }
        boolean isOver = !machine.isIn(Trouble.Kind.SPAM);
        if (volley == VOLLEYS_IN_A_LULL + VOLLEYS_IN_A_WAVE || (isOver && volley > VOLLEYS_IN_A_LULL)) {
            node.links.hangUp();
        }
        if (!isOver) {
            int place = volley % (VOLLEYS_IN_A_LULL + VOLLEYS_IN_A_WAVE);
            for (PeerMessage demand : liar.spam().wellSigned()) {
                node.links.inject(demand);
                machine.onFelt(Trouble.Kind.SPAM);
            }
            if (place >= VOLLEYS_IN_A_LULL) {
                liar.spam().badlySigned().forEach(node.links::inject);
            }
            world.after(VOLLEY_MICROS, () -> spam(place + 1));
        }
    }

    @Override
    public Seat seat() {
        return machine.seat;
    }

    @Override
    public List<Integer> accomplices() {
        return accomplices(Trouble.Kind.TAMPER);
    }

    private List<Integer> accomplices(Trouble.Kind kind) {
        Trouble trouble = machine.trouble(kind);
        return trouble != null ? trouble.members() : List.of(machine.member);
    }

    @Override
    public SigningKey keyOf(int accomplice) {
        return machine.rig.founders.nodeKeys(accomplice).signing();
    }

    @Override
    public RogueApp rogueApp() {
        SimulatedMembers.App app = machine.rig.founders.app(machine.member, "rogue");
        return new RogueApp(seat().roster(), 0, app.credential(), app.keys(), dice(), this);
    }

    @Override
    public Knowledge knowledge() {
        return this;
    }

    @Override
    public NavigableMap<Integer, Long> views() {
        return views;
    }

    @Override
    public boolean isLying() {
        return machine.isTroubled() && LIES.values().stream().anyMatch(machine::isIn);
    }

    @Override
    public double eagerness(Lie lie) {
        return SwitchedHost.eagerness(lie, fault -> LIES.containsKey(fault) && machine.isIn(LIES.get(fault)));
    }

    @Override
    public void onTold(Lie lie) {
        LIES.values().forEach(machine::onFelt);
    }

    @Override
    public boolean isVictim(int member) {
        return member == (machine.member + 1) % seat().size();
    }

    @Override
    public boolean hearsRival(int member, long timeMillis) {
        return SwitchedHost.hearsRival(member, timeMillis, seat().size(), accomplices(Trouble.Kind.EQUIVOCATE));
    }

    @Override
    public Dice dice() {
        return world.dice();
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
        machine.node().ifPresent(node -> node.links.carry(peers, message));
    }

    @Override
    public Optional<Contraband> contrabandFor(Proposal.Entry entry) {
        return Optional.empty();
    }

    @Override
    public boolean isPipelined(Batch batch, long parentMillis) {
        return batch.header().timeMillis() - parentMillis < PIPELINE_MILLIS;
    }
}
