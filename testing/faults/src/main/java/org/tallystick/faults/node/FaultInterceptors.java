package org.tallystick.faults.node;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.faults.lies.LyingMember;
import org.tallystick.faults.lies.PeerLies;
import org.tallystick.faults.lies.Spammer;
import org.tallystick.faults.machine.FaultyDisk;
import org.tallystick.faults.machine.UnsyncedWrites;
import org.tallystick.ledger.crypto.SigningKey;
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
    private final LyingMember lyingMember;
    private final UnsyncedWrites unsynced;
    private final Distances distances;
    private final SigningKey authority;
    private final Spammer spammer;
    private final PeerLies lies;
    private final ScheduledExecutorService clientTimer = timer("client-delay");
    /** A connection's two directions are wired by two calls. The first leaves its filter here for the second. */
    private final Map<Consumer<ToClient>, FaultyClientLink> halfWired = new ConcurrentHashMap<>();

    FaultInterceptors(LyingMember lyingMember, SigningKey authority, UnsyncedWrites unsynced, Distances distances) {
        this.authority = authority;
        this.lyingMember = lyingMember;
        this.unsynced = unsynced;
        this.distances = distances;
        this.spammer = new Spammer(lyingMember);
        this.lies = new PeerLies(lyingMember, spammer);
    }

    static ScheduledExecutorService timer(String name) {
        return Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name(name).factory());
    }

    @Override
    public Disk disk(Disk real) {
        return new FaultyDisk(real, unsynced, lyingMember.switches());
    }

    @Override
    public PeerSender toPeers(PeerSender network) {
        var links = new FaultyPeerLinks(network, lyingMember, lies, distances);
        Thread.ofPlatform()
                .daemon()
                .name("spam")
                .start(new Flood(lyingMember.switches(), spammer, links, ((OutboundPeers) network)::hangUp));
        Thread.ofPlatform().daemon().name("rogue-apps").start(new RogueApps(lyingMember, authority, spammer, links));
        return links;
    }

    @Override
    public PeerReceiver fromPeers(PeerReceiver node) {
        return (sender, message) -> {
            PeerMessage shown = lyingMember.switches().losesMessageWith(sender) ? null : lies.onReceive(message);
            if (shown != null) {
                node.receive(sender, shown);
            }
        };
    }

    @Override
    public Consumer<ToClient> toClient(AppId app, Consumer<ToClient> network) {
        FaultyClientLink link = linkOf(app, network);
        return answer -> {
            lies.smuggler().overhear(answer);
            link.answer(answer);
        };
    }

    @Override
    public Consumer<ToNode> fromClient(AppId app, Consumer<ToNode> node, Consumer<ToClient> network) {
        FaultyClientLink link = linkOf(app, network);
        return request -> {
            lies.smuggler().overhear(request);
            link.request(request, node);
        };
    }

    private FaultyClientLink linkOf(AppId app, Consumer<ToClient> network) {
        FaultyClientLink link = halfWired.remove(network);
        if (link == null) {
            link = new FaultyClientLink(network, lyingMember, clientTimer, distances.oneWayNanos(app.member()));
            halfWired.put(network, link);
        }
        return link;
    }
}
