package org.tallystick.simulator.machine;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.simulator.invariant.InvariantChecker;
import org.tallystick.simulator.world.Accident;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.TraceFormat;
import org.tallystick.simulator.world.World;

/** The links between machines. Every message crosses them as bytes, through its real codec. */
public final class SimulatedNetwork {
    /** Says which messages do not arrive. */
    public interface Blockage {
        boolean blocks(SimulatedMachine from, SimulatedMachine to, PeerMessage message);
    }

    /** What befalls each message, as probabilities. */
    public record Conditions(double loss, double duplication, double delay, double reordering) {
        public static final Conditions FAIR = new Conditions(0, 0, 0, 0);
    }

    private record Delay(Blockage which, long micros) {}

    private final World world;
    private final Dice dice;
    private final MessageRecord messageRecord;
    private final InvariantChecker checker;
    private final List<SimulatedMachine> machines = new CopyOnWriteArrayList<>();
    private final List<Blockage> blockages = new ArrayList<>();
    private final List<Delay> delays = new ArrayList<>();
    private final Map<SimulatedMachine, Long> busyUntilMicros = new HashMap<>();
    private final List<BiConsumer<SimulatedMachine, PeerMessage>> taps = new ArrayList<>();
    private boolean hasShapedLinks;
    private boolean hasMirrors;
    private Conditions conditions = Conditions.FAIR;
    private long latencyMicros = 500;
    private ToLongFunction<PeerMessage> microsToTakeIn = _ -> 0;

    SimulatedNetwork(World world, MessageRecord messageRecord, InvariantChecker checker) {
        this.world = world;
        this.dice = world.dice();
        this.messageRecord = messageRecord;
        this.checker = checker;
    }

    void add(SimulatedMachine machine, boolean isTwin) {
        machines.add(isTwin ? machines.size() : machine.member(), machine);
    }

    /** From now on, apps that start know a {@link SimulatedMirror} of each member. Only that of group 0 is asked. */
    public void openMirrors() {
        hasMirrors = true;
    }

    public boolean hasMirrors() {
        return hasMirrors;
    }

    /** The members' machines in the roster's order, then any twins. */
    public List<SimulatedMachine> machines() {
        return Collections.unmodifiableList(machines);
    }

    public void setWeather(Conditions conditions) {
        this.conditions = conditions;
        world.trace("network", conditions::toString);
    }

    public void setLatency(long micros) {
        latencyMicros = micros;
    }

    public long latencyMicros() {
        return latencyMicros;
    }

    long drawLatencyMicros() {
        return latencyMicros + dice.around(latencyMicros / 2);
    }

    /** Returns what lifts the blockage. */
    public Runnable block(Blockage blockage) {
        blockages.add(blockage);
        return () -> blockages.remove(blockage);
    }

    /** Makes the chosen messages take so much longer. Returns what ends that. */
    public Runnable delay(long micros, Blockage which) {
        var delay = new Delay(which, micros);
        delays.add(delay);
        return () -> delays.remove(delay);
    }

    /** Makes one direction of a link so much longer, and so narrow. Each lane is a connection of its own, and has that width. */
    public void shapeLink(SimulatedMachine from, SimulatedMachine to, long micros, long bytesPerSecond) {
        from.costs().linkTo(to).shape(micros, bytesPerSecond);
        hasShapedLinks = true;
    }

    public boolean hasShapedLinks() {
        return hasShapedLinks;
    }

    /** From now on each machine takes in one message at a time, and needs so long for it. The others wait their turn. */
    public void slowDownReceivers(ToLongFunction<PeerMessage> micros) {
        microsToTakeIn = micros;
    }

    /** Shows every message and its sender to the listener, whether or not it arrives. */
    public void tap(BiConsumer<SimulatedMachine, PeerMessage> listener) {
        taps.add(listener);
    }

    /** Cuts these machines off from all others, both ways. */
    public Runnable isolate(Collection<SimulatedMachine> side) {
        return block((from, to, _) -> side.contains(from) != side.contains(to));
    }

    public void heal() {
        blockages.clear();
        setWeather(Conditions.FAIR);
    }

    /** Sends to every machine of each of these members. */
    public void send(SimulatedMachine from, List<Integer> members, byte[] bytes) {
        send(from, members, bytes, OptionalLong.empty());
    }

    /** A liar can time its own messages, so these keep their order and arrive at one moment, whatever holds up their lanes. */
    public void sendTogether(SimulatedMachine from, int member, List<PeerMessage> messages) {
        var arrivesAt = OptionalLong.of(world.nowMicros() + drawLatencyMicros());
        messages.forEach(message -> send(from, List.of(member), message.encode(), arrivesAt));
    }

    private void send(SimulatedMachine from, List<Integer> members, byte[] bytes, OptionalLong arrivesAt) {
        world.witness(bytes);
        // Messages are immutable, so all the receivers can share one decoding.
        PeerMessage message = decode(from, bytes);
        if (message == null) {
            return;
        }
        world.trace(from, () -> "-> " + members + " " + TraceFormat.message(message, messageRecord));
        checker.onSent(from.member(), message);
        taps.forEach(tap -> tap.accept(from, message));
        PresentedIdentity identity = from.identity();
        long receivers = 0;
        for (int member : members) {
            receivers |= 1L << member;
        }
        for (SimulatedMachine to : machines) {
            if ((receivers >> to.member() & 1) != 0) {
                from.costs().onSent(to, bytes.length);
                Runnable arrival = () -> takeIn(to, message, () -> to.receive(from, identity, message));
                carry(from, to, message, bytes.length, arrivesAt, arrival);
                if (befalls(conditions.duplication, Accident.MESSAGE_DUPLICATED)) {
                    world.after(
                            dice.anyScale(1, 2 * World.SECOND),
                            () -> carry(from, to, message, 0, OptionalLong.empty(), arrival));
                }
            }
        }
    }

    private void takeIn(SimulatedMachine to, PeerMessage message, Runnable receive) {
        long micros = microsToTakeIn.applyAsLong(message);
        if (micros == 0) {
            receive.run();
            return;
        }
        long doneAt = Math.max(world.nowMicros(), busyUntilMicros.getOrDefault(to, 0L)) + micros;
        busyUntilMicros.put(to, doneAt);
        world.after(doneAt - world.nowMicros(), receive);
    }

    /** Between a node of this group and one of its parent group, in either direction. */
    void sendAcrossGroups(SimulatedMachine from, SimulatedMachine to, PeerMessage message, Runnable onArrival) {
        byte[] bytes = message.encode();
        world.witness(bytes);
        from.costs().onSent(to, bytes.length);
        if (decode(from, bytes) != null) {
            carry(from, to, message, bytes.length, OptionalLong.empty(), onArrival);
        }
    }

    /** Null if a receiver would refuse the frame, whether or not it arrives. */
    private static @Nullable PeerMessage decode(SimulatedMachine from, byte[] bytes) {
        try {
            MalformedException.require(bytes.length <= Limits.MAX_FRAME_BYTES, "a frame is too large");
            return ByteReader.decode(bytes, PeerMessage::read);
        } catch (MalformedException e) {
            from.onRejected(e);
            return null;
        }
    }

    private void carry(
            SimulatedMachine from,
            SimulatedMachine to,
            PeerMessage message,
            int bytes,
            OptionalLong arrivesAt,
            Runnable onArrival) {
        if (isBlocked(from, to, message) || befalls(conditions.loss, Accident.MESSAGE_LOST)) {
            if (!(message instanceof Heartbeat)) {
                world.trace(from, () -> "   lost on the way to " + to);
            }
            return;
        }
        world.after(arrivesAt.orElseGet(() -> drawArrival(from, to, message, bytes)) - world.nowMicros(), onArrival);
    }

    private long drawArrival(SimulatedMachine from, SimulatedMachine to, PeerMessage message, int bytes) {
        OneWayLink link = from.costs().linkTo(to);
        long arrival = link.cross(message.lane(), bytes, world.nowMicros()) + drawLatencyMicros();
        for (Delay delay : delays) {
            arrival += delay.which.blocks(from, to, message) ? delay.micros : 0;
        }
        if (befalls(conditions.reordering, Accident.MESSAGE_REORDERED)) {
            arrival += dice.anyScale(latencyMicros, 3 * World.SECOND);
        } else {
            // A late message holds up those behind it, as on a connection.
            arrival += befalls(conditions.delay, Accident.MESSAGE_DELAYED)
                    ? dice.anyScale(latencyMicros, World.SECOND)
                    : 0;
            arrival = link.inOrder(message.lane(), arrival);
        }
        return arrival;
    }

    private boolean isBlocked(SimulatedMachine from, SimulatedMachine to, PeerMessage message) {
        for (Blockage blockage : blockages) {
            if (blockage.blocks(from, to, message)) {
                return true;
            }
        }
        return false;
    }

    private boolean befalls(double probability, Accident accident) {
        boolean befalls = dice.chance(probability);
        if (befalls) {
            world.coverage().count(accident);
        }
        return befalls;
    }
}
