package org.tallystick.acceptance.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.roster.Roster;

/**
 * The TypeScript verifier shares no code with the Java one. {@code clients/verifier-js/test/inputs.ts} makes inputs and gives its
 * verdicts, and each must be the Java one's too. For other inputs, set {@code -Dverifier.seed}.
 */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class SecondVerifierTest {
    private static final ObjectMapper JSON = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxStringLength(32 << 20).build())
            .build());
    private static final String SEED = System.getProperty("verifier.seed", "usual");

    /** The same on every machine, so that the inputs are too. Some of them come out alike, and count once. */
    private static final int SHARES = 12;

    private static final int INPUTS_PER_SHARE = 9000;

    @TempDir
    Path folder;

    private final Set<Digest> distinctInputs = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> agreed = new ConcurrentSkipListMap<>();

    /** One example for each pair of reasons. */
    private final Map<String, String> disagreements = new ConcurrentSkipListMap<>();

    @BeforeAll
    static void build() throws Exception {
        NodeJs.npmRun("clients/verifier-js", "check");
    }

    @Test
    void bothAgreeOnEveryVector() throws Exception {
        compare(0, "vectors");

        assertThat(disagreements).isEmpty();
        assertThat(agreed.values().stream().mapToInt(count -> count).sum())
                .isEqualTo(
                        vectors("vectors.json").size() + vectors("ed25519.json").size());
    }

    @Test
    void bothAgreeOnEveryHandover() throws Exception {
        assertThat(NodeJs.run("node", "clients/verifier-js/dist/test/handovers.js", "docs/vectors"))
                .contains("agreed on " + vectors("handovers.json").size() + " hand-overs");
    }

    @Test
    void bothAgreeOnAHundredThousandDamagedForgedAndCraftedInputs() throws Exception {
        compare(0, "vectors");
        int originals = distinctInputs.size();
        try (var threads = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            List<Future<Integer>> shares = IntStream.range(0, SHARES)
                    .mapToObj(share -> threads.submit(() -> compare(share, "" + INPUTS_PER_SHARE)))
                    .toList();
            for (Future<Integer> share : shares) {
                assertThat(share.get()).isEqualTo(INPUTS_PER_SHARE);
            }
        }
        System.out.println(
                "The verifiers agreed on " + (distinctInputs.size() - originals) + " distinct inputs: " + agreed);

        assertThat(disagreements.values()).isEmpty();
        assertThat(distinctInputs.size() - originals).isGreaterThanOrEqualTo(100_000);
        // To agree that everything is invalid would show little.
        for (String sort : List.of(
                "forged receipt",
                "forged export",
                "forged evidence",
                "forged invalid",
                "crafted valid",
                "crafted invalid")) {
            assertThat(agreed.get(sort)).as(sort).isGreaterThan(500);
        }
    }

    @Test
    void bothDrawTheLimitsOnSizeAtTheSameByte() throws Exception {
        compare(0, "limits");

        assertThat(disagreements.values()).isEmpty();
        assertThat(agreed).isEqualTo(Map.of("at a limit export", 6, "past a limit invalid", 6));
    }

    @Test
    void itsCommandGivesVerdictsAndNoStackTrace() throws Exception {
        String cli = "node clients/verifier-js/dist/src/cli.js docs/vectors/roster-harbour-0.json ";

        assertThat(NodeJs.run((cli + "docs/vectors/receipts/plain.receipt").split(" ")))
                .contains("fingerprint", "\"valid\":true");
        assertThat(NodeJs.run("bash", "-c", cli + "LICENSE; echo exit $?")).contains("\"valid\":false", "exit 1");
        String unsigned = "docs/vectors/receipts/publisher-key-neutral.receipt; echo exit $?";
        assertThat(NodeJs.run("bash", "-c", cli + unsigned)).contains("\"valid\":false", "unsigned-receipt", "exit 1");
        assertThat(NodeJs.run(
                        "bash",
                        "-c",
                        "TALLY_NO_BUILD=1 ./tally verify --roster docs/vectors/roster-harbour-0.json " + unsigned))
                .contains("UNSIGNED  docs", "twice", "quorum's word only", "exit 1")
                .doesNotContain("VALID", "proves nothing");
        assertThat(NodeJs.run("bash", "-c", cli + "missing; echo exit $?"))
                .contains("Cannot check", "exit 2")
                .doesNotContain("    at ");
    }

    private static JsonNode vectors(String name) throws IOException {
        return JSON.readTree(NodeJs.ROOT.resolve("docs/vectors").resolve(name).toFile());
    }

    /** Returns how many inputs there were. */
    private int compare(int share, String which) throws IOException, InterruptedException {
        Path errors = folder.resolve("errors-" + share);
        Process other = new ProcessBuilder(
                        "node", "clients/verifier-js/dist/test/inputs.js", SEED + share, which, "docs/vectors")
                .directory(NodeJs.ROOT.toFile())
                .redirectError(errors.toFile())
                .start();
        var rosters = new HashMap<String, Roster>();
        int inputs = 0;
        try (BufferedReader lines = other.inputReader(StandardCharsets.UTF_8)) {
            for (String line; (line = lines.readLine()) != null; ) {
                JsonNode input = JSON.readTree(line);
                if (input.has("text")) {
                    Path file = Files.writeString(
                            folder.resolve("roster-" + share), input.get("text").asText());
                    rosters.put(input.get("roster").asText(), RosterFile.read(file));
                } else {
                    judge(input, rosters);
                    inputs++;
                }
            }
            assertThat(other.waitFor()).as(Files.readString(errors)).isZero();
        } finally {
            other.destroyForcibly();
        }
        return inputs;
    }

    private void judge(JsonNode input, Map<String, Roster> rosters) throws IOException {
        var ours = (ObjectNode) JSON.readTree(javaVerdict(input, rosters));
        var theirs = (ObjectNode) input.get("verdict");
        String verdicts = "Java says " + ours + ", and TypeScript " + theirs;
        String reasons = (ours.remove("reason") + " / " + theirs.remove("reason")).replaceAll("[0-9]+", "N");
        byte[] bytes = input.get(input.has("file") ? "file" : "signature").binaryValue();
        distinctInputs.add(Records.hashOf(bytes));
        if (ours.equals(theirs)) {
            String outcome = ours.path("kind").asText(ours.get("valid").asBoolean() ? "valid" : "invalid");
            agreed.merge(input.get("sort").asText() + " " + outcome, 1, Integer::sum);
        } else if (!disagreements.containsKey(reasons)) {
            Path kept = Path.of("target", "disagreement-" + Records.hashOf(bytes) + ".json");
            Files.writeString(kept, input.toString());
            disagreements.put(reasons, "\n" + input.get("about") + ": " + verdicts + ". See " + kept);
        }
    }

    private static String javaVerdict(JsonNode input, Map<String, Roster> rosters) throws IOException {
        if (input.has("file")) {
            Roster roster =
                    Objects.requireNonNull(rosters.get(input.get("roster").asText()));
            return ProofFiles.check(input.get("file").binaryValue(), roster).toJson();
        }
        boolean isValid = new VerifyingKey(input.get("key").binaryValue())
                .verifies(
                        input.get("message").binaryValue(),
                        new Signature(input.get("signature").binaryValue()));
        return "{\"valid\":" + isValid + "}";
    }
}
