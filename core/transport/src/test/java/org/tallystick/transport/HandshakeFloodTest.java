package org.tallystick.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.transport.TestExchange.NODE;
import static org.tallystick.transport.TestExchange.next;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.roster.Address;
import org.tallystick.transport.TestExchange.End;
import org.tallystick.transport.TestExchange.Server;
import org.tallystick.transport.TransportException.Reason;

/** Strangers can ask for any number of handshakes. That must cost those at other addresses little. */
class HandshakeFloodTest {
    private static final LinkLimits LIMITS = LinkLimits.CLIENT.withHandshakeTimeout(Duration.ofMinutes(1));
    private static final SourceAddress FLOODER = new SourceAddress(1);
    private static final SourceAddress HONEST = new SourceAddress(2);

    private final TestExchange exchange = new TestExchange(1);
    private final Transport transport = new Transport("test", 1);
    private final Loop loop = transport.nextLoop();
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void close() throws IOException {
        transport.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void aCallerDoesNotWaitBehindAnotherOriginsCrowd() throws Exception {
        loop.execute(() -> {
            for (int i = 0; i < 100; i++) {
                loop.handshakes.await(FLOODER, false, () -> events.add("flood"));
            }
            loop.handshakes.await(HONEST, false, () -> events.add("honest"));
        });

        assertThat(List.of(next(events), next(events), next(events))).containsExactly("flood", "honest", "flood");
    }

    @Test
    void anOpenConnectionIsReadWhileHandshakesWait() throws Exception {
        var server = new Server(transport, exchange.node(0), LIMITS, 1);
        Connection sender = connect(server).connection();
        End receiver = next(server.accepted);

        // Ten seconds of work.
        loop.execute(() -> {
            for (int i = 0; i < 1000; i++) {
                loop.handshakes.await(FLOODER, false, this::costlyStep);
            }
        });
        next(events);
        sender.send(WireFrame.wrapping(new byte[1]));

        next(receiver.frames);
        assertThat(events.size()).isLessThan(900);
    }

    @Test
    void aHandshakeThatHadToWaitForEachStepSucceeds() throws Exception {
        var server = new Server(transport, exchange.node(0), LIMITS, 1);
        loop.execute(this::floodForever);

        assertThat(connect(server).connection().peer()).isEqualTo(NODE);
    }

    @Test
    void aFloodOfSocketsPushesOutOnlyItsOwn() throws Exception {
        var server = new Server(transport, exchange.node(0), LIMITS, 1);
        Socket slowButHonest = call(server, "127.0.0.1");
        for (int i = 0; i < 2 * Listener.SPARE_SOCKETS; i++) {
            call(server, "127.0.0.2");
        }
        for (int i = 0; i < Listener.SPARE_SOCKETS; i++) {
            assertThat(next(server.refused).reason()).isEqualTo(Reason.OVERLOADED);
        }

        slowButHonest.setSoTimeout(100);
        assertThatThrownBy(slowButHonest.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFloodFromManyAddressesDoesNotPushOutANodeThatIsListedOrHasCalledBefore(boolean isListed) throws Exception {
        var server = new Server(transport, exchange.node(0), LIMITS, 1);
        if (isListed) {
            server.listener.expectCallsFrom(new Address("127.0.0.1", 1), loop);
            loop.execute(() -> events.add("resolved"));
            next(events);
        } else {
            connect(server).connection();
        }
        Socket slowButHonest = call(server, "127.0.0.1");
        for (int i = 0; i < 2 * Listener.SPARE_SOCKETS; i++) {
            call(server, "127.1." + i + ".1");
        }
        for (int i = 0; i < Listener.SPARE_SOCKETS; i++) {
            assertThat(next(server.refused).reason()).isEqualTo(Reason.OVERLOADED);
        }

        slowButHonest.setSoTimeout(100);
        assertThatThrownBy(slowButHonest.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
    }

    private void costlyStep() {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        events.add("flood");
    }

    private void floodForever() {
        costlyStep();
        loop.handshakes.await(FLOODER, false, this::floodForever);
    }

    private End connect(Server server) {
        var end = new End();
        transport.connect(loop, exchange.node(1), NODE, server.address(), 0, LIMITS, end);
        return end;
    }

    private Socket call(Server server, String from) throws IOException {
        var socket =
                new Socket(InetAddress.getLoopbackAddress(), server.listener.port(), InetAddress.getByName(from), 0);
        sockets.add(socket);
        return socket;
    }
}
