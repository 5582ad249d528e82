package org.tallystick.acceptance.web;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;

/** What the console says while members fail, on four real nodes. {@code clients/console/test/trouble.ts} has the checks. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ConsoleInTroubleTest {
    @Test
    void itBlamesTheRightMemberTellsOfAHaltAndKeepsWhatItLastKnew(@TempDir Path folder) throws Exception {
        var launch = LaunchOptions.standard().withJvmOptions(ConsoleTest.NODE_OPTIONS);
        try (var exchange = LocalExchange.start(folder.resolve("exchange"), 4, launch)) {
            Path files = exchange.folder().path();
            for (String topic : List.of("customs.releases", "customs.mistake")) {
                tally(files, "topic create " + topic);
            }

            BrowserScript.run(
                    "trouble",
                    folder,
                    Map.of(
                            "CONSOLE",
                            "http://"
                                    + NodeConfig.read(exchange.folder().configFile(0))
                                            .httpListen() + "/"),
                    Map.of(
                            "delete customs.mistake", () -> delete(files, "customs.mistake"),
                            "freeze shipping-line", exchange.node(3)::pause,
                            "freeze south-port", exchange.node(2)::pause,
                            "stop the exchange", exchange::killAll));
        }
    }

    private static void delete(Path files, String topic) {
        tally(files, "propose delete-topic " + topic + signedBy("customs"));
        tally(files, "proposal approve 1" + signedBy("north-port"));
        tally(files, "proposal approve 1" + signedBy("south-port"));
    }

    private static String signedBy(String member) {
        return " --authority " + member + "/authority.key --roster roster.json";
    }

    private static void tally(Path files, String arguments) {
        TallyProcess.tally(files, Map.of("TALLY_PROFILE", "client.profile"), arguments)
                .finish()
                .succeeded();
    }
}
