package org.tallystick.acceptance.kafka;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;

/** Gateways die while the nodes that decide who takes over are failing too. */
@Tag("slow")
@Timeout(300)
class GatewayClusterThroughFaultsTest {
    @Test
    void oneDiesWhileTwoMembersAreFrozenAndTheNextWhileThereIsNoQuorum(@TempDir Path folder) throws Exception {
        int one = GatewayRig.freePort();
        int other = GatewayRig.freePort();
        String[] cluster = {"--cluster", "127.0.0.1:" + one + ",127.0.0.1:" + other};
        try (var rig = new GatewayRig(folder)) {
            Path app = rig.newProfile(0, "desk");
            try (var first = rig.startGateway(one, app, cluster).awaitOutput("ready:");
                    var second = rig.startGateway(other, app, cluster).awaitOutput("ready:");
                    var load = new GroupLoad(rig, rig.topic(4), "bootstrap.servers=" + cluster[1])) {
                load.runFor("no fault", Duration.ofSeconds(3));

                ActiveFault two = rig.exchange.begin(Fault.PAUSE, 0, 1);
                CompletableFuture<Void> killed = after(2, () -> first.signal("KILL"));
                load.runFor("two members are frozen, and the holder is killed", Duration.ofSeconds(8));
                killed.join();

                try (var _ = rig.startGateway(one, app, cluster).awaitOutput("ready:")) {
                    ActiveFault third = rig.exchange.begin(Fault.PAUSE, 2);
                    CompletableFuture<Void> ended =
                            after(2, () -> second.signal("KILL")).thenCompose(_ -> after(6, third::end));
                    load.runFor("there is no quorum for 8 s, and the holder is killed", Duration.ofSeconds(12));
                    ended.join();
                    two.end();

                    load.assertThatAllIsLoggedOnceAndReadByOneOwner();
                }
            }
        }
    }

    private static CompletableFuture<Void> after(long seconds, Runnable step) {
        return CompletableFuture.runAsync(step, CompletableFuture.delayedExecutor(seconds, TimeUnit.SECONDS));
    }
}
