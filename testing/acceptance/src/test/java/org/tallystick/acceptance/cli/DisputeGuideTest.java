package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.acceptance.web.SecondVerifier;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.PeriodProof;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.config.KeyFile;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.proof.TopicEnds;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;

/** Types the blocks of docs/guides/disputes.md in turn, on one exchange of four, with what can go wrong between them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class DisputeGuideTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String PAYMENT = "<Doc>" + "<X>filler</X>".repeat(200) + "<Amt>48200.00</Amt></Doc>";
    private static final String VERIFY = "tally verify --roster roster.json ";

    private Path folder;
    private CommandRig rig;
    private List<String> blocks;
    private int proposals;

    @BeforeAll
    void found(@TempDir Path temporary) throws IOException {
        folder = temporary;
        blocks = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(TallyProcess.ROOT.resolve("docs/guides/disputes.md")))
                .results()
                .map(block -> block.group(1))
                .toList();
        rig = CommandRig.started(folder);
        Files.copy(rig.files().rosterFile(), folder.resolve("roster.json"));
        tally("keys announce" + signedBy("customs"));
        Files.delete(folder.resolve("exchange/client.profile"));
        tally("credential issue desk --out exchange/client.profile" + signedBy("customs"));
        tally("topic create customs.payments --partitions 5");
        tally("topic create customs.secrets --partitions 2 --encrypted");
        publish("customs.payments --partition 0", "early\n");
        publish("customs.payments --partition 1", "=cmd|' /C calc'!A0\n007\nsays \"so\", twice\n");
        publish("customs.payments --partition 3 --key PAY-0777 --header type=pacs.008", PAYMENT + "\n");
        publish("customs.secrets --partition 1 --receipts sealed", "one secret\nanother\n");
    }

    @AfterAll
    void stop() {
        rig.close();
    }

    @Test
    @Order(1)
    void aPaymentIsFoundAndItsReceiptShowsAllOfIt() throws IOException {
        List<String> found = type(0).lines();
        assertThat(found).hasSize(2).first().isEqualTo(PAYMENT);
        assertThat(JSON.readTree(found.getLast()).get("key").asText()).isEqualTo("PAY-0777");
        assertThat(type(1).out()).contains("VALID", PAYMENT, "key           PAY-0777", "type=pacs.008");
        JsonNode verdict = JSON.readTree(
                tally("verify case/receipts --roster roster.json --json").out());
        assertThat(verdict.get("value").asText()).isEqualTo(PAYMENT);
        assertThat(verdict.at("/headers/0/value").asText()).isEqualTo("pacs.008");

        tally("find customs.payments --key PAY-0777 --receipts case/receipts");
        assertThat(folder.resolve("case/receipts").toFile().list()).hasSize(1);
        assertThat(tally("find customs.secrets --contains secret").lines()).containsExactly("one secret");
        rig.tally("find customs.payments --key PAY-077").failedSaying("Found 0 among 5 messages");
        rig.tally("find customs.payments --key PAY-0777 --until 2020-01-01").failedSaying("among 0 messages");
        rig.tally("find customs.payments").failedSaying("what to look for");
    }

    @Test
    @Order(2)
    void aPeriodIsHandedOverAndReadWithTheRosterAlone() throws IOException {
        type(2);
        assertThat(type(3).out())
                .contains("WHOLE  case/quarter: 5 messages of customs.payments", "WHOLE  case/secrets: 2")
                .doesNotContain("NOTE");
        assertThat(Files.readString(folder.resolve("quarter.csv")))
                .hasLineCount(6)
                .contains(
                        ",\"'=cmd|", ",\"'007\",", ",\"'says \"\"so\"\", twice\",", "\"'customs/desk\",\"'PAY-0777\"");
        assertThat(valuesIn("secrets.jsonl")).containsExactly("one secret", "another");
    }

    @Test
    @Order(3)
    void whatAPeriodLacksIsNamedAndNoMessagesAreWritten() throws Exception {
        String fresh = "rm -rf copy; cp -r case/%s copy; %s; " + VERIFY + "copy --messages lacking.jsonl";
        rig.shell(fresh.formatted("quarter", "rm copy/*0001.export"))
                .failedSaying("MISSING", "offsets 0 to 2 of partition 1");
        rig.shell(fresh.formatted("quarter", "rm copy/whole.period")).failedSaying("MISSING", "whole.period");
        rig.shell(fresh.formatted("quarter", "sed -i s/48200/98200/ copy/*0003.export"))
                .failedSaying("INVALID", "of partition 3");
        rig.shell(fresh.formatted("secrets", "truncate -s -1 copy/*.keys")).failedSaying(".keys is damaged");
        rig.shell(fresh.formatted("secrets", "truncate -s -32 copy/*.keys; printf %32s >>copy/*.keys"))
                .failedSaying("offset 1 does not open");
        SecondVerifier.check(folder, "roster.json", List.of("copy")).failedSaying("offset 1 does not open");
        assertThat(folder.resolve("lacking.jsonl")).doesNotExist();
        rig.shell(
                        "rm -rf copy; cp -r case/quarter copy; cp -r case/receipts copy; cp case/secrets/*.export copy/foreign; mv copy/whole.period copy/z;"
                                + " cp copy/*0003.export copy/again; mv copy/*0001.export copy/renamed;"
                                + VERIFY + "copy --messages once.jsonl")
                .succeeded();
        assertThat(valuesIn("once.jsonl"))
                .containsExactly("early", "=cmd|' /C calc'!A0", "007", "says \"so\", twice", PAYMENT);
        rig.shell("rm -rf copy; cp -r case/quarter copy; head -c 500 copy/*0003.export >copy/.draft1.tmp; " + VERIFY
                        + "copy")
                .succeeded();

        String export = "export customs.payments --out never ";
        rig.tally(export + "--until 2999-01-01").failedSaying("has not ended");
        rig.tally(export + "--since 1m --until 2m").failedSaying("later than --since");
        rig.tally(export + "--since 2027-02-30").failedSaying("neither a time");
        rig.tally("export customs.paymnets --since 1h --out never").failedSaying("customs.paymnets");
        rig.tally("export customs.payments --out case/quarter").failedSaying("in the way");
        for (String what : List.of("", "--partition 3")) {
            rig.shell("set -o pipefail; (ulimit -f 2; tally " + export + what + ") 2>&1 | cat")
                    .failedSaying("The export to never failed");
        }
        assertThat(folder.resolve("never")).doesNotExist();
    }

    @Test
    @Order(4)
    void aPeriodEndsAtItsCertifiedTimesAndHasNoOtherKeys() throws Exception {
        String since = timeOf("customs.payments --contains 007 --max 1");
        String until = timeOf("customs.payments --key PAY-0777");
        tally("export customs.payments --since " + since + " --until " + until + " --out middle");
        tally("verify middle --roster roster.json --messages middle.jsonl");
        assertThat(valuesIn("middle.jsonl")).contains("007").doesNotContain("early", PAYMENT);
        checkWithTheSecondVerifier("middle");

        publish("customs.secrets --partition 1", "third\n");
        tally("export customs.secrets --with-keys --out third --since " + timeOf("customs.secrets --contains third"));
        tally("export customs.secrets --out all-sealed");
        Result read = rig.shell("cp third/*.keys all-sealed; " + VERIFY + "all-sealed --messages some.jsonl")
                .succeeded();
        assertThat(read.err()).contains("3 messages, of which 2 are encrypted");
        assertThat(valuesIn("some.jsonl")).containsExactly("", "", "third");
        // This period begins after a message of its partition.
        checkWithTheSecondVerifier("third");
    }

    @Test
    @Order(5)
    void aFollowerGoesOnAfterAKillAndAGrowthAndMissesNothing() throws IOException {
        String follow = "export customs.payments --follow --every 0.2 --out followed";
        Map<String, String> profile = Map.of("TALLY_PROFILE", "exchange/client.profile");
        try (var first = TallyProcess.launcher(folder, profile, follow)) {
            first.awaitOutput("with 5 messages");
            rig.tally(follow).failedSaying("another process");
            publish("customs.payments --partition 0", "while following\n");
            first.awaitOutput("with 1 message");
            first.signal("KILL");
            first.awaitExit();
        }
        tally("topic grow customs.payments --partitions 6");
        publish("customs.payments --partition 5", "while away\n");
        try (var second = TallyProcess.launcher(folder, profile, follow)) {
            second.awaitOutput("with 1 message");
        }
        tally("verify followed --roster roster.json --messages followed.jsonl");
        assertThat(valuesIn("followed.jsonl")).hasSize(7).endsWith("while following", "while away");
        rig.shell("cp -r followed holed; rm -r $(ls -d holed/* | sed -n 2p); " + VERIFY + "holed")
                .failedSaying("MISSING", "between this period");
    }

    @Test
    @Order(6)
    void anArchiveThatWasAnchoredOnceOutlastsThreeChangesOfKeysAndItsMessages() throws Exception {
        rig.shell(
                        "cp -r case neglected; cp -r case/secrets/*.export kept.export; cp -r case/secrets kept; cp -r sealed case")
                .succeeded();
        Files.write(folder.resolve("forged.period"), passedOffAsEmpty(folder.resolve("kept/whole.period"), 1, 2, 3));
        assertThat(type(4).out()).contains("Anchored 9 files in epoch 0");
        pass("propose retention customs.payments 1s");
        assertThat(rotate(1)).contains("a period NOT CONCLUSIVE").doesNotContain("Receipts");
        assertThat(rotate(2)).contains("before epoch 1 may then be NOT CONCLUSIVE", "tally anchor");
        rotate(3);
        tally("anchor kept.export kept");
        rig.tally("anchor forged.period").failedSaying("was left as it is", "does not show the same messages");
        pass("propose retention customs.secrets 1s");
        for (String topic : List.of("customs.payments --partition 3", "customs.secrets --partition 1")) {
            while (!rig.tally("receipt " + topic + " --offset 0 --out probe")
                    .err()
                    .contains("does not hold")) {
                Files.deleteIfExists(folder.resolve("probe"));
                Thread.sleep(500);
            }
        }
        tally("roster update roster.json");
        Result weak = rig.tally("verify case --roster roster.json");
        assertThat(weak.exitCode()).isEqualTo(3);
        assertThat(weak.out())
                .contains("NOT CONCLUSIVE  case/receipts", "NOT CONCLUSIVE  case/quarter: 5 messages")
                .doesNotContain("VALID", "WHOLE");

        assertThat(type(5).out())
                .contains("Anchored 9 files in epoch 3", PAYMENT, "WHOLE  case/quarter")
                .doesNotContain("NOT");
        assertThat(tally("verify kept.export kept --roster roster.json").out()).contains("WHOLE  kept: 2 messages");
        tally("open case/sealed/customs.secrets-1-0.receipt --out opened.receipt");
        assertThat(tally("verify opened.receipt --roster roster.json").out()).contains("one secret");
        rig.tally("anchor neglected/receipts").failedSaying("was left as it is", "expired, or it is forged");
        rig.tally("export customs.payments --since 90d --out late").failedSaying("has expired", "is whole since");
        tally("export customs.payments --out late");

        SecondVerifier.check(folder, "roster.json", List.of("case", "opened.receipt", "late"))
                .succeeded();
    }

    /** What thieves of those seats' founding keys could make of a true period. */
    private byte[] passedOffAsEmpty(Path file, int... seats) throws IOException {
        Roster roster = rig.files().roster();
        PeriodProof real = ((FileVerdict.OfPeriod) ProofFiles.check(Files.readAllBytes(file), roster)).period();
        int partitions = real.bounds().size();
        var bounds = Collections.nCopies(partitions, new PeriodProof.Bounds(null, null, null));
        var terms = new PeriodProof.Terms(false, false, List.of());
        Digest subject = PeriodProof.subjectOf(real.sinceMillis(), real.untilMillis(), bounds, terms);
        var nothing = new TopicEnds.Draft(
                real.topic().firstPartition(), partitions, real.untilMillis(), Collections.nCopies(partitions, 0L));
        List<TopicEnds> words = IntStream.of(seats)
                .mapToObj(seat -> nothing.signedBy(
                        roster, 0, seat, KeyFile.read(rig.files().keyFile(seat)).signing(), subject))
                .toList();
        return new PeriodProof(
                        real.sinceMillis(),
                        real.untilMillis(),
                        real.keys(),
                        real.placements(),
                        List.of(new PeriodProof.GroupWord(null, words)),
                        bounds,
                        terms)
                .encode();
    }

    private void checkWithTheSecondVerifier(String period) throws Exception {
        assertThat(SecondVerifier.check(folder, "roster.json", List.of(period))
                        .succeeded()
                        .lines()
                        .getLast())
                .contains("period-folder", "\"final\":true");
    }

    /** Returns what the proposal warned of. */
    private String rotate(int seat) throws IOException {
        NodeEntry node = rig.files().roster().group(0).node(seat);
        String member = rig.files().roster().memberName(seat);
        tally("keys node --out exchange/" + member + "/next.key --peer-address " + node.peerAddress()
                + " --client-address " + node.clientAddress());
        Path config = rig.files().configFile(seat);
        Files.writeString(config, Files.readString(config).replaceFirst("\\{", "{ \"nextKeys\": \"next.key\","));
        String warning = pass("propose node exchange/" + member + "/next.pub --member " + member);
        tally("roster enact " + proposals);
        tally("roster status --wait 120");
        return warning;
    }

    private String pass(String proposal) {
        String warning = tally(proposal + signedBy("customs")).err();
        proposals++;
        Stream.of("north-port", "south-port")
                .forEach(member -> tally("proposal approve " + proposals + signedBy(member)));
        return warning;
    }

    private static String signedBy(String member) {
        return " --authority exchange/" + member + "/authority.key --roster roster.json";
    }

    private String timeOf(String search) throws IOException {
        return JSON.readTree(tally("find " + search + " --json").out())
                .get("time")
                .asText();
    }

    private List<String> valuesIn(String file) throws IOException {
        return JSON
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(Files.readString(folder.resolve(file)))
                .readAll()
                .stream()
                .map(line -> line.path("value").asText())
                .toList();
    }

    private Result type(int block) {
        assertThat(blocks).hasSize(6);
        return rig.shell("set -e\n" + blocks.get(block)).succeeded();
    }

    private void publish(String arguments, String lines) {
        rig.start("publish " + arguments).type(lines).finish().succeeded();
    }

    private Result tally(String arguments) {
        return rig.tally(arguments).succeeded();
    }
}
