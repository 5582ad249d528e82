package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;

/** Governance from the command line, on four members with two groups. A quorum is three. */
class GovernanceCommandsTest {
    private static final String ROSTER = " --roster exchange/roster.json";

    @TempDir
    static Path folder;

    private static @Nullable TallyProcess dev;

    @BeforeAll
    static void startExchange() {
        dev = start("dev --dir exchange --members 4 --groups 2");
        dev.awaitOutput("ready:");
    }

    @AfterAll
    static void stopExchange() {
        Objects.requireNonNull(dev).stop().succeeded();
    }

    @Test
    void readersAreAddedByAQuorumOneOfWhomHasNoNetwork() throws IOException {
        tally("topic create customs.duties --partitions 2 --spread 2 --readers customs")
                .succeeded();
        tally("credential issue billing" + as("north-port") + ROSTER).succeeded();
        start("publish customs.duties --partition 1")
                .type("duty paid\n")
                .finish()
                .succeeded();
        String read = "subscribe customs.duties --from-beginning --max 1 --profile billing.profile";
        tally(read).failedSaying("north-port/billing may not read", "3 of the 4 members");

        String proposed = tally("propose access customs.duties --readers customs,north-port/billing --reason audit"
                        + as("customs"))
                .succeeded()
                .out();
        assertThat(proposed).contains("open", "- customs\n+ customs,north-port/billing\n", "Nothing has changed yet");
        String number = proposed.split(" ", -1)[1];
        tally("proposal approve " + number).failedSaying("Only a member can do this");
        tally("proposal approve " + number + as("north-port")).succeeded();

        tally("proposal verify --out log.history").succeeded();
        Result offline = TallyProcess.tally(
                        folder,
                        Map.of(),
                        "proposal approve " + number + " --history log.history --out south.vote" + as("south-port")
                                + ROSTER)
                .finish();
        assertThat(offline.succeeded().out()).contains("+ customs,north-port/billing", "north-port approved");
        assertThat(tally("proposal submit south.vote").succeeded().out()).contains("enacted", "south-port approved");
        assertThat(tally(read).succeeded().out()).contains("duty paid");
        tally("proposal reject " + number + as("shipping-line")).failedSaying("is closed");

        byte[] history = Files.readAllBytes(folder.resolve("log.history"));
        history[new String(history, StandardCharsets.ISO_8859_1).indexOf("audit")] = 'A';
        Files.write(folder.resolve("log.history"), history);
        tally("proposal verify --history log.history").failedSaying("is NOT the governance log");
    }

    @Test
    void aRevokedCredentialIsListedAndRefusedInEveryGroup() {
        tally("topic create orders --publishers * --readers * --partitions 2 --spread 2")
                .succeeded();
        tally("topic create orders --publishers * --readers * --partitions 2 --spread 2")
                .succeeded();
        tally("topic create orders --publishers * --readers * --partitions 2")
                .failedSaying("already exists", "in 2 groups");
        tally("credential issue kiosk" + as("south-port") + ROSTER).succeeded();
        try (TallyProcess first = start("publish orders --partition 0 --profile kiosk.profile")
                        .type("order\n");
                TallyProcess second = start("publish orders --partition 1 --profile kiosk.profile")
                        .type("order\n");
                TallyProcess reader = start("subscribe orders --from-beginning --profile kiosk.profile")) {
            tally("subscribe orders --from-beginning --max 2").succeeded();
            assertThat(tally("credential revoke kiosk" + as("south-port"))
                            .succeeded()
                            .out())
                    .contains("enacted");
            reader.awaitExit().failedSaying("was revoked");
            for (TallyProcess publisher : List.of(first, second)) {
                publisher.typeUntilItExits("order\n").failedSaying("was revoked", "Only south-port can issue another");
            }
        }
        assertThat(tally("credential list" + as("south-port")).succeeded().out())
                .containsPattern("kiosk +revoked +20");
    }

    /** NEW-OPERATOR-20. A power cut has left half a line in the office's record. */
    @Test
    void aDamagedRecordOfCredentialsHoldsUpNoRevocationAndSpoilsNoLaterLine() throws IOException {
        Path office = Files.createDirectory(folder.resolve("office"));
        String key = as("north-port").strip().split(" ", -1)[1];
        Files.copy(folder.resolve(key), office.resolve("authority.key"), StandardCopyOption.COPY_ATTRIBUTES);
        Path record = Files.writeString(office.resolve("issued-credentials.txt"), "2027-01-");
        String authority = " --authority office/authority.key";

        tally("credential issue thief" + authority + ROSTER).succeeded();

        assertThat(tally("credential revoke thief" + authority).succeeded().out())
                .contains("enacted");
        assertThat(Files.readAllLines(record)).hasSize(2).startsWith("2027-01-");
    }

    @Test
    void whatIsMalformedOrNotAllowedIsExplainedAndNotLogged() {
        String before = tally("proposal verify").succeeded().out();

        tally("topic create north-port.cranes").failedSaying("namespace of north-port", "nothing has changed");
        tally("propose delete-topic nowhere" + as("customs")).failedSaying("no topic 'nowhere'");
        tally("propose limit member-rate 1MiB/s --member pirates" + as("customs"))
                .failedSaying("no member 'pirates'");
        tally("propose limit topics 1 --authority exchange/client.profile").failedSaying("client.profile");
        tally("proposal submit exchange/roster.json").failedSaying("holds no signed proposal or vote");

        // The count of records must stay. The height need not, as a checkpoint comes a minute after any record.
        assertThat(tally("proposal verify").succeeded().out())
                .startsWith(before.substring(0, before.indexOf("The history ends")));
    }

    @Test
    void aMemberCapsItsOwnAppsBytesAtOnce() {
        tally("propose app-bytes debug 2GiB" + as("shipping-line")).succeeded();
        tally("propose app-bytes debug 5KiB" + as("shipping-line")).failedSaying("at least 1 MiB");

        assertThat(tally("limit list").succeeded().out()).containsPattern("shipping-line/debug +app-bytes +2GiB");
    }

    @Test
    void aMemberSetsItsOwnAppsRateAtOnceAndCanWithdrawAProposal() {
        tally("propose app-rate tracker 2MiB/s" + as("shipping-line")).succeeded();
        String number = tally("propose limit retention 90d" + as("shipping-line"))
                .succeeded()
                .out()
                .split(" ", -1)[1];
        tally("proposal reject " + number + as("shipping-line")).succeeded();

        assertThat(tally("proposal list").succeeded().out()).containsPattern(number + " +rejected +shipping-line");
        assertThat(tally("limit list").succeeded().out())
                .containsPattern("shipping-line/tracker +app-rate +2MiB/s")
                .containsPattern("retention +unlimited");
    }

    private static String as(String member) {
        return " --authority exchange/" + member + "/authority.key";
    }

    private static TallyProcess start(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), arguments);
    }

    private static Result tally(String arguments) {
        return start(arguments).finish();
    }
}
