package org.tallystick.acceptance.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.faults.ExchangePlan;
import org.tallystick.faults.FaultyExchange;
import org.tallystick.faults.control.Fault;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ConsolePort;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;

/**
 * The console in Chromium, on seven real nodes. {@code clients/console/test/tour.ts} clicks and looks, and asks this test to do
 * things to the exchange. It leaves a screenshot of each page in {@code target/console}.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ConsoleTest {
    static final List<String> NODE_OPTIONS = List.of("-Xms256m", "-Xmn128m", "-Xmx768m", "-XX:TieredStopAtLevel=1");
    private static final int SHIPPING_LINE = 3;
    private static final int SECOND_BANK = 5;
    private static final int INSURER = 6;

    @TempDir
    Path folder;

    @Test
    void theFilesThatTheNodeServesAreWhatTheirSourcesGive() throws Exception {
        NodeJs.npmRun("clients/console", "check");
    }

    @Test
    void anOperatorSeesAStormALiarAndNoSecret() throws Exception {
        ExchangeFolder files = Founding.onLoopback(folder.resolve("exchange"), 7);
        useTheDefaultSetting(files.configFile(INSURER));
        try (var exchange =
                        FaultyExchange.start(ExchangePlan.of(files.path(), 7).withJvmOptions(NODE_OPTIONS));
                var console = ConsolePort.open(files, 0);
                var consoleFixture = new ConsoleFixture(exchange)) {
            consoleFixture.furnish(folder);
            consoleFixture.startTraffic();

            BrowserScript.run(
                    "tour",
                    folder,
                    Map.of(
                            "CONSOLE",
                            "http://127.0.0.1:" + console.port() + "/",
                            "INSURERS_CONSOLE",
                            "http://"
                                    + NodeConfig.read(files.configFile(INSURER)).httpListen() + "/",
                            "FINGERPRINT",
                            files.roster().exchange().toString(),
                            "SECRET",
                            ConsoleFixture.SECRET,
                            "SCREENSHOTS",
                            Path.of("target", "console").toString(),
                            "FOLDER",
                            folder.toString()),
                    Map.of(
                            "pass the proposal", consoleFixture::passTheOpenProposal,
                            "freeze shipping-line", () -> consoleFixture.freezeWithSlicesWaitingFor(SHIPPING_LINE),
                            "make second-bank lie", () -> exchange.begin(Fault.EQUIVOCATE, SECOND_BANK),
                            "kill customs", () -> exchange.begin(Fault.CRASH, 0)));

            assertThat(exchange.unexpectedExits()).isEmpty();
        }
    }

    private static void useTheDefaultSetting(Path config) throws IOException {
        var json = (ObjectNode) new ObjectMapper().readTree(config.toFile());
        assertThat(json.remove("console")).isNotNull();
        Files.writeString(config, json.toString());
    }
}
