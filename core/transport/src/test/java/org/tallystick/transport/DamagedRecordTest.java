package org.tallystick.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.transport.TestExchange.next;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Address;
import org.tallystick.transport.TestExchange.End;
import org.tallystick.transport.TestExchange.Server;
import org.tallystick.transport.TransportException.Reason;

/**
 * "Frames arrive whole, in order, unaltered and unread by others, until it closes." TCP's checksum lets some damage through. After
 * that a connection can carry nothing more, so it must close: nothing else makes its owner connect again.
 */
@Tag("slow")
@ParameterizedClass
@ValueSource(booleans = {true, false})
class DamagedRecordTest {
    private static final LinkLimits LIMITS =
            new LinkLimits(Limits.MIB, 64 * Limits.KIB, 64 * Limits.MIB, Duration.ofSeconds(5));
    private static final int LENGTH_HIGH_BYTE = 3;

    private final TestExchange exchange = new TestExchange(1);
    private final Transport transport;
    private final Server server;
    private final ServerSocket way = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final AtomicReference<ObjIntConsumer<byte[]>> nextHarm = new AtomicReference<>();

    DamagedRecordTest(boolean prefersNative) throws IOException {
        transport = new Transport("test", 2, prefersNative);
        server = new Server(transport, exchange.node(0), LIMITS, 2);
        inBackground(this::carryOneConnection);
    }

    @AfterEach
    void close() throws IOException {
        transport.close();
        way.close();
    }

    /** Bytes that TLS rejects are not the sender's word, so it must not be blamed for them. */
    @Test
    void aConnectionClosesAfterOneBitHasFlippedAndNobodyIsBlamed() throws Exception {
        End receiver = sendThrough((bytes, count) -> bytes[count - 1] ^= 1);

        assertThat(receiver.cause().reason()).isEqualTo(Reason.UNREACHABLE);
        assertThat(receiver.frames).isEmpty();
    }

    @Test
    void aConnectionClosesAfterARecordsLengthHasGrown() throws Exception {
        End receiver = sendThrough((bytes, count) -> bytes[LENGTH_HIGH_BYTE] ^= 0x20);

        assertThat(receiver.cause().reason()).isEqualTo(Reason.TIMED_OUT);
    }

    /** Sends one frame, and returns the end that it is for. */
    private End sendThrough(ObjIntConsumer<byte[]> harm) throws Exception {
        var sender = new End();
        transport.connect(
                transport.nextLoop(),
                exchange.node(1),
                TestExchange.NODE,
                new Address("127.0.0.1", way.getLocalPort()),
                0,
                LIMITS,
                sender);
        End receiver = next(server.accepted);
        Connection connection = sender.connection();

        nextHarm.set(harm);
        connection.send(WireFrame.wrapping(new byte[100]));
        return receiver;
    }

    private void carryOneConnection() {
        try {
            Socket caller = way.accept();
            var listener = new Socket(server.address().host(), server.address().port());
            inBackground(() -> carry(listener, caller, new AtomicReference<>()));
            carry(caller, listener, nextHarm);
        } catch (IOException isOver) {
            // The test has ended.
        }
    }

    private static void carry(Socket from, Socket to, AtomicReference<ObjIntConsumer<byte[]>> nextHarm) {
        try (from;
                to) {
            InputStream in = from.getInputStream();
            OutputStream out = to.getOutputStream();
            byte[] bytes = new byte[65_536];
            for (int count; (count = in.read(bytes)) > 0; ) {
                ObjIntConsumer<byte[]> harm = nextHarm.getAndSet(null);
                if (harm != null) {
                    harm.accept(bytes, count);
                }
                out.write(bytes, 0, count);
            }
        } catch (IOException isClosed) {
            // Both sockets are closed now.
        }
    }

    private static void inBackground(Runnable task) {
        var thread = new Thread(task);
        thread.setDaemon(true);
        thread.start();
    }
}
