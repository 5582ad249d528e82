package org.tallystick.acceptance.kafka;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Passes connections on to a gateway that advertises {@link LossyRelay#HOST}. Once it is closed they are refused, as by a firewall. */
final class PortForward implements AutoCloseable {
    private final ServerSocket listener;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    PortForward(int port) throws IOException {
        listener = new ServerSocket(port, 0, InetAddress.getByName(LossyRelay.HOST));
        var _ = threads.submit(() -> {
            while (true) {
                Socket near = listener.accept();
                var _ = threads.submit(() -> pass(near, port));
            }
        });
    }

    private long pass(Socket near, int port) throws IOException {
        try (near;
                var far = new Socket("127.0.0.1", port)) {
            var _ = threads.submit(() -> copy(near, far));
            return copy(far, near);
        }
    }

    private static long copy(Socket from, Socket to) throws IOException {
        long bytes = from.getInputStream().transferTo(to.getOutputStream());
        to.shutdownOutput();
        return bytes;
    }

    void refuse() throws IOException {
        listener.close();
    }

    @Override
    public void close() throws IOException {
        refuse();
        threads.shutdownNow();
    }
}
