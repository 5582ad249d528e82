package org.tallystick.acceptance.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.offline.Renewal;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;

/**
 * Both verifiers and both built pages get files that real nodes have just written. Vectors are made by a test, which may forget a
 * field that the nodes write.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class FreshProofsTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final List<String> ROTATING = List.of("shipping-line", "south-port");

    @TempDir
    Path folder;

    @Test
    void allAgreeOnFilesWithCheckpointsAnchorsAndChangesOfKeys() throws Exception {
        ExchangeFolder files = Founding.onLoopback(folder, 4);
        Files.copy(files.rosterFile(), folder.resolve("founding.json"));
        for (String member : ROTATING) {
            prepareNextKeys(files, member);
        }
        try (var exchange =
                new LocalExchange(files, LaunchOptions.standard().withJvmOptions(ConsoleTest.NODE_OPTIONS))) {
            exchange.startAll();
            List<String> proofs = makeProofs();

            for (String roster : List.of("founding.json", "roster.json")) {
                assertThat(verdictsOf(SecondVerifier.check(folder, roster, proofs)))
                        .isEqualTo(javaVerdicts(roster, proofs));
            }
            ObjectNode headings = JSON.createObjectNode();
            List<JsonNode> verdicts = javaVerdicts("roster.json", proofs);
            for (String proof : proofs) {
                JsonNode verdict = verdicts.get(proofs.indexOf(proof));
                assertThat(verdict.get("valid").asBoolean()).as("%s", verdict).isTrue();
                String limit = verdict.get("conclusive").asBoolean() ? "" : ", but not conclusive";
                headings.put(proof, "✓ Valid " + verdict.get("kind").asText() + limit);
            }
            assertThat(headings.get("anchored.receipt").asText()).isEqualTo("✓ Valid receipt");
            BrowserScript.run(
                    "fresh-proofs",
                    folder,
                    Map.of(
                            "CONSOLE",
                                    "http://"
                                            + NodeConfig.read(files.configFile(0))
                                                    .httpListen() + "/",
                            "FOLDER", folder.toString(),
                            "HEADINGS", headings.toString()),
                    Map.of());
        }
    }

    /** Each change of keys makes every partition log a checkpoint. */
    private List<String> makeProofs() throws IOException, InvalidProofException {
        tally("keys announce" + signedBy("customs"));
        tally("credential issue desk --out desk.profile" + signedBy("customs"));
        tally("topic create customs.releases");
        tally("topic create customs.sealed --encrypted --profile desk.profile");
        publish("customs.releases", "first");
        publish("customs.sealed --profile desk.profile", "secret");
        tally("receipt customs.releases --offset 0 --out early.receipt");
        tally("receipt customs.releases --offset 0 --out anchored.receipt");
        tally("anchor anchored.receipt");
        for (int change = 1; change <= ROTATING.size(); change++) {
            rotate(ROTATING.get(change - 1), change);
            publish("customs.releases", "after change " + change);
        }
        tally("anchor anchored.receipt");
        tally("export customs.releases --since 1h --out .period");
        Files.move(folder.resolve(".period/whole.period"), folder.resolve("whole.period"));
        tally("receipt customs.releases --offset 2 --out late.receipt");
        tally("receipt customs.releases --offset 2 --small --out small.receipt");
        tally("receipt customs.sealed --offset 0 --out sealed.receipt --profile desk.profile");
        tally("open sealed.receipt --out opened.receipt --profile desk.profile");
        tally("export customs.releases --out whole.export");
        tally("export customs.releases --from 1 --out part.export");
        tally("export customs.sealed --out sealed.export --profile desk.profile");

        var renewed = new BufferedInputStream(
                new ByteArrayInputStream(Files.readAllBytes(folder.resolve("anchored.receipt"))));
        assertThat(Objects.requireNonNull(Renewal.readFrom(renewed))
                        .stamp()
                        .certificate()
                        .anchor())
                .isNotNull();
        try (TallyClient client = TallyClient.connect(folder.resolve("client.profile"), ClientOptions.DEFAULT)) {
            Receipt anchored = client.anchor(Receipt.decode(Files.readAllBytes(folder.resolve("early.receipt"))))
                    .join();
            Files.write(folder.resolve("by-the-library.receipt"), anchored.encode());
            assertThat(anchored.proof().batch().certificate().anchor())
                    .isNotNull()
                    .satisfies(anchor -> assertThat(
                                    anchor.checkpoint().checkpoint().watchedMillis())
                            .isNotEqualTo(Checkpoint.UNWATCHED));
        }
        assertThat(javaVerdicts("roster.json", List.of("whole.export"))
                        .getFirst()
                        .get("lastHeight")
                        .asLong())
                .as("three messages, and checkpoints")
                .isGreaterThan(3);
        return List.of(
                "early.receipt",
                "anchored.receipt",
                "by-the-library.receipt",
                "late.receipt",
                "small.receipt",
                "sealed.receipt",
                "opened.receipt",
                "whole.export",
                "part.export",
                "sealed.export",
                "whole.period");
    }

    private void prepareNextKeys(ExchangeFolder files, String member) throws IOException {
        int seat = files.roster().memberNames().indexOf(member);
        NodeEntry node = files.roster().group(0).node(seat);
        tally("keys node --out " + member + "/next.key --peer-address " + node.peerAddress() + " --client-address "
                + node.clientAddress());
        Path config = files.configFile(seat);
        Files.writeString(config, Files.readString(config).replace("\"keys\"", "\"nextKeys\": \"next.key\", \"keys\""));
    }

    private void rotate(String member, int number) {
        tally("propose node " + member + "/next.pub --member " + member + signedBy("customs"));
        tally("proposal approve " + number + signedBy("north-port"));
        tally("proposal approve " + number + signedBy(member));
        tally("roster enact " + number);
        tally("roster status --wait 120");
        tally("roster update roster.json");
    }

    private List<JsonNode> javaVerdicts(String roster, List<String> proofs) throws IOException {
        return verdictsOf(start("verify --json --roster " + roster + " " + String.join(" ", proofs))
                .finish());
    }

    private static List<JsonNode> verdictsOf(TallyProcess.Result result) throws IOException {
        var verdicts = new ArrayList<JsonNode>();
        for (String line : result.lines()) {
            if (line.contains("period-folder")) {
                continue;
            }
            verdicts.add(((ObjectNode) JSON.readTree(line))
                    .without(List.of("reason", "file", "key", "value", "headers", "encrypted")));
        }
        assertThat(verdicts).as(result.err()).isNotEmpty();
        return verdicts;
    }

    private static String signedBy(String member) {
        return " --authority " + member + "/authority.key --roster roster.json";
    }

    private void publish(String arguments, String line) {
        start("publish " + arguments).type(line + "\n").finish().succeeded();
    }

    private void tally(String arguments) {
        start(arguments).finish().succeeded();
    }

    private TallyProcess start(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "client.profile"), arguments);
    }
}
