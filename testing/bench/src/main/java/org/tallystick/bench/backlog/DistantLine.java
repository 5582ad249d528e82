package org.tallystick.bench.backlog;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.tallystick.ledger.log.Limits;

/** A TCP relay on loopback that holds every byte for half a round trip. It has no window of its own, so it stands for well tuned kernels. */
final class DistantLine implements AutoCloseable {
    /** @param bytes empty at the end of the stream */
    @SuppressWarnings("ArrayRecordComponent")
    private record Piece(long dueNanos, byte[] bytes) {}

    private final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    private final AtomicLong bytesToClient = new AtomicLong();
    private final long oneWayNanos;

    DistantLine(int targetPort, int roundTripMillis) throws IOException {
        oneWayNanos = TimeUnit.MILLISECONDS.toNanos(roundTripMillis) / 2;
        untilClosed(() -> {
            while (true) {
                Socket client = server.accept();
                var node = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                carry(client, node, new AtomicLong());
                carry(node, client, bytesToClient);
            }
        });
    }

    int port() {
        return server.getLocalPort();
    }

    long bytesToClient() {
        return bytesToClient.get();
    }

    private void carry(Socket from, Socket to, AtomicLong count) throws IOException {
        to.setTcpNoDelay(true);
        var underWay = new LinkedBlockingQueue<Piece>();
        untilClosed(() -> {
            byte[] buffer = new byte[256 * Limits.KIB];
            try {
                for (int length; (length = from.getInputStream().read(buffer)) > 0; count.addAndGet(length)) {
                    underWay.add(new Piece(System.nanoTime() + oneWayNanos, Arrays.copyOf(buffer, length)));
                }
            } finally {
                underWay.add(new Piece(0, new byte[0]));
            }
            return from;
        });
        untilClosed(() -> {
            try (to) {
                for (Piece next = underWay.take(); next.bytes.length > 0; next = underWay.take()) {
                    TimeUnit.NANOSECONDS.sleep(next.dueNanos - System.nanoTime());
                    to.getOutputStream().write(next.bytes);
                }
            }
            return to;
        });
    }

    /** A closed socket ends the task with an exception, which nobody needs. */
    private static void untilClosed(Callable<?> task) {
        Thread.ofPlatform().daemon().start(new FutureTask<>(task));
    }

    @Override
    public void close() throws IOException {
        server.close();
    }
}
