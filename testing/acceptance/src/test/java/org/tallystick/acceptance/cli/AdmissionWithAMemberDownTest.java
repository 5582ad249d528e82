package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.local.FreePorts;

/** One of four members is down, so the exchange halts unless the newcomer and every other founder vote from the enactment on. */
@Timeout(600)
class AdmissionWithAMemberDownTest {
    private static final String ENACT = "roster enact 1 --accepted railway.accepted --timeout 120";
    private static final String CONFIG = "railway/node.json";

    @Test
    void theNewcomerCountsOnlyOnceItCouldVoteAndNoFounderEndsForItsSeat(@TempDir Path folder) throws Exception {
        try (var exchange = new SmallExchange(folder)) {
            // Its small heap is allowed only while all nodes have one host.
            Path strict = exchange.files.configFile(0);
            exchange.nodes.node(0).kill();
            Files.writeString(strict, Files.readString(strict).replace("\"any\"", "\"safe\""));
            exchange.nodes.node(0).start();
            exchange.nodes.awaitCurrent(0);
            exchange.tally("topic create papers").succeeded();
            var proposed = new Address("localhost", FreePorts.next().port());
            approveASeatAt(proposed, exchange);
            exchange.nodes.node(3).kill();

            Path permit = folder.resolve("railway/node.key.first-start");
            Files.writeString(permit, "what the original stated of itself");
            configure(exchange, "\"peerListen\": \"" + FreePorts.next() + "\",");
            exchange.tally("node --check " + CONFIG).failedSaying("no permit for its first start");
            assertThat(exchange.tally("doctor " + CONFIG).out()).contains("no permit for its first start");
            try (TallyProcess node = exchange.startNode(CONFIG)) {
                node.awaitOutput("has caught up, but could not vote. This node has no permit");
                exchange.tally(ENACT).failedSaying("group 0 would halt");

                Files.writeString(permit, "");
                node.awaitOutput("waits until 3 members have reached it at " + proposed);
                awaitStatus(exchange, "no quorum has reached it at its peer address");
                exchange.tally(ENACT).failedSaying("group 0 would halt");
            }

            configure(exchange, "");
            exchange.tally("node --check " + CONFIG).succeeded();
            try (TallyProcess node = exchange.startNode(CONFIG)) {
                node.awaitOutput("has caught up. Once all your nodes have");
                awaitStatus(exchange, "so its seat can be enacted");
                assertThat(exchange.nodes.node(0).log()).contains("will be refused once the approved seat is enacted");
                Files.writeString(exchange.files.configFile(1), "{ half edited");
                Files.writeString(exchange.files.keyFile(2, 0), "behind a passphrase");
                Files.writeString(folder.resolve("railway/node.key"), "behind a passphrase");

                exchange.tally(ENACT).succeeded();

                exchange.start("publish papers --timeout 120")
                        .type("after\n")
                        .finish()
                        .succeeded();
                node.stop();
            }
            assertThat(exchange.tally("audit railway/data --roster founding.json")
                            .succeeded()
                            .out())
                    .contains("railway in group 0");
        }
    }

    private static void approveASeatAt(Address address, SmallExchange exchange) throws IOException {
        Files.createDirectory(exchange.folder.resolve("railway"));
        exchange.tally("keys node --peer-address " + address + " --client-address " + FreePorts.next()
                        + " --out railway/node.key")
                .succeeded();
        exchange.tally("keys authority --out railway.key").succeeded();
        exchange.tally("roster member railway railway/node.pub --authority railway.key --out railway.member")
                .succeeded();
        exchange.tally("roster accept --roster founding.json --authority railway.key --out railway.accepted")
                .succeeded();
        exchange.as(0, "propose seat railway.member").succeeded();
        exchange.as(1, "proposal approve 1").succeeded();
        exchange.as(2, "proposal approve 1").succeeded();
    }

    private static void configure(SmallExchange exchange, String more) throws IOException {
        Files.writeString(exchange.folder.resolve(CONFIG), """
                {%s "roster": "../founding.json", "exchange": "%s", "member": "railway", "joining": true,
                 "keys": "node.key", "data": "data", "markFolder": ".", "httpListen": "off", "heap": "any"}
                """.formatted(
                        more, exchange.files.roster().exchange()));
    }

    private static void awaitStatus(SmallExchange exchange, String words) throws InterruptedException {
        while (!exchange.tally("roster status").out().contains(words)) {
            Thread.sleep(200);
        }
    }
}
