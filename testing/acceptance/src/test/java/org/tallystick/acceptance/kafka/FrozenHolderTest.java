package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.knownbugs.KnownBug;

class FrozenHolderTest {
    @KnownBug("GW-402")
    @Test
    void kafkajsLeavesItWithinThreeOfItsTimeouts(@TempDir Path folder) throws Exception {
        int one = GatewayRig.freePort();
        int other = GatewayRig.freePort();
        String servers = "127.0.0.1:" + one + ",127.0.0.1:" + other;
        try (var rig = GatewayRig.withNodesInThisJvm(folder)) {
            Path app = rig.newProfile(0, "echo");
            Path step = Files.writeString(folder.resolve("step"), "before");
            try (var holder = rig.startGateway(one, app, "--cluster " + servers).awaitOutput("ready:");
                    var _ = rig.startGateway(other, app, "--cluster " + servers).awaitOutput("ready:");
                    var echo = rig.kafkajs("echo.js", servers, rig.topic(1)).awaitOutput("read before")) {
                holder.signal("STOP");
                Files.writeString(step, "after");
                Thread.sleep(Duration.ofSeconds(90));

                assertThat(echo.stop().out()).contains("read after");
            }
        }
    }
}
