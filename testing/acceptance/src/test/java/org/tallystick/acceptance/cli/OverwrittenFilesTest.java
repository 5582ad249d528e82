package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.node.local.LocalNode;

/** No command writes over a key, or over a proof that cannot be had again. */
class OverwrittenFilesTest {
    private static final String ROSTER = " --roster exchange/roster.json";

    @TempDir
    Path folder;

    @SuppressWarnings("NullAway.Init")
    private LocalExchange exchange;

    @BeforeEach
    void start() {
        exchange = new LocalExchange(
                Founding.onLoopback(folder.resolve("exchange"), 4),
                LaunchOptions.standard().withJvmOptions(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC")));
        exchange.startAll();
        tally("topic create releases").succeeded();
    }

    @AfterEach
    void stop() {
        exchange.killAll();
    }

    @Test
    void theGovernanceLogIsNotSavedOverAKey() throws IOException {
        assertKeySurvives("proposal verify");
    }

    /** The guide to recovery has publishers send lost messages again, and says that their old receipts still prove them. */
    @Test
    void theReceiptOfALostMessageOutlivesTheMessageThatTakesItsOffset() throws IOException {
        exchange.nodes().forEach(LocalNode::stop);
        shell("for m in exchange/*/; do cp -a $m/data $m/backup; done").succeeded();
        exchange.startAll();
        shell("echo 'Release MSKU-4711' | tally publish releases --receipts receipts")
                .succeeded();
        exchange.killAll();
        shell("for m in exchange/*/; do rm -r $m/data; mv $m/backup $m/data; done")
                .succeeded();
        exchange.startAll();

        shell("echo 'Release TGHU-0815' | tally publish releases --receipts receipts");

        assertThat(shell("tally verify receipts/*" + ROSTER).succeeded().out()).contains("Release MSKU-4711");
    }

    private void assertKeySurvives(String command) throws IOException {
        Path key = exchange.folder().authorityFile(0);
        long size = Files.size(key);

        Result result = tally(command + " --out " + folder.relativize(key));

        assertThat(Files.size(key)).as("the key's size after %s", result).isEqualTo(size);
    }

    private Result tally(String arguments) {
        return shell("tally " + arguments);
    }

    private Result shell(String line) {
        String script = TallyProcess.ROOT.resolve("tally").toString();
        return TallyProcess.start(
                        folder,
                        Map.of("TALLY_PROFILE", "exchange/client.profile"),
                        List.of("sh", "-c", line.replace("tally ", "\"$0\" "), script))
                .finish();
    }
}
