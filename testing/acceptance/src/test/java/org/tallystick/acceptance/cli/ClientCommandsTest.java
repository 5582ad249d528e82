package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.governance.Access;
import org.tallystick.node.local.Founding;

/** The client commands, against one {@code tally dev} of seven members. Each test has its own topic. */
class ClientCommandsTest {
    @TempDir
    static Path folder;

    private static @Nullable TallyProcess dev;

    @BeforeAll
    static void startExchange() {
        dev = start("dev --dir exchange");
        dev.awaitOutput("ready:");
    }

    @AfterAll
    static void stopExchange() {
        Objects.requireNonNull(dev).stop().succeeded();
    }

    private static TallyProcess start(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), arguments);
    }

    private static Result tally(String arguments) {
        return start(arguments).finish();
    }

    /** Quicker than the command, for tests that are about something else. */
    private static void createTopic(String name, int partitions) {
        try (TallyClient client =
                TallyClient.connect(folder.resolve("exchange/client.profile"), ClientOptions.DEFAULT)) {
            client.createTopic(name, partitions, Access.OPEN).join();
        }
    }

    private static Result publish(String arguments, String input) {
        return start("publish " + arguments).type(input).finish();
    }

    private static List<String> numbered(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    }

    @Test
    void linesComeBackAsTheyWentIn() {
        createTopic("lines", 3);
        String input = "first\n\nzweite Zeile: \u00e4\u20ac\t\\\r\n" + "x".repeat(1 << 20) + "\nno line feed";

        assertThat(publish("lines --partition 2 --compression zstd --any-lines", input)
                        .succeeded()
                        .out())
                .contains("5 messages");

        assertThat(tally("subscribe lines --from-beginning --max 5").succeeded().out())
                .isEqualTo(input + "\n");
        assertThat(tally("subscribe lines --partition 2 --offset 4 --idle 2")
                        .succeeded()
                        .lines())
                .containsExactly("no line feed");

        publish("lines --partition 1", "\ufeff" + input).succeeded();
        assertThat(tally("subscribe lines --partition 1 --from-beginning --max 5")
                        .succeeded()
                        .out())
                .as("as text, without what Windows adds")
                .isEqualTo(input.replace("\r\n", "\n") + "\n");
    }

    @Test
    void aReceiptVerifiesOfflineAndAnAlteredOneDoesNot() throws IOException {
        createTopic("receipts", 1);
        publish("receipts --receipts saved", "release 4711\nrelease 4712\n").succeeded();
        assertThat(folder.resolve("saved").toFile().list())
                .containsExactlyInAnyOrder("receipts-0-0.receipt", "receipts-0-1.receipt");

        assertThat(tally("verify saved/receipts-0-1.receipt --roster exchange/roster.json")
                        .succeeded()
                        .out())
                .startsWith("VALID")
                .contains("release 4712", "offset 1", "customs/default");

        String receipt = Files.readString(folder.resolve("saved/receipts-0-1.receipt"), StandardCharsets.ISO_8859_1);
        Files.writeString(folder.resolve("altered"), receipt.replace("4712", "4713"), StandardCharsets.ISO_8859_1);
        Files.writeString(folder.resolve("cut"), receipt.substring(0, 300), StandardCharsets.ISO_8859_1);
        tally("verify saved/receipts-0-0.receipt altered cut --roster exchange/roster.json")
                .failedSaying("VALID  saved", "INVALID  altered", "INVALID  cut");

        Founding.onLoopback(folder.resolve("stranger"), 7);
        tally("verify saved/receipts-0-1.receipt --roster stranger/roster.json").failedSaying("INVALID");
    }

    @Test
    void aFolderIsCheckedWholeAndInOrderAndOneAlteredCopyFailsIt() throws IOException {
        createTopic("many", 1);
        publish("many --receipts all/day", String.join("\n", numbered("release ", 600)))
                .succeeded();
        String verify = "verify all --roster exchange/roster.json";

        assertThat(tally(verify).succeeded().lines())
                .filteredOn(line -> line.startsWith("VALID"))
                .hasSize(600)
                .isSorted();

        // Its signatures have been found right by then, and the flipped bit is in one of them.
        byte[] copy = Files.readAllBytes(folder.resolve("all/day/many-0-7.receipt"));
        String text = new String(copy, StandardCharsets.ISO_8859_1);
        byte[] signature = Receipt.decode(copy).proof().authorship().signature().encode();
        copy[text.indexOf(new String(signature, StandardCharsets.ISO_8859_1))] ^= 1;
        Files.write(folder.resolve("all/last"), copy);
        tally(verify).failedSaying("INVALID  all/last");

        Files.createDirectory(folder.resolve("none"));
        tally("verify none --roster exchange/roster.json").failedSaying("holds no file");
    }

    @Test
    void twoPublishersWithOneProfileDoNotDisturbEachOther() {
        createTopic("shared", 1);
        try (TallyProcess reader = start("subscribe shared --max 1002").awaitOutput("Waiting");
                TallyProcess left = start("publish shared").type("left\n");
                TallyProcess right = start("publish shared").type("right\n")) {
            reader.awaitOutput("left").awaitOutput("right");
            left.type(String.join("\n", numbered("L", 500)));
            right.type(String.join("\n", numbered("R", 500)));
            left.finish().succeeded();
            right.finish().succeeded();

            List<String> lines = reader.finish().succeeded().lines();
            assertThat(lines).filteredOn(line -> line.startsWith("L")).isEqualTo(numbered("L", 500));
            assertThat(lines).filteredOn(line -> line.startsWith("R")).isEqualTo(numbered("R", 500));
        }
    }

    @Test
    void aNewCredentialPublishesUnderItsOwnNameAndResumesItsSequence() throws IOException {
        createTopic("payments", 4);
        String issue = "credential issue teller --authority exchange/first-bank/authority.key"
                + " --roster exchange/roster.json";
        tally(issue).succeeded();
        tally(issue).failedSaying("teller.profile already exists");
        String asTeller = "payments --profile teller.profile --instance 3 --key account-1 --header kind=wire";
        publish(asTeller, "one\n").succeeded();
        publish(asTeller, "say \"two\"\n").succeeded();

        Result read = tally("subscribe payments --from-beginning --max 2 --json --only-member insurer");
        JsonNode second = new ObjectMapper().readTree(read.succeeded().lines().getLast());

        assertThat(Stream.of("/value", "/key", "/offset", "/headers/0/value", "/possiblyStale")
                        .map(field -> second.at(field).asText()))
                .containsExactly("say \"two\"", "account-1", "1", "wire", "false");
        assertThat(Stream.of("member", "app", "instance", "sequence")
                        .map(field -> second.at("/publisher/" + field).asText()))
                .containsExactly("first-bank", "teller", "3", "1");
    }

    @Test
    void aTopicIsCreatedOnceAndListed() {
        assertThat(tally("topic create manifests --partitions 12").succeeded().out())
                .contains("Created");
        assertThat(tally("topic create manifests --partitions 12").succeeded().out())
                .contains("already exists");
        tally("topic create manifests --partitions 5").failedSaying("already exists with 12 partitions");

        assertThat(tally("topic list").succeeded().out()).containsPattern("manifests +12 ");
    }

    @Test
    void readingCanStartAtATime() {
        createTopic("timed", 1);
        publish("timed", "early\n").succeeded();
        Instant between = Instant.now();
        publish("timed", "late\n").succeeded();

        assertThat(tally("subscribe timed --max 1 --since " + between)
                        .succeeded()
                        .lines())
                .containsExactly("late");
    }

    @Test
    void aTopicCanHaveEverySignatureChecked() {
        assertThat(tally("topic create binding --check-signatures").succeeded().out())
                .contains("all signatures checked");
        publish("binding", "paid\n").succeeded();

        assertThat(tally("topic create binding").err()).contains("already exists", "all signatures checked");
    }

    @Test
    void expiredMessagesAreAProvenGapAndTheirReceiptsStayValid() {
        assertThat(tally("topic create brief --retention 1s --retention-bytes 1GiB")
                        .succeeded()
                        .out())
                .contains("retention 1s or 1GiB per partition");
        publish("brief --receipts kept", "soon gone\n").succeeded();

        long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        Result read;
        do {
            read = tally("subscribe brief --from-beginning --idle 1").succeeded();
        } while (!read.err().contains("Gap:") && System.nanoTime() - deadline < 0);

        assertThat(read.err()).contains("Gap: Offsets 0 to 0 of brief-0");
        assertThat(read.out()).isEmpty();
        tally("subscribe brief --offset 0 --fail-on-gap").failedSaying("starts at offset 1");
        tally("verify kept/brief-0-0.receipt --roster exchange/roster.json").succeeded();
    }

    @Test
    void statusShowsEveryMember() throws IOException {
        assertThat(tally("status").succeeded().lines())
                .filteredOn(line -> line.contains(" current "))
                .hasSize(7);
        JsonNode nodes =
                new ObjectMapper().readTree(tally("status --json").succeeded().out());
        assertThat(nodes.at("/6/status/counters/clients.connections").asLong()).isPositive();
    }

    @Test
    void mistakesAreExplained() {
        createTopic("small", 1);

        publish("nowhere", "x\n").failedSaying("nowhere");
        publish("small --partition 1", "x\n").failedSaying("no partition 1");
        publish("small", "fine\n" + "x".repeat((1 << 20) + 1)).failedSaying("Line 2", "too large", "1 line had been");
        tally("subscribe small --from-beginning --max 2 --idle 2").failedSaying("Only 1 of 2");
        tally("topic create bad/name").failedSaying("letters, digits");
        tally("topic create none --partitions 0").failedSaying("1 to 10,000");
        tally("status --only-member pirates").failedSaying("no member pirates", "north-port");
        tally("dev --dir exchange").failedSaying("already running");
        tally("node exchange/customs/node.json").failedSaying("in use");
    }

    @Test
    void theReadmesJavaSampleCompilesForJava17AndRuns() throws IOException {
        Matcher sample = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(TallyProcess.ROOT.resolve("README.md")));
        assertThat(sample.find()).isTrue();
        Files.writeString(folder.resolve("Sample.java"), sample.group(1));
        Path client = TallyProcess.ROOT.resolve("clients/java/target");
        String classpath = client.resolve("classes") + ":" + Files.readString(client.resolve("runtime.classpath"));
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();

        Result run = TallyProcess.start(
                        folder,
                        Map.of(),
                        List.of(java, "-cp", classpath, "--source", "17", "Sample.java", "exchange/client.profile"))
                .finish();

        assertThat(run.succeeded().out()).contains("customs/default: Release container 4711");
    }
}
