package org.tallystick.transport;

import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.tallystick.ledger.roster.Address;

/**
 * What a frame costs a network thread. One thread sends frames on connections chosen at random, and another answers
 * each with 400 bytes. Arguments: connections, frames a millisecond, bytes in a frame.
 */
public final class FrameBenchmark implements Acceptor, ConnectionHandler {
    private static final LinkLimits LIMITS = LinkLimits.CLIENT.withHandshakeTimeout(Duration.ofMinutes(1));
    private static final WireFrame ANSWER = WireFrame.wrapping(new byte[400]);
    private static final int HANDSHAKES_AT_ONCE = 64;
    private static final int ROUNDS = 4;
    private static final int MILLIS_IN_ROUND = 4000;

    private final Transport calling = new Transport("calling", 1);
    private final Transport answering = new Transport("answering", 1);
    private final Semaphore handshakes = new Semaphore(HANDSHAKES_AT_ONCE);
    private final AtomicLong answers = new AtomicLong();
    private final List<Connection> connections = new ArrayList<>();

    public static void main(String[] args) throws Exception {
        var benchmark = new FrameBenchmark();
        int count = Integer.parseInt(args[0]);
        benchmark.measure("handshake", count, () -> benchmark.connect(count));
        int framesPerMilli = Integer.parseInt(args[1]);
        WireFrame frame = WireFrame.wrapping(new byte[Integer.parseInt(args[2])]);
        for (int round = 0; round < ROUNDS; round++) {
            benchmark.measure("frame", framesPerMilli * MILLIS_IN_ROUND, () -> benchmark.send(frame, framesPerMilli));
        }
    }

    private interface Work {
        void run() throws Exception;
    }

    private void measure(String what, int count, Work work) throws Exception {
        long callingNanos = cpuNanos(calling);
        long answeringNanos = cpuNanos(answering);
        work.run();
        System.out.printf(
                "CPU for each %s: calling %.1f us, answering %.1f us%n",
                what,
                (cpuNanos(calling) - callingNanos) / 1e3 / count,
                (cpuNanos(answering) - answeringNanos) / 1e3 / count);
    }

    private static long cpuNanos(Transport transport) {
        return CompletableFuture.supplyAsync(
                        ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, transport.nextLoop())
                .join();
    }

    private void connect(int count) throws Exception {
        var exchange = new TestExchange(1);
        var port = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var address = new Address(
                "127.0.0.1",
                answering.listen(port, exchange.node(0), LIMITS, count, this).port());
        LocalIdentity app = LocalIdentity.of(exchange.app("app"));
        for (int i = 0; i < count; i++) {
            handshakes.acquire();
            connections.add(calling.connect(calling.nextLoop(), app, TestExchange.NODE, address, 0, LIMITS, this));
        }
        handshakes.acquire(HANDSHAKES_AT_ONCE);
    }

    private void send(WireFrame frame, int framesPerMilli) {
        var random = new Random(1);
        long expected = answers.get();
        long startNanos = System.nanoTime();
        for (int milli = 1; milli <= MILLIS_IN_ROUND; milli++) {
            calling.nextLoop().execute(() -> {
                for (int i = 0; i < framesPerMilli; i++) {
                    connections.get(random.nextInt(connections.size())).send(frame);
                }
            });
            LockSupport.parkNanos(startNanos + milli * 1_000_000L - System.nanoTime());
            expected += framesPerMilli;
            while (answers.get() < expected - 20L * framesPerMilli) {
                LockSupport.parkNanos(200_000);
            }
        }
    }

    @Override
    public void onOpen(Connection connection) {
        if (connection.peer() instanceof RemoteIdentity.Node) {
            handshakes.release();
        }
    }

    @Override
    public void onFrame(Connection connection, ByteBuffer payload) {
        if (answering.loops().get(0).isCurrentThread()) {
            connection.send(ANSWER);
        } else {
            answers.incrementAndGet();
        }
    }

    @Override
    public void onClose(Connection connection, TransportException cause) {
        System.out.println("A connection closed: " + cause.getMessage());
    }

    @Override
    public void check(RemoteIdentity peer, int lane) {}

    @Override
    public ConnectionHandler accept(Connection connection) {
        return this;
    }

    @Override
    public void onRefused(String remoteAddress, TransportException cause) {}
}
