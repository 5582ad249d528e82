package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.config.Folders;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.node.FirstStart;
import org.tallystick.node.GroupFiles;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;

/** Each member's node hosts three groups. Two members lose the data of groups 1 and 2, and group 0 runs on through their recovery and a change of keys. */
class RecoveryOfSeveralGroupsTest {
    private static final int MEMBERS = 4;
    private static final int GROUPS = 3;

    @TempDir
    Path folder;

    private ExchangeFolder files;

    @BeforeEach
    void found() throws IOException {
        files = Founding.onLoopback(folder.resolve("exchange"), MEMBERS, GROUPS);
        for (int member = 0; member < MEMBERS; member++) {
            Path keys = Files.createDirectory(files.memberFolder(member).resolve("keys"));
            for (int group = 0; group < GROUPS; group++) {
                FirstStart.permitInPlace(Files.copy(files.keyFile(member, group), GroupFiles.keyFile(keys, group)));
            }
        }
        list("[0, 1, 2]");
    }

    @Test
    void eachStepIsOneCommandAndTheirNeighbourGoesOn() throws IOException {
        try (var exchange = new LocalExchange(files, LaunchOptions.standard().withJvmOptions(CommandRig.QUICK_START))) {
            IntStream.range(0, MEMBERS).forEach(member -> exchange.node(member).start());
            IntStream.range(0, files.nodeCount()).forEach(exchange::awaitCurrent);
            tally("topic create kept --partitions 2 --groups 1,2").succeeded();
            tally("topic create beside --partitions 1 --groups 0").succeeded();
            publish("kept --partition 0", "first");
            publish("kept --partition 1", "second");
            tally("recover report exchange/customs/node.json recovery --number 1")
                    .failedSaying("has the groups 0-2", "--groups all");

            list("[0]");
            for (int member = 0; member < MEMBERS; member++) {
                var node = exchange.node(member);
                exchange.await(
                        member,
                        "alone in its node",
                        _ -> node.log().contains("Group 1 has stopped")
                                && node.log().contains("Group 2 has stopped"));
                for (int group = 1; group < GROUPS && member < 2; group++) {
                    Folders.delete(files.dataFolder(member).resolve("group-" + group));
                }
            }
            String oneByOne = "recover report exchange/customs/node.json single --number 1 --groups ";
            tally(oneByOne + 1).succeeded();
            tally(oneByOne + 2).failedSaying("is a report for group 1");
            onEachNode("report", " --number 1");
            publish("beside", "meanwhile");
            onEachNode("supply", "");
            for (int member = 0; member < MEMBERS; member++) {
                assertThat(tally("recover sign recovery" + as(member))
                                .succeeded()
                                .out())
                        .contains("Recovery 1 of group 1", "Recovery 1 of group 2");
            }
            onEachNode("enact", "");
            list("[0, 1, 2]");
            IntStream.range(0, files.nodeCount()).forEach(exchange::awaitCurrent);

            publish("kept --partition 0", "third");
            publish("kept --partition 1", "fourth");
            assertThat(tally("subscribe kept --from-beginning --max 4")
                            .succeeded()
                            .out()
                            .lines())
                    .containsExactlyInAnyOrder("first", "second", "third", "fourth");
            assertThat(tally("recover record recovery" + as(0)).succeeded().out())
                    .contains("group 1 is in the governance log", "group 2 is in the governance log");

            rotateTheKeysOfGroupTwo();
            exchange.await(
                    0,
                    "restarted in group 2",
                    _ -> exchange.node(0).log().split("\\[group 2] The node of customs", -1).length == 4);
            publish("kept --partition 1", "fifth");
            assertThat(exchange.node(0).log()).containsOnlyOnce("[group 0] The node of customs");
            assertThat(exchange.unexpectedExits()).isEmpty();
            exchange.killAll();
        }
    }

    private void rotateTheKeysOfGroupTwo() throws IOException {
        NodeEntry node = files.roster().group(2).node(0);
        tally("keys node --groups 2 --out next --peer-address 127.0.0.1:"
                        + (node.peerAddress().port() - 2) + " --client-address 127.0.0.1:"
                        + (node.clientAddress().port() - 2))
                .succeeded();
        Path config = files.configFile(0);
        Files.writeString(config, Files.readString(config).replace("{", "{ \"nextKeys\": \"../../next\","));
        tally("propose node next.pub" + as(0)).succeeded();
        tally("proposal approve 1" + as(1)).succeeded();
        tally("proposal approve 1" + as(2)).succeeded();
        tally("roster enact 1").succeeded();
        tally("roster status --wait 180").succeeded();
    }

    private void list(String groups) throws IOException {
        for (int member = 0; member < MEMBERS; member++) {
            Files.writeString(files.configFile(member), """
                    { "roster": "../roster.json", "exchange": "%s", "member": "%s", "keys": "keys", "data": "data",
                      "httpListen": "off", "handOverSeconds": 0, "groups": %s }""".formatted(
                            files.roster().exchange(), files.roster().memberName(member), groups));
        }
    }

    private void onEachNode(String step, String options) {
        for (int member = 0; member < MEMBERS; member++) {
            tally("recover " + step + " " + files.configFile(member) + " recovery --groups 1-2" + options)
                    .succeeded();
        }
    }

    private String as(int member) {
        return " --roster exchange/roster.json --authority " + files.authorityFile(member);
    }

    private void publish(String where, String text) {
        start("publish " + where).type(text + "\n").finish().succeeded();
    }

    private TallyProcess.Result tally(String arguments) {
        return start(arguments).finish();
    }

    private TallyProcess start(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), arguments);
    }
}
