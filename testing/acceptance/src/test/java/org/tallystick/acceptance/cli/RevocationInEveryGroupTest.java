package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.ledger.governance.DecisionGrace;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.node.local.LocalNode;

/** Four members with two groups. No command says that a right or a key has ended while group 1 has not heard. */
@Timeout(600)
class RevocationInEveryGroupTest {
    private static final int MEMBERS = 4;
    private static final String SMALL = "-Xms128m -Xmn64m -Xmx500m -XX:TieredStopAtLevel=1";

    private final Path folder;
    private final ExchangeFolder files;
    private final LocalExchange nodes;

    RevocationInEveryGroupTest(@TempDir Path folder) {
        this.folder = folder;
        files = Founding.onLoopback(folder.resolve("exchange"), MEMBERS, 2);
        nodes = new LocalExchange(files, LaunchOptions.standard().withJvmOptions(List.of(SMALL.split(" "))));
        nodes.startAll();
    }

    @AfterEach
    void stop() {
        nodes.killAll();
        nodes.close();
    }

    @Test
    void aRevocationSucceedsOnlyOnceItHoldsWithoutGroupZero() {
        tally("topic create wide --partitions 2 --spread 2").succeeded();
        tally("topic create narrow --groups 1").succeeded();
        start("publish narrow").type("an order\n").finish().succeeded();
        as(0, "credential issue stolen --out stolen.profile").succeeded();
        publish("before", " --profile stolen.profile").succeeded();

        inGroup(1, LocalNode::pause);
        as(0, "credential revoke other --timeout 10")
                .failedSaying("Proposal 1 is enacted, but it is NOT in force in group 1:");
        tally("status").failedSaying("Group 1: BEHIND");
        inGroup(1, LocalNode::resume);

        long askedAt = System.nanoTime();
        as(0, "credential revoke stolen").succeeded();
        assertThat((System.nanoTime() - askedAt) / 1000)
                .as("NEW-CORE-62: voters let a lying leader ignore the decision for so long")
                .isGreaterThan(DecisionGrace.READING_MICROS);
        inGroup(0, LocalNode::pause);

        publish("by the revoked app", " --profile stolen.profile").failedSaying("revoked");
        publish("a secret", "").succeeded();
        Result read = tally("subscribe wide --from-beginning --max 1 --idle 10 --profile stolen.profile");
        assertThat(read.exitCode()).isNotZero();
        assertThat(read.lines()).isEmpty();

        // Only group 0 knows whether a topic has grown.
        tally("find narrow --contains order --timeout 10").failedSaying("an order", "no further partitions");
    }

    @Test
    void aChangeOfGroupZerosKeysIsNotCompleteUntilTheOtherGroupHasIt() throws IOException {
        NodeEntry node = files.roster().group(0).node(0);
        tally("keys node --peer-address " + node.peerAddress() + " --client-address " + node.clientAddress()
                        + " --out next.key")
                .succeeded();
        Path config = files.configFile(0);
        String setting = "{ \"nextKeys\": \"" + folder.resolve("next.key") + "\",";
        Files.writeString(config, Files.readString(config).replaceFirst("\\{", setting));
        as(0, "propose node next.pub").succeeded();
        as(1, "proposal approve 1").succeeded();
        as(2, "proposal approve 1").succeeded();

        inGroup(1, LocalNode::pause);
        tally("roster enact 1 --timeout 10").failedSaying("NOT in force in group 1:");
        Result unheard = tally("roster status --wait 20");
        inGroup(1, LocalNode::resume);
        nodes.node(3).pause();
        Result lacksOneNode = tally("roster status --wait 10");
        nodes.node(3).resume();

        assertThat(List.of(unheard, lacksOneNode)).allMatch(status -> status.exitCode() == 1);
        assertThat(unheard.lines())
                .anyMatch(line -> line.contains("NOT complete") && line.contains("a quorum of group 1"));
        assertThat(lacksOneNode.lines())
                .anyMatch(line -> line.contains(files.roster().memberName(3) + " in group 0"));
        tally("roster status --wait 180").succeeded();
    }

    private void inGroup(int group, Consumer<LocalNode> action) {
        nodes.nodes().stream().filter(node -> node.group() == group).forEach(action);
    }

    private Result publish(String line, String options) {
        return start("publish wide --partition 1" + options).type(line + "\n").finish();
    }

    private Result as(int member, String arguments) {
        return tally(arguments + " --roster " + files.rosterFile() + " --authority " + files.authorityFile(member));
    }

    private Result tally(String arguments) {
        return start(arguments).finish();
    }

    private TallyProcess start(String arguments) {
        return TallyProcess.tally(
                folder, Map.of("TALLY_PROFILE", "exchange/client.profile", "TALLY_JAVA_OPTS", SMALL), arguments);
    }
}
