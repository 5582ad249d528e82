package org.tallystick.gateway.wire;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Linux keep a new connection to itself until the client has sent something. If the gateway is killed, the client then meets the reset
 * only after its first bytes. P8: kafka-python stops for good if it meets one before it has begun with TLS.
 *
 * <p>The JDK has no such option, so this finds the socket among the process's files. Netty's own sockets have it, but they close as soon as
 * the client does, which would drop the requests with {@code acks=0} that still wait there.
 */
final class DeferredAccept {
    private static final Logger LOG = LoggerFactory.getLogger(DeferredAccept.class);
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_DEFER_ACCEPT = 9;

    /** A connection that is silent for longer is handed over all the same. */
    private static final int SILENCE_SECONDS = 30;

    private DeferredAccept() {}

    /** Call it before the first connection is accepted, while no other socket has that port. Off Linux it does nothing. */
    static void askFor(int port) {
        if (!Epoll.isAvailable()) {
            return;
        }
        try (Stream<Path> files = Files.list(Path.of("/proc/self/fd"))) {
            for (Path file : files.toList()) {
                int descriptor = Integer.parseInt(file.getFileName().toString());
                if (isBoundTo(port, descriptor)) {
                    new Socket(descriptor).setIntOpt(IPPROTO_TCP, TCP_DEFER_ACCEPT, SILENCE_SECONDS);
                }
            }
        } catch (IOException e) {
            LOG.warn("kafka-python may stop if it connects just as this gateway is killed: {}", e.toString());
        }
    }

    private static boolean isBoundTo(int port, int descriptor) {
        try {
            InetSocketAddress address = new Socket(descriptor).localAddress();
            return address != null && address.getPort() == port;
        } catch (ChannelException | IllegalArgumentException isNoInternetSocket) {
            return false;
        }
    }
}
