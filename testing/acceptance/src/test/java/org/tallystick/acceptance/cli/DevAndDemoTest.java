package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.FreePorts;

/** The commands that start nodes. */
class DevAndDemoTest {
    @TempDir
    Path folder;

    private TallyProcess start(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), arguments);
    }

    @Test
    void devStopsOnSigtermRestartsWithItsDataAndOutlivesItsNodes() {
        try (TallyProcess dev = start("dev --dir exchange --members 4").awaitOutput("ready:")) {
            start("topic create cargo").finish().succeeded();
            start("publish cargo").type("before\n").finish().succeeded();
            List<ProcessHandle> nodes = dev.nodes();

            assertThat(dev.stop().succeeded().out()).startsWith("ready");
            assertThat(nodes).hasSize(4).noneMatch(ProcessHandle::isAlive);
        }
        keepOtherTestsOffThePorts(ExchangeFolder.open(folder.resolve("exchange")));
        start("status --timeout 2").finish().failedSaying("no answer", "0 of 4");
        start("publish cargo --timeout 1").type("nobody there\n").finish().failedSaying("tally: ");

        try (TallyProcess dev = start("dev --dir exchange").awaitOutput("ready:");
                TallyProcess publisher = start("publish cargo --timeout 10 --receipts saved");
                TallyProcess reader = start("subscribe cargo --from-beginning")) {
            publisher.type("after\n");
            reader.awaitOutput("before\nafter\n");
            kill(dev, "south-port");
            kill(dev, "shipping-line");

            // Its stdin stays open: the failure alone must end it.
            publisher.type("without a quorum\n").awaitExit().failedSaying("Line 2 was not acknowledged");
            Result stale =
                    start("subscribe cargo --from-beginning --max 2").finish().succeeded();
            assertThat(stale.lines()).containsExactly("before", "after");
            assertThat(stale.err()).contains("possibly stale");
            assertThat(askConsole(dev)).contains("\"exchange\":\"tidewater\"");

            try (TallyProcess _ = start("node exchange/south-port/node.json").awaitOutput("listens for peers")) {
                start("publish cargo --timeout 120")
                        .type("back again\n")
                        .finish()
                        .succeeded();
                reader.awaitOutput("back again");
            }
            dev.stop().succeeded();
        }
    }

    /** The claims of the process that chose them have ended with it. */
    private static void keepOtherTestsOffThePorts(ExchangeFolder exchange) {
        for (int member = 0; member < exchange.size(); member++) {
            NodeConfig config = NodeConfig.read(exchange.configFile(member));
            List.of(config.peerListen(), config.clientListen(), Objects.requireNonNull(config.httpListen()))
                    .forEach(address -> FreePorts.claim(address.port()));
        }
    }

    private static String askConsole(TallyProcess dev) {
        var address =
                Pattern.compile("The console is at (http://127.0.0.1:\\d+/)").matcher(dev.errorOutput());
        assertThat(address.find()).isTrue();
        try (InputStream in =
                URI.create(address.group(1) + "console/overview").toURL().openStream()) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void kill(TallyProcess dev, String member) {
        var pid = Pattern.compile(member + " .* pid (\\d+)").matcher(dev.errorOutput());
        assertThat(pid.find()).isTrue();
        ProcessHandle.of(Long.parseLong(pid.group(1))).orElseThrow().destroyForcibly();
        dev.awaitOutput("The node of " + member + " ended");
    }

    @Test
    void theDemoTellsItsStoryAndLeavesNothingBehind() throws IOException {
        Path temporary = Files.createDirectory(folder.resolve("tmp"));
        try (TallyProcess demo =
                TallyProcess.tally(folder, Map.of("TALLY_JAVA_OPTS", "-Djava.io.tmpdir=" + temporary), "demo")) {
            List<ProcessHandle> nodes = demo.awaitOutput("Running:").nodes();

            assertThat(demo.finish().succeeded().out())
                    .containsSubsequence(
                            "acknowledged at offset 0",
                            "first-bank verifies",
                            "The damage was caught",
                            "It verifies offline: first-bank",
                            "kill -9",
                            "acknowledged at offset 1",
                            "vote first-bank out",
                            "acknowledged at offset 2",
                            "no acknowledgement",
                            "possibly stale");
            assertThat(nodes).hasSize(7).noneMatch(ProcessHandle::isAlive);
            assertThat(temporary).isEmptyDirectory();
        }
    }
}
