package org.tallystick.client;

import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.tallystick.client.engine.route.Network;
import org.tallystick.client.engine.route.Network.Receiver;
import org.tallystick.client.model.Identity;
import org.tallystick.config.MirrorAddress;
import org.tallystick.config.RosterMemory;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.Loop;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;

/** The engine's connections, as frames over mutual TLS. */
final class TlsNetwork implements Network {
    /** See {@link Network.Connection#queuedBytes}. */
    private static final LinkLimits TO_A_NODE = LinkLimits.CLIENT.withMaxQueuedBytes(Integer.MAX_VALUE);

    private final Transport transport;
    private final Supplier<Loop> loops;
    private final LocalIdentity self;
    private final BiFunction<Supplier<Roster>, Receiver, ConnectionHandler> readers;

    TlsNetwork(
            Transport transport,
            Supplier<Loop> loops,
            Identity identity,
            RosterMemory memory,
            BiFunction<Supplier<Roster>, Receiver, ConnectionHandler> readers) {
        this.transport = transport;
        this.loops = loops;
        this.self = LocalIdentity.ofApp(
                new LatestRoster(memory.extend(identity.roster()), memory::store),
                identity.credential(),
                identity.keys().signing());
        this.readers = readers;
    }

    /** Any thread may ask. */
    @Override
    public void rosterGrew(Roster roster) {
        self.learn(roster);
    }

    @Override
    public Roster latest(Roster known) {
        return self.roster();
    }

    @Override
    public Network.Connection connect(int group, int member, Receiver receiver) {
        var node = new RemoteIdentity.Node(group, member);
        return wrap(transport.connect(loops.get(), self, node, TO_A_NODE, readers.apply(self::roster, receiver)));
    }

    @Override
    public Network.Connection connect(MirrorAddress mirror, Receiver receiver) {
        return wrap(
                transport.connect(loops.get(), self, mirror, LinkLimits.CLIENT, readers.apply(self::roster, receiver)));
    }

    private static Network.Connection wrap(org.tallystick.transport.Connection connection) {
        return new Network.Connection() {
            @Override
            public void send(ToNode message) {
                onItsLoop(() -> sendNow(message));
            }

            // There a frame is encoded into a buffer that is used again.
            private void onItsLoop(Runnable step) {
                if (connection.loop().isCurrentThread()) {
                    step.run();
                } else {
                    connection.loop().execute(step);
                }
            }

            private void sendNow(ToNode message) {
                // The engine counts on order without loss.
                if (!connection.send(message.forLevel(connection.level())) && connection.isOpen()) {
                    connection.close();
                }
            }

            @Override
            public long queuedBytes() {
                return connection.queuedBytes();
            }

            @Override
            public void close() {
                onItsLoop(connection::close);
            }
        };
    }
}
