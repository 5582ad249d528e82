package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LocalExchange;

/** What {@code publish} signs cannot be taken back. So it logs the key and the headers that it was given, or else nothing. */
class PublishArgumentsTest {
    /** Under cron, systemd and in most containers no locale is set, which is the same. */
    private static final String PLAIN = "C";

    private static final String UNICODE = "C.UTF-8";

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
    void aKeyThatIsNotTextIsRefused() throws IOException {
        shell(UNICODE, "tally topic create latin").succeeded();

        shell(UNICODE, "echo message | tally publish latin --key \"$(printf 'Z\\374rich')\"")
                .failedSaying("Nothing was done");
    }

    @Test
    void aKeyIsLoggedAsItWasGivenWithNoLocale() throws IOException {
        assertLogs("plain", PLAIN, "--key Z\u00fcrich", "\"key\":\"Z\u00fcrich\"");
    }

    @Test
    void aHeaderThatIsRepeatedKeepsAllItsValues() throws IOException {
        assertLogs("repeated", UNICODE, "--header via=Hamburg --header via=Rotterdam", "Hamburg", "Rotterdam");
    }

    @Test
    void aReceiptShowsItsMessageWithNoLocale() throws IOException {
        shell(UNICODE, "tally topic create sums && echo 'Pay \u00a3100' | tally publish sums --receipts sums")
                .succeeded();

        assertThat(shell(PLAIN, "tally verify sums/*.receipt --roster exchange/roster.json")
                        .succeeded()
                        .out())
                .contains("Pay \u00a3100");
    }

    private static void assertLogs(String topic, String locale, String options, String... logged) throws IOException {
        shell(UNICODE, "tally topic create " + topic).succeeded();

        shell(locale, "echo message | tally publish " + topic + " " + options).succeeded();

        String log = shell(UNICODE, "tally subscribe " + topic + " --from-beginning --max 1 --json")
                .succeeded()
                .out();
        assertThat(log).contains(logged);
    }

    /** Through a file, so that the line's bytes do not depend on this process's own locale. */
    private static Result shell(String locale, String line) throws IOException {
        Path script = Files.writeString(
                Files.createTempFile(folder, "script-", ".sh"), line.replace("tally ", "\"$1\" ") + "\n");
        return TallyProcess.start(
                        folder,
                        Map.of("TALLY_PROFILE", "exchange/client.profile", "LC_ALL", locale),
                        List.of(
                                "sh",
                                script.toString(),
                                TallyProcess.ROOT.resolve("tally").toString()))
                .finish();
    }
}
