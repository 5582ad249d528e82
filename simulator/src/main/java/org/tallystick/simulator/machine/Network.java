package org.tallystick.simulator.machine;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.simulator.invariant.Auditor;
import org.tallystick.simulator.world.Chronicle;
import org.tallystick.simulator.world.Describe;
import org.tallystick.simulator.world.Dice;
import org.tallystick.simulator.world.Fault;
import org.tallystick.simulator.world.World;

/** The links between machines. Every message crosses them as bytes, through its real codec. */
public final class Network {
    /** Says which messages do not arrive. */
    public interface Blockage {
        boolean blocks(Machine from, Machine to, PeerMessage message);
    }

    /** What befalls each message, as probabilities. */
    public record Weather(double loss, double duplication, double delay, double reordering) {
        public static final Weather FAIR = new Weather(0, 0, 0, 0);
    }

    private record Delay(Blockage which, long micros) {}

    private record Link(Machine from, Machine to, Lane lane) {}

    private final World world;
    private final Dice dice;
    private final Chronicle chronicle;
    private final Auditor auditor;
    private final List<Machine> machines = new ArrayList<>();
    private final List<Blockage> blockages = new ArrayList<>();
    private final List<Delay> delays = new ArrayList<>();
    private final Map<Link, Long> lastArrivalMicros = new HashMap<>();
    private final Map<Machine, Long> busyUntilMicros = new HashMap<>();
    private final List<BiConsumer<Machine, PeerMessage>> taps = new ArrayList<>();
    private Weather weather = Weather.FAIR;
    private long latencyMicros = 500;
    private ToLongFunction<PeerMessage> microsToTakeIn = _ -> 0;

    Network(World world, Chronicle chronicle, Auditor auditor) {
        this.world = world;
        this.dice = world.dice();
        this.chronicle = chronicle;
        this.auditor = auditor;
    }

    void add(Machine machine) {
        machines.add(machine);
    }

    /** The members' machines in the roster's order, then any twins. */
    public List<Machine> machines() {
        return Collections.unmodifiableList(machines);
    }

    public void setWeather(Weather weather) {
        this.weather = weather;
        world.trace("network", weather::toString);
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

    /** From now on each machine takes in one message at a time, and needs so long for it. The others wait their turn. */
    public void slowDownReceivers(ToLongFunction<PeerMessage> micros) {
        microsToTakeIn = micros;
    }

    /** Shows every message and its sender to the listener, whether or not it arrives. */
    public void tap(BiConsumer<Machine, PeerMessage> listener) {
        taps.add(listener);
    }

    /** Cuts these machines off from all others, both ways. */
    public Runnable isolate(Collection<Machine> side) {
        return block((from, to, _) -> side.contains(from) != side.contains(to));
    }

    public void heal() {
        blockages.clear();
        setWeather(Weather.FAIR);
    }

    /** Sends to every machine of each of these members. */
    public void send(Machine from, List<Integer> members, byte[] bytes) {
        send(from, members, bytes, this::drawLatencyMicros);
    }

    /** Times messages of several lanes so that they arrive together and in this order, as a liar can, if no fault intervenes. */
    public void sendTogether(Machine from, int member, List<PeerMessage> messages) {
        long latency = drawLatencyMicros();
        messages.forEach(message -> send(from, List.of(member), message.encode(), () -> latency));
    }

    private void send(Machine from, List<Integer> members, byte[] bytes, LongSupplier latency) {
        world.witness(bytes);
        // Messages are immutable, so all the receivers can share one decoding.
        PeerMessage message = decode(from, bytes);
        if (message == null) {
            return;
        }
        world.trace(from, () -> "-> " + members + " " + Describe.message(message, chronicle));
        auditor.onSent(from.member(), message);
        taps.forEach(tap -> tap.accept(from, message));
        for (Machine to : machines) {
            if (members.contains(to.member())) {
                from.costs().onSent(to, bytes.length);
                Badge badge = from.badge();
                Runnable arrival = () -> takeIn(to, message, () -> to.receive(from, badge, message));
                carry(from, to, message, latency, arrival);
                if (befalls(weather.duplication, Fault.MESSAGE_DUPLICATED)) {
                    world.after(dice.anyScale(1, 2 * World.SECOND), () -> carry(from, to, message, latency, arrival));
                }
            }
        }
    }

    private void takeIn(Machine to, PeerMessage message, Runnable receive) {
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
    void sendAcrossGroups(Machine from, Machine to, PeerMessage message, Runnable onArrival) {
        byte[] bytes = message.encode();
        world.witness(bytes);
        from.costs().onSent(to, bytes.length);
        if (decode(from, bytes) != null) {
            carry(from, to, message, this::drawLatencyMicros, onArrival);
        }
    }

    /** Null if a receiver would refuse the frame, whether or not it arrives. */
    private static @Nullable PeerMessage decode(Machine from, byte[] bytes) {
        try {
            MalformedException.require(bytes.length <= Limits.MAX_FRAME_BYTES, "a frame is too large");
            return ByteReader.decode(bytes, PeerMessage::read);
        } catch (MalformedException e) {
            from.onRejected(e);
            return null;
        }
    }

    private void carry(Machine from, Machine to, PeerMessage message, LongSupplier latency, Runnable onArrival) {
        if (isBlocked(from, to, message) || befalls(weather.loss, Fault.MESSAGE_LOST)) {
            if (!(message instanceof Heartbeat)) {
                world.trace(from, () -> "   lost on the way to " + to);
            }
            return;
        }
        long arrival = world.nowMicros() + latency.getAsLong();
        for (Delay delay : delays) {
            arrival += delay.which.blocks(from, to, message) ? delay.micros : 0;
        }
        if (befalls(weather.reordering, Fault.MESSAGE_REORDERED)) {
            arrival += dice.anyScale(latencyMicros, 3 * World.SECOND);
        } else {
            // A late message holds up those behind it, as on a connection.
            arrival += befalls(weather.delay, Fault.MESSAGE_DELAYED) ? dice.anyScale(latencyMicros, World.SECOND) : 0;
            arrival = lastArrivalMicros.merge(new Link(from, to, message.lane()), arrival, Math::max);
        }
        world.after(arrival - world.nowMicros(), onArrival);
    }

    private boolean isBlocked(Machine from, Machine to, PeerMessage message) {
        for (Blockage blockage : blockages) {
            if (blockage.blocks(from, to, message)) {
                return true;
            }
        }
        return false;
    }

    private boolean befalls(double probability, Fault fault) {
        boolean befalls = dice.chance(probability);
        if (befalls) {
            world.coverage().count(fault);
        }
        return befalls;
    }
}
