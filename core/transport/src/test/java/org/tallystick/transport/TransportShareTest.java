package org.tallystick.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.transport.TestExchange.NODE;
import static org.tallystick.transport.TestExchange.next;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tallystick.ledger.log.Limits;
import org.tallystick.transport.TestExchange.End;
import org.tallystick.transport.TestExchange.Server;

/** A share that closes takes nothing with it that its neighbours need. */
@Timeout(120)
class TransportShareTest {
    private static final LinkLimits LIMITS =
            new LinkLimits(2 * Limits.MIB, 64 * Limits.KIB, 64 * Limits.MIB, Duration.ofSeconds(30));

    private final TestExchange exchange = new TestExchange(1);
    private final Transport threads = new Transport("shared", 1);
    private final Transport callers = new Transport("callers", 1);
    private final Transport leaving = threads.share();
    private final Transport staying = threads.share();

    @AfterEach
    void close() {
        callers.close();
        threads.close();
    }

    @Test
    void itsUnfinishedFramesGoBackToTheBudgetOfAll() throws Exception {
        var hasDrawn = new CountDownLatch(1);
        Server server = listenOn(leaving, new End() {
            @Override
            public void onPartOfFrame(Connection connection) {
                hasDrawn.countDown();
            }
        });
        Connection unfinished = connect(server);
        Runnable sendItsBeginning = () -> {
            SharedBuffers.current()
                    .recordOut
                    .put(ByteBuffer.allocate(12 * Limits.KIB).putInt(0, Limits.MIB));
            unfinished.writer().finish(SharedBuffers.current());
        };
        CompletableFuture.runAsync(sendItsBeginning, unfinished.loop()).join();
        hasDrawn.await();

        leaving.close();

        var neighbour = new End();
        connect(listenOn(staying, neighbour)).send(WireFrame.wrapping(new byte[2 * Limits.MIB]));
        assertThat(next(neighbour.frames)).hasSize(2 * Limits.MIB);
    }

    /** While that count is high, every connection of the thread is read in small pieces. */
    @Test
    void whatItHeldBackNoLongerCountsAgainstItsThread() throws Exception {
        var paused = new End();
        Connection sender = connect(listenOn(leaving, paused));
        paused.connection().setReading(false);
        sender.send(WireFrame.wrapping(new byte[Limits.KIB]));
        while (heldBackBytes() == 0) {
            Thread.sleep(10);
        }

        leaving.close();

        // The first look may come before the task that follows the close.
        heldBackBytes();
        assertThat(heldBackBytes()).isZero();
        assertThat(paused.closed).as("a closed share's handler hears no more").isNotDone();
    }

    private long heldBackBytes() {
        return CompletableFuture.supplyAsync(() -> SharedBuffers.current().heldBackBytes, staying.nextLoop())
                .join();
    }

    /** Its budget holds just one of the largest frames. */
    private Server listenOn(Transport share, End end) throws IOException {
        return new Server(share, exchange.node(0), LIMITS, 2) {
            @Override
            End newEnd() {
                return end;
            }

            @Override
            public long frameBudgetBytes() {
                return 2 * Limits.MIB - 32 * Limits.KIB;
            }
        };
    }

    private Connection connect(Server server) throws Exception {
        var end = new End();
        callers.connect(callers.nextLoop(), exchange.node(1), NODE, server.address(), 0, LIMITS, end);
        return end.connection();
    }
}
