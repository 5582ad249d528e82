package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.config.PublicFiles;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.node.local.FreePorts;

/** The roster gives a node other ports, and leaves it its keys. */
@Timeout(600)
class MovedNodeTest {
    @Test
    void aRunningNodeGoesToItsNewPortsAndIsAwaitedThere(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            NodeEntry old = exchange.files.roster().group(0).node(3);
            PublicFiles.writeNode(
                    folder.resolve("moved.pub"), new NodeEntry(old.keys(), FreePorts.next(), FreePorts.next()));

            exchange.pass(3, "propose node moved.pub");

            assertThat(exchange.tally("roster status").succeeded().out()).contains("complete on every node");
            exchange.nodes.node(3).kill();
            assertThat(exchange.tally("roster status").out())
                    .contains(
                            "NOT complete", "awaits " + exchange.files.roster().memberName(3));
        }
    }
}
