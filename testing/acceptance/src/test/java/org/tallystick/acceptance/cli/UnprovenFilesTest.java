package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.client.offline.Renewal;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.InvalidProofException;

/** What nobody has shown is neither good news nor forgery. */
@Timeout(600)
class UnprovenFilesTest {
    private static final String RECEIPT = "case/customs.payments-0-0.receipt";

    @TempDir
    Path folder;

    @Test
    void aStampThatARecoveryHasLostIsLoggedAgainAndOneThatItHasKeptStays() throws Exception {
        try (var exchange = new SmallExchange(folder)) {
            publishWithAReceipt(exchange);
            Files.copy(folder.resolve(RECEIPT), folder.resolve("kept.receipt"));
            exchange.tally("anchor kept.receipt").succeeded();
            exchange.nodes.killAll();
            forAll(member -> copy(exchange.files.dataFolder(member), "backup-" + member));
            exchange.nodes.startAll();
            exchange.tally("anchor " + RECEIPT).succeeded();
            Batch kept = stampOf("kept.receipt");
            Batch lost = stampOf(RECEIPT);

            restoreAndRecover(exchange);
            Result anchored = exchange.tally("anchor kept.receipt " + RECEIPT).succeeded();

            assertThat(stampOf("kept.receipt").hash()).isEqualTo(kept.hash());
            assertThat(stampOf(RECEIPT).hash()).isNotEqualTo(lost.hash());
            assertThat(anchored.err()).containsOnlyOnce("needs a new stamp");
            Batch again = stampOf(RECEIPT);
            exchange.tally("anchor " + RECEIPT).succeeded();
            assertThat(stampOf(RECEIPT).hash()).isEqualTo(again.hash());
        }
    }

    @Test
    void whatRestsOnRetiredKeysIsNeitherSoundNorCalledForged() throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            publishWithAReceipt(exchange);
            exchange.as(3, "credential issue archive").succeeded();
            exchange.tally("proposal verify --out old.history").succeeded();
            exchange.nodes.node(0).stop();
            copy(exchange.files.dataFolder(0), "old");
            exchange.nodes.startAll();
            for (int member = 1; member < SmallExchange.MEMBERS; member++) {
                exchange.rotateNodeKeys(member, "next-" + member);
            }

            for (String check : List.of("audit old", "proposal verify --history old.history")) {
                exchange.tally(check + " --roster founding.json").succeeded();
                Result verdict = exchange.tally(check + " --roster latest.json");
                assertThat(verdict.exitCode()).as("%s", verdict).isEqualTo(3);
                assertThat(verdict.out()).startsWith("NOT CONCLUSIVE");
            }
            Result refused = exchange.tally("anchor case --profile archive.profile");
            assertThat(refused.failedSaying("may not read customs.payments").err())
                    .doesNotContain("forged", "expired");
            exchange.tally("anchor case").succeeded();
            exchange.tally("verify case --roster latest.json").succeeded();
        }
    }

    private static void publishWithAReceipt(SmallExchange exchange) {
        exchange.tally("topic create customs.payments --partitions 1").succeeded();
        exchange.start("publish customs.payments --receipts case")
                .type("pay 4711\n")
                .finish()
                .succeeded();
    }

    private void restoreAndRecover(SmallExchange exchange) throws IOException {
        exchange.nodes.killAll();
        for (int member = 0; member < SmallExchange.MEMBERS; member++) {
            exchange.nodes.node(member).wipe();
            Files.move(folder.resolve("backup-" + member), exchange.files.dataFolder(member));
        }
        onAllNodes(exchange, "report --number 1");
        onAllNodes(exchange, "supply");
        forAll(member -> exchange.as(member, "recover sign recovery").succeeded());
        onAllNodes(exchange, "enact");
        exchange.nodes.startAll();
    }

    private static void onAllNodes(SmallExchange exchange, String step) {
        forAll(member -> exchange.tally("recover " + step + " " + exchange.files.configFile(member) + " recovery")
                .succeeded());
    }

    private static void forAll(IntConsumer step) {
        IntStream.range(0, SmallExchange.MEMBERS).forEach(step);
    }

    private void copy(Path data, String name) {
        TallyProcess.start(folder, Map.of(), List.of("cp", "-a", data.toString(), name))
                .finish()
                .succeeded();
    }

    private Batch stampOf(String file) throws IOException, InvalidProofException {
        try (var in = new BufferedInputStream(Files.newInputStream(folder.resolve(file)))) {
            return Objects.requireNonNull(Renewal.readFrom(in)).stamp().first();
        }
    }
}
