package org.tallystick.acceptance.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.Store;

/** Three members of four lose their disks. On the fourth, one block of the first topic has rotted, and the second topic is sound. */
@Tag("split")
@Timeout(900)
class RecoveryFromARottenDiskTest {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3);
    private static final List<Integer> WIPED = List.of(0, 1, 2);
    private static final int BEHIND = 2;
    private static final int SURVIVOR = 3;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private final Map<String, Integer> logged = new HashMap<>();
    private LocalExchange exchange;
    private String topicOptions = "";
    private String profile = "exchange/client.profile";

    /** So much gives each message a stored block of its own. */
    private int paddingBytes = 900_000;

    @BeforeEach
    void found() {
        exchange = new LocalExchange(
                Founding.onLoopback(folder.resolve("exchange"), ALL.size()),
                LaunchOptions.standard().withJvmOptions(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC")));
        exchange.startAll();
    }

    @AfterEach
    void killAll() {
        exchange.killAll();
    }

    @Test
    void whatIsSoundIsKept() throws IOException {
        for (String topic : List.of("rotten", "sound")) {
            tally("topic create " + topic + " --partitions 1").succeeded();
            start("publish " + topic + " --timeout 120")
                    .type("message of " + topic + "\n")
                    .finish()
                    .succeeded();
            tally("subscribe " + topic + " --from-beginning --max 1 --only-member "
                            + exchange.roster().memberName(SURVIVOR))
                    .succeeded();
        }
        exchange.node(SURVIVOR).stop();
        WIPED.forEach(member -> exchange.node(member).wipe());
        Path data = exchange.folder().dataFolder(SURVIVOR);
        rot(data, "message of rotten");

        onNode("report --number 1", SURVIVOR).failedSaying("history is damaged", "supply");
        tally("recover set-aside --number 1 " + exchange.folder().configFile(SURVIVOR))
                .succeeded();
        ALL.forEach(member -> onNode("report --number 1", member).succeeded());
        onNode("supply", SURVIVOR).failedSaying("is incomplete", "Partition 1:");

        supplyFrom(WIPED);
        WIPED.forEach(member -> assertThat(sign(member).succeeded().out()).containsPattern("LOSS .* partition ID 1\n"));
        resume(WIPED);
        assertThat(tally("subscribe sound --from-beginning --max 1").succeeded().lines())
                .containsExactly("message of sound");
    }

    /** KB-4. Its report makes `sign` ask for what is intact, and proves what is not. Under this retention the rotten batch is the last. */
    @Test
    void aDamagedFolderReportsWhatItProves() throws IOException {
        topicOptions = " --retention 15m";
        rotTheSecondOfTwoLargeMessages();

        onNode("report --number 1", SURVIVOR).failedSaying("history is damaged");
        assertThatOnlyTheRottenMessageIsLost(false);
    }

    /** Each of these has a block of its own, and together they are too small to bring a checkpoint. */
    @Test
    void alsoUnderTheDefaultRetention() throws IOException {
        paddingBytes = 300_000;
        rotTheSecondOfTwoLargeMessages();

        onNode("report --number 1", SURVIVOR).failedSaying("history is damaged");
        assertThatOnlyTheRottenMessageIsLost(false);
    }

    /** The checkpoint that these bring may share the rotten block. If not, the report claims it, so its member must be named. */
    @Test
    void alsoIfACheckpointFollowsTheRot() throws IOException {
        rotTheSecondOfTwoLargeMessages();
        boolean isHeadIntact = isSurvivorsHeadIntact();

        Result report = onNode("report --number 1", SURVIVOR);
        if (isHeadIntact) {
            report.succeeded();
        } else {
            report.failedSaying("history is damaged");
        }
        assertThatOnlyTheRottenMessageIsLost(isHeadIntact);
    }

    private boolean isSurvivorsHeadIntact() {
        NodeConfig config = NodeConfig.read(exchange.folder().configFile(SURVIVOR));
        try (Store store = DataFolder.open(config.dataFolder(), config.seat(), _ -> {})) {
            return store.readBatch(1, store.height(1)).isPresent();
        } catch (DamagedHistoryException rotten) {
            return false;
        }
    }

    private void rotTheSecondOfTwoLargeMessages() throws IOException {
        log("rotten", List.of(SURVIVOR), "intact message", "rotten message");
        log("sound", List.of(SURVIVOR), "sound message");
        exchange.node(SURVIVOR).stop();
        WIPED.forEach(member -> exchange.node(member).wipe());
        rot(exchange.folder().dataFolder(SURVIVOR), "rotten message");
    }

    private void assertThatOnlyTheRottenMessageIsLost(boolean mustBeNamed) {
        WIPED.forEach(member -> onNode("report --number 1", member).succeeded());
        supplyFrom(WIPED);
        sign(0).failedSaying("`tally recover supply`");
        onNode("supply", SURVIVOR).failedSaying("is incomplete");
        String options = mustBeNamed ? " --without " + exchange.roster().memberName(SURVIVOR) : "";
        if (mustBeNamed) {
            sign(0).failedSaying("its history is damaged", options.strip());
        }
        ALL.forEach(member ->
                assertThat(sign(member, options).succeeded().out()).containsPattern("LOSS .* partition ID 1\n"));
        resume(WIPED);

        assertThat(tally("subscribe rotten --from-beginning --max 1")
                        .succeeded()
                        .lines())
                .map(String::strip)
                .containsExactly("intact message");
        assertThat(tally("subscribe sound --from-beginning --max 1").succeeded().lines())
                .map(String::strip)
                .containsExactly("sound message");
    }

    /** KB-4. Neither holder has the whole log, and the two together do. */
    @Test
    void anotherMembersBatchesBridgeTheDamage() throws IOException {
        log("rotten", List.of(BEHIND, SURVIVOR), "first message", "rotten message");
        exchange.node(BEHIND).stop();
        log("rotten", List.of(SURVIVOR), "last message");
        exchange.node(SURVIVOR).stop();
        Path data = exchange.folder().dataFolder(BEHIND);
        Path old = Files.move(data, folder.resolve("old"));
        List.of(0, 1).forEach(member -> exchange.node(member).wipe());
        rot(exchange.folder().dataFolder(SURVIVOR), "rotten message");

        ALL.forEach(member -> onNode("report --number 1", member).succeeded());
        supplyFrom(List.of(0, 1));
        Path empty = Files.move(data, folder.resolve("empty"));
        Files.move(old, data);
        onNode("supply", BEHIND).succeeded();
        Files.move(data, old);
        Files.move(empty, data);
        onNode("supply", SURVIVOR).succeeded();
        ALL.forEach(member -> assertThat(sign(member).succeeded().out()).doesNotContain("LOSS"));
        resume(WIPED);

        assertThat(tally("subscribe rotten --from-beginning --max 3")
                        .succeeded()
                        .lines())
                .map(String::strip)
                .containsExactly("first message", "rotten message", "last message");
    }

    /** KB-4. The two messages share a stored block, whose checksum is wrong. */
    @Test
    void theRestOfADamagedBlockIsKeptBehindAnotherMembersBatches() throws IOException {
        paddingBytes = 0;
        log("rotten", List.of(BEHIND, SURVIVOR), "rotten message");
        exchange.node(BEHIND).stop();
        log("rotten", List.of(SURVIVOR), "last message");
        exchange.node(SURVIVOR).stop();
        List.of(0, 1).forEach(member -> exchange.node(member).wipe());
        rot(exchange.folder().dataFolder(SURVIVOR), "rotten message");

        WIPED.forEach(member -> onNode("report --number 1", member).succeeded());
        onNode("report --number 1", SURVIVOR).failedSaying("history is damaged");
        supplyFrom(WIPED);
        onNode("supply", SURVIVOR).succeeded();
        WIPED.forEach(member -> assertThat(sign(member).succeeded().out()).doesNotContain("LOSS"));
        resume(WIPED);

        assertThat(tally("subscribe rotten --from-beginning --max 2")
                        .succeeded()
                        .lines())
                .containsExactly("rotten message", "last message");
    }

    /** KB-4. Nobody else holds the rotten message, so the log can keep nothing of its block. */
    @Test
    void theIntactMessagesBesideALostOneAreRescued() throws IOException {
        paddingBytes = 0;
        log("rotten", List.of(SURVIVOR), "first message", "rotten message", "last message");
        log("sound", List.of(SURVIVOR), "sound message");
        exchange.node(SURVIVOR).stop();
        WIPED.forEach(member -> exchange.node(member).wipe());
        rot(exchange.folder().dataFolder(SURVIVOR), "rotten message");
        WIPED.forEach(member -> onNode("report --number 1", member).succeeded());
        onNode("report --number 1", SURVIVOR).failedSaying("history is damaged");
        onNode("supply", SURVIVOR).failedSaying("is incomplete");
        supplyFrom(WIPED);
        onNode("rescue --out lost.jsonl", SURVIVOR).failedSaying("approval");
        ALL.forEach(member -> assertThat(sign(member).succeeded().out()).contains("LOSS  kept to height 0"));

        onNode("rescue --out lost.jsonl", SURVIVOR).succeeded();

        assertThat(Files.readAllLines(folder.resolve("lost.jsonl")))
                .satisfiesExactly(
                        line -> assertThat(line)
                                .contains("\"offset\":0,", "\"value\":\"first message\"", "\"certified\":false"),
                        line -> assertThat(line)
                                .contains("\"offset\":2,", "\"value\":\"last message\"", "\"certified\":true"));
        onNode("rescue --out lost.jsonl", SURVIVOR).failedSaying("already exists");
        assertThat(onNode("enact", 0).succeeded().out()).contains("tally recover rescue");
    }

    /** OPS-1003. */
    @Test
    void allThatFollowsRotInTheJournalIsKept() throws IOException {
        assertThatRotInTheJournalLosesNothing(false);
    }

    @Test
    void alsoIfARestartHasAlreadyCutTheJournal() throws IOException {
        assertThatRotInTheJournalLosesNothing(true);
    }

    /** The app of the later messages is numbered behind the damage. */
    private void assertThatRotInTheJournalLosesNothing(boolean hasRestarted) throws IOException {
        paddingBytes = 0;
        log("rotten", List.of(BEHIND, SURVIVOR), "rotten message");
        exchange.node(BEHIND).stop();
        publishAs("later");
        log("rotten", List.of(SURVIVOR), "second message", "third message");
        log("sound", List.of(SURVIVOR), "sound message");

        recoverWithoutALossFromRotIn("rotten message", hasRestarted);

        assertThat(tally("subscribe rotten --from-beginning --max 3")
                        .succeeded()
                        .lines())
                .containsExactly("rotten message", "second message", "third message");
        assertThat(tally("subscribe sound --from-beginning --max 1").succeeded().lines())
                .containsExactly("sound message");
    }

    /** STORE-1301. The journal spells an app out only once. */
    @Test
    void anotherMemberTellsWhoseTheMessagesAreIfTheAppsNameHasRotted() throws IOException {
        paddingBytes = 0;
        log("rotten", List.of());
        publishAs("payments-desk");
        log("rotten", List.of(BEHIND, SURVIVOR), "first message");
        exchange.node(BEHIND).stop();
        log("rotten", List.of(SURVIVOR), "last message");

        recoverWithoutALossFromRotIn("payments-desk", false);

        assertThat(tally("subscribe rotten --from-beginning --max 2")
                        .succeeded()
                        .lines())
                .containsExactly("first message", "last message");
    }

    private void publishAs(String app) {
        profile = app + ".profile";
        tally("credential issue " + app + " --roster exchange/roster.json --out " + profile + " --authority "
                        + exchange.folder().authorityFile(0))
                .succeeded();
    }

    private void recoverWithoutALossFromRotIn(String text, boolean hasRestarted) throws IOException {
        exchange.node(SURVIVOR).kill();
        List.of(0, 1).forEach(member -> exchange.node(member).wipe());
        rot(exchange.folder().dataFolder(SURVIVOR), "journal-", text);
        if (hasRestarted) {
            NodeConfig config = NodeConfig.read(exchange.folder().configFile(SURVIVOR));
            DataFolder.open(config.dataFolder(), config.seat(), _ -> {}).close();
        }

        WIPED.forEach(member -> onNode("report --number 1", member).succeeded());
        onNode("report --number 1", SURVIVOR).failedSaying("journal was damaged", "supply");
        supplyFrom(WIPED);
        onNode("supply", SURVIVOR).succeeded();
        WIPED.forEach(member -> assertThat(sign(member).succeeded().out()).doesNotContain("LOSS"));
        resume(ALL);
    }

    /** OPS-1003. Nobody else holds the rotten message. */
    @Test
    void aGapInTheJournalIsShownAsALoss() throws IOException {
        paddingBytes = 0;
        log("rotten", List.of(SURVIVOR), "first message", "rotten message", "last message");
        exchange.node(SURVIVOR).kill();
        WIPED.forEach(member -> exchange.node(member).wipe());
        rot(exchange.folder().dataFolder(SURVIVOR), "journal-", "rotten message");

        WIPED.forEach(member -> onNode("report --number 1", member).succeeded());
        onNode("report --number 1", SURVIVOR).failedSaying("journal was damaged");
        onNode("supply", SURVIVOR).failedSaying("is incomplete");
        supplyFrom(WIPED);
        WIPED.forEach(member -> assertThat(sign(member).succeeded().out()).contains("LOSS  kept to height 1"));
        onNode("rescue --out lost.jsonl", SURVIVOR).succeeded();

        assertThat(Files.readAllLines(folder.resolve("lost.jsonl")))
                .singleElement()
                .asString()
                .contains("last message");
    }

    /** The backup's log is the longer one, but it does not hold the rotten message. */
    @Test
    void aBackupOfALostBranchMendsNoDamage() throws IOException {
        paddingBytes = 0;
        log("rotten", ALL, "first message");
        exchange.killAll();
        for (int member : WIPED) {
            TallyProcess.start(
                            folder,
                            Map.of(),
                            List.of("cp", "-a", exchange.folder().dataFolder(member) + "", "backup-" + member))
                    .finish()
                    .succeeded();
        }
        exchange.startAll();
        IntStream.range(0, 4).forEach(lost -> publish("lost message"));
        readFromTheSurvivor(5);
        exchange.killAll();
        for (int member : WIPED) {
            exchange.node(member).wipe();
            Files.move(folder.resolve("backup-" + member), exchange.folder().dataFolder(member));
            onNode("report --number 1", member).succeeded();
        }
        supplyFrom(WIPED);
        WIPED.forEach(member -> sign(member, " --without " + exchange.roster().memberName(SURVIVOR))
                .succeeded());
        Files.move(exchange.folder().dataFolder(SURVIVOR), folder.resolve("old"));
        resume(ALL);
        publish("rotten message");
        readFromTheSurvivor(2);
        exchange.node(SURVIVOR).stop();
        WIPED.forEach(member -> exchange.node(member).wipe());
        rot(exchange.folder().dataFolder(SURVIVOR), "rotten message");
        Files.move(folder.resolve("recovery"), folder.resolve("recovery-1"));
        WIPED.forEach(member -> onNode("report --number 2", member).succeeded());
        onNode("report --number 2", SURVIVOR).failedSaying("history is damaged");

        onNode("supply", SURVIVOR).failedSaying("is incomplete");
        onNode("supply --from old", SURVIVOR).failedSaying("is incomplete");
    }

    private void publish(String message) {
        start("publish rotten --timeout 120").type(message + "\n").finish().succeeded();
    }

    private void readFromTheSurvivor(int count) {
        tally("subscribe rotten --from-beginning --max " + count + " --only-member "
                        + exchange.roster().memberName(SURVIVOR))
                .succeeded();
    }

    /** Each message gets a certificate of its own, which those members then hold. */
    private void log(String topic, List<Integer> holders, String... messages) {
        tally("topic create " + topic + " --partitions 1" + topicOptions).succeeded();
        for (String message : messages) {
            start("publish " + topic + " --timeout 120")
                    .type(message + " ".repeat(paddingBytes) + "\n")
                    .finish()
                    .succeeded();
            int count = logged.merge(topic, 1, Integer::sum);
            holders.forEach(member -> tally("subscribe " + topic + " --from-beginning --max " + count
                            + " --only-member " + exchange.roster().memberName(member))
                    .succeeded());
        }
    }

    private void supplyFrom(List<Integer> members) {
        members.forEach(member -> onNode("supply", member).succeeded());
    }

    private Result sign(int member) {
        return sign(member, "");
    }

    private Result sign(int member, String options) {
        return tally("recover sign recovery --roster exchange/roster.json --authority "
                + exchange.folder().authorityFile(member) + options);
    }

    private void resume(List<Integer> members) {
        members.forEach(member -> onNode("enact", member).succeeded());
        members.forEach(member -> exchange.node(member).start());
        members.forEach(exchange::awaitCurrent);
    }

    private static void rot(Path data, String text) throws IOException {
        rot(data, "history-", text);
    }

    static void rot(Path data, String prefix, String text) throws IOException {
        List<Path> history;
        try (Stream<Path> files = Files.list(data)) {
            history = files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .toList();
        }
        for (Path file : history) {
            String content = Files.readString(file, ISO_8859_1);
            Files.writeString(file, content.replace(text, "?".repeat(text.length())), ISO_8859_1);
        }
    }

    private Result onNode(String step, int member) {
        return tally("recover " + step + " " + exchange.folder().configFile(member) + " recovery");
    }

    private Result tally(String arguments) {
        return start(arguments).finish();
    }

    private TallyProcess start(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", profile), arguments);
    }
}
