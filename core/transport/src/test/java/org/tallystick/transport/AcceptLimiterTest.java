package org.tallystick.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallystick.transport.TestExchange.Server;

class AcceptLimiterTest {
    private static final int CALLERS = 100;

    @Test
    void whileALoopIsBehindCallersWaitAndAfterwardsAllAreHeard() throws Exception {
        var callers = new ArrayList<Socket>();
        var caughtUp = new CompletableFuture<Void>();
        try (var transport = new Transport("test", 2)) {
            // The first loop accepts. Each caller that gets its turn is refused, as it speaks no TLS.
            var server = new Server(transport, new TestExchange(1).node(0), LinkLimits.CLIENT, CALLERS);
            transport.loops().get(1).execute(caughtUp::join);
            for (int i = 0; i < CALLERS; i++) {
                callers.add(new Socket("127.0.0.1", server.listener.port()));
                callers.get(i).getOutputStream().write(new byte[16]);
            }
            TestExchange.next(server.refused);
            Thread.sleep(500);
            assertThat(server.refused).hasSizeLessThan(2 * AcceptLimiter.SOCKETS_PER_LOOP_TURN);

            caughtUp.complete(null);
            for (int i = 1; i < CALLERS; i++) {
                TestExchange.next(server.refused);
            }
        } finally {
            caughtUp.complete(null);
            for (Socket caller : callers) {
                caller.close();
            }
        }
    }
}
