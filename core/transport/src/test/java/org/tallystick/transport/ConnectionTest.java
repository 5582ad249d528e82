package org.tallystick.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.transport.TestExchange.NODE;
import static org.tallystick.transport.TestExchange.next;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Address;
import org.tallystick.transport.TestExchange.End;
import org.tallystick.transport.TestExchange.Server;
import org.tallystick.transport.TransportException.Reason;

/** Frames, bounds and deadlines, with the native libraries and without. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class ConnectionTest {
    private static final LinkLimits LIMITS =
            new LinkLimits(2 * Limits.MIB, 64 * Limits.KIB, 64 * Limits.MIB, Duration.ofSeconds(30));

    private final TestExchange exchange = new TestExchange(1);
    private final Transport transport;
    private final Server server;

    ConnectionTest(boolean prefersNative) throws IOException {
        transport = new Transport("test", 3, prefersNative);
        server = new Server(transport, exchange.node(0), LIMITS, 2);
    }

    @AfterEach
    void close() {
        transport.close();
    }

    @Test
    void framesOfEverySizeArriveWholeAndInOrder() throws Exception {
        Connection sender = connect(server.address(), LIMITS).connection();
        var random = new Random(1);
        var sent = new ArrayList<byte[]>();
        for (int i = 0; i < 2000; i++) {
            byte[] frame = new byte[i % 500 == 499 ? LIMITS.maxInboundFrameBytes() : random.nextInt(1 << (i % 17))];
            random.nextBytes(frame);
            sent.add(frame);
            assertThat(sender.send(WireFrame.wrapping(frame))).isTrue();
        }

        End receiver = next(server.accepted);
        for (byte[] frame : sent) {
            assertThat(Arrays.equals(next(receiver.frames), frame)).isTrue();
        }
    }

    @Test
    void anOversizedFrameEndsTheConnectionOnItsLengthAlone() throws Exception {
        for (int length : new int[] {LIMITS.maxInboundFrameBytes() + 1, -1}) {
            sendRaw(
                    connect(server.address(), LIMITS).connection(),
                    ByteBuffer.allocate(4).putInt(0, length));
            assertThat(next(server.accepted).cause()).hasMessageContaining("exceeds the limit");
        }
    }

    @Test
    void aTruncatedFrameIsNeverDelivered() throws Exception {
        Connection sender = connect(server.address(), LIMITS).connection();
        sendRaw(sender, ByteBuffer.allocate(4 + 99).putInt(0, 100));
        sender.close();

        End receiver = next(server.accepted);
        assertThat(receiver.cause()).hasMessageContaining("in the middle of a frame");
        assertThat(receiver.frames).isEmpty();
    }

    @Test
    void unfinishedLargeFramesShareABudgetThatSmallOnesDoNotNeed() throws Exception {
        var frugal = new Server(transport, exchange.node(0), LIMITS, 2) {
            @Override
            public long frameBudgetBytes() {
                return Limits.MIB;
            }
        };
        connect(frugal.address(), LIMITS).connection().send(WireFrame.wrapping(new byte[2 * Limits.MIB]));
        assertThat(next(frugal.accepted).cause().reason()).isEqualTo(Reason.OVERLOADED);

        // The budget has come back in full, and comes back after each frame.
        Connection sender = connect(frugal.address(), LIMITS).connection();
        End receiver = next(frugal.accepted);
        for (int i = 0; i < 3; i++) {
            sender.send(WireFrame.wrapping(new byte[Limits.MIB]));
            assertThat(next(receiver.frames)).hasSize(Limits.MIB);
        }
    }

    @Test
    void aFrameThatHasKeptPaceOutlastsTheLookAtIt() throws Exception {
        var limits = new LinkLimits(32 * Limits.MIB, 64 * Limits.KIB, 64 * Limits.MIB, Duration.ofSeconds(30));
        var receiver = new EndThatAwaitsALook();
        var patient = new Server(transport, exchange.node(0), limits, 2) {
            @Override
            public long frameBudgetBytes() {
                return 64 * Limits.MIB;
            }

            @Override
            End newEnd() {
                return receiver;
            }
        };

        connect(patient.address(), limits).connection().send(WireFrame.wrapping(new byte[24 * Limits.MIB]));

        assertThat(next(receiver.frames).length).isEqualTo(24 * Limits.MIB);
    }

    /** It stops reading in the middle of a frame, until the first look has passed. */
    private static final class EndThatAwaitsALook extends End {
        private int parts;
        private int looks;

        @Override
        public void onPartOfFrame(Connection connection) {
            if (++parts == 16 && looks < 2) {
                connection.setReading(false);
            }
        }

        @Override
        public long frameLookMicros() {
            if (++looks == 1) {
                return 3_000_000;
            }
            opened.join().setReading(true);
            return FRAME_LOOK_MICROS;
        }
    }

    @Test
    void aSenderIsHeldBackAndThenDropsWhileTheOtherEndDoesNotRead() throws Exception {
        End sender =
                connect(server.address(), new LinkLimits(0, 64 * Limits.KIB, 32 * Limits.MIB, Duration.ofSeconds(30)));
        End receiver = next(server.accepted);
        receiver.connection().setReading(false);

        int taken = 0;
        for (var frame = WireFrame.wrapping(new byte[Limits.MIB]);
                sender.connection().send(frame);
                taken++) {
            assertThat(taken).as("frames queued for an end that does not read").isLessThan(200);
        }
        assertThat(sender.connection().isWritable()).isFalse();
        assertThat(receiver.frames).isEmpty();

        sender.writable.clear();
        receiver.connection().setReading(true);
        for (int i = 0; i < taken; i++) {
            assertThat(next(receiver.frames)).hasSize(Limits.MIB);
        }
        assertThat(next(sender.writable)).isTrue();
    }

    @Test
    void aTaskAfterWritingWaitsForAFullSocket() throws Exception {
        Connection sender = connect(server.address(), LIMITS).connection();
        End receiver = next(server.accepted);
        receiver.connection().setReading(false);
        var frame = WireFrame.wrapping(new byte[Limits.MIB]);
        var queuedThen = new CompletableFuture<Long>();

        while (sender.queuedBytes() < 2 * Limits.MIB) {
            CompletableFuture.runAsync(() -> sender.send(frame), sender.loop()).join();
        }
        CompletableFuture.runAsync(
                        () -> {
                            sender.send(frame);
                            sender.afterWritten(() -> queuedThen.complete(sender.queuedBytes()));
                        },
                        sender.loop())
                .join();
        receiver.connection().setReading(true);

        assertThat(queuedThen.get(30, TimeUnit.SECONDS)).isZero();
    }

    @Test
    void messagesEncodedOnTheLoopSurviveWaitingForAFullSocket() throws Exception {
        Connection sender = connect(server.address(), LIMITS).connection();
        End receiver = next(server.accepted);
        receiver.connection().setReading(false);
        var random = new Random(2);
        var sent = new ArrayList<byte[]>();

        while (sender.queuedBytes() < 2 * Limits.MIB) {
            byte[] message = new byte[random.nextInt(40_000)];
            random.nextBytes(message);
            sent.add(message);
            CompletableFuture.runAsync(() -> sender.send(out -> out.raw(message)), sender.loop())
                    .join();
        }

        receiver.connection().setReading(true);
        for (byte[] message : sent) {
            assertThat(Arrays.equals(next(receiver.frames), message)).isTrue();
        }
    }

    @Test
    void manyPausedConnectionsHoldLittleEachAndLoseNothing() throws Exception {
        int count = 160;
        var roomy = new Server(transport, exchange.node(0), LIMITS, count);
        var receivers = new ArrayList<End>();
        for (int i = 0; i < count; i++) {
            Connection sender = connect(roomy.address(), LIMITS).connection();
            receivers.add(next(roomy.accepted));
            receivers.get(i).connection().setReading(false);
            // With the receiving loop held, all of it has arrived before the first read.
            CompletableFuture.runAsync(
                            () -> CompletableFuture.runAsync(
                                            () -> {
                                                sender.send(WireFrame.wrapping(new byte[SharedBuffers.CHUNK_BYTES]));
                                                sender.loop().sendQueue.flush();
                                            },
                                            sender.loop())
                                    .join(),
                            roomy.home)
                    .join();
        }

        assertThat(heldBackBytes(roomy.home))
                .isBetween(1L, SharedBuffers.ROOMY_HELD_BACK_BYTES + 2L * SharedBuffers.CHUNK_BYTES);
        for (End receiver : receivers) {
            receiver.connection().setReading(true);
            assertThat(next(receiver.frames)).hasSize(SharedBuffers.CHUNK_BYTES);
        }
        assertThat(heldBackBytes(roomy.home)).isZero();
    }

    private static long heldBackBytes(Loop loop) {
        return CompletableFuture.supplyAsync(() -> SharedBuffers.current().heldBackBytes, loop)
                .join();
    }

    @Test
    void aFloodOfCostlyFramesLetsAnotherConnectionOnItsLoopThrough() throws Exception {
        var slow = new Server(transport, exchange.node(0), LIMITS, 2) {
            @Override
            End newEnd() {
                return new End() {
                    @Override
                    public void onFrame(Connection connection, ByteBuffer payload) {
                        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
                        super.onFrame(connection, payload);
                    }
                };
            }
        };
        Connection flooder = connect(slow.address(), LIMITS).connection();
        End flooded = next(slow.accepted);
        Connection honest = connect(slow.address(), LIMITS).connection();

        // A thousand empty frames in one TLS record: ten seconds of work.
        sendRaw(flooder, ByteBuffer.allocate(1000 * WireFrame.LENGTH_BYTES));
        next(flooded.frames);
        honest.send(WireFrame.wrapping(new byte[1]));

        next(next(slow.accepted).frames);
        assertThat(flooded.frames.size()).isLessThan(900);
    }

    @Test
    void aConnectionThatBringsWhatIsOfUseGetsLongerTurnsWhileItDoes() throws Exception {
        var framesByTurn = new LinkedBlockingQueue<Integer>();
        var slow = new Server(transport, exchange.node(0), LIMITS, 2) {
            @Override
            End newEnd() {
                return new End() {
                    private int inAll;
                    private int inThisTurn;

                    @Override
                    public void onFrame(Connection connection, ByteBuffer payload) {
                        long until = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(1);
                        while (System.nanoTime() < until) {
                            LockSupport.parkNanos(until - System.nanoTime());
                        }
                        inAll++;
                        inThisTurn++;
                    }

                    @Override
                    public void onFramesRead(Connection connection) {
                        framesByTurn.add(inThisTurn);
                        inThisTurn = 0;
                    }

                    @Override
                    public long takeUsefulBytes() {
                        return inAll > 10 && inAll < 100 ? 3 * Limits.MIB : 0;
                    }
                };
            }
        };
        sendRaw(connect(slow.address(), LIMITS).connection(), ByteBuffer.allocate(300 * WireFrame.LENGTH_BYTES));

        var turns = new ArrayList<Integer>();
        for (int seen = 0; seen < 300; seen += turns.get(turns.size() - 1)) {
            turns.add(next(framesByTurn));
        }
        turns.removeIf(frames -> frames == 0);
        assertThat(turns.subList(0, 10)).containsOnly(1);
        assertThat(turns).anyMatch(frames -> frames > 1).allMatch(frames -> frames <= 52);
        assertThat(turns.subList(turns.size() - 10, turns.size())).containsOnly(1);
    }

    @Test
    void beyondItsLimitAListenerSaysSoAndLaterHasRoomAgain() throws Exception {
        Connection first = connect(server.address(), LIMITS).connection();
        End firstAccepted = next(server.accepted);
        connect(server.address(), LIMITS).connection();

        assertThat(connect(server.address(), LIMITS).cause()).hasMessageContaining("limit of 2 connections");

        first.close();
        firstAccepted.cause();
        assertThat(connect(server.address(), LIMITS).connection().peer()).isEqualTo(NODE);
    }

    @Test
    void silentSocketsCannotKeepARealCallerOut() throws Exception {
        var squatters = new ArrayList<Socket>();
        try {
            for (int i = 0; i < 2 * Listener.SPARE_SOCKETS; i++) {
                squatters.add(new Socket(InetAddress.getLoopbackAddress(), server.listener.port()));
            }
            assertThat(next(server.refused).reason()).isEqualTo(Reason.OVERLOADED);
            assertThat(connect(server.address(), LIMITS).connection().peer()).isEqualTo(NODE);
        } finally {
            for (Socket squatter : squatters) {
                squatter.close();
            }
        }
    }

    @Test
    void eitherEndGivesUpOnAHandshakeThatStalls() throws Exception {
        LinkLimits impatient = LIMITS.withHandshakeTimeout(Duration.ofMillis(100));
        var listening = new Server(transport, exchange.node(0), impatient, 1);
        try (var mute = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var muteCaller = new Socket(InetAddress.getLoopbackAddress(), listening.listener.port())) {
            assertThat(connect(new Address("127.0.0.1", mute.getLocalPort()), impatient)
                            .cause()
                            .reason())
                    .isEqualTo(Reason.TIMED_OUT);
            assertThat(next(listening.refused).reason()).isEqualTo(Reason.TIMED_OUT);
            assertThat(muteCaller.isConnected()).isTrue();
        }
    }

    @Test
    void plainTextIsRefused() throws Exception {
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.listener.port())) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            assertThat(next(server.refused).reason()).isEqualTo(Reason.MALFORMED);
        }
    }

    @Test
    void anAddressWithNothingBehindItIsNamed() throws Exception {
        TransportException cause = connect(new Address("localhost", 1), LIMITS).cause();

        assertThat(cause.reason()).isEqualTo(Reason.UNREACHABLE);
        assertThat(cause).hasMessageContaining("cannot connect to localhost:1");
    }

    /** Sends one TLS record with any content. */
    private static void sendRaw(Connection connection, ByteBuffer bytes) {
        CompletableFuture.runAsync(
                        () -> {
                            SharedBuffers.current().recordOut.put(bytes);
                            connection.writer().finish(SharedBuffers.current());
                        },
                        connection.loop())
                .join();
    }

    private End connect(Address address, LinkLimits limits) {
        var end = new End();
        transport.connect(transport.loops().get(0), exchange.node(1), NODE, address, 0, limits, end);
        return end;
    }
}
