package org.tallystick.faults.node;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.control.FaultSwitches;
import org.tallystick.faults.lies.Liar;
import org.tallystick.faults.machine.DelayLine;
import org.tallystick.ledger.log.Limits;
import org.tallystick.node.assembly.PeerSender;

/** The way out to the peers: first the lies, then the delays, then the split in the network. */
final class FaultyPeerLinks implements PeerSender {
    private final PeerSender network;
    private final FaultSwitches switches;
    private final SwitchedHost host;
    private final Liar liar;
    private final Distances distances;
    private final List<Integer> peers;
    /** By member, then by lane: a proposal that is held back must not hold back a heartbeat. */
    private final DelayLine[][] lines;

    /** By member, when the history that has been sent to it will have crossed. */
    private final AtomicLongArray historyCrossesAtNanos;

    FaultyPeerLinks(PeerSender network, SwitchedHost host, Liar liar, Distances distances) {
        this.network = network;
        this.switches = host.switches;
        this.host = host;
        this.liar = liar;
        this.distances = distances;
        peers = host.seat()
                .seats()
                .filter(member -> member != host.seat().member())
                .boxed()
                .toList();
        lines = new DelayLine[host.seat().size()][Lane.values().length];
        historyCrossesAtNanos = new AtomicLongArray(lines.length);
        ScheduledExecutorService timer = FaultInterceptors.timer("peer-delay");
        for (int peer : peers) {
            Arrays.setAll(lines[peer], _ -> new DelayLine(timer, 0));
        }
    }

    @Override
    public void send(int peer, PeerMessage message) {
        overhear(message);
        sendAsTold(peer, message);
    }

    @Override
    public void broadcast(PeerMessage message) {
        overhear(message);
        if (!host.isLying() && isUndisturbed(message.lane())) {
            // The message is then encoded once for all, as in the shipped node.
            network.broadcast(message);
        } else {
            peers.forEach(peer -> sendAsTold(peer, message));
        }
    }

    private void overhear(PeerMessage message) {
        liar.overhearSaid(message);
        if (message instanceof Proposal proposal) {
            host.overheard.onOwnProposal(proposal);
        }
    }

    private void sendAsTold(int peer, PeerMessage message) {
        for (PeerMessage told : host.isLying() ? liar.say(peer, message) : List.of(message)) {
            carry(peer, told);
        }
    }

    private boolean isUndisturbed(Lane lane) {
        return distances.rttMillis().isEmpty()
                && !switches.isOn(Fault.ISOLATE)
                && !switches.isOn(Fault.MUTE)
                && !switches.isOn(Fault.CUT)
                && !switches.isOn(Fault.LOSE_PROPOSALS)
                && !switches.isOn(Fault.DRAG)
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

    private long crossingNanos(int peer, PeerMessage message) {
        if (!(message instanceof HistoryReply reply) || !switches.isOn(Fault.SLOW_HISTORY)) {
            return 0;
        }
        switches.fire(Fault.SLOW_HISTORY, 1);
        long bytes = reply.sizeBytes();
        long nanos = TimeUnit.MILLISECONDS.toNanos(switches.millis(Fault.SLOW_HISTORY)) * bytes / Limits.MIB;
        long now = System.nanoTime();
        return historyCrossesAtNanos.updateAndGet(peer, last -> Math.max(last, now) + nanos) - now;
    }

    void carry(int peer, PeerMessage message) {
        if (message instanceof Proposal && switches.isOn(Fault.LOSE_PROPOSALS)) {
            switches.fire(Fault.LOSE_PROPOSALS, 1);
            return;
        }
        long dragMillis = message instanceof Proposal ? switches.millis(Fault.DRAG) : 0;
        if (dragMillis > 0) {
            switches.fire(Fault.DRAG, 1);
        }
        long delayNanos =
                distances.oneWayNanos(peer) + crossingNanos(peer, message) + TimeUnit.MILLISECONDS.toNanos(dragMillis);
        lines[peer][message.lane().ordinal()].run(delayNanos, () -> {
            if (!switches.losesMessageTo(peer)) {
                network.send(peer, message);
            }
        });
    }
}
