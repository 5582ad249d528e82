package org.tallystick.gateway.wire;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.tallystick.transport.SourceAddress;
import org.tallystick.transport.UnauthenticatedSockets;

/**
 * Divides the gateway's connections and memory. A user may hold only as much of each as is still free, so one alone gets
 * half, and whatever some take, there is as much left for the next as the last of them has. Sockets that have not logged in
 * are counted apart, and can only push each other out. Thread-safe.
 */
final class UserShares {
    private static final int MAX_STRANGERS = 1024;
    private static final int MAX_CONNECTIONS = 8192;

    private record User(MemoryShare memory, Set<KafkaConnection> connections) {}

    /** The rest is for the copies that are made on the way, and for the client library. */
    private final AtomicLong freeBytes = new AtomicLong(Runtime.getRuntime().maxMemory() / 3);

    private final UnauthenticatedSockets<Channel> unauthenticatedSockets = new UnauthenticatedSockets<>();
    private final Map<String, User> users = new HashMap<>();
    private final int mostStrangers;
    private int freeConnections;

    /** Strangers get at most an eighth of the process's files, and users a half. The rest is for the links to the nodes, and the files of logins. */
    UserShares(long openFiles) {
        mostStrangers = Math.clamp(openFiles / 8, 1, MAX_STRANGERS);
        freeConnections = Math.clamp(openFiles / 2, 1, MAX_CONNECTIONS);
    }

    long freeBytes() {
        return freeBytes.get();
    }

    /** It always gets in. The oldest stranger from the address that has the most makes room. */
    synchronized void addStranger(Channel channel) {
        unauthenticatedSockets.add(SourceAddress.of((InetSocketAddress) channel.remoteAddress()), false, channel);
        channel.closeFuture().addListener(_ -> removeStranger(channel));
        if (unauthenticatedSockets.all().size() > mostStrangers) {
            unauthenticatedSockets.evict().close();
        }
    }

    private synchronized void removeStranger(Channel channel) {
        unauthenticatedSockets.remove(channel);
    }

    /** It always gets in. If the user has its share, its own connection that has been quiet the longest makes room. */
    synchronized MemoryShare addUser(String name, KafkaConnection connection) {
        unauthenticatedSockets.remove(connection.channel());
        User user = users.computeIfAbsent(name, _ -> new User(new MemoryShare(name, freeBytes), new HashSet<>()));
        if (user.connections.size() >= freeConnections) {
            user.connections.stream()
                    .min(Comparator.comparingLong(KafkaConnection::heardAtNanos))
                    .ifPresent(quietest -> {
                        remove(user, quietest);
                        quietest.channel().close();
                    });
        }
        user.connections.add(connection);
        freeConnections--;
        connection.channel().closeFuture().addListener(_ -> remove(user, connection));
        return user.memory;
    }

    private synchronized void remove(User user, KafkaConnection connection) {
        freeConnections += user.connections.remove(connection) ? 1 : 0;
    }
}
