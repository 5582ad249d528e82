package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;

/** Member 0 owns an encrypted topic, which members 1 and 2 read until it removes member 2. */
@SuppressWarnings("NullAway.Init")
@Timeout(600)
class EncryptionThroughOutagesTest {
    private static final int MEMBERS = 4;
    private static final String TOPIC = "payments";

    @TempDir
    private Path folder;

    private ExchangeFolder files;
    private LocalExchange exchange;

    @AfterEach
    void stop() {
        exchange.killAll();
        exchange.close();
    }

    @Test
    void aTopicOfAnotherGroupKeepsItsRemovalAndTakesMessagesWhileGroupZeroIsDown() {
        start(2);
        tally("topic create wide --partitions 20").succeeded();
        createTopic();
        assertThat(tally("topic list").succeeded().out()).containsPattern(TOPIC + " .* 21-21 +1 ");
        publish("before").succeeded();
        removeMemberTwo();

        forAll(member -> exchange.node(member).kill());
        publish("during").succeeded();

        assertThat(read(1, 2).succeeded().lines()).containsExactly("before", "during");
        exchange.startAll();
        assertThatMemberTwoCannotOpen(1);
    }

    @Test
    void aRecoveryThatLosesTheGrantOfARemovalStopsPublishersUntilTheOwnerHasSpoken() throws IOException {
        start(1);
        createTopic();
        publish("before").succeeded();
        forAll(member -> {
            exchange.node(member).kill();
            var copy = List.of("cp", "-a", files.dataFolder(member).toString(), "backup-" + member);
            TallyProcess.start(folder, Map.of(), copy).finish().succeeded();
        });
        exchange.startAll();
        removeMemberTwo();
        publish("lost").succeeded();
        tally("receipt " + TOPIC + " --offset 1 --out lost.receipt").succeeded();

        recoverFromBackups();

        publish("too early").failedSaying("must state them again");
        removeMemberTwo();
        publish("after").succeeded();
        assertThat(read(1, 2).succeeded().lines()).containsExactly("before", "after");
        assertThatMemberTwoCannotOpen(1);
        tally("open lost.receipt --out lost.opened --profile reader-1.profile").succeeded();
        tally("open lost.receipt --out never --profile reader-2.profile").failedSaying("cannot be opened");
    }

    private void start(int groups) {
        files = Founding.onLoopback(folder.resolve("exchange"), MEMBERS, groups);
        exchange = new LocalExchange(files, LaunchOptions.standard().withJvmOptions(CommandRig.QUICK_START));
        exchange.startAll();
        for (int member = 0; member < 3; member++) {
            as(member, "keys announce").succeeded();
            as(member, "credential issue reader-" + member).succeeded();
        }
    }

    private void createTopic() {
        tally("topic create " + TOPIC + " --partitions 1 --encrypted --readers " + namesBelow(3))
                .succeeded();
    }

    private void removeMemberTwo() {
        as(0, "topic readers " + TOPIC + " " + namesBelow(2)).succeeded();
    }

    /** Honest nodes no longer serve it, so it is handed the record as a liar would hand it. */
    private void assertThatMemberTwoCannotOpen(long offset) {
        tally("receipt " + TOPIC + " --offset 0 --out old.receipt").succeeded();
        tally("receipt " + TOPIC + " --offset " + offset + " --out new.receipt").succeeded();
        tally("open old.receipt --out old.opened --profile reader-2.profile").succeeded();
        tally("open new.receipt --out new.opened --profile reader-2.profile").failedSaying("has not given the key");
    }

    private void recoverFromBackups() throws IOException {
        forAll(member -> exchange.node(member).kill());
        for (int member = 0; member < MEMBERS; member++) {
            Files.move(files.dataFolder(member), folder.resolve("lost-" + member));
            Files.move(folder.resolve("backup-" + member), files.dataFolder(member));
            tally("recover report " + files.configFile(member) + " recovery --number 1")
                    .succeeded();
        }
        forAll(member -> as(member, "recover sign recovery").succeeded());
        forAll(member ->
                tally("recover enact " + files.configFile(member) + " recovery").succeeded());
        exchange.startAll();
    }

    private String namesBelow(int member) {
        return String.join(",", files.roster().memberNames().subList(0, member));
    }

    private static void forAll(IntConsumer action) {
        IntStream.range(0, MEMBERS).forEach(action);
    }

    private TallyProcess.Result publish(String text) {
        return start("publish " + TOPIC).type(text + "\n").finish();
    }

    private TallyProcess.Result read(int member, int count) {
        return tally(
                "subscribe " + TOPIC + " --from-beginning --max " + count + " --profile reader-" + member + ".profile");
    }

    private TallyProcess.Result as(int member, String arguments) {
        return tally(arguments + " --roster exchange/roster.json --authority " + files.authorityFile(member));
    }

    private TallyProcess.Result tally(String arguments) {
        return start(arguments).finish();
    }

    private TallyProcess start(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), arguments);
    }
}
