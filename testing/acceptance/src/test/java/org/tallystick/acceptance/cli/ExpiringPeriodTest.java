package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An export, a follower and a search have every message that is kept, or say which they lack. Most of its time is spent waiting. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ExpiringPeriodTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    private Path folder;
    private CommandRig rig;

    @BeforeAll
    void found(@TempDir Path temporary) throws IOException {
        folder = temporary;
        rig = CommandRig.started(folder);
        Files.copy(rig.files().rosterFile(), folder.resolve("roster.json"));
    }

    @AfterAll
    void stop() {
        rig.close();
    }

    @Test
    void aPartitionThatHasRunEmptyHidesNoMessageOfAnother() throws Exception {
        rig.tally("topic create customs.payments --partitions 2 --retention 45s")
                .succeeded();
        publish("customs.payments --partition 0", "only");
        Thread.sleep(30_000);
        publish("customs.payments --partition 1", "kept");
        String since = JSON.readTree(rig.tally("find customs.payments --contains kept --json")
                        .succeeded()
                        .out())
                .get("time")
                .asText();
        awaitExpiry("customs.payments", 0);

        try (var all = rig.start("export customs.payments --out all");
                var recent = rig.start("export customs.payments --out recent --since " + since)) {
            assertThat(rig.tally("find customs.payments --contains kept --since " + since)
                            .succeeded()
                            .lines())
                    .containsExactly("kept");
            assertThat(recent.finish().succeeded().err()).contains("its proof begins later");
            all.finish().succeeded();
        }
        assertThat(valuesIn("all")).containsExactly("kept");
        assertThat(valuesIn("recent")).containsExactly("kept");
        rig.tally("export customs.payments --since 1h --out never").failedSaying("has expired");
        rig.tally("find customs.payments --contains only --since 1h").failedSaying("has expired");
    }

    @Test
    void aFollowerOutlastsAQuietTopicAndNamesWhatExpiredDuringAStop() throws Exception {
        rig.tally("topic create customs.alerts --retention 10s").succeeded();
        String follow = "export customs.alerts --follow --every 0.5 --out alerts --since ";
        try (var follower = launch(follow + "1s")) {
            follower.awaitOutput("with 0 messages");
            publish("customs.alerts", "first");
            follower.awaitOutput("with 1 message");
            awaitExpiry("customs.alerts", 0);
            // It has then looked at the empty partition.
            Thread.sleep(2000);
            publish("customs.alerts", "second");
            while (!valuesIn("alerts").contains("second")) {
                assertThat(follower.errorOutput()).doesNotContain("tally:");
                Thread.sleep(500);
            }
            follower.stop();
        }
        publish("customs.alerts", "missed");
        awaitExpiry("customs.alerts", 2);

        rig.tally(follow + "1s").failedSaying("lacks offsets 2 to 2 of partition 0");
        try (var follower = launch(follow + Instant.now())) {
            follower.awaitOutput("with 0 messages");
            publish("customs.alerts", "after the gap");
            follower.awaitOutput("with 1 message");
            assertThat(follower.errorOutput()).contains("It lacks offsets 2 to 2 of partition 0");
        }
        rig.tally("verify alerts --roster roster.json").failedSaying("MISSING", "between this period");
    }

    @Test
    void aFollowerGoesOnWhereItsCopyEndsWhateverTheAgeOfItsBeginning() throws Exception {
        rig.tally("topic create customs.orders").succeeded();
        String follow = "export customs.orders --follow --every 0.5 --since 1s --out orders";
        try (var follower = launch(follow)) {
            follower.awaitOutput("with 0 messages");
            follower.stop();
        }
        publish("customs.orders", "meanwhile");
        Thread.sleep(2000);
        try (var follower = launch(follow)) {
            follower.awaitOutput("with 1 message");
        }

        assertThat(valuesIn("orders")).containsExactly("meanwhile");
        assertThat(rig.tally("verify orders --roster roster.json").lines().getLast())
                .startsWith("WHOLE SO FAR");
    }

    private TallyProcess launch(String arguments) {
        return TallyProcess.launcher(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), arguments);
    }

    private void awaitExpiry(String topic, long offset) throws IOException, InterruptedException {
        while (!rig.tally("receipt " + topic + " --partition 0 --offset " + offset + " --out probe")
                .err()
                .contains("does not hold")) {
            Files.deleteIfExists(folder.resolve("probe"));
            Thread.sleep(1000);
        }
    }

    private List<String> valuesIn(String handover) throws IOException {
        Path table = folder.resolve("table.jsonl");
        Files.deleteIfExists(table);
        rig.tally("verify " + handover + " --roster roster.json --messages table.jsonl")
                .succeeded();
        var values = new ArrayList<String>();
        for (String line : Files.readAllLines(table)) {
            values.add(JSON.readTree(line).get("value").asText());
        }
        return values;
    }

    private void publish(String arguments, String line) {
        rig.start("publish " + arguments).type(line + "\n").finish().succeeded();
    }
}
