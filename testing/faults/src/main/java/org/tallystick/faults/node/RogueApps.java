package org.tallystick.faults.node;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.tallystick.consensus.message.Relay;
import org.tallystick.faults.Fault;
import org.tallystick.faults.lies.LyingMember;
import org.tallystick.faults.lies.Spammer;
import org.tallystick.faults.lies.UnsignedApp;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/**
 * A lying member's apps: a new one every second, connected to every other member.
 *
 * <p>Under {@link Fault#PARTIAL_TAGS} each slice has good tags for its leader and its home alone, so that its batch can
 * never find a quorum. The home is an honest member or the liar itself. Under {@link Fault#FORGE} no tag is good.
 */
record RogueApps(LyingMember liar, SigningKey authority, Spammer spammer, FaultyPeerLinks links) implements Runnable {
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

    @Override
    public void run() {
        while (true) {
            if (isOn()) {
                try (var transport = new Transport("rogue", 1)) {
                    while (isOn()) {
                        live(new UnsignedApp(liar.seat(), authority), transport);
                    }
                }
            }
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
        }
    }

    private boolean isOn() {
        return liar.switches().isOn(Fault.PARTIAL_TAGS) || liar.switches().isOn(Fault.FORGE);
    }

    private void live(UnsignedApp app, Transport transport) {
        var homes = new ArrayList<Connection>();
        for (int member = 0; member < liar.seat().size(); member++) {
            homes.add(transport.connect(
                    transport.nextLoop(),
                    app.identity(),
                    new RemoteIdentity.Node(liar.seat().groupId(), member),
                    liar.seat().group().nodes().get(member).clientAddress(),
                    0,
                    LinkLimits.CLIENT,
                    DEAF));
        }
        for (long end = System.nanoTime() + LIFE.toNanos(); System.nanoTime() - end < 0 && isOn(); ) {
            LockSupport.parkNanos(BETWEEN_VOLLEYS.toNanos());
            for (int i = 0; i < SLICES_PER_VOLLEY && liar.switches().isOn(Fault.PARTIAL_TAGS); i++) {
                sendWithPartialTags(app, homes);
            }
            if (liar.switches().isOn(Fault.FORGE)) {
                sendForgeries(app, homes);
            }
        }
        homes.forEach(Connection::close);
    }

    private void sendWithPartialTags(UnsignedApp app, List<Connection> homes) {
        Spammer.Target target = spammer.anyTarget();
        if (target == null || target.leader() == liar.member()) {
            return;
        }
        int home = ThreadLocalRandom.current().nextInt(homes.size());
        Submission slice = app.slice(target.partition(), member -> member == home || member == target.leader());
        if (home == liar.member()) {
            links.carry(target.leader(), new Relay(List.of(slice)));
        } else if (!homes.get(home).send(new ToNode.Publish(List.of(slice)))) {
            return;
        }
        liar.switches().fire(Fault.PARTIAL_TAGS, 1);
    }

    private void sendForgeries(UnsignedApp app, List<Connection> homes) {
        Spammer.Target target = spammer.anyTarget();
        if (target == null) {
            return;
        }
        var forgery = new ToNode.Publish(List.of(app.slice(target.partition(), _ -> false)));
        for (int i = 0; i < FORGERIES_PER_VOLLEY; i++) {
            for (Connection home : homes) {
                liar.switches().fire(Fault.FORGE, home.send(forgery) ? 1 : 0);
            }
        }
    }
}
