package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.node.local.Founding;

/** NEW-KAFKA-101: an ID that is given out without the claim is in doubt after a recovery, so the gateway first waits for the claim. */
class ProducerIdInAnOutageTest {
    private static final Duration UNTIL_THE_CLAIM_HAS_LAPSED = Duration.ofSeconds(6);
    private static final Duration NEARLY_THE_WHOLE_WAIT = Duration.ofSeconds(4);

    @TempDir
    Path folder;

    /** It asks each second for as long as a look at the claim takes to fail. A slow machine only makes the waits longer. */
    @Test
    void aLookThatFailsDoesNotCutTheWaitShort() throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), 4, 1);
        try (var gatewayRig = new GatewayRig(folder);
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            timeToGetAnId(gatewayRig.port);
            gatewayRig.exchange.local().killAll();
            Thread.sleep(UNTIL_THE_CLAIM_HAS_LAPSED);

            var waits = new ArrayList<Future<Duration>>();
            while (waits.size() < ClientOptions.DEFAULT.requestTimeout().toSeconds()) {
                waits.add(threads.submit(() -> timeToGetAnId(gatewayRig.port)));
                Thread.sleep(Duration.ofSeconds(1));
            }

            for (Future<Duration> wait : waits) {
                assertThat(wait.get()).isGreaterThan(NEARLY_THE_WHOLE_WAIT);
            }
        }
    }

    private static Duration timeToGetAnId(int port) throws IOException {
        long startNanos = System.nanoTime();
        RawKafkaClient.newProducerId(port);
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
