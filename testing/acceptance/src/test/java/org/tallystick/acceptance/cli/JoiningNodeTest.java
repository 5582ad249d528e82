package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two newcomers have been handed the founding roster. The second starts its node when the first has a seat already. */
@Timeout(600)
class JoiningNodeTest {
    @Test
    void itIsRefusedUntilTheApprovalThenFetchesAndVotesInTheSeatThatIsNext(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.tally("topic create papers").succeeded();
            exchange.start("publish papers").type("before\n").finish().succeeded();
            describe(exchange, "railway");
            describe(exchange, "haulier");
            approve(exchange, "railway", 1, 3);
            exchange.tally("roster enact 1 --accepted railway.accepted --timeout 120")
                    .succeeded();
            awaitAQuorumThatIsDone(exchange);
            exchange.tally("roster update latest.json").succeeded();
            Files.writeString(folder.resolve("haulier/node.json"), """
                    {"roster": "../founding.json", "exchange": "%s", "member": "haulier", "joining": true,
                     "keys": "node.key", "data": "data", "markFolder": ".", "httpListen": "off", "heap": "any"}
                    """.formatted(
                            exchange.files.roster().exchange()));

            try (TallyProcess node = exchange.startNode("haulier/node.json")) {
                node.awaitOutput("no approved proposal gives this key a seat");
                approve(exchange, "haulier", 2, 4);
                node.awaitOutput("has caught up. Once all your nodes have");
                exchange.tally("roster enact 2 --accepted haulier.accepted --timeout 120")
                        .succeeded();
                node.awaitOutput("This node is current");

                // Four of six are a quorum, and the railway has never started.
                exchange.nodes.node(3).kill();
                exchange.start("publish papers --timeout 120")
                        .type("after\n")
                        .finish()
                        .succeeded();
                assertThat(node.hasSaid("older than its last vote")).isFalse();
            }
        }
    }

    /** An enactment does not wait for it, and the next seat is refused without it. */
    private static void awaitAQuorumThatIsDone(SmallExchange exchange) {
        for (int second = 0; second < 60; second++) {
            if (!exchange.tally("roster status --wait 1").out().contains("Approve no other")) {
                return;
            }
        }
    }

    private static void describe(SmallExchange exchange, String name) throws IOException {
        Files.createDirectory(exchange.folder.resolve(name));
        exchange.makeNodeKeys(name + "/node");
        exchange.tally("keys authority --out %s/authority.key".formatted(name)).succeeded();
        exchange.tally("roster member %1$s %1$s/node.pub --authority %1$s/authority.key --out %1$s.member"
                        .formatted(name))
                .succeeded();
        exchange.tally("roster accept --roster founding.json --authority %1$s/authority.key --out %1$s.accepted"
                        .formatted(name))
                .succeeded();
    }

    private static void approve(SmallExchange exchange, String name, int proposal, int quorum) {
        exchange.as(0, "propose seat " + name + ".member").succeeded();
        for (int member = 1; member < quorum; member++) {
            exchange.as(member, "proposal approve " + proposal).succeeded();
        }
    }
}
