package org.tallystick.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.web.SecondVerifier;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.config.ClientProfile;
import org.tallystick.gateway.Gateway;
import org.tallystick.gateway.GatewayOptions;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.RollbackMark;

/** The present nodes start on data folders that earlier releases wrote, and go on where those left off. */
@Tag("split")
class OldFoldersTest {
    private static final String RELEASES = "customs.releases";

    @TempDir
    Path folder;

    @Test
    void stoppedCleanly() throws Exception {
        OldSample.forEachLevel("clean", folder, sample -> {
            goesOn(sample, 10);

            assertThat(sample.tally("proposal list").succeeded().out())
                    .containsPattern("1 +enacted")
                    .containsPattern("2 +expired");
            sample.tally("propose limit topics 77 --authority customs/authority.key --roster roster.json")
                    .succeeded();
            sample.tally("proposal approve 3 --authority north-port/authority.key --roster roster.json")
                    .succeeded();
            sample.tally("proposal approve 3 --authority south-port/authority.key --roster roster.json")
                    .succeeded();
            assertThat(sample.tally("limit list").succeeded().out()).containsPattern("topics .*77");
            int running = sample.runningLevel();
            // It can neither go back, nor skip a level.
            IntStream.rangeClosed(FormatLevel.SECOND, FormatLevel.LATEST)
                    .filter(level -> level != running + 1)
                    .forEach(level -> sample.tally("propose level " + level
                                    + " --authority customs/authority.key --roster roster.json")
                            .failedSaying("at level %d, and can go only to level %d".formatted(running, running + 1)));
        });
    }

    @Test
    void withSavedPositionsAndKafkaOffsets() throws Exception {
        OldSample.forEachLevel("clean", folder, sample -> {
            sample.exchange.startAll();

            assertThat(sample.tally("subscribe customs.notices --from-beginning --group readers --max 1")
                            .succeeded()
                            .lines())
                    .containsExactly("notice 4");
            hasKafkaOffset(sample.folder.resolve("client.profile"), 7);
        });
    }

    @Test
    void andThroughTheVotesUpToTheLatestLevel() throws Exception {
        OldSample.forEachLevel("clean", folder, sample -> {
            sample.exchange.startAll();
            sample.voteForTheLatestLevel();

            sample.start("publish " + RELEASES + " --partition 0 --instance 7")
                    .type("release 10\n")
                    .finish()
                    .succeeded();
            sample.exchange.node(1).wipe();
            sample.exchange.node(1).start();
            sample.exchange.awaitCurrent(1);

            assertThat(sample.tally("subscribe " + RELEASES
                                    + " --partition 0 --from-beginning --max 11 --only-member north-port")
                            .succeeded()
                            .lines())
                    .isEqualTo(releases(0, 10));
            assertThat(sample.tally("subscribe customs.notices --from-beginning --group readers --max 1")
                            .succeeded()
                            .lines())
                    .containsExactly("notice 4");
            hasKafkaOffset(sample.folder.resolve("client.profile"), 7);
            sample.tally("export " + RELEASES + " --partition 0 --out all-levels.export")
                    .succeeded();
            bothVerifiersAccept(sample, "releases.export", "all-levels.export");
        });
    }

    /** The app's first keys had come to 2 and 3, and those that replaced them to 6 and 8. */
    @Test
    void withTwoPositionsForOneAppsName() throws Exception {
        goesOnFrom(6, 8, "twice-2.profile");
    }

    @Test
    void withALaterKeysPositionBeyondItsOwn() throws Exception {
        goesOnFrom(2, 3, "twice-1.profile");
    }

    private void goesOnFrom(int position, int kafkaOffset, String profile) throws Exception {
        try (var sample = new OldSample(1, "clean", folder)) {
            sample.exchange.startAll();
            Path further = sample.folder.resolve(profile);

            assertThat(sample.tally("lag --group readers --since 1970-01-01T00:00:00Z --profile " + further)
                            .out())
                    .containsPattern("twice +customs.notices +0 +6 ");
            for (int next = position; next < position + 2; next++) {
                assertThat(sample.tally("subscribe customs.notices --group readers --max 1 --profile " + further)
                                .succeeded()
                                .lines())
                        .containsExactly("notice " + next);
            }
            hasKafkaOffset(further, kafkaOffset);
        }
    }

    /** From level 2 on, an app's keys share its positions. The first had saved 2 and 3, and the second went on to 8 in both. */
    @Test
    void withPositionsThatAnAppsNewKeysHaveMovedOn() throws Exception {
        try (var sample = new OldSample(2, "clean", folder)) {
            sample.exchange.startAll();

            assertThat(sample.tally("subscribe customs.notices --group readers --max 1 --profile twice-1.profile")
                            .succeeded()
                            .lines())
                    .containsExactly("notice 8");
            hasKafkaOffset(sample.folder.resolve("twice-2.profile"), 8);
        }
    }

    /** Every node had locked "release 10", at level 1 the creation of a topic too, and none had certified either. */
    @Test
    void cutOffInMidVote() throws Exception {
        OldSample.forEachLevel("mid-vote", folder, sample -> {
            goesOn(sample, 11);

            if (sample.level == 1) {
                assertThat(sample.tally("topic list").succeeded().out()).contains("customs.locked");
            }
        });
    }

    @Test
    void trimmed() throws Exception {
        OldSample.forEachLevel("trimmed", folder, sample -> {
            goesOn(sample, 10);

            sample.start("publish customs.brief --partition 0 --instance 7")
                    .type("release 10\n")
                    .finish()
                    .succeeded();
            assertThat(sample.tally("subscribe customs.brief --partition 0 --from-beginning --max 6")
                            .succeeded()
                            .lines())
                    .isEqualTo(releases(5, 10));
        });
    }

    @Test
    void withTwoGroups() throws Exception {
        OldSample.forEachLevel("two-groups", folder, sample -> {
            goesOn(sample, 10);
        });
    }

    @Test
    void afterAKeyChange() throws Exception {
        OldSample.forEachLevel("key-change", folder, sample -> {
            goesOn(sample, 10);

            sample.tally("verify receipts/after-the-change.receipt new.receipt --roster founding-roster.json")
                    .succeeded();
        });
    }

    @Test
    void afterARecovery() throws Exception {
        OldSample.forEachLevel("recovery", folder, sample -> {
            sample.vouchForFolders();
            sample.tally("recover enact customs/node.json recovery").succeeded();
            goesOn(sample, 10);
            rebuildsANode(sample);

            sample.tally("recover record recovery --authority customs/authority.key --roster roster.json")
                    .succeeded();
        });
    }

    @Test
    void afterARecoveryThatWasRecorded() throws Exception {
        OldSample.forEachLevel("recovery-recorded", folder, sample -> {
            goesOn(sample, 10);
            rebuildsANode(sample);

            assertThat(sample.tally("recover list").succeeded().out()).contains("shipping-line");
        });
    }

    @Test
    void withARecoveryThatWasSignedAndNotEnacted() throws Exception {
        OldSample.forEachLevel("recovery-signed", folder, sample -> {
            sample.vouchForFolders();
            sample.tally("recover sign recovery --authority customs/authority.key --roster roster.json")
                    .succeeded();
            for (String member : sample.exchange.roster().memberNames()) {
                sample.tally("recover enact " + member + "/node.json recovery").succeeded();
            }
            goesOn(sample, 10);
        });
    }

    /** The exchange may have been upgraded and have gone on since these copies were taken. */
    @Test
    void butBackupsOfLevelOneOnNewMachinesGiveAwayNoOffset() throws Exception {
        try (var sample = new OldSample(1, "clean", folder)) {
            sample.tally("node --check customs/node.json").failedSaying("whether it is the latest or a backup");
            sample.tally("node customs/node.json").failedSaying("whether it is the latest or a backup");

            for (int member = 0; member < sample.exchange.nodes().size(); member++) {
                Files.createFile(RollbackMark.fileOf(
                        NodeConfig.read(sample.exchange.folder().configFile(member))));
            }
            sample.exchange.startAll();

            sample.tally("status").failedSaying("HALTED. 0 of 4 members can vote", "tally recover");
        }
    }

    /** @param held how many messages the old release left in the first partition */
    private static void goesOn(OldSample sample, int held) throws Exception {
        sample.exchange.startAll();
        sample.awaitLevel(sample.runningLevel());

        try (var client = TallyClient.connect(sample.folder.resolve("client.profile"), ClientOptions.DEFAULT)) {
            Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT.withInstance(7));
            for (int sequence : List.of(2, held - 1, held)) {
                Receipt receipt = publisher
                        .send(OutgoingMessage.ofText(RELEASES, "release " + sequence)
                                .withPartition(0)
                                .withSequence(sequence))
                        .join();
                assertThat(receipt.offset()).isEqualTo(sequence);
                assertThat(receipt.proof().batch().header().level())
                        .isEqualTo(sequence < held ? sample.level : sample.runningLevel());
                Files.write(
                        sample.folder.resolve(sequence < held ? "resent.receipt" : "new.receipt"), receipt.encode());
            }
            assertThat(publisher
                            .send(OutgoingMessage.ofText(RELEASES, "other").withPartition(1))
                            .join()
                            .offset())
                    .isGreaterThanOrEqualTo(3);
        }

        sample.exchange.killAll();
        sample.exchange.startAll();
        sample.awaitLevel(sample.runningLevel());
        assertThat(sample.tally("subscribe " + RELEASES + " --partition 0 --from-beginning --max " + (held + 1))
                        .succeeded()
                        .lines())
                .isEqualTo(releases(0, held));
        assertThat(sample.tally("status").succeeded().out())
                .containsPattern("RELEASE +LEVEL")
                .containsPattern("(?m)^customs .* [0-9]\\S+ +%d \\(ready for 5\\) *$".formatted(sample.runningLevel()))
                .doesNotContain("MISBEHAVED");
        sample.tally("export " + RELEASES + " --partition 0 --out both-levels.export")
                .succeeded();
        bothVerifiersAccept(
                sample,
                "receipts/" + RELEASES + "-0-2.receipt",
                "releases.export",
                "resent.receipt",
                "new.receipt",
                "both-levels.export");
        assertThat(sample.exchange.unexpectedExits()).isEmpty();
    }

    static void hasKafkaOffset(Path profile, long offset) throws Exception {
        try (var gateway = new Gateway(GatewayOptions.onLoopback(0, ClientProfile.read(profile)));
                Admin admin = Admin.create(Map.of("bootstrap.servers", String.valueOf(gateway.address())))) {
            assertThat(admin.listConsumerGroupOffsets("kafka-readers")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .isEqualTo(Map.of(new TopicPartition(RELEASES, 0), new OffsetAndMetadata(offset, "a note")));
        }
    }

    private static void rebuildsANode(OldSample sample) {
        sample.exchange.node(1).wipe();
        sample.exchange.node(1).start();
        sample.exchange.await(
                1,
                "a voter in recovery 1",
                status -> status.standing() == Standing.CURRENT
                        && status.abstaining() == 0
                        && status.counters().getOrDefault("recovery.enacted", 0L) == 1);
    }

    static void bothVerifiersAccept(OldSample sample, String... files) throws Exception {
        sample.tally("verify " + String.join(" ", files) + " --roster roster.json")
                .succeeded();
        SecondVerifier.check(sample.folder, "roster.json", List.of(files)).succeeded();
    }

    static List<String> releases(int first, int last) {
        return IntStream.rangeClosed(first, last)
                .mapToObj(number -> "release " + number)
                .toList();
    }
}
