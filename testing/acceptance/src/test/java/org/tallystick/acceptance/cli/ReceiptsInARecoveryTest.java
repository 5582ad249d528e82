package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** All machines go back to snapshots, marks and all. A publisher has kept the receipt of a message that those lack. */
@Tag("split")
@Timeout(900)
class ReceiptsInARecoveryTest {
    private static final String SIGN = "recover sign recovery --check";

    /** OPS-212. */
    @Test
    void aReceiptProvesThatDecisionsAreLost(@TempDir Path folder) throws Exception {
        try (var exchange = new SmallExchange(folder)) {
            exchange.tally("topic create early --partitions 1").succeeded();
            loseAMessageOf("late", exchange);
            onAllNodes(exchange, "report --number 1");

            assertThat(exchange.as(0, SIGN).succeeded().out()).containsPattern("LOSS .* in the governance log");
        }
    }

    /** NEW-OPERATOR-41. */
    @Test
    void oneFarBelowTheEndOfItsLogIsNamedUntilTheMembersHaveShownThatHeight(@TempDir Path folder) throws Exception {
        try (var exchange = new SmallExchange(folder)) {
            exchange.tally("topic create early --partitions 1").succeeded();
            loseAMessageOf("early", exchange);
            exchange.nodes.startAll();
            for (int i = 0; i < 8; i++) {
                exchange.start("publish early" + (i == 4 ? " --receipts recovery" : ""))
                        .type("kept\n")
                        .finish()
                        .succeeded();
            }
            exchange.nodes.killAll();
            onAllNodes(exchange, "report --number 1");
            assertThat(exchange.as(0, SIGN).succeeded().lines())
                    .filteredOn(line -> line.contains("too few members have shown"))
                    .hasSize(2);

            onAllNodes(exchange, "supply");

            assertThat(exchange.as(0, SIGN).succeeded().out())
                    .containsPattern("LOSS .* a rival batch")
                    .containsOnlyOnce("is not known to be kept")
                    .doesNotContain("too few members have shown");
        }
    }

    private static void loseAMessageOf(String topic, SmallExchange exchange) throws Exception {
        Path machines = exchange.files.path();
        Path snapshot = exchange.folder.resolve("snapshot");
        exchange.nodes.killAll();
        assertThat(new ProcessBuilder("cp", "-a", machines.toString(), snapshot.toString())
                        .start()
                        .waitFor())
                .isZero();
        exchange.nodes.startAll();
        exchange.tally("topic create " + topic + " --partitions 1").succeeded();
        exchange.start("publish " + topic + " --receipts recovery")
                .type("lost\n")
                .finish()
                .succeeded();
        exchange.nodes.killAll();
        Files.move(machines, exchange.folder.resolve("lost"));
        Files.move(snapshot, machines);
    }

    private static void onAllNodes(SmallExchange exchange, String step) {
        for (int member = 0; member < SmallExchange.MEMBERS; member++) {
            exchange.tally("recover " + step + " " + exchange.files.configFile(member) + " recovery")
                    .succeeded();
        }
    }
}
