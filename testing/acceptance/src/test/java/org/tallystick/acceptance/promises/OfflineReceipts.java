package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.roster.Roster;

/** Checks receipts as files, with nothing but a roster file. */
final class OfflineReceipts {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** The second verifier takes some tens of milliseconds for each. */
    private static final int SECOND_OPINIONS = 150;

    private OfflineReceipts() {}

    /** Demands that each proves what its publisher was told. Returns those that are not conclusive. */
    static List<Receipt> verify(List<Receipt> receipts, Path rosterFile) throws IOException {
        Roster roster = RosterFile.read(rosterFile);
        Path folder = Files.createTempDirectory(rosterFile.getParent(), "receipts");
        var command = new ArrayList<>(List.of(
                "node",
                TallyProcess.ROOT.resolve("clients/verifier-js/dist/src/cli.js").toString(),
                rosterFile.toString()));
        List<Map<String, Object>> verdicts = receipts.parallelStream()
                .map(receipt -> ProofFiles.check(receipt.encode(), roster).fields())
                .toList();
        var sampled = new ArrayList<JsonNode>();
        var inconclusive = new ArrayList<Receipt>();
        for (int n = 0; n < receipts.size(); n++) {
            Receipt receipt = receipts.get(n);
            Map<String, Object> verdict = verdicts.get(n);
            assertThat(verdict)
                    .containsEntry("valid", true)
                    .containsEntry("partitionId", receipt.partitionId())
                    .containsEntry("topic", receipt.topic())
                    .containsEntry("partition", receipt.partition())
                    .containsEntry("offset", Long.toString(receipt.offset()))
                    .containsEntry("sequence", Long.toString(receipt.sequence()))
                    .containsEntry("chainHash", receipt.chainHash().toString());
            if (!Boolean.TRUE.equals(verdict.get("conclusive"))) {
                inconclusive.add(receipt);
            }
            if (n % (receipts.size() / SECOND_OPINIONS + 1) == 0) {
                Files.write(folder.resolve(n + ".receipt"), receipt.encode());
                command.add(n + ".receipt");
                sampled.add(JSON.<ObjectNode>valueToTree(verdict).put("file", n + ".receipt"));
            }
        }
        var second = new ArrayList<JsonNode>();
        for (String line : TallyProcess.start(folder, Map.of(), command)
                .finish()
                .succeeded()
                .lines()) {
            second.add(JSON.readTree(line));
        }
        assertThat(second).as("the second verifier's verdicts").isEqualTo(sampled);
        return inconclusive;
    }
}
