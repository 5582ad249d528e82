package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.FreePorts;
import org.tallystick.node.local.LocalExchange;

/** The gateway as a process, behind a mapped port and with few files. */
class GatewayPortTest {
    private static final int FILES = 512;

    @TempDir
    Path folder;

    @Test
    void itAdvertisesAHostWithItsPortAndOutlivesMoreIdleSocketsThanItHasFiles() throws Exception {
        try (var exchange = new LocalExchange(Founding.onLoopback(folder, 4), NodeInThisJvm::new)) {
            exchange.startAll();
            Address own = FreePorts.next();
            // Another name for the same port stands in for the mapping.
            String script =
                    "ulimit -n %d; exec %s/tally gateway --profile client.profile --port %d --advertise localhost:%d"
                            .formatted(FILES, TallyProcess.ROOT, own.port(), own.port());
            var idle = new ArrayList<Socket>();
            try (var gateway = TallyProcess.start(folder, Map.of(), List.of("bash", "-c", script))) {
                gateway.awaitOutput("ready: bootstrap.servers=localhost:" + own.port() + "\n");
                for (int i = 0; i < FILES + 100; i++) {
                    idle.add(new Socket(own.host(), own.port()));
                }
                try (var admin = Admin.create(Map.of("bootstrap.servers", own.toString()))) {
                    assertThat(admin.describeCluster().nodes().get())
                            .extracting(node -> node.host() + ":" + node.port())
                            .containsOnly("localhost:" + own.port());
                }
                assertThat(gateway.errorOutput()).doesNotContain("Too many open files");
            } finally {
                for (Socket socket : idle) {
                    socket.close();
                }
            }
        }
    }
}
