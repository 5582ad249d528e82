package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.client.Publisher;
import org.tallystick.client.SavedPositions;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.ClientProfile;

/** A reader of a group misses nothing that is published while it is away, in whichever partition. */
class GroupGoesOnTest {
    @TempDir
    static Path folder;

    @SuppressWarnings("NullAway.Init")
    private static CommandRig rig;

    @BeforeAll
    static void startExchange() {
        rig = CommandRig.started(folder);
        rig.tally("topic create customs.registers --partitions 8 --readers customs")
                .succeeded();
    }

    @AfterAll
    static void stopExchange() {
        rig.close();
    }

    @Test
    void aGroupThatBeganAtTheEndMissesNothingInPartitionsThatWereQuiet() {
        assertThat(readAfterAPause("releases", "")).containsExactlyInAnyOrder("away-0", "away-1");
    }

    @Test
    void aGroupThatBeganAtATimeMissesNothingInPartitionsThatWereQuiet() {
        assertThat(readAfterAPause("payments", " --since 15m")).containsExactlyInAnyOrder("away-0", "away-1");
    }

    @ParameterizedTest
    @CsvSource({"end, ''", "beginning, ' --from-beginning'"})
    void aGroupWhoseFirstRunPrintedNothingMissesNothing(String topic, String start) {
        rig.tally("topic create " + topic).succeeded();
        String subscribe = "subscribe " + topic + " --group desk-" + topic;
        rig.tally(subscribe + start + " --max 0").succeeded();

        rig.shell("echo away | tally publish " + topic).succeeded();

        assertThat(rig.tally(subscribe + " --max 1 --idle 10").lines()).containsExactly("away");
    }

    @Test
    void aGroupThatAnAppBeganAtTheEarliestMissesNothingWhenTheCommandGoesOn() {
        rig.tally("topic create earliest").succeeded();
        try (TallyClient client =
                        TallyClient.connect(ClientProfile.read(rig.files().profileFile()), ClientOptions.DEFAULT);
                Subscriber subscriber = client.newSubscriber();
                SavedPositions saved = client.savedPositions("app")) {
            saved.resume(subscriber, client.topic("earliest").join(), Start.earliest())
                    .join();
        }

        rig.shell("echo away | tally publish earliest").succeeded();

        assertThat(rig.tally("subscribe earliest --group app --max 1 --idle 10").lines())
                .containsExactly("away");
    }

    @Test
    void aGroupThatIsStoppedOnABusyTopicPrintsNothingTwice() {
        rig.tally("topic create busy").succeeded();
        String subscribe = "subscribe busy --group stopped --from-beginning --profile "
                + rig.files().profileFile();
        var printed = new ArrayList<String>();
        var isFlowing = new AtomicBoolean(true);
        var sent = new ArrayList<String>();
        try (TallyClient client =
                        TallyClient.connect(ClientProfile.read(rig.files().profileFile()), ClientOptions.DEFAULT);
                Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT);
                TallyProcess reader = TallyProcess.launcher(folder, Map.of(), subscribe)) {
            var flow = CompletableFuture.runAsync(() -> {
                while (isFlowing.get()) {
                    sent.add("order-" + sent.size());
                    publisher
                            .send(OutgoingMessage.ofText("busy", sent.getLast()))
                            .join();
                }
            });
            try {
                printed.addAll(reader.awaitOutput("order-200").stop().lines());
            } finally {
                isFlowing.set(false);
                flow.join();
            }
        }

        printed.addAll(
                TallyProcess.tally(folder, Map.of(), subscribe + " --idle 10 --max " + (sent.size() - printed.size()))
                        .finish()
                        .succeeded()
                        .lines());

        assertThat(printed).isEqualTo(sent);
    }

    @Test
    void readersThatShareATopicPrintEachMessageOnceAndLeaveNoLag() {
        rig.tally("topic create shared --partitions 4").succeeded();
        String subscribe = "subscribe shared --group sharers --share";
        rig.tally(subscribe + " --max 0").succeeded();
        for (int partition = 0; partition < 4; partition++) {
            rig.shell("echo m" + partition + " | tally publish shared --partition " + partition)
                    .succeeded();
        }
        assertThat(rig.tally("lag").succeeded().out()).containsPattern("sharers +shared +4 +4");

        List<String> printed = rig.shell(
                        "tally " + subscribe + " --idle 3 & tally " + subscribe + " --idle 3 && wait $!")
                .succeeded()
                .lines();

        assertThat(printed).containsExactlyInAnyOrder("m0", "m1", "m2", "m3");
        assertThat(rig.tally("lag --group sharers").succeeded().lines())
                .hasSize(5)
                .filteredOn(line -> line.matches(".* 1 +1 +0"))
                .hasSize(4);
    }

    /** They would otherwise expire while the topic is quiet. */
    @Test
    void aRunThatPrintsNothingSavesThePositionsAgain() {
        rig.tally("topic create quiet").succeeded();
        try (TallyClient client =
                        TallyClient.connect(ClientProfile.read(rig.files().profileFile()), ClientOptions.DEFAULT);
                SavedPositions saved = client.savedPositions("quiet")) {
            saved.save(Map.of(new TopicPartition("quiet", 0), new Bookmark(0, null, "")))
                    .join();
            Bookmarks before = saved.load().join();

            rig.tally("subscribe quiet --group quiet --max 0").succeeded();

            assertThat(saved.load().join()).isEqualTo(before.asNextNativeSave());
        }
    }

    @Test
    void aRunThatMissedMessagesPrintsWhatFollowsThemAndFails() {
        rig.tally("topic create brief --retention 1s").succeeded();
        String subscribe = "subscribe brief --from-beginning --idle 1";
        rig.tally(subscribe + " --group late").succeeded();
        rig.shell("echo missed | tally publish brief").succeeded();
        awaitAGap(subscribe);

        Result late = rig.tally(subscribe + " --group late");
        assertThat(late.exitCode()).isOne();
        assertThat(late.err()).contains("Gap: Offsets 0 to 0", "The output is not complete");
        rig.tally(subscribe + " --group late").succeeded();
        rig.tally(subscribe + " --group new").succeeded();
        rig.tally(subscribe + " --group new").succeeded();

        try (TallyProcess reader = rig.start("subscribe brief --offset 0 --max 1")) {
            reader.awaitOutput("Gap:");
            rig.shell("echo next | tally publish brief").succeeded();
            Result read = reader.finish();
            assertThat(read.lines()).containsExactly("next");
            assertThat(read.exitCode()).isOne();
        }
    }

    @Test
    void soDoesOneThatMissedThemInAPartitionThatWasAddedSinceTheGroupBegan() {
        rig.tally("topic create grown --retention 1s").succeeded();
        String subscribe = "subscribe grown --from-beginning --idle 1";
        rig.tally(subscribe + " --group early").succeeded();
        rig.tally("topic grow grown --partitions 2").succeeded();
        rig.shell("echo missed | tally publish grown --partition 1").succeeded();
        awaitAGap(subscribe);

        Result early = rig.tally(subscribe + " --group early");
        assertThat(early.exitCode()).isOne();
        assertThat(early.err()).contains("The output is not complete");
    }

    private static void awaitAGap(String subscribe) {
        long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (!rig.tally(subscribe).succeeded().err().contains("Gap:")) {
            assertThat(System.nanoTime() - deadline).as("the message expires").isNegative();
        }
    }

    @Test
    void aNameThatIsTooLongIsRefusedInWords() {
        rig.tally("subscribe releases --group " + "g".repeat(70_000)).failedSaying("A group's name may have at most");
    }

    private static List<String> readAfterAPause(String topic, String start) {
        rig.tally("topic create " + topic + " --partitions 2").succeeded();
        String subscribe = "subscribe " + topic + " --group desk-" + topic;
        try (TallyProcess reader = rig.start(subscribe + start + " --max 1")) {
            if (start.isEmpty()) {
                reader.awaitOutput("Waiting for new messages");
            }
            rig.shell("echo first | tally publish " + topic + " --partition 0").succeeded();
            assertThat(reader.finish().succeeded().lines()).containsExactly("first");
        }

        rig.shell("echo away-0 | tally publish " + topic + " --partition 0").succeeded();
        rig.shell("echo away-1 | tally publish " + topic + " --partition 1").succeeded();
        return rig.tally(subscribe + " --max 2 --idle 10").lines();
    }
}
