package org.tallystick.faults.node;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.faults.Fault;
import org.tallystick.faults.FaultSwitches;
import org.tallystick.faults.lies.LyingMember;
import org.tallystick.faults.lies.PeerLies;
import org.tallystick.faults.machine.DelayLine;
import org.tallystick.node.assembly.PeerSender;

/** The way out to the peers: first the lies, then the delays, then the split in the network. */
final class FaultyPeerLinks implements PeerSender {
    private final PeerSender network;
    private final FaultSwitches switches;
    private final PeerLies lies;
    private final Distances distances;
    private final List<Integer> peers;
    /** By member, then by lane: a proposal that is held back must not hold back a heartbeat. */
    private final DelayLine[][] lines;

    FaultyPeerLinks(PeerSender network, LyingMember lyingMember, PeerLies lies, Distances distances) {
        this.network = network;
        this.switches = lyingMember.switches();
        this.lies = lies;
        this.distances = distances;
        peers = IntStream.range(0, lyingMember.seat().size())
                .filter(member -> member != lyingMember.member())
                .boxed()
                .toList();
        lines = new DelayLine[lyingMember.seat().size()][Lane.values().length];
        ScheduledExecutorService timer = FaultInterceptors.timer("peer-delay");
        for (int peer : peers) {
            Arrays.setAll(lines[peer], _ -> new DelayLine(timer, 0));
        }
    }

    @Override
    public void send(int peer, PeerMessage message) {
        PeerMessage told = lies.onSend(peer, message);
        if (told != null) {
            carry(peer, told);
        }
    }

    @Override
    public void broadcast(PeerMessage message) {
        if (isUndisturbed(message.lane())) {
            // The message is then encoded once for all, as in the shipped node.
            lies.overhear(message);
            network.broadcast(message);
        } else {
            peers.forEach(peer -> send(peer, message));
        }
    }

    private boolean isUndisturbed(Lane lane) {
        return distances.rttMillis().isEmpty()
                && !switches.isOn(Fault.ISOLATE)
                && !switches.isOn(Fault.MUTE)
                && !switches.isOn(Fault.LOSE_PROPOSALS)
                && !switches.isOn(Fault.DRAG)
                && !switches.isOn(Fault.EQUIVOCATE)
                && !switches.isOn(Fault.TAMPER)
                && !switches.isOn(Fault.STRIP_TAGS)
                && !switches.isOn(Fault.SMUGGLE)
                && !switches.isOn(Fault.WITHHOLD_VOTES)
                && areEmpty(lane);
    }

    private boolean areEmpty(Lane lane) {
        for (int peer : peers) {
            if (!lines[peer][lane.ordinal()].isEmpty()) {
                return false;
            }
        }
        return true;
    }

    /** Sends to every peer, past the lies. Returns how many messages that made. */
    int inject(PeerMessage message) {
        peers.forEach(peer -> carry(peer, message));
        return peers.size();
    }

    /** Waits out the distance to the farthest peer first. */
    void afterAllSent(Runnable action) {
        LockSupport.parkNanos(
                2 * peers.stream().mapToLong(distances::oneWayNanos).max().orElse(0));
        action.run();
    }

    void carry(int peer, PeerMessage message) {
        if (message instanceof Proposal && switches.isOn(Fault.LOSE_PROPOSALS)) {
            switches.fire(Fault.LOSE_PROPOSALS, 1);
            return;
        }
        long delayNanos = distances.oneWayNanos(peer);
        long dragMillis = message instanceof Proposal ? switches.millis(Fault.DRAG) : 0;
        if (dragMillis > 0) {
            switches.fire(Fault.DRAG, 1);
            delayNanos += TimeUnit.MILLISECONDS.toNanos(dragMillis);
        }
        lines[peer][message.lane().ordinal()].run(delayNanos, () -> {
            if (!switches.losesMessageTo(peer)) {
                network.send(peer, message);
            }
        });
    }
}
