package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.ClientProfile;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.node.local.LocalExchange;

/** Three of four members are up, with true clocks. Only the command's own is wrong. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
class CommandsWithAWrongClockTest {
    private static final String PROFILE = " --profile exchange/client.profile";

    private Path folder;
    private LocalExchange exchange;

    @BeforeAll
    void start(@TempDir Path temporary) {
        folder = temporary;
        exchange = LocalExchange.start(folder.resolve("exchange"), 4, NodeInThisJvm::new);
        exchange.node(3).stop();
        tally("topic create orders --partitions 1").finish().succeeded();
        tally("publish orders").type("first\nsecond\n").finish().succeeded();
    }

    @AfterAll
    void stop() {
        exchange.close();
    }

    @Test
    void anOpenProposalIsListed() throws IOException {
        tally("propose delete-topic orders --valid-for 1h --authority "
                        + exchange.folder().authorityFile(1))
                .finish()
                .succeeded();

        assertThat(offBy(Duration.ofHours(2), "proposal list --open")).contains("delete topic");
        assertThat(finishedOffBy(Duration.ofHours(2), "proposal list --open --only-member customs")
                        .out())
                .contains("delete topic");
    }

    @Test
    void aGroupThatHasJustSavedIsFound() throws IOException {
        tally("subscribe orders --from-beginning --group clerks --max 1")
                .finish()
                .succeeded();

        assertThat(offBy(Duration.ofDays(2), "lag")).contains("clerks");
    }

    @Test
    void aDoubtAboutPositionsIsNotDatedBack() throws IOException {
        AppId app = ClientProfile.read(folder.resolve("exchange/client.profile"))
                .credential()
                .app();
        ClientProfile stolen = exchange.folder().issue(app.member(), app.name());
        try (var thief = TallyClient.connect(stolen, ClientOptions.DEFAULT)) {
            thief.savedPositions("audit")
                    .save(Map.of(new TopicPartition("other", 0), new Bookmark(0, null, "")))
                    .join();
        }
        try (var client = TallyClient.connect(folder.resolve("exchange/client.profile"), ClientOptions.DEFAULT)) {
            client.createTopic("cleared", 1).join();
            var revoke = new Revoke(
                    exchange.roster().memberName(app.member()),
                    app.name(),
                    stolen.credential().app().keys().signing(),
                    false);
            client.governance()
                    .propose(exchange.folder().authority(app.member()), "leaked", revoke)
                    .join();
        }
        finishedOffBy(Duration.ofDays(-40), "subscribe orders --from-beginning --group audit --max 1");

        try (var client = TallyClient.connect(folder.resolve("exchange/client.profile"), ClientOptions.DEFAULT)) {
            assertThatThrownBy(client.savedPositions("audit")
                            .resume(
                                    client.newSubscriber(),
                                    client.topic("cleared").join(),
                                    Start.end())::join)
                    .hasMessageContaining("Nothing was read");
        }
    }

    @Test
    void recentMessagesAreRead() throws IOException {
        assertThat(offBy(Duration.ofHours(2), "subscribe orders --since 1h --max 2 --idle 30"))
                .contains("first");
    }

    @Test
    void withoutAQuorumsDateAnAgeIsRefusedAndATimeStillServes() throws IOException {
        String confined = " --only-member customs --since ";
        for (String command :
                List.of("subscribe orders --idle 1", "find orders --contains first", "export orders --out recent")) {
            finishedOffBy(Duration.ofHours(2), command + confined + "1h").failedSaying("No quorum", "what time it is");
        }
        assertThat(offBy(Duration.ofHours(2), "subscribe orders --max 2" + confined + "2020-01-01"))
                .contains("first");
    }

    @Test
    void aRevocationTakesEffect() throws IOException {
        assertThat(offBy(
                        Duration.ofDays(-20),
                        "credential revoke stolen --authority "
                                + exchange.folder().authorityFile(0)))
                .contains("enacted");
    }

    @Test
    void theTestMessageOfStatusIsLogged() throws IOException {
        offBy(Duration.ofMinutes(2), "status");
        assertThat(offBy(Duration.ofMinutes(-25), "status")).contains("no answer");

        tally("subscribe customs.status-1 --from-beginning --max 2 --idle 30")
                .finish()
                .succeeded();
    }

    private TallyProcess tally(String arguments) {
        return TallyProcess.tally(folder, Map.of(), arguments + PROFILE);
    }

    /** The command must succeed. */
    private String offBy(Duration error, String arguments) throws IOException {
        return finishedOffBy(error, arguments).succeeded().out();
    }

    private TallyProcess.Result finishedOffBy(Duration error, String arguments) throws IOException {
        return TallyProcess.launcher(folder, new WrongClock(folder, error).environment(), arguments + PROFILE)
                .finish();
    }
}
