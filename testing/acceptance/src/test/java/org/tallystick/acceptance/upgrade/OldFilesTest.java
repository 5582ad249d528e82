package org.tallystick.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.acceptance.web.SecondVerifier;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.roster.Roster;

/** Files that earlier releases wrote, before the present readers. */
class OldFilesTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String UNREADABLE = "of a version that this release cannot read";

    @TempDir
    Path folder;

    @ParameterizedTest
    @FieldSource("org.tallystick.acceptance.upgrade.OldSample#RELEASED_LEVELS")
    void everyOldVectorGetsTheSameVerdictFromBothVerifiers(int level) throws Exception {
        Path vectors = OldSample.unpack(level, "vectors", folder);
        Map<String, List<JsonNode>> byRoster =
                JSON.readTree(vectors.resolve("vectors.json").toFile()).findParents("file").stream()
                        .collect(Collectors.groupingBy(
                                vector -> vector.get("roster").asText()));
        var validKinds = new HashSet<String>();

        for (var entry : byRoster.entrySet()) {
            Roster roster = RosterFile.read(vectors.resolve(entry.getKey()));
            List<String> files = entry.getValue().stream()
                    .map(vector -> vector.get("file").asText())
                    .toList();
            List<String> second =
                    SecondVerifier.check(vectors, entry.getKey(), files).lines();
            for (int i = 0; i < files.size(); i++) {
                JsonNode then = entry.getValue().get(i).get("verdict");
                String first = ProofFiles.check(Files.readAllBytes(vectors.resolve(files.get(i))), roster)
                        .toJson();
                for (JsonNode now : List.of(JSON.readTree(first), JSON.readTree(second.get(i)))) {
                    for (var field : then.properties()) {
                        if (!field.getKey().equals("reason")) {
                            assertThat(now.get(field.getKey()))
                                    .as("%s of %s", field.getKey(), files.get(i))
                                    .isEqualTo(field.getValue());
                        }
                    }
                }
                validKinds.add(then.path("kind").asText());
            }
        }
        assertThat(validKinds).contains("receipt", "export", "evidence");
    }

    @Test
    void anEncryptedProfileAHistoryOfDecisionsAndADataFolderOpen() throws Exception {
        OldSample.forEachLevel("clean", folder, sample -> {
            assertThat(sample.tally("proposal verify --history governance.history --roster roster.json")
                            .succeeded()
                            .out())
                    .contains("of which 0 had no effect");
            sample.tally("audit customs/data --roster roster.json").succeeded();
            sample.exchange.startAll();

            TallyProcess.tally(
                            sample.folder,
                            Map.of("TALLY_PASSPHRASE_FILE", "passphrase"),
                            "topic list --profile encrypted.profile")
                    .finish()
                    .succeeded();
        });
    }

    @Test
    void filesFromBeforeLevelOneAndFromLaterReleasesAreNotCalledAltered() throws Exception {
        var files = new ArrayList<>(List.of("plain.receipt", "whole-log.export", "new-member.evidence"));
        for (String file : Stream.concat(files.stream(), Stream.of("roster-harbour-0.json", "roster-harbour-1.json"))
                .toList()) {
            Files.copy(
                    TallyProcess.ROOT.resolve("testing/samples/before-level-1").resolve(file), folder.resolve(file));
        }
        for (String kind : List.of("receipt", "export", "evidence")) {
            files.add("later." + kind);
            Files.writeString(folder.resolve(files.getLast()), "tallystick-" + kind + "-12\nwho knows");
        }
        files.add("later-level.receipt");
        Files.write(folder.resolve(files.getLast()), receiptOfALaterLevel());

        for (String file : files) {
            assertBothSayUnreadable("roster-harbour-0.json", file);
        }
        assertBothSayUnreadable("roster-harbour-1.json", "plain.receipt");
    }

    private void assertBothSayUnreadable(String roster, String file) throws Exception {
        for (TallyProcess.Result result : List.of(
                TallyProcess.tally(folder, Map.of(), "verify " + file + " --roster " + roster)
                        .finish(),
                SecondVerifier.check(folder, roster, List.of(file)))) {
            assertThat(result.failedSaying(UNREADABLE).toString()).doesNotContain("altered", "forged");
        }
    }

    private static byte[] receiptOfALaterLevel() throws IOException {
        byte[] file = Files.readAllBytes(TallyProcess.ROOT.resolve("docs/vectors/receipts/plain.receipt"));
        byte[] header = Receipt.decode(file).proof().batch().header().encode();
        file[
                        new String(file, StandardCharsets.ISO_8859_1)
                                        .indexOf(new String(header, StandardCharsets.ISO_8859_1))
                                + 2] =
                FormatLevel.LATEST + 1;
        return file;
    }
}
