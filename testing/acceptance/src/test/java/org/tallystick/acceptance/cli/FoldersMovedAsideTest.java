package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.node.local.LocalColdStores;

/** Members report from empty data folders, and their old ones hold the only copy of the logs. */
@Timeout(600)
class FoldersMovedAsideTest {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3);
    private static final String NOT_SUPPLIED = "have not supplied since";

    @TempDir
    Path folder;

    @Test
    void noPlanIsSignedUntilEachHasSuppliedForItsLatestReport() throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            publishAndStop(exchange);
            forAll(exchange, "report --number 1");
            // Every report reaches the end of the logs, so these hold no batch.
            forAll(exchange, "supply");
            reportFromEmptyFolders(exchange);

            exchange.as(0, "recover sign recovery --check").failedSaying(NOT_SUPPLIED, "old folder");
            Files.delete(folder.resolve("recovery/" + nameOf(exchange, 0) + ".batches"));
            String all =
                    " --without " + String.join(",", exchange.files.roster().memberNames());
            exchange.as(0, "recover sign recovery" + all).failedSaying(NOT_SUPPLIED + ": " + nameOf(exchange, 0) + ".");

            supplyFromTheOldFolder(exchange, 0);
            supplyFromTheOldFolder(exchange, 1);
            onNode(exchange, "supply --from old-2", 2).succeeded();
            String last = " --without " + nameOf(exchange, 3);
            exchange.as(0, "recover sign recovery").failedSaying(NOT_SUPPLIED, last);
            assertThatNothingIsLost(exchange, last);
        }
    }

    /** Such a report claims what the store holds, and so does not look empty. */
    @Test
    void anEmptyFolderThatHasTakenColdHistoryMustSupplyToo() throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.nodes.killAll();
            LocalColdStores.addTo(exchange.files, Map.of("uploadSeconds", 1));
            exchange.nodes.startAll();
            exchange.tally("topic create a-stored-topic --partitions 1").succeeded();
            exchange.nodes.await(
                    0, "one of four whose stores have the topic", _ -> storesWith("a-stored-topic") == ALL.size());
            publishAndStop(exchange);
            ALL.forEach(member -> exchange.tally("recover set-aside --number 1 " + exchange.files.configFile(member))
                    .succeeded());
            forAll(exchange, "report --number 1");

            assertThat(exchange.as(0, "recover sign recovery")
                            .failedSaying(NOT_SUPPLIED)
                            .out())
                    .doesNotContain("Partitions with batches: 0");

            forAll(exchange, "supply");
            assertThatNothingIsLost(exchange, "");
        }
    }

    /** KB-4. The recovery loses a topic whole, and the end of another. Their only holder reads neither. */
    @Test
    void aReaderOpensTheRescuedMessagesOfEncryptedTopics() throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.as(0, "keys announce").succeeded();
            createEncrypted(exchange, "kept");
            exchange.nodes.killAll();
            List<Integer> restored = ALL.subList(0, 3);
            for (int member : restored) {
                TallyProcess.start(
                                folder,
                                Map.of(),
                                List.of("cp", "-a", dataOf(exchange, member) + "", "backup-" + member))
                        .finish()
                        .succeeded();
            }
            exchange.nodes.startAll();
            createEncrypted(exchange, "lost");
            for (String topic : List.of("kept", "lost")) {
                exchange.start("publish " + topic)
                        .type("secret of " + topic + "\n")
                        .finish()
                        .succeeded();
                exchange.tally("subscribe " + topic + " --from-beginning --max 1 --only-member " + nameOf(exchange, 3))
                        .succeeded();
            }
            exchange.nodes.killAll();
            for (int member : restored) {
                exchange.nodes.node(member).wipe();
                Files.move(folder.resolve("backup-" + member), dataOf(exchange, member));
                onNode(exchange, "report --number 1", member).succeeded();
            }
            restored.forEach(member -> onNode(exchange, "supply", member).succeeded());
            restored.forEach(member -> exchange.as(member, "recover sign recovery --without " + nameOf(exchange, 3))
                    .succeeded());

            String asTheHolder = "rescue --out sealed.jsonl --authority " + exchange.files.authorityFile(3);
            assertThat(onNode(exchange, asTheHolder, 3).succeeded().out())
                    .contains(
                            "Left 2 messages sealed",
                            "has not given the key",
                            "tally recover open",
                            "--earlier-authority");
            assertThat(folder.resolve("sealed.jsonl")).content().doesNotContain("secret of");
            onNode(exchange, "rescue --out both.jsonl --authority " + exchange.files.authorityFile(0), 3)
                    .succeeded();
            assertThat(folder.resolve("both.jsonl"))
                    .content()
                    .contains("\"value\":\"secret of kept\"", "\"value\":\"secret of lost\"")
                    .doesNotContain("Base64");

            restored.forEach(member -> onNode(exchange, "enact", member).succeeded());
            restored.forEach(member -> exchange.nodes.node(member).start());
            restored.forEach(exchange.nodes::awaitCurrent);
            assertThat(exchange.as(0, "recover open sealed.jsonl --out one.jsonl")
                            .succeeded()
                            .out())
                    .contains("Opened 1 sealed message", "Left 1 message sealed", "If its creation is lost");
            assertThat(Files.readAllLines(folder.resolve("one.jsonl")))
                    .containsExactly(
                            Files.readAllLines(folder.resolve("both.jsonl")).getFirst(),
                            Files.readAllLines(folder.resolve("sealed.jsonl")).getLast());
            exchange.as(0, "recover open latest.json --out none.jsonl").failedSaying("line 1 of latest.json");
            assertThat(folder.resolve("none.jsonl")).doesNotExist();

            // The holder starts afresh, and its new governance log outgrows the one that has the lost topic's key.
            exchange.tally("recover set-aside --number 1 " + exchange.files.configFile(3))
                    .succeeded();
            onNode(exchange, "enact", 3).succeeded();
            List.of("second", "third", "fourth").forEach(topic -> createEncrypted(exchange, topic));
            exchange.nodes.node(3).start();
            exchange.nodes.awaitCurrent(3);
            exchange.nodes.killAll();
            onNode(exchange, "rescue --out late.jsonl --authority " + exchange.files.authorityFile(0), 3)
                    .succeeded();
            assertThat(folder.resolve("late.jsonl")).hasSameTextualContentAs(folder.resolve("both.jsonl"));
        }
    }

    private static void createEncrypted(SmallExchange exchange, String topic) {
        exchange.tally("topic create " + topic + " --partitions 1 --encrypted --readers " + nameOf(exchange, 0))
                .succeeded();
    }

    private int storesWith(String decision) {
        return TallyProcess.start(
                        folder, Map.of(), List.of("grep", "-rls", "--include=00000000000000??", decision, "."))
                .finish()
                .lines()
                .size();
    }

    private static void publishAndStop(SmallExchange exchange) {
        exchange.tally("topic create releases --partitions 1").succeeded();
        exchange.start("publish releases").type("kept\n").finish().succeeded();
        ALL.forEach(member -> exchange.tally(
                        "subscribe releases --from-beginning --max 1 --only-member " + nameOf(exchange, member))
                .succeeded());
        exchange.nodes.killAll();
    }

    private void reportFromEmptyFolders(SmallExchange exchange) throws IOException {
        for (int member : ALL) {
            Files.move(dataOf(exchange, member), folder.resolve("old-" + member));
        }
        forAll(exchange, "report --number 1");
    }

    private void supplyFromTheOldFolder(SmallExchange exchange, int member) throws IOException {
        Path data = dataOf(exchange, member);
        Path reported = Files.move(data, folder.resolve("reported-" + member));
        Path old = folder.resolve("old-" + member);
        Files.move(old, data);
        onNode(exchange, "supply", member).succeeded();
        Files.move(data, old);
        Files.move(reported, data);
    }

    private static void assertThatNothingIsLost(SmallExchange exchange, String options) {
        for (int member : ALL.subList(0, 3)) {
            assertThat(exchange.as(member, "recover sign recovery" + options)
                            .succeeded()
                            .out())
                    .contains("with a loss: 0");
        }
        forAll(exchange, "enact");
        exchange.nodes.startAll();
        assertThat(exchange.tally("subscribe releases --from-beginning --max 1").lines())
                .containsExactly("kept");
    }

    private static void forAll(SmallExchange exchange, String step) {
        ALL.forEach(member -> onNode(exchange, step, member).succeeded());
    }

    private static TallyProcess.Result onNode(SmallExchange exchange, String step, int member) {
        return exchange.tally("recover " + step + " " + exchange.files.configFile(member) + " recovery");
    }

    private static Path dataOf(SmallExchange exchange, int member) {
        return exchange.files.dataFolder(member);
    }

    private static String nameOf(SmallExchange exchange, int member) {
        return exchange.files.roster().memberName(member);
    }
}
