package org.tallystick.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.roster.Address;

/** P8: a member's name servers can keep nobody from reaching another member. */
class ResolverTest {
    private static final InetAddress HOME = InetAddress.getLoopbackAddress();

    private final Transport transport = new Transport("test", 1);
    private final Semaphore silence = new Semaphore(0);
    private final AtomicInteger lookups = new AtomicInteger();

    @AfterEach
    void close() {
        silence.release(1000);
        transport.close();
    }

    @Test
    void silentHostsHaveOneLookupEachAndHoldUpNoOther() throws Exception {
        var resolver = new Resolver(host -> host.equals("up.test") ? List.of(HOME) : silent());
        for (int attempt = 0; attempt < 100; attempt++) {
            var unused = ask(resolver, "gone-" + attempt % 10 + ".test");
        }

        assertThat(addressOf(resolver, "up.test")).isEqualTo(HOME);
        assertThat(lookups.get()).isLessThanOrEqualTo(10);
    }

    @Test
    void aHostKeepsItsLastAddressWhenItsLookupsFailAndWhenTheyHang() throws Exception {
        var turn = new AtomicInteger();
        var resolver = new Resolver(host -> switch (turn.getAndIncrement()) {
            case 0, 2 -> List.of();
            case 1 -> List.of(HOME);
            default -> silent();
        });

        assertThat(addressOf(resolver, "member.test")).isNull();
        for (int i = 0; i < 3; i++) {
            assertThat(addressOf(resolver, "member.test")).isEqualTo(HOME);
        }
    }

    @Test
    void everyAddressOfANameIsTriedAndAgainOnceTheChosenOneFails() throws Exception {
        InetAddress deaf = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
        var resolver = new Resolver(host -> List.of(deaf, HOME));
        Address address;
        try (var server = new ServerSocket(0, 8, HOME)) {
            address = new Address("member.test", server.getLocalPort());
            assertThat(ask(resolver, address).join().getAddress()).isEqualTo(HOME);
        }
        assertThat(ask(resolver, address).join().getAddress()).isEqualTo(HOME);

        resolver.onFailed(address, new InetSocketAddress(HOME, address.port()));
        assertThat(ask(resolver, address).join().getAddress()).isEqualTo(deaf);
    }

    @Test
    void anAddressThatAcceptsAndThenFailsGivesWayToTheNext() throws Exception {
        InetAddress second = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
        var resolver = new Resolver(host -> List.of(HOME, second));
        try (var balancer = new ServerSocket(0, 8, HOME);
                var node = new ServerSocket(balancer.getLocalPort(), 8, second)) {
            var address = new Address("member.test", node.getLocalPort());
            InetSocketAddress first = ask(resolver, address).join();

            for (int failures = 0; failures < 2; failures++) {
                resolver.onFailed(address, first);
                assertThat(ask(resolver, address).join().getAddress()).isEqualTo(second);
            }
        }
    }

    private List<InetAddress> silent() {
        lookups.incrementAndGet();
        silence.acquireUninterruptibly();
        return List.of();
    }

    private @Nullable InetAddress addressOf(Resolver resolver, String host) throws Exception {
        return ask(resolver, host).get(30, TimeUnit.SECONDS).getAddress();
    }

    private CompletableFuture<InetSocketAddress> ask(Resolver resolver, String host) {
        return ask(resolver, new Address(host, 7100));
    }

    private CompletableFuture<InetSocketAddress> ask(Resolver resolver, Address address) {
        var answer = new CompletableFuture<InetSocketAddress>();
        Loop loop = transport.nextLoop();
        loop.execute(() -> resolver.resolve(address, loop, answer::complete));
        return answer;
    }
}
