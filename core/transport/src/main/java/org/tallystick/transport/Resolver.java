package org.tallystick.transport;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.roster.Address;

/**
 * Looks host names up away from the network threads, because a slow name server would stall every connection. Each member runs
 * its own name servers, so no host's lookup ever waits behind another's: each has at most one, on a thread of its own.
 *
 * <p>A host whose lookup fails or is slow keeps its last address. That is safe, since only the handshake says who is there.
 * Of a name's several addresses it uses the first that accepts a connection, until a connection to that one fails to open. It then looks on from the next.
 */
final class Resolver {
    static final Resolver SYSTEM = new Resolver(Resolver::addressesOf);

    private static final Executor THREADS = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    /** Well within the time for a handshake. */
    private static final long KNOWN_HOST_WAIT_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** It bounds how many callers pile up behind a lookup that never ends. */
    private static final long NEW_HOST_WAIT_MICROS = TimeUnit.SECONDS.toMicros(60);

    private static final int PROBE_MILLIS = 1000;

    private final Function<String, List<InetAddress>> lookUp;

    /** Only the hosts of rosters come here. */
    private final Map<Address, Host> hosts = new ConcurrentHashMap<>();

    /** @param lookUp it blocks, and gives nothing for an unknown host */
    Resolver(Function<String, List<InetAddress>> lookUp) {
        this.lookUp = lookUp;
    }

    private static List<InetAddress> addressesOf(String host) {
        try {
            return List.of(InetAddress.getAllByName(host));
        } catch (UnknownHostException e) {
            return List.of();
        }
    }

    /** A connection to what {@link #resolve} gave has ended before its handshake did. */
    void onFailed(Address address, InetSocketAddress tried) {
        Host host = hosts.get(address);
        if (host != null && Objects.equals(host.last, tried.getAddress())) {
            host.hasFailed = true;
        }
    }

    /** Called on the loop, as is {@code next}. An unknown host gives an unresolved address, to which connecting fails. */
    void resolve(Address address, Loop loop, Consumer<InetSocketAddress> next) {
        if (NetUtil.isValidIpV4Address(address.host()) || NetUtil.isValidIpV6Address(address.host())) {
            next.accept(new InetSocketAddress(address.host(), address.port()));
            return;
        }
        Host host = hosts.computeIfAbsent(address, Host::new);
        var over = new CompletableFuture<Boolean>();
        Future<?> timer = loop.schedule(
                () -> over.complete(true), host.last == null ? NEW_HOST_WAIT_MICROS : KNOWN_HOST_WAIT_MICROS);
        host.await(over);
        over.thenRunAsync(
                () -> {
                    timer.cancel(false);
                    InetAddress found = host.last;
                    next.accept(
                            found == null
                                    ? InetSocketAddress.createUnresolved(address.host(), address.port())
                                    : new InetSocketAddress(found, address.port()));
                },
                loop);
    }

    private final class Host {
        private final Address address;
        private final ArrayDeque<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
        private boolean isLookingUp;
        private volatile @Nullable InetAddress last;
        private volatile boolean hasFailed;

        Host(Address address) {
            this.address = address;
        }

        synchronized void await(CompletableFuture<Boolean> over) {
            if (!isLookingUp) {
                THREADS.execute(this::lookUp);
                isLookingUp = true;
            }
            while (!waiting.isEmpty() && waiting.element().isDone()) {
                waiting.remove();
            }
            waiting.add(over);
        }

        private void lookUp() {
            InetAddress found = null;
            try {
                found = choose(lookUp.apply(address.host()));
            } finally {
                finish(found);
            }
        }

        private @Nullable InetAddress choose(List<InetAddress> all) {
            InetAddress known = last;
            if (known != null && !hasFailed && all.contains(known)) {
                return known;
            }
            hasFailed = false;
            var inTurn = new ArrayList<>(all);
            if (known != null) {
                Collections.rotate(inTurn, -1 - all.indexOf(known));
            }
            return inTurn.stream()
                    .filter(candidate -> all.size() > 1 && accepts(candidate))
                    .findFirst()
                    .orElse(all.isEmpty() ? null : inTurn.get(0));
        }

        private boolean accepts(InetAddress candidate) {
            try (var socket = new Socket(Proxy.NO_PROXY)) {
                socket.connect(new InetSocketAddress(candidate, address.port()), PROBE_MILLIS);
                return true;
            } catch (IOException e) {
                return false;
            }
        }

        private synchronized void finish(@Nullable InetAddress found) {
            if (found != null) {
                last = found;
            }
            isLookingUp = false;
            waiting.forEach(over -> over.complete(true));
            waiting.clear();
        }
    }
}
