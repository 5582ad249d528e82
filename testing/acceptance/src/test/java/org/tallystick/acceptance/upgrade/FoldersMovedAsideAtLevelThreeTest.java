package org.tallystick.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;

/** OPS-2001. Below level 4 no report says that its folder was empty, and no supply for which report it was made. */
@Timeout(600)
class FoldersMovedAsideAtLevelThreeTest {
    private static final List<String> MEMBERS = List.of("customs", "north-port", "south-port", "shipping-line");
    private static final String NOT_SUPPLIED = "have not supplied since";

    @TempDir
    Path folder;

    @Test
    void emptyFoldersThatHaveTakenColdHistoryMustSupply() throws Exception {
        try (var sample = new OldSample(3, "cold", folder)) {
            moveAside(sample, "old");
            forAll(sample, "report --number 1", "recovery");

            assertThat(sign(sample, "recovery").failedSaying(NOT_SUPPLIED).out())
                    .doesNotContain("Partitions with batches: 0");
        }
    }

    @Test
    void aSupplyForAnEarlierReportNeverStandsForThatOfAnEmptyFolder() throws Exception {
        try (var sample = new OldSample(3, "clean", folder)) {
            forAll(sample, "report --number 1", "recovery");
            // Every report reaches the end of the logs, so these hold no batch.
            forAll(sample, "supply", "recovery");
            String whole = summaryOf(sign(sample, "recovery"));
            moveAside(sample, "old");

            sample.tally("recover report customs/node.json recovery --number 1")
                    .failedSaying("has already supplied", "higher number");

            forAll(sample, "report --number 2", "second");
            sign(sample, "second").failedSaying(NOT_SUPPLIED);
            moveAside(sample, "reported");
            for (int member = 0; member < MEMBERS.size(); member++) {
                Files.move(
                        folder.resolve("old-" + member),
                        sample.exchange.folder().dataFolder(member));
            }
            forAll(sample, "supply", "second");
            assertThat(summaryOf(sign(sample, "second"))).isEqualTo(whole).contains("with a loss: 0");
        }
    }

    private void moveAside(OldSample sample, String name) throws IOException {
        for (int member = 0; member < MEMBERS.size(); member++) {
            Files.move(sample.exchange.folder().dataFolder(member), folder.resolve(name + "-" + member));
        }
    }

    private static void forAll(OldSample sample, String step, String recovery) {
        MEMBERS.forEach(member -> sample.tally("recover " + step + " " + member + "/node.json " + recovery)
                .succeeded());
    }

    private static TallyProcess.Result sign(OldSample sample, String recovery) {
        return sample.tally(
                "recover sign " + recovery + " --check --roster roster.json --authority customs/authority.key");
    }

    private static String summaryOf(TallyProcess.Result signed) {
        return signed.succeeded().lines().stream()
                .filter(line -> line.startsWith("Partitions with batches"))
                .findFirst()
                .orElseThrow();
    }
}
