package org.tallystick.transport;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.tallystick.ledger.roster.Address;

/** Looks host names up away from the network threads, because a slow name server would stall every connection. */
final class Resolver {
    private static final Executor LOOKUPS = Executors.newFixedThreadPool(4, new DefaultThreadFactory("resolver", true));

    private Resolver() {}

    /** Called on the loop, as is {@code next}. An unknown host gives an unresolved address, to which connecting fails. */
    static void resolve(Address address, Loop loop, Consumer<InetSocketAddress> next) {
        if (NetUtil.isValidIpV4Address(address.host()) || NetUtil.isValidIpV6Address(address.host())) {
            next.accept(new InetSocketAddress(address.host(), address.port()));
            return;
        }
        LOOKUPS.execute(() -> {
            var resolved = new InetSocketAddress(address.host(), address.port());
            loop.execute(() -> next.accept(resolved));
        });
    }
}
