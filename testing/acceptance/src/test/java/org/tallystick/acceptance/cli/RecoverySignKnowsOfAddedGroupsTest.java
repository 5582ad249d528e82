package org.tallystick.acceptance.cli;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.NodeConfig;

/** A group has been added since the founding, and the authority that signs for group 0 does not pass its charter. */
@Timeout(900)
class RecoverySignKnowsOfAddedGroupsTest {
    @Test
    void itStillAsksForThatGroupsCopiesOfTheGovernanceLog(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.signACharter();
            exchange.tally("group add charters/group-1.json").succeeded();
            // A later decision is voted on only by nodes that have certified this one, and stored it.
            exchange.tally("topic create releases --partitions 1").succeeded();
            exchange.nodes.killAll();
            for (int member = 0; member < SmallExchange.MEMBERS; member++) {
                exchange.tally("recover report " + exchange.files.configFile(member) + " recovery --number 1")
                        .succeeded();
            }

            exchange.as(0, "recover sign recovery").failedSaying("decisions that other groups have acted on");
        }
    }

    /** Those copies may hold the topic's creation. Its holder must not be sent to an empty folder before they are in (P1). */
    @Test
    void andDoesSoBeforeItGivesUpATopic(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.tally("topic create releases --partitions 1").succeeded();
            exchange.start("publish releases").type("rare\n").finish().succeeded();
            exchange.nodes.killAll();
            boolean hasHolder = false;
            for (int member = 0; member < SmallExchange.MEMBERS; member++) {
                exchange.tally("recover report " + exchange.files.configFile(member) + " recovery --number 1")
                        .succeeded();
                hasHolder |= loseGovernance(exchange, member, !hasHolder);
            }

            exchange.as(0, "recover sign recovery").failedSaying("decisions that other groups have acted on");
            exchange.as(0, "recover sign recovery --without-other-groups").failedSaying("from an empty one");
        }
    }

    /** Puts in the report of a node that has no governance log, and knows of other groups. Returns true if it holds the topic. */
    private static boolean loseGovernance(SmallExchange exchange, int member, boolean mayHold) throws IOException {
        Roster roster = exchange.files.roster();
        Path file = exchange.folder.resolve("recovery").resolve(roster.memberName(member) + ".report");
        byte[] bytes = Files.readAllBytes(file);
        int firstLine = "tallystick-recovery-report-1\n".length();
        NodeReport real = ByteReader.decode(
                        Arrays.copyOfRange(bytes, firstLine + Integer.BYTES, bytes.length),
                        NodeReport.WithSignature::read)
                .report();
        List<NodeReport.Claim> claims = real.claims().stream()
                .filter(claim -> mayHold && claim.partition() != Catalog.GOVERNANCE_PARTITION)
                .toList();
        byte[] told = new NodeReport(0, member, 1, real.counter(), claims, real.enacted(), null, true)
                .signedBy(
                        NodeConfig.read(exchange.files.configFile(member))
                                .keys()
                                .signing(),
                        roster.exchange())
                .encode();
        Files.write(
                file,
                ByteBuffer.allocate(firstLine + Integer.BYTES + told.length)
                        .put(bytes, 0, firstLine)
                        .putInt(told.length)
                        .put(told)
                        .array());
        return !claims.isEmpty();
    }
}
