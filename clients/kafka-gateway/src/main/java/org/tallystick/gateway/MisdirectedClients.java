package org.tallystick.gateway;

import java.util.ArrayDeque;
import java.util.Deque;
import org.tallystick.gateway.groups.ClientName;

/**
 * The kafkajs producers whose batch with {@code acks=0} this gateway has dropped, because another serves their app. With logins no {@link
 * HolderRelay} can pass those on. But a reset before its login makes kafkajs ask for the leader, which a closed connection does not.
 *
 * <p>P8: each dropped batch is good for one reset only, since producers of several apps can have the same name. Thread-safe.
 */
final class MisdirectedClients {
    private static final int MAX_CLIENTS = 4096;

    /** Hashes, since a client ID can be long. */
    private final Deque<Integer> names = new ArrayDeque<>();

    synchronized void add(ClientName client) {
        if (names.size() == MAX_CLIENTS) {
            names.removeFirst();
        }
        names.add(client.hashCode());
    }

    synchronized boolean remove(ClientName client) {
        return names.remove(client.hashCode());
    }
}
