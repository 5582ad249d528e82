package org.tallystick.node;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.config.ConfigException;
import org.tallystick.config.KeyFile;
import org.tallystick.consensus.message.Lane;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.KeyPeriod;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.trust.EpochProof;
import org.tallystick.serving.NodeDurations;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/**
 * The last service of a node whose member has left. It may be the only honest node with the proof of that, and the others may lack a
 * quorum to make it again (P8). So it calls them until a quorum has refused its key. A connection that opens carries the proof.
 */
final class Farewell {
    private static final Logger LOG = LoggerFactory.getLogger(Farewell.class);

    private static final LinkLimits LIMITS = new LinkLimits(
            0, 0, 2 * EpochProof.MAX_BYTES, Duration.of(NodeDurations.HANDSHAKE_MICROS, ChronoUnit.MICROS));
    private static final long RETRY_MILLIS = 200;

    private final Set<Integer> calling = ConcurrentHashMap.newKeySet();
    private final Set<Integer> informed = ConcurrentHashMap.newKeySet();

    private Farewell() {}

    static String headline(Seat seat) {
        var history = seat.roster().seatHistory();
        return history.lastHolderOf(seat.member()).name() + " has left the exchange in epoch "
                + history.departureOf(seat.member()).orElseThrow();
    }

    /** Returns at once if the key has been destroyed, or if a later change shows that the members know. */
    static void tell(Seat seat, Stream<SigningKey> keys, BooleanSupplier isCalledOff) throws InterruptedException {
        Roster roster = seat.roster();
        KeyPeriod last = roster.keyPeriods(seat.groupId(), seat.member()).stream()
                .filter(key -> key.through() == roster.epoch() - 1)
                .findFirst()
                .orElse(null);
        Optional<SigningKey> key = keys.filter(
                        held -> last != null && held.verifyingKey().equals(last.key()))
                .findFirst();
        if (key.isPresent()) {
            LOG.info(
                    "{}. This node stops as soon as {} of the other members know that.", headline(seat), seat.quorum());
            tell(seat, key.get(), isCalledOff);
        }
    }

    static Stream<SigningKey> keysIn(GroupFiles files) {
        return Stream.of(files.keys(), files.next()).filter(Objects::nonNull).flatMap(Farewell::keyIn);
    }

    private static Stream<SigningKey> keyIn(Path file) {
        try {
            return Stream.of(KeyFile.read(file).signing());
        } catch (ConfigException destroyed) {
            return Stream.empty();
        }
    }

    private static void tell(Seat seat, SigningKey key, BooleanSupplier isCalledOff) throws InterruptedException {
        var self = LocalIdentity.ofNode(seat.roster(), seat.groupId(), seat.member(), key);
        var farewell = new Farewell();
        try (var transport = new Transport("farewell", 1)) {
            while (farewell.informed.size() < seat.quorum() && !isCalledOff.getAsBoolean()) {
                seat.peers()
                        .filter(member -> !farewell.informed.contains(member) && farewell.calling.add(member))
                        .forEach(member -> transport.connect(
                                transport.nextLoop(),
                                self,
                                new RemoteIdentity.Node(seat.groupId(), member),
                                seat.group().node(member).peerAddress(),
                                Lane.HISTORY.ordinal(),
                                LIMITS,
                                farewell.new Call(member)));
                Thread.sleep(RETRY_MILLIS);
            }
        }
    }

    private final class Call implements ConnectionHandler {
        private final int member;

        Call(int member) {
            this.member = member;
        }

        /** The proof goes ahead of any frame, and the other end then closes the connection without reading this one. */
        @Override
        public void onOpen(Connection connection) {
            connection.send(out -> out.u8(0));
        }

        @Override
        public void onFrame(Connection connection, ByteBuffer payload) {
            connection.close();
        }

        @Override
        public void onClose(Connection connection, TransportException cause) {
            if (cause.reason() == TransportException.Reason.UNKNOWN_KEY) {
                informed.add(member);
            }
            calling.remove(member);
        }
    }
}
