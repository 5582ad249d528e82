package org.tallystick.faults.node;

import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.lies.Liar;
import org.tallystick.faults.machine.FaultyDisk;
import org.tallystick.faults.machine.UnsyncedWrites;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.node.Interceptors;
import org.tallystick.node.assembly.PeerSender;
import org.tallystick.node.peers.OutboundPeers;
import org.tallystick.node.peers.PeerReceiver;
import org.tallystick.storage.device.Disk;

/** Puts a filter at each of the node's seams. While every switch is off, they pass all on unchanged. */
final class FaultInterceptors implements Interceptors {
    private final SwitchedHost host;
    private final Liar liar;
    private final UnsyncedWrites unsynced;
    private final Distances distances;
    /**
     * A node decodes all stored history for an interceptor, on the thread that serves its clients. One that never lies to
     * them must not pay for that, or a benchmark would measure the rig.
     */
    private final boolean leavesClientsAlone;

    private final ScheduledExecutorService clientTimer = timer("client-delay");
    /** A connection's two directions are wired by two calls. The first leaves its filter here for the second. */
    private final Map<Consumer<ToClient>, FaultyClientLink> halfWired = new ConcurrentHashMap<>();

    FaultInterceptors(SwitchedHost host, UnsyncedWrites unsynced, Distances distances, boolean mayLie) {
        this.host = host;
        liar = new Liar(host);
        this.unsynced = unsynced;
        this.distances = distances;
        leavesClientsAlone = !mayLie && distances.rttMillis().isEmpty();
    }

    static ScheduledExecutorService timer(String name) {
        return Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name(name).factory());
    }

    @Override
    public Disk disk(Disk real) {
        return new FaultyDisk(real, unsynced, host.switches);
    }

    @Override
    public InstantSource clock(InstantSource real) {
        return () -> {
            long aheadMillis = host.switches.millis(Fault.CLOCK_AHEAD);
            if (aheadMillis != 0) {
                host.switches.fire(Fault.CLOCK_AHEAD, 1);
            }
            return real.instant().plusMillis(aheadMillis);
        };
    }

    @Override
    public PeerSender toPeers(PeerSender network) {
        var links = new FaultyPeerLinks(network, host, liar, distances);
        host.sendThrough(links);
        Thread.ofPlatform().daemon().name("spam").start(new Flood(host.switches, liar.spam(), links, ((OutboundPeers)
                network)::hangUp));
        Thread.ofPlatform().daemon().name("rogue-apps").start(new RogueApps(host, liar.spam(), links));
        return links;
    }

    @Override
    public PeerReceiver fromPeers(PeerReceiver node) {
        return (sender, message) -> {
            if (host.switches.losesMessageWith(sender)) {
                return;
            }
            if (message instanceof Proposal proposal) {
                host.overheard.onProposal(proposal);
            }
            if (host.isLying() || (message instanceof Proposal && host.overheard.isFlooding())) {
                liar.hear(sender, message).forEach(shown -> node.receive(sender, shown));
            } else {
                node.receive(sender, message);
            }
        };
    }

    @Override
    public Consumer<ToClient> toClient(AppId app, Consumer<ToClient> network) {
        if (leavesClientsAlone) {
            return network;
        }
        FaultyClientLink link = linkOf(app, network);
        return answer -> {
            host.overheard.onAnswer(answer);
            link.answer(answer);
        };
    }

    @Override
    public Consumer<ToNode> fromClient(AppId app, Consumer<ToNode> node, Consumer<ToClient> network) {
        if (leavesClientsAlone) {
            return node;
        }
        FaultyClientLink link = linkOf(app, network);
        return request -> {
            host.overheard.onRequest(request);
            link.request(request, node);
        };
    }

    private FaultyClientLink linkOf(AppId app, Consumer<ToClient> network) {
        FaultyClientLink link = halfWired.remove(network);
        if (link == null) {
            link = new FaultyClientLink(network, liar, host.switches, clientTimer, distances.oneWayNanos(app.member()));
            halfWired.put(network, link);
        }
        return link;
    }
}
