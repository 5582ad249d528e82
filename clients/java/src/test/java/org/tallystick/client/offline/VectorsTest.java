package org.tallystick.client.offline;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.proof.InvalidProofException;

/** Makes docs/vectors afresh, and checks the copy there. With {@code -Dvectors.write} it replaces that copy. */
class VectorsTest {
    private static final Path COMMITTED = Path.of("../../docs/vectors");
    private static final byte[] MESSAGE = "tallystick".getBytes(StandardCharsets.US_ASCII);

    /** By the name of its file. */
    static Map<String, ProofVector> all() throws InvalidProofException {
        var all = new LinkedHashMap<String, ProofVector>();
        new ReceiptVectors()
                .make()
                .forEach(proofVector -> all.put("receipts/" + proofVector.name() + ".receipt", proofVector));
        new ExportVectors()
                .make()
                .forEach(proofVector -> all.put("exports/" + proofVector.name() + ".export", proofVector));
        new EvidenceVectors()
                .make()
                .forEach(proofVector -> all.put("evidence/" + proofVector.name() + ".evidence", proofVector));
        new PeriodVectors()
                .make()
                .forEach(proofVector -> all.put("periods/" + proofVector.name() + ".period", proofVector));
        new RenewalVectors()
                .make()
                .forEach(proofVector -> all.put("renewed/" + proofVector.name() + ".renewed", proofVector));
        return all;
    }

    @Test
    void eachVectorGetsTheVerdictThatItWasMadeFor() throws Exception {
        var softly = new SoftAssertions();
        all().forEach((file, proofVector) -> softly.assertThat(
                        ProofFiles.check(proofVector.bytes(), proofVector.roster())
                                .toJson())
                .as(file)
                .startsWith("{\"valid\":" + proofVector.isValid())
                .contains(proofVector.expected()));
        softly.assertAll();
    }

    @Test
    void theCommittedVectorsAreThese(@TempDir Path temporary) throws Exception {
        Path folder = System.getProperty("vectors.write") == null ? temporary : COMMITTED;
        var index = new ArrayList<String>();
        for (Map.Entry<String, ProofVector> entry : all().entrySet()) {
            ProofVector proofVector = entry.getValue();
            Path file = folder.resolve(entry.getKey());
            String roster = "roster-" + proofVector.roster().name() + "-"
                    + proofVector.roster().epoch() + ".json";
            Files.createDirectories(file.getParent());
            Files.write(file, proofVector.bytes());
            if (!Files.exists(folder.resolve(roster)) || folder.equals(COMMITTED)) {
                RosterFile.write(folder.resolve(roster), proofVector.roster());
            }
            FileVerdict verdict = ProofFiles.check(proofVector.bytes(), RosterFile.read(folder.resolve(roster)));
            index.add("{\"name\":\"%s\",\"file\":\"%s\",\"roster\":\"%s\",\"verdict\":%s}"
                    .formatted(entry.getKey().replaceAll("\\..*", ""), entry.getKey(), roster, verdict.toJson()));
        }
        Files.writeString(folder.resolve("vectors.json"), asJsonArray(index));
        writeHandovers(folder);
        Files.writeString(folder.resolve("ed25519.json"), asJsonArray(signatures()));
        assertThat(contentsOf(COMMITTED))
                .as("docs/vectors, whose README.md says how to renew it")
                .containsExactlyInAnyOrderEntriesOf(contentsOf(folder));
    }

    private static void writeHandovers(Path folder) throws IOException {
        var vectors = new HandoverVectors();
        Path pool = Files.createDirectories(folder.resolve("handovers"));
        RosterFile.write(pool.resolve("roster.json"), vectors.roster);
        for (Map.Entry<String, byte[]> file : vectors.files.entrySet()) {
            Files.write(pool.resolve(file.getKey()), file.getValue());
        }
        var cases = new ArrayList<>(vectors.named());
        IntStream.range(0, 150).mapToObj(vectors::drawn).forEach(cases::add);
        var lines = new ArrayList<String>();
        for (HandoverVectors.Case one : cases) {
            lines.add(vectors.jsonOf(one));
        }
        Files.writeString(folder.resolve("handovers.json"), asJsonArray(lines));
    }

    private static List<String> signatures() {
        SigningKey key = SigningKey.generate(new Random(1));
        var lines = new ArrayList<String>();
        lines.add(line("ordinary", key.verifyingKey(), key.sign(MESSAGE), true));
        lines.add(line("nonce-one", key.verifyingKey(), CraftedSignatures.withNonceOne(key, MESSAGE), true));
        lines.add(line("another-message", key.verifyingKey(), key.sign(new byte[0]), false));
        CraftedSignatures.under(key, MESSAGE)
                .forEach((name, crafted) -> lines.add(line(name, key.verifyingKey(), crafted, false)));
        CraftedSignatures.badKeys(key)
                .forEach((name, bad) ->
                        lines.add(line(name, bad, CraftedSignatures.underBadKey(key, bad, MESSAGE), false)));
        return lines;
    }

    private static String line(String name, VerifyingKey key, Signature signature, boolean isValid) {
        assertThat(key.verifies(MESSAGE, signature)).as(name).isEqualTo(isValid);
        return "{\"name\":\"%s\",\"key\":\"%s\",\"message\":\"%s\",\"signature\":\"%s\",\"valid\":%s}"
                .formatted(name, key, HexFormat.of().formatHex(MESSAGE), signature, isValid);
    }

    private static String asJsonArray(List<String> items) {
        return "[\n" + String.join(",\n", items) + "\n]\n";
    }

    private static Map<String, String> contentsOf(Path folder) throws IOException {
        var contents = new TreeMap<String, String>();
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path file : paths.filter(path -> Files.isRegularFile(path) && !path.endsWith("README.md"))
                    .toList()) {
                contents.put(
                        folder.relativize(file).toString(),
                        Records.hashOf(Files.readAllBytes(file)).toString());
            }
        }
        return contents;
    }
}
