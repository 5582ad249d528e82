package org.tallystick.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.acceptance.upgrade.OldFoldersTest.releases;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicPartition;

/** What commit 0f2f60535 was the first to store. */
class LevelFourSamplesTest {
    private static final String BOOKINGS = "customs.bookings";

    @TempDir
    Path folder;

    /** GUEST-301. */
    @Test
    void aGuestsNumbersGoOnAcrossTheVoteAndAcrossItsRenewals() throws Exception {
        try (var sample = new OldSample(4, "guest", folder)) {
            sample.exchange.startAll();
            sendOutbox(sample, "forwarder.profile", 5, 6);
            renew(sample, "second");
            sample.start("publish " + BOOKINGS + " --instance 7 --timeout 3 --profile second.profile")
                    .type("too early\n")
                    .finish()
                    .failedSaying("format level 5");

            sample.voteForTheLatestLevel();
            sendOutbox(sample, "forwarder.profile", 6, 7);
            sendOutbox(sample, "second.profile", 7, 8);
            renew(sample, "third");
            sendOutbox(sample, "third.profile", 8, 9);
            sendOutbox(sample, "forwarder.profile", 9, 10);

            assertThat(sample.tally("subscribe " + BOOKINGS + " --from-beginning --max 10 --profile third.profile")
                            .succeeded()
                            .lines())
                    .isEqualTo(releases(0, 9));
            sample.tally("audit --topic " + BOOKINGS).succeeded();
            sample.tally("export " + BOOKINGS + " --partition 0 --out renewed.export")
                    .succeeded();
            OldFoldersTest.bothVerifiersAccept(sample, "guest-receipts/" + BOOKINGS + "-0-2.receipt", "renewed.export");
        }
    }

    @Test
    void theMessagesOfAMemberThatCameAndWentAreStillRead() throws Exception {
        try (var sample = new OldSample(4, "resized", folder)) {
            sample.exchange.startAll();
            sample.start("publish customs.releases --partition 0 --instance 7")
                    .type("release 10\n")
                    .finish()
                    .succeeded();

            assertThat(sample.tally("subscribe customs.releases --partition 0 --from-beginning --max 11")
                            .succeeded()
                            .lines())
                    .isEqualTo(releases(0, 10));
            assertThat(sample.tally("subscribe newcomer.calls --from-beginning --max 5")
                            .succeeded()
                            .lines())
                    .isEqualTo(releases(0, 4));
            assertThat(sample.tally("verify newcomers-receipts --roster latest-roster.json")
                            .succeeded()
                            .out())
                    .contains("newcomer/desk");
        }
    }

    @Test
    void periodsAndAFollowedCopyStillGiveAllTheirMessages() throws Exception {
        try (var sample = new OldSample(4, "periods", folder)) {
            for (String handed : List.of("period", "anchored-period", "copy")) {
                var verdict =
                        sample.tally("verify " + handed + " --roster roster.json --messages " + handed + ".jsonl");

                assertThat(verdict.exitCode()).as(verdict.out()).isIn(0, 3);
                assertThat(Files.readAllLines(sample.folder.resolve(handed + ".jsonl")))
                        .hasSize(10);
            }
        }
    }

    private static void renew(OldSample sample, String name) {
        String files = " --roster roster.json --out " + name;
        assertThat(sample.tally("credential issue forwarder --guest --valid-for 1y --public-key forwarder.pub"
                                + " --authority customs/authority.key" + files + ".credential")
                        .succeeded()
                        .out())
                .contains("renews");
        sample.tally("credential accept " + name + ".credential --keys forwarder.key" + files + ".profile")
                .succeeded();
    }

    /** Sends the last message that is logged once more, and then the new ones. */
    private static void sendOutbox(OldSample sample, String profile, long logged, long size) {
        try (var client = TallyClient.connect(sample.folder.resolve(profile), ClientOptions.DEFAULT);
                Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT.withInstance(7))) {
            assertThat(publisher.nextSequence(new TopicPartition(BOOKINGS, 0)).join())
                    .isEqualTo(logged);
            for (long number = logged - 1; number < size; number++) {
                var message = OutgoingMessage.ofText(BOOKINGS, "release " + number)
                        .withPartition(0)
                        .withSequence(number);
                assertThat(publisher.send(message).join().offset()).isEqualTo(number);
            }
        }
    }
}
