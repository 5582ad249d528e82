package org.tallystick.acceptance.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;

/** A group has been added since the founding, and the authority that signs for group 0 does not pass its charter. */
@Timeout(900)
class RecoverySignKnowsOfAddedGroupsTest {
    @Test
    void itStillAsksForThatGroupsCopiesOfTheGovernanceLog(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.signACharter();
            exchange.addTheGroupWithoutItsNodes();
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

    /** NEW-OPERATOR-24. One group may have been down while another took decisions, so its copies say nothing of the other's. */
    @Test
    void oneGroupsCopiesDoNotStandForAnothers(@TempDir Path folder) throws IOException {
        ExchangeFolder files = Founding.onLoopback(folder.resolve("exchange"), 4, 3);
        for (int member = 0; member < 4; member++) {
            tally(folder, "recover report " + files.configFile(member) + " recovery --number 1")
                    .succeeded();
        }
        for (int member = 0; member < 4; member++) {
            tally(folder, "recover supply " + files.configFile(member) + " recovery")
                    .succeeded();
        }
        String sign = "recover sign recovery --authority " + files.authorityFile(0) + " --roster " + files.rosterFile();

        supplyEmptyCopies(folder, files, 1, 1, 4);
        tally(folder, sign).failedSaying("0 from group 2");

        // OPS-211. Whoever passes the folder on can cut the copies short, or put in those of another recovery.
        for (String member : files.roster().memberNames()) {
            Files.writeString(
                    folder.resolve("recovery/" + member + ".governance-2"), "tallystick-recovery-governance-2-1\n");
        }
        tally(folder, sign).failedSaying("0 from group 2", "governance-2 does not count");
        supplyEmptyCopies(folder, files, 2, 7, 4);
        tally(folder, sign).failedSaying("0 from group 2");

        // KN-48. An empty copy may be from a lost disk, so f + 1 of them do not stand for the others.
        supplyEmptyCopies(folder, files, 2, 1, 2);
        tally(folder, sign).failedSaying("neither restored nor emptied", "south-port, shipping-line");

        supplyEmptyCopies(folder, files, 2, 1, 4);
        tally(folder, sign).succeeded();
    }

    /** It writes what `recover supply` would, which first waits for two minutes. */
    private static void supplyEmptyCopies(Path folder, ExchangeFolder files, int group, int number, int members)
            throws IOException {
        String kind = "governance-" + group;
        byte[] message = SignaturePurpose.SUPPLY.message(
                files.roster().exchange(),
                out -> out.string(kind).u32(number).bool(true).raw(new byte[Digest.BYTES]));
        for (int member = 0; member < members; member++) {
            Signature signature = NodeConfig.read(files.configFile(member, group))
                    .keys()
                    .signing()
                    .sign(message);
            Files.write(
                    folder.resolve("recovery").resolve(files.roster().memberName(member) + "." + kind),
                    new ByteWriter()
                            .raw(("tallystick-recovery-" + kind + "-1\n").getBytes(StandardCharsets.US_ASCII))
                            .u32(2 + Signature.BYTES)
                            .u8(3)
                            .bool(true)
                            .put(signature)
                            .toArray());
        }
    }

    private static TallyProcess.Result tally(Path folder, String command) {
        return TallyProcess.tally(folder, Map.of(), command).finish();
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
        var file = new ReportFile(exchange.folder.resolve("recovery"), exchange.files, member);
        NodeReport real = file.read();
        List<NodeReport.Claim> claims = real.claims().stream()
                .filter(claim -> mayHold && claim.partition() != Catalog.GOVERNANCE_PARTITION)
                .toList();
        file.write(new NodeReport(
                0, member, 1, real.counter(), claims, real.enacted(), null, 1, List.of(), List.of(), null, false));
        return !claims.isEmpty();
    }
}
