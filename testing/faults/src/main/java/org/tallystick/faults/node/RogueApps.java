package org.tallystick.faults.node;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.ClientProfile;
import org.tallystick.consensus.message.Relay;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.lies.RogueApp;
import org.tallystick.faults.lies.SpamLies;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/**
 * A lying member's apps: a new one every second, connected to every other member.
 *
 * <p>Under {@link Fault#PARTIAL_TAGS} each slice has good tags for its leader and its home alone, so that its batch can
 * never find a quorum. The home is an honest member or the liar itself. Under {@link Fault#FORGE} no tag is good.
 */
record RogueApps(SwitchedHost host, SpamLies spam, FaultyPeerLinks links) implements Runnable {
    private static final Duration LIFE = Duration.ofSeconds(1);
    private static final Duration BETWEEN_VOLLEYS = Duration.ofMillis(10);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);
    private static final int SLICES_PER_VOLLEY = 10;
    private static final int FORGERIES_PER_VOLLEY = 50;

    private static final ConnectionHandler DEAF = new ConnectionHandler() {
        @Override
        public void onFrame(Connection from, ByteBuffer payload) {}

        @Override
        public void onClose(Connection closed, TransportException cause) {}
    };

    private record Target(int partition, int leader) {}

    @Override
    public void run() {
        while (true) {
            if (isOn()) {
                try (var transport = new Transport("rogue", 1)) {
                    while (isOn()) {
                        live(host.issueApp(), transport);
                    }
                }
            }
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
        }
    }

    private boolean isOn() {
        return host.switches.isOn(Fault.PARTIAL_TAGS) || host.switches.isOn(Fault.FORGE);
    }

    private void live(ClientProfile profile, Transport transport) {
        RogueApp app = host.rogueApp(profile);
        var homes = new ArrayList<Connection>();
        for (int member : host.seat().seats().toArray()) {
            homes.add(transport.connect(
                    transport.nextLoop(),
                    LocalIdentity.of(profile),
                    new RemoteIdentity.Node(host.seat().groupId(), member),
                    host.seat().group().nodes().get(member).clientAddress(),
                    0,
                    LinkLimits.CLIENT,
                    DEAF));
        }
        for (long end = System.nanoTime() + LIFE.toNanos(); System.nanoTime() - end < 0 && isOn(); ) {
            LockSupport.parkNanos(BETWEEN_VOLLEYS.toNanos());
            for (int i = 0; i < SLICES_PER_VOLLEY && host.switches.isOn(Fault.PARTIAL_TAGS); i++) {
                sendWithPartialTags(app, homes);
            }
            if (host.switches.isOn(Fault.FORGE)) {
                sendForgeries(app, homes);
            }
        }
        homes.forEach(Connection::close);
    }

    /** A partition that has had traffic, and its leader as last overheard. Null if the one drawn has had none. */
    private @Nullable Target anyTarget() {
        int partition = spam.anyPartition();
        Long view = host.views().get(partition);
        return view == null || partition == Catalog.GOVERNANCE_PARTITION
                ? null
                : new Target(partition, host.seat().generation().leader(partition, view));
    }

    private void sendWithPartialTags(RogueApp app, List<Connection> homes) {
        Target target = anyTarget();
        if (target == null || target.leader() == host.seat().member()) {
            return;
        }
        int place = ThreadLocalRandom.current().nextInt(homes.size());
        int home = host.seat().generation().seatAt(place);
        Submission slice = app.unsigned(target.partition(), member -> member == home || member == target.leader());
        if (home == host.seat().member()) {
            links.carry(target.leader(), new Relay(List.of(slice)));
        } else if (!homes.get(place).send(new ToNode.Publish(List.of(slice)))) {
            return;
        }
        host.switches.fire(Fault.PARTIAL_TAGS, 1);
    }

    private void sendForgeries(RogueApp app, List<Connection> homes) {
        Target target = anyTarget();
        if (target == null) {
            return;
        }
        var forgery = new ToNode.Publish(List.of(app.unsigned(target.partition(), _ -> false)));
        for (int i = 0; i < FORGERIES_PER_VOLLEY; i++) {
            for (Connection home : homes) {
                host.switches.fire(Fault.FORGE, home.send(forgery) ? 1 : 0);
            }
        }
    }
}
