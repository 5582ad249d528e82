package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;

/**
 * Group 0 is recovered from backups that lack the creation of a topic of group 1. That group has acted on it, and could not follow a
 * governance log that had lost it.
 */
@Timeout(900)
class OtherGroupsAfterALossOfGovernanceTest {
    private static final int MEMBERS = 4;
    private static final String SMALL = "-Xms128m -Xmn64m -Xmx768m -XX:TieredStopAtLevel=1";

    @TempDir
    private Path folder;

    @Test
    void theOtherGroupSuppliesTheDecisionsAndThenTakesNewTopics() throws IOException {
        ExchangeFolder files = Founding.onLoopback(folder.resolve("exchange"), MEMBERS, 2);
        var launch = LaunchOptions.standard().withJvmOptions(List.of(SMALL.split(" ")));
        try (var exchange = new LocalExchange(files, launch)) {
            exchange.startAll();
            tally("topic create wide --partitions 20").finish().succeeded();
            for (int member = 0; member < MEMBERS; member++) {
                exchange.node(member).kill();
                var copy = List.of("cp", "-a", files.dataFolder(member).toString(), "backup-" + member);
                TallyProcess.start(folder, Map.of(), copy).finish().succeeded();
            }
            exchange.startAll();
            createInGroupOne("late");
            recoverGroupZeroFromBackups(files, exchange);

            createInGroupOne("new");
            assertThat(tally("subscribe late --from-beginning --max 1").finish().out())
                    .contains("late");
        }
    }

    private void recoverGroupZeroFromBackups(ExchangeFolder files, LocalExchange exchange) throws IOException {
        for (int member = 0; member < MEMBERS; member++) {
            exchange.node(member).kill();
        }
        Instant beforeTheReports = Instant.now();
        for (int member = 0; member < MEMBERS; member++) {
            Files.move(files.dataFolder(member), folder.resolve("lost-" + member));
            Files.move(folder.resolve("backup-" + member), files.dataFolder(member));
            tally("recover report " + files.configFile(member) + " recovery --number 1")
                    .finish()
                    .succeeded();
        }
        tally("recover sign recovery --roster exchange/roster.json --authority " + files.authorityFile(0))
                .finish()
                .failedSaying("decisions that other groups have acted on");
        for (int member = 0; member < 2; member++) {
            exchange.node(files.nodeNumber(member, 1)).kill();
            tally("recover supply " + files.configFile(member, 1) + " recovery")
                    .finish()
                    .succeeded();
            assertThat(Instant.now())
                    .as("no copy is made while a lost decision could pass for a new one")
                    .isAfter(beforeTheReports.plusSeconds(120));
        }
        for (int member = 0; member < MEMBERS; member++) {
            tally("recover sign recovery --roster exchange/roster.json --authority " + files.authorityFile(member))
                    .finish()
                    .succeeded();
        }
        for (int member = 0; member < MEMBERS; member++) {
            tally("recover enact " + files.configFile(member) + " recovery")
                    .finish()
                    .succeeded();
        }
        exchange.startAll();
    }

    /** Group 1 is the emptier. */
    private void createInGroupOne(String topic) {
        tally("topic create " + topic + " --partitions 1").finish().succeeded();
        tally("publish " + topic).type(topic + "\n").finish().succeeded();
    }

    private TallyProcess tally(String arguments) {
        return TallyProcess.tally(
                folder, Map.of("TALLY_PROFILE", "exchange/client.profile", "TALLY_JAVA_OPTS", SMALL), arguments);
    }
}
