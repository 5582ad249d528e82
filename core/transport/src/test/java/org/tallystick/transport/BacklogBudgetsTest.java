package org.tallystick.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.tallystick.transport.TestExchange.next;

import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.log.Limits;
import org.tallystick.transport.TestExchange.End;
import org.tallystick.transport.TestExchange.Server;
import org.tallystick.transport.TransportException.Reason;

/** P9: connections that each stay within their own limits cannot hold unbounded memory together by not reading. */
class BacklogBudgetsTest {
    private static final LinkLimits LIMITS =
            new LinkLimits(Limits.MIB, 256 * Limits.KIB, Integer.MAX_VALUE, Duration.ofSeconds(30));

    /** One connection that is stalled on large frames fits, and two do not. */
    private static final int BUDGET_BYTES = 500 * Limits.KIB;

    private static final int LARGE = 16 * Limits.KIB;

    private final TestExchange exchange = new TestExchange(1);
    private final Transport transport = new Transport("test", 2);
    private final Server server = new Server(transport, exchange.node(0), LIMITS, 16) {
        @Override
        public long backlogBudgetBytes(int member) {
            return BUDGET_BYTES;
        }
    };

    private record Link(End caller, End callee) {}

    BacklogBudgetsTest() throws IOException {}

    @AfterEach
    void close() {
        transport.close();
    }

    @Test
    void aMemberThatLeavesTooMuchUnreadLosesItsOwnConnectionAndNobodyElses() throws Exception {
        Link bystander = stalled(1, LARGE);
        Link first = stalled(2, LARGE);
        Link second = stalled(2, LARGE);

        var cause = (TransportException) CompletableFuture.anyOf(first.callee.closed, second.callee.closed)
                .get(30, TimeUnit.SECONDS);

        assertThat(cause.reason()).isEqualTo(Reason.OVERLOADED);
        assertThat(bystander.callee.connection().isOpen()).isTrue();
    }

    @Test
    void tinyFramesCountWithWhatTheyTakeOnTheHeap() throws Exception {
        assertThat(stalled(1, 9).callee.cause().reason()).isEqualTo(Reason.OVERLOADED);
    }

    @Test
    void whatHasBeenReadIsGivenBack() throws Exception {
        Link first = stalled(1, LARGE);
        first.caller.connection().setReading(true);
        while (first.callee.connection().queuedBytes() > 0) {
            TimeUnit.MILLISECONDS.sleep(10);
        }

        Link second = stalled(1, LARGE);

        assertThat(first.callee.connection().isOpen()).isTrue();
        assertThat(second.callee.connection().isOpen()).isTrue();
    }

    @Test
    void aReaderThatHasCaughtUpIsNotClosedForItsMembersStalledOnes() throws Exception {
        Link reader = stalled(1, LARGE);
        reader.caller.connection().setReading(true);
        while (reader.callee.connection().queuedBytes() > 0) {
            TimeUnit.MILLISECONDS.sleep(10);
        }
        Link older = stalled(1, LARGE);
        stalled(1, LARGE);

        assertThat(older.callee.cause().reason()).isEqualTo(Reason.OVERLOADED);
        assertThat(reader.callee.connection().isOpen()).isTrue();
    }

    @Test
    void aCallerThatVanishesWhileIdleIsNoticedInMinutes() throws Exception {
        assumeTrue(Epoll.isAvailable());

        Connection accepted = connect(1).callee.connection();

        assertThat(accepted.channel.config().getOption(EpollChannelOption.TCP_KEEPIDLE))
                .isLessThanOrEqualTo(300);
    }

    /** By itself Linux lets each socket's buffer grow to 4 MiB, which no budget sees. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theKernelTakesLittleForACallerThatDoesNotRead(boolean prefersNative) throws Exception {
        try (var serving = new Transport("serving", 1, prefersNative)) {
            var port = new Server(serving, exchange.node(0), LIMITS, 16);
            Link link = connect(1, port);
            link.caller.connection().channel.config().setOption(ChannelOption.SO_RCVBUF, 32 * Limits.KIB);

            long sentBytes = fill(link, LARGE);

            assertThat(sentBytes - link.callee.connection().queuedBytes()).isLessThan(512 * Limits.KIB);
        }
    }

    private Link connect(int member) throws Exception {
        return connect(member, server);
    }

    private Link connect(int member, Server server) throws Exception {
        var caller = new End();
        transport.connect(
                transport.nextLoop(), exchange.node(member), TestExchange.NODE, server.address(), 0, LIMITS, caller);
        return new Link(caller, next(server.accepted));
    }

    private Link stalled(int member, int frameBytes) throws Exception {
        Link link = connect(member);
        // The kernel would otherwise find more room now and then.
        link.callee.connection().channel.config().setOption(ChannelOption.SO_SNDBUF, 16 * Limits.KIB);
        fill(link, frameBytes);
        return link;
    }

    /** Sends to a caller that does not read, and only while the connection is writable, until the kernel takes no more. Returns the bytes sent. */
    private static long fill(Link link, int frameBytes) throws Exception {
        link.caller.connection().setReading(false);
        Connection sender = link.callee.connection();
        var sentBytes = new AtomicLong();
        WireFrame frame = WireFrame.wrapping(new byte[frameBytes]);
        do {
            CompletableFuture.runAsync(
                            () -> {
                                while (sender.isWritable()) {
                                    sender.send(frame);
                                    sentBytes.addAndGet(frameBytes);
                                }
                            },
                            sender.loop())
                    .join();
        } while (link.callee.writable.poll(1, TimeUnit.SECONDS) != null && sender.isOpen());
        return sentBytes.get();
    }
}
