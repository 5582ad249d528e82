package org.tallystick.acceptance.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.LocalColdStores;
import org.tallystick.node.local.LocalNode;

/** Follows "A lost change of the roster" in docs/guides/recovery.md. Every backup is from before a change of one node's keys. */
@Timeout(900)
class BackToTheEpochOfTheBackupsTest {
    private static final int ROTATED = 1;
    private static final String EARLIER_TOPIC = "-is-an-earlier-topic";

    // The names of objects in a store.
    private static final String SEGMENTS = "*-*-*-*-*-*";
    private static final String DECISIONS = "00000000000000??";

    @TempDir
    private Path folder;

    @Test
    void theMembersRecoverThereAndRepeatTheChange() throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            publishAndBackUp(exchange);
            String configuration = Files.readString(exchange.files.configFile(ROTATED));
            exchange.nodes.startAll();
            exchange.rotateNodeKeys(ROTATED);
            exchange.nodes.killAll();

            Files.copy(folder.resolve("latest.json"), exchange.files.rosterFile(), REPLACE_EXISTING);
            restoreAndReport(exchange, 1);
            exchange.as(0, "recover sign recovery-1").failedSaying("A lost change of the roster");

            Files.copy(folder.resolve("founding.json"), exchange.files.rosterFile(), REPLACE_EXISTING);
            Files.copy(folder.resolve("founding.json"), folder.resolve("latest.json"), REPLACE_EXISTING);
            Files.writeString(exchange.files.configFile(ROTATED), configuration);
            Files.delete(Path.of(exchange.files.profileFile() + ".roster"));
            Files.delete(folder.resolve("next.key"));
            Files.delete(folder.resolve("next.pub"));
            deleteKeptRosters();
            restoreAndReport(exchange, 2);
            signAndEnact(exchange, 2);

            exchange.forgetProposals();
            exchange.rotateNodeKeys(ROTATED);
            assertThatTheLogGoesOn(exchange);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void withColdHistoryTheChangeIsNotLost(boolean hasAnybodyTheRoster) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            publishAndBackUp(exchange);
            LocalColdStores.addTo(exchange.files, Map.of("uploadSeconds", 2, "auditSeconds", 2));
            exchange.nodes.startAll();
            exchange.rotateNodeKeys(ROTATED);
            awaitTheStores(exchange);
            exchange.nodes.killAll();

            Path latest = hasAnybodyTheRoster ? folder.resolve("latest.json") : rosterFromColdHistory(exchange);
            Files.copy(latest, exchange.files.rosterFile(), REPLACE_EXISTING);
            restoreAndReport(exchange, 1);
            for (int member = 0; member < SmallExchange.MEMBERS; member++) {
                exchange.tally("recover supply " + exchange.files.configFile(member) + " recovery-1")
                        .succeeded();
            }
            signAndEnact(exchange, 1);

            assertThatTheLogGoesOn(exchange);
        }
    }

    @Test
    void aNodeThatHasLostItsDataFolderStillKnowsWhichKeysAreRetired() throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.rotateNodeKeys(ROTATED);
            exchange.nodes.killAll();
            Files.copy(folder.resolve("founding.json"), exchange.files.rosterFile(), REPLACE_EXISTING);

            Files.move(exchange.files.dataFolder(0), folder.resolve("lost"));

            assertThat(NodeConfig.read(exchange.files.configFile(0))
                            .seat()
                            .roster()
                            .epoch())
                    .isEqualTo(1);
        }
    }

    /** Each store has lost another segment, and every disk is lost. After changes of keys, only a checkpoint beyond the gaps vouches for the messages. */
    @ParameterizedTest
    @CsvSource({"0, false", "3, false", "0, true"})
    void storesWithGapsBridgeEachOther(int changesOfKeys, boolean lackDecisions) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.nodes.killAll();
            LocalColdStores.addTo(exchange.files, Map.of("uploadSeconds", 1, "segmentKib", 64, "auditSeconds", 2));
            exchange.nodes.startAll();
            for (int member = 0; lackDecisions && member < SmallExchange.MEMBERS; member++) {
                String name = member + EARLIER_TOPIC;
                exchange.tally("topic create " + name).succeeded();
                exchange.nodes.await(
                        0,
                        "one of four that have stored it",
                        _ -> objectsWith(name, DECISIONS).size() == SmallExchange.MEMBERS);
            }
            exchange.tally("topic create releases --partitions 1").succeeded();
            List<String> sent = IntStream.range(0, 5)
                    .mapToObj(part -> "part-" + part + "-" + "x".repeat(70_000))
                    .toList();
            for (String message : sent) {
                exchange.start("publish releases").type(message + "\n").finish().succeeded();
                exchange.nodes.await(
                        0,
                        "one of four whose stores have it",
                        _ -> objectsWith(message, SEGMENTS).size() == SmallExchange.MEMBERS);
            }
            for (int member = 0; member < changesOfKeys; member++) {
                exchange.rotateNodeKeys(member, "next-" + member);
                Files.copy(folder.resolve("latest.json"), exchange.files.rosterFile(), REPLACE_EXISTING);
            }
            awaitTheStores(exchange);
            exchange.nodes.nodes().forEach(LocalNode::wipe);
            for (int member = 0; member < SmallExchange.MEMBERS; member++) {
                Files.delete(objectsWith(sent.get(member), SEGMENTS).get(member));
                if (lackDecisions) {
                    Files.delete(objectsWith(member + EARLIER_TOPIC, DECISIONS).get(member));
                }
            }
            List<String> nodes = IntStream.range(0, SmallExchange.MEMBERS)
                    .mapToObj(member -> exchange.files.configFile(member) + " recovery-1")
                    .toList();

            nodes.forEach(node ->
                    exchange.tally("recover report " + node + " --number 1").succeeded());
            exchange.as(0, "recover sign recovery-1")
                    .failedSaying(changesOfKeys == 0 ? "has not supplied" : "only retired keys");
            nodes.forEach(node -> exchange.tally("recover supply " + node));
            nodes.forEach(node -> exchange.tally("recover supply " + node).succeeded());
            signAndEnact(exchange, 1);

            assertThat(exchange.tally("subscribe releases --from-beginning --max 5")
                            .lines())
                    .isEqualTo(sent);
        }
    }

    /** In the order of the members' folders. */
    private List<Path> objectsWith(String text, String names) {
        return TallyProcess.start(
                        folder, Map.of(), List.of("grep", "-rls", "--include=" + names, text.substring(0, 20), "."))
                .finish()
                .lines()
                .stream()
                .sorted()
                .map(folder::resolve)
                .toList();
    }

    private Path rosterFromColdHistory(SmallExchange exchange) throws IOException {
        Files.copy(folder.resolve("founding.json"), exchange.files.rosterFile(), REPLACE_EXISTING);
        exchange.nodes.node(0).wipe();
        exchange.tally("recover report " + exchange.files.configFile(0) + " recovery-1 --number 1")
                .failedSaying("roster-of-epoch-1.json");
        return folder.resolve("recovery-1/roster-of-epoch-1.json");
    }

    private void deleteKeptRosters() throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path kept :
                    files.filter(file -> file.toString().endsWith(".roster")).toList()) {
                Files.delete(kept);
            }
        }
    }

    private static void awaitTheStores(SmallExchange exchange) {
        for (int member = 0; member < SmallExchange.MEMBERS; member++) {
            long rounds = auditRounds(exchange.nodes.await(member, "up", _ -> true));
            exchange.nodes.await(member, "through its store", status -> auditRounds(status) > rounds + 1);
        }
    }

    private static long auditRounds(NodeStatus status) {
        return status.counters().getOrDefault("cold.audit-rounds", 0L);
    }

    private void publishAndBackUp(SmallExchange exchange) {
        exchange.tally("topic create releases --partitions 1").succeeded();
        exchange.start("publish releases").type("kept\n").finish().succeeded();
        exchange.nodes.killAll();
        for (int member = 0; member < SmallExchange.MEMBERS; member++) {
            copy(exchange.files.dataFolder(member), folder.resolve("backup-" + member));
        }
    }

    private static void signAndEnact(SmallExchange exchange, int number) {
        for (int member = 0; member < SmallExchange.MEMBERS; member++) {
            exchange.as(member, "recover sign recovery-" + number).succeeded();
        }
        for (int member = 0; member < SmallExchange.MEMBERS; member++) {
            exchange.tally("recover enact " + exchange.files.configFile(member) + " recovery-" + number)
                    .succeeded();
        }
        exchange.nodes.startAll();
    }

    private static void assertThatTheLogGoesOn(SmallExchange exchange) {
        exchange.start("publish releases").type("new\n").finish().succeeded();
        assertThat(exchange.tally("subscribe releases --from-beginning --max 2").out())
                .containsSubsequence("kept", "new");
    }

    private void restoreAndReport(SmallExchange exchange, int number) throws IOException {
        for (int member = 0; member < SmallExchange.MEMBERS; member++) {
            Files.move(exchange.files.dataFolder(member), folder.resolve("aside-" + number + "-" + member));
            copy(folder.resolve("backup-" + member), exchange.files.dataFolder(member));
            exchange.tally("recover report " + exchange.files.configFile(member) + " recovery-" + number + " --number "
                            + number)
                    .succeeded();
        }
    }

    private void copy(Path from, Path to) {
        TallyProcess.start(folder, Map.of(), List.of("cp", "-a", from.toString(), to.toString()))
                .finish()
                .succeeded();
    }
}
