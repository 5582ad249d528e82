package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.acceptance.web.Chromium;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LocalExchange;

/** A command does what was asked, or says that it has not. One exchange of four serves all the tests. */
class TruthfulCommandsTest {
    private static final Map<String, String> ENVIRONMENT = Map.of("TALLY_PROFILE", "exchange/client.profile");

    @TempDir
    static Path folder;

    @SuppressWarnings("NullAway.Init")
    private static LocalExchange exchange;

    @BeforeAll
    static void startExchange() {
        exchange = new LocalExchange(Founding.onLoopback(folder.resolve("exchange"), 4), NodeInThisJvm::new);
        exchange.startAll();
    }

    @AfterAll
    static void stopExchange() {
        exchange.killAll();
    }

    @Test
    void anAuditIsSoundWithoutTheTopicsThatItMayNotReadAndNamesThem() {
        tally("topic create manifests --readers *").succeeded();
        shell("echo manifest | tally publish manifests").succeeded();
        tally("credential issue gate --authority exchange/north-port/authority.key --roster exchange/roster.json")
                .succeeded();
        tally("subscribe manifests --from-beginning --max 1 --group desk").succeeded();
        tally("subscribe manifests --from-beginning --max 1 --group gates --profile gate.profile")
                .succeeded();

        assertThat(tally("audit").succeeded().out())
                .startsWith("SOUND")
                .contains("NOT AUDITED  north-port.registers, which customs/default may not read")
                .doesNotContain("customs.registers", "manifests");
        tally("audit --topic north-port.registers").failedSaying("Nothing was audited", "may not read");
        tally("export north-port.registers --partition 0 --out closed.export")
                .failedSaying("Nothing was written, because customs/default may not read");
        assertThat(tally("audit --topic north-port.registers --profile gate.profile")
                        .succeeded()
                        .out())
                .startsWith("SOUND")
                .doesNotContain("NOT AUDITED");
    }

    @Test
    void aChangeOfTheRosterIsShownAsEnactedOnlyOnceItIs() throws Exception {
        Address console = Objects.requireNonNull(
                NodeConfig.read(exchange.folder().configFile(0)).httpListen());
        tally("keys authority --out second.key").succeeded();
        tally("propose authority second.key --authority exchange/shipping-line/authority.key")
                .succeeded();
        tally("proposal approve 1 --authority exchange/customs/authority.key").succeeded();

        assertThat(tally("proposal approve 1 --authority exchange/north-port/authority.key")
                        .succeeded()
                        .out())
                .contains("by shipping-line: approved", "has NOT changed yet", "tally roster enact 1");
        assertThat(tally("proposal list --open").succeeded().out()).contains("approved, awaits `roster enact 1`");
        Chromium.awaitText(
                console, "governance", ".proposal", "Proposal 1 approved.*has not changed.*tally roster enact 1");

        tally("roster enact 1").succeeded();
        tally("roster enact 1").succeeded();
        assertThat(tally("proposal show 1").succeeded().out()).contains("by shipping-line: enacted");
        assertThat(Chromium.awaitText(console, "governance", ".proposal", "Proposal 1 enacted"))
                .doesNotContain("roster enact");
    }

    @Test
    void anExportDisclosesNoMoreThanWasAskedForOrAllowed() throws IOException {
        tally("topic create secrets").succeeded();
        shell("seq 5000 >numbers && tally publish secrets <numbers").succeeded();
        String export = "export secrets --from 4000 --to 4000 --out some.export";

        String refusal = tally(export)
                .failedSaying("Nothing was written", "--allow-extra")
                .err();
        assertThat(folder.resolve("some.export")).doesNotExist();
        long extra = Long.parseLong(refusal.replaceAll("(?s).*--allow-extra (\\d+).*", "$1"));
        tally(export + " --allow-extra " + (extra - 1)).failedSaying("Nothing was written");
        assertThat(folder.resolve("some.export")).doesNotExist();

        assertThat(tally(export + " --allow-extra " + extra).succeeded().err()).contains("The file discloses");
        assertThat(tally("audit some.export --roster exchange/roster.json")
                        .succeeded()
                        .out()
                        .replace(",", ""))
                .contains(" " + (extra + 1) + " messages");

        byte[] before = Files.readAllBytes(folder.resolve("some.export"));
        tally("receipt secrets --offset 0 --out some.export").failedSaying("in the way");
        assertThat(folder.resolve("some.export")).hasBinaryContent(before);
    }

    @Test
    void aBinaryFileIsRefusedBeforeAnyOfItIsPublishedOrGoesThroughWhole() throws IOException {
        tally("topic create scans").succeeded();
        byte[] scan = new byte[200_000];
        new Random(1).nextBytes(scan);
        Files.write(folder.resolve("scan"), scan);
        Files.writeString(folder.resolve("mixed"), "a line of text\n".repeat(20_000));
        Files.write(folder.resolve("mixed"), scan, StandardOpenOption.APPEND);

        shell("cat scan | tally publish scans").failedSaying("not UTF-8 text", "--whole");
        shell("tally publish scans <mixed").failedSaying("not UTF-8 text", "--whole");
        shell("cat scan scan scan scan scan scan | tally publish scans --whole").failedSaying("too large");
        assertThat(spanOf("scans").end().nextOffset()).isZero();

        assertThat(shell("tally publish scans --whole <scan").succeeded().out()).contains("1 message ");
        assertThat(tally("subscribe scans --from-beginning --max 1 --raw")
                        .succeeded()
                        .outBytes())
                .isEqualTo(scan);
        assertThat(tally("subscribe scans --from-beginning --max 1").succeeded().err())
                .contains("--raw");

        byte[] latin = "K\u00f6ln\nMalm\u00f6\n".getBytes(StandardCharsets.ISO_8859_1);
        Files.write(folder.resolve("latin"), latin);
        shell("tally publish scans --any-lines <latin").succeeded();
        assertThat(tally("subscribe scans --offset 1 --max 2").succeeded().outBytes())
                .isEqualTo(latin);
    }

    @Test
    void whatCannotBeKnownOrDoneIsNotPassedOverInSilence() {
        tally("roster status --only-member customs").failedSaying("too few to be sure");
        tally("proposal verify --out history").succeeded();
        tally("proposal verify --history history --out copy").failedSaying("Nothing was done");
    }

    private static LogSpan spanOf(String topic) {
        try (var client = TallyClient.connect(exchange.folder().profileFile(), ClientOptions.DEFAULT)) {
            return client.span(new TopicPartition(topic, 0)).join();
        }
    }

    private static Result tally(String arguments) {
        return TallyProcess.tally(folder, ENVIRONMENT, arguments).finish();
    }

    private static Result shell(String line) {
        String script = TallyProcess.ROOT.resolve("tally").toString();
        return TallyProcess.start(folder, ENVIRONMENT, List.of("sh", "-c", line.replace("tally ", "\"$0\" "), script))
                .finish();
    }
}
