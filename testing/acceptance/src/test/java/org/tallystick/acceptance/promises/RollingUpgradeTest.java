package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.checker.HistoryVerdict;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.MemberListener;
import org.tallystick.faults.NextReleaseBuild;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.node.local.LocalNode;
import org.tallystick.node.local.NodeLauncher;

/** Follows "To a later level" in docs/guides/deploy.md, from this build to the {@link NextRelease}. This JVM's clients are the old apps. */
@SuppressWarnings("NullAway.Init")
class RollingUpgradeTest {
    private static final LaunchOptions THIS_RELEASE =
            LaunchOptions.standard().withJvmOptions(RecordedExchange.NODE_OPTIONS);
    private static final Pattern READY_NODE = Pattern.compile(
            " (\\d+) +[\\d.]+[A-Za-z]*B .* next +5 \\(ready for 6(?:, but (\\d+) clients? [a-z ]+)?\\)");
    private static final String TOPIC = "across-the-vote";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private RecordedExchange recordedExchange;
    private LocalExchange local;
    private NextRelease next;
    private Path files;

    @Test
    void membersUpgradeInTurnAndOneGoesBackAndThenTheyVoteTheLevelInWithNoFailedPublish() throws Exception {
        next = new NextRelease(folder.resolve("next"));
        try (var started = RecordedExchange.ofSeven(folder)) {
            recordedExchange = started;
            local = started.exchange.local();
            files = local.folder().path();

            upgradeUnderTheLoadOfOldApps();
            everyNodeIsReadyAndCountsItsOldClients();
            List<String> published = voteWhileANewAppPublishes();

            assertThat(newTally("status").succeeded().out()).containsPattern("(?s)( next +6\\s.*){7}");
            thereIsNoWayBackButTheNewReleaseReadsItsFolder(published);
            oldToolsSayThatTheyAreTooOld();
            for (LocalNode node : local.nodes()) {
                assertThat(node.log()).contains(NextReleaseBuild.GREETED).doesNotContain("Rejected a message");
            }
        }
    }

    /** Of a node's clients, only the command itself is new. The old apps may have left a node while it restarted. */
    private void everyNodeIsReadyAndCountsItsOldClients() {
        String status = newTally("status").succeeded().out();
        assertThat(status).contains("ready for 6, but");
        assertThat(READY_NODE.matcher(status).results()).as(status).hasSize(7).allSatisfy(node -> {
            int old = node.group(2) == null ? 0 : Integer.parseInt(node.group(2));
            assertThat(old).isEqualTo(Integer.parseInt(node.group(1)) - 1);
        });
    }

    private void upgradeUnderTheLoadOfOldApps() throws Exception {
        try (var load = Load.start(recordedExchange, recordedExchange.createTopic("releases", 14))) {
            load.awaitProgress();
            for (int member = 0; member < recordedExchange.members; member++) {
                restart(member, next.node(), load);
                if (member == 4) {
                    // By now a quorum runs the new release.
                    restart(1, THIS_RELEASE, load);
                }
            }
            restart(1, next.node(), load);
            System.out.println("The slowest publish took " + load.longestWait().toMillis() + " ms.");
        }
        HistoryVerdict historyVerdict = recordedExchange.judge();
        assertThat(historyVerdict.acknowledged()).isEqualTo(historyVerdict.sent());
    }

    private void restart(int member, NodeLauncher release, Load load) {
        local.node(member).stop();
        local.node(member).start(release);
        Wait.until(
                "all members voted",
                () -> local.status(member, false)
                        .filter(status -> status.voters() == recordedExchange.members)
                        .isPresent());
        recordedExchange.awaitCurrent(member);
        load.awaitProgress();
    }

    private List<String> voteWhileANewAppPublishes() {
        newTally("topic create " + TOPIC + " --partitions 7").succeeded();
        var lines = new ArrayList<String>();
        try (TallyProcess publisher = next.tally(files, "publish " + TOPIC + " --receipts receipts")) {
            CompletableFuture<Void> vote = CompletableFuture.runAsync(this::vote);
            for (int afterTheVote = 0; afterTheVote < 100; afterTheVote += vote.isDone() ? 1 : 0) {
                lines.add("line " + lines.size());
                publisher.type(lines.getLast() + "\n");
                Wait.pass(Duration.ofMillis(15));
            }
            vote.join();
            publisher.finish().succeeded();
        }
        return lines;
    }

    private void vote() {
        newTally("propose level 6" + asMember(0)).succeeded();
        for (int member = 1; member < recordedExchange.members; member++) {
            assertThat(local.status(member, false).orElseThrow().counters()).containsEntry("format.level", 5L);
            newTally("proposal approve 1" + asMember(member)).succeeded();
        }
        for (int member = 0; member < recordedExchange.members; member++) {
            local.await(
                    member,
                    "of level 6",
                    status -> Long.valueOf(6).equals(status.counters().get("format.level")));
        }
    }

    private void thereIsNoWayBackButTheNewReleaseReadsItsFolder(List<String> published) throws Exception {
        ExchangeFolder exchange = local.folder();
        LocalNode node = local.node(1);
        node.kill();
        assertThat(THIS_RELEASE.launch(exchange, 1, 0).awaitExit(Wait.LIMIT)).isPositive();
        assertThat(node.log()).contains("the data is in format 16", "Nothing was changed.");

        node.start(next.node());
        local.awaitCurrent(1);
        String readAll = "subscribe %s --from-beginning --max %d --only-member %s"
                .formatted(TOPIC, published.size(), node.name());
        assertThat(newTally(readAll).succeeded().lines()).containsExactlyInAnyOrderElementsOf(published);
        newTally("verify receipts --roster roster.json").succeeded();
    }

    private void oldToolsSayThatTheyAreTooOld() {
        Map<String, String> profile = Map.of("TALLY_PROFILE", "client.profile");
        TallyProcess.tally(files, profile, "verify receipts --roster roster.json")
                .finish()
                .failedSaying("format level 6");
        TallyProcess.tally(files, profile, "publish " + TOPIC + " --timeout 5")
                .type("late\n")
                .finish()
                .failedSaying("later library");

        var warnings = new CopyOnWriteArrayList<String>();
        var listener = new MemberListener() {
            @Override
            public void onLeft(MemberChange change) {}

            @Override
            public void onOtherRelease(String advice) {
                warnings.add(advice);
            }
        };
        var options =
                ClientOptions.DEFAULT.withRequestTimeout(Duration.ofSeconds(15)).withListener(listener);
        try (var client = TallyClient.connect(local.folder().profileFile(), options)) {
            assertThat(Wait.onFailure(client.topic(TOPIC)))
                    .hasMessageContainingAll("does not fit the exchange's release", "format level 6")
                    .hasMessageNotContaining("client ports");
        }
        assertThat(warnings).singleElement().asString().contains("format level 6");
    }

    private String asMember(int member) {
        return " --roster roster.json --authority " + local.folder().authorityFile(member);
    }

    private TallyProcess.Result newTally(String arguments) {
        return next.tally(files, arguments).finish();
    }
}
