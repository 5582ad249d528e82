package org.tallystick.gateway.wire;

import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.tallystick.transport.SourceAddress;

/**
 * Passwords are slow to check on purpose, so that is done away from the sockets. Addresses take turns, so a flood of guesses
 * delays another address by one check. Within an address the newest goes first, as the oldest is about to be pushed out. Each
 * open socket has at most one waiting. Thread-safe.
 */
final class PasswordChecks implements AutoCloseable {
    private static final int THREADS = 2;

    private final ExecutorService threads =
            Executors.newFixedThreadPool(THREADS, new DefaultThreadFactory("gateway-login", true));
    private final LinkedHashMap<SourceAddress, Deque<Runnable>> waiting = new LinkedHashMap<>();
    private int working;

    Executor of(Channel channel) {
        SourceAddress sourceAddress = SourceAddress.of((InetSocketAddress) channel.remoteAddress());
        return check -> {
            add(sourceAddress, check);
            channel.closeFuture().addListener(_ -> remove(sourceAddress, check));
        };
    }

    private synchronized void add(SourceAddress sourceAddress, Runnable check) {
        waiting.computeIfAbsent(sourceAddress, _ -> new ArrayDeque<>()).push(check);
        if (working < THREADS) {
            working++;
            threads.execute(() -> {
                for (Runnable next; (next = takeNext()) != null; ) {
                    next.run();
                }
            });
        }
    }

    private synchronized void remove(SourceAddress sourceAddress, Runnable check) {
        waiting.computeIfPresent(
                sourceAddress, (_, checks) -> checks.remove(check) && checks.isEmpty() ? null : checks);
    }

    private synchronized @Nullable Runnable takeNext() {
        Map.Entry<SourceAddress, Deque<Runnable>> first = waiting.pollFirstEntry();
        if (first == null) {
            working--;
            return null;
        }
        Runnable check = first.getValue().pop();
        if (!first.getValue().isEmpty()) {
            waiting.put(first.getKey(), first.getValue());
        }
        return check;
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
